# Bug 1377: expired objects that were relocated stay on disk (open)

**Found by** an independent model at c647f681, on processes.

A bucket with a lifetime got 200 MiB, of which half was deleted beside small writes, so that collection relocated the rest. After its expiry the lifetime was removed. One copy then took 105 MiB for 3 MiB of objects, and nothing would free them.
If the lifetime stays, they last until the newer objects expire.

**Cause.** Relocation puts old objects into open volumes beside new ones, and a usage row counts its expired pointers until the cutoff passes its newest.
`Group.IsOvercounted` requests a recount only for volumes that were sealed before the cutoff, and these were sealed later.

**Fix, not tried.** Keep each row's oldest write time, and use it in place of the volume's seal. Recount a group when its lifetime is removed.

- A recount must lower no maximum and remove no row (R22).
- Stored rows have no oldest time, so the field needs a cluster version, and those rows one recount.
- Steady writes under a lifetime must not cause a scan in every round.

**Test.** `TestExpiredObjectsThatWereRelocatedAreFreed` is expected to fail, and did in 15 of 15 seeds.
