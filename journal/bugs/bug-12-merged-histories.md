# Bug 12: a gateway that ran across a rollback merged two histories

**Found by** an independent model, testing the operator's tools.

**How it showed.** A gateway kept running through `--accept-loss`, or was missed in a restore. Once the new history had passed its version, a key that no longer existed deleted an object of another bucket through it. The status was healthy.

**Cause.** A delta was checked only for its version and creation ID. Both histories gave one bucket ID to different buckets, and owners trust that ID.

**Fix.** R32. A delta names its own term and its base's, and a snapshot lists its terms. A process exits on a published map that contradicts its own. A lower version alone is no proof, since the put of a map may flicker.
That check needs a read of the backend, which a paused gateway has not made. So each request to an owner or the controller also names the incarnation that the sender's map gives, and any other refuses it.
Comparing terms there was rejected: after each election, an owner could not tell a newer term from a foreign one until it had read the map.

**Test.** `TestReaderFollowsOnlyItsOwnHistory` forks 40 random histories. `TestRequestFromAnotherHistoryIsNotExecuted` covers the requests, and `TestGatewayThatRunsAcrossARollbackAnswersNothingAndExits` both procedures on real processes.

**Cost.** 9 bytes in each request to an owner. A gateway must read the map before it uses a metadata server that has restarted at the same address.
