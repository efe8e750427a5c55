# Bug 1309: one log witness with a damaged journal ended the wait of a seal

**Found by** an independent model, testing suspected losses on real processes.

**How it showed.** Three log witnesses held ten acknowledged creates. After a power loss two backend disks started on snapshots. One witness had a corrupt, deleted or old journal,
and the other two started 15 s later. All ten keys got 404 under a healthy status.

**Cause.** A seal needed one answer from any set that suffices for a copy, which is one of three. The answer counted if it named the listed disk. A reader also ended a segment at its first bad frame.

**Fix.** A seal waits for every listed witness that can return, unless the silent ones share a host or are waived. A reader skips a bad frame, and still requires the salt of the segment's first block.
A cluster witness had the same mistake: it answered for an unreadable record with an empty one. It now fails that call until an exchange has replaced the record.

Reporting a damaged or absent journal as unread was rejected: a server cannot detect an old journal, nor tell a damaged last frame from a torn one.

**Tests.** `TestSealAwaitsIntactLogWitnessesBesideOneWithAnOldJournal` in the simulation, `TestDamagedFrameHidesNoLaterFrame` and `TestWitnessWithACorruptRecordAnswersNoCheckUntilAnExchange`, each with a mutant.
`spec/witness.pml` now has a witness that loses its copies and still answers. The old rule is its counterexample `MUTANT_ONE_OF_EACH_QUORUM_SUFFICES`.

**Cost.** If a backend server of the log has restarted since its last batch, a takeover now waits while two of its three log witnesses are down on two hosts. `tenure witness waive` ends that. Before, it needed only one of them.

**Limit.** With up to three storage servers a copy is on two. If one of those journals is damaged and the other's host is down, the seal continues, since one lost host must not block it (P5).
