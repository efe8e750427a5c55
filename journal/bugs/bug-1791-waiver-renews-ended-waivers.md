# Bug 1791: the waiver of one witness renews the ended waivers of all others

**Found by** an independent model at bb457503, testing the fix of [bug 1742](bug-1742-waiver-outlasts-the-return-of-witnesses.md) on processes.

**How it showed.** Two of three storage servers were waived, and returned. During a later stall of all three, only the third was waived.
In two of two runs a create was then acknowledged, and a rollback of two backend disks lost it. Without either waiver it got 503.

**Cause.** A backend server kept one time for all waived names, so each request reset the age of the earlier ones.

**Fix.** It keeps a time for each name, and reports their ages in `LineageReply.WaiverAges`, which replaces the unreleased `WaiverAge`.
A metadata server that remembers ended waivers needs no such field, but could not tell whether a later request has named that witness again.

**Cost.** Up to 9 bytes for each waived name in that reply. The limit in the entry of bug 1742 remains.

**Test.** `TestWaiverOfAnotherWitnessRenewsNoEndedWaiver` failed before.
