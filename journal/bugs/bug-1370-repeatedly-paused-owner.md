# Bug 1370: an owner that is paused again and again keeps its shards (open)

**Found by** an independent model at c647f681, on processes.

One metadata server alternated between pauses of 1.4 s and runs of about 10 ms. Requests took 11 to 24 s in five of five runs, against 2.2 s for one continuous pause.

**Cause.** One new batch and one answered probe reset the age of a lease (`Table.recordRenewal`). Both fit into one run, whereas a write needs several.
The controller marks the owner as slow after about 6 s, and asks for a release. That needs two flushes and several commits from the same process, and has no deadline.

**Fix, not tried.** Seal a slow member whose release makes no progress for about a lease, and count a member as failed if it was silent for most of two leases.

- A healthy release can exceed a lease, since large flushes take turns (R11). So time the absence of progress, and not the release.
- Limit the concurrent seals, since an overload makes many members late at once.

**Test.** `TestOwnerThatIsPausedRepeatedlyKeepsP5` is expected to fail, and did in 15 of 15 seeds. It pauses for 1.7 s. With 1.4 s, most simulated runs stayed just below 10 s.
