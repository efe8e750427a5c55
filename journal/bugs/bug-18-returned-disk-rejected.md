# Bug 18: a returned disk with the last copy was refused, with the advice to empty it

**Found by** an independent model, testing the operator's tools.

**How it showed.** Both servers of a volume were replaced and declared lost, one at a new address. When its old machine returned, the server exited with "empty its data_dir". 30 of 30 objects stayed unreadable.

**Cause.** The controller admitted a replaced disk only if a volume was assigned to it, and its partner was down or unassigned. A lost volume is assigned to its new, empty replicas.
The same test refused the disk of a former server, a disk whose partner had a failed disk or was declared lost, and one that had caught up as a replacement.

**Fix.** The map does not record every disk that may hold records, so the controller no longer asks. A replaced disk returns while any volume is lost, names the server as its former one, or has no complete copy on its partner.
The refusal that remains says to keep the directory until `tenure fsck` passes.

**Test.** `TestReplacedDiskReturnsAtAnyAddressWhileRecordsAreMissing` in ten states, and `TestReturnedDiskRestoresLostObjectsAfterItsServerHasMoved` on real processes.
`TestRegistrationRefusesWrongDisks` expected the refusal of an unassigned disk while the partner was down. It now expects it while the partner is complete.

**Cost.** None. A returned disk still cannot displace a running server.
