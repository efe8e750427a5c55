# Bug 218: a drained server's stale layout still stopped the backend, once another former peer was gone

**Found by** an independent model, attacking the fix of bug 213.

**How it showed.** One backend server was drained while it was down, and another was drained and removed. After a power loss the first started with the others. If the last original server then had an empty disk, 60 of 60 GETs got 503 for ever.
If that server stayed down instead, `tenure exclude` was refused in the name of the drained one.

**Cause.** The empty disk took the oldest layout, in which no peer could lead it on. The command stopped at the refusal of any server that had slots in its own layout.

**Fix.** A disk that has never caught up, and whose peers do not all answer, moves on to a newer layout if every one of its peers in that layout has it. No disk with an older layout then takes part in its catch-up, so none can take it for evidence.
That also covers the limit of bug 213. The command disregards the refusal of a server that has no slot in the newest layout.

**Tests.** `TestEmptyDiskLeavesAStaleLayoutWhosePeerIsGone` and `TestDrainedServerWithAStaleLayoutPreventsNoExclusion`. The three scripts now read every object.

**Cost.** Bug 214 also shows if the abandoned history had kept one restored server, that one starts on an empty disk, and another restored one starts late.
