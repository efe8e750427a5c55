# Bug 213: an empty backend disk takes a drained server's stale layout, and the backend never starts (open)

**Found by** an independent model, testing the operator's tools.

**How it shows.** A backend server was drained while it was down. After a power loss it started with all others, and another one started on an empty disk. No backend server became ready, although two had current disks.

**Cause.** The fix of bug 152. An empty disk takes the oldest unconfirmed layout, and expects the newer one from its peers. Here the two layouts share no replica set, so no heartbeat succeeds, and the peers cannot confirm theirs without that server.

**Why it stays.** No fix has been attempted yet. Taking the newest layout would bring back bug 152, which deletes metadata.

**Test.** `TestEmptyDiskCatchesUpBesideTheStaleLayoutOfADrainedServer` is marked as expected to fail.
