# Bug 370: an observation whose epoch had fallen was ignored once its slots left

**Found by** an independent model, reading the fix of [bug 364](bug-364-later-slots-leave-old-disks.md).

**How it showed.** In the simulator, a key is written to a set's newest slot. The set restarts, and serves only its oldest slots, which then move away. After a return to snapshots from before the write, a client used those disks. It was not run on real processes.

**Cause.** The observation of the later boots replaced that of the write, and had only the old slots' epoch. A client disregards an observation below the epochs of all slots of its set.

**Fix.** That of [bug 363](bug-363-recreated-set-after-a-loss-of-format-4.md): the earlier observation stays until later boots have used a slot of at least its epoch.

**Test.** `TestWriteToALaterSlotStaysObservedAfterTheEarlierSlotsHaveLeft` fails without the fix, and has a mutant.

**A refuted lead.** Since the fix of bug 364, the record of a former witness was suspected to block a drain. But a current disk's lineage holds every observation of its set's present life, and those of an earlier life are below its epochs.
`TestStaleObservationsBlockNoMove` gives the servers every past observation during drains, emptied disks and restarts, and passes before and after this fix.
