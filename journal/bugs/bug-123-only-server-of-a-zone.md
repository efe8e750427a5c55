# Bug 123: an unrepairable replica never left the only server of its zone

**Found by** an independent model, trying to break the fixes of the second copy.

**How it showed.** One volume's directory was unreadable on the only server of a zone. About 100 of 200 objects kept one copy, although a third server was empty.

**Cause.** The targets were narrowed to the other zones before the servers that already had the volume were removed, which left none.

**Fix.** Another zone is preferred among the servers that accept the move.

**Test.** `TestUnrepairableReplicaLeavesTheOnlyServerOfItsZone` in internal/controller.

**Cost.** A second copy comes before a second zone, so such a replica may move twice.
