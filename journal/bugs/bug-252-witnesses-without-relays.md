# Bug 252: the calls to witnesses had no relay

**Found by** a review of all calls between nodes. It was shown in the simulator only.

**How it showed.** A metadata server that was cut off from most witnesses, as by a cut between the two roles, recorded no observation, so a later rollback of the backend could go unnoticed.
A node that started behind such a cut got no record.

**Cause.** `witness.exchange` and `witness.get_record` were sent directly.

**Fix.** Both are safe to repeat: one merges observations, and the other reads. An exchange uses the relays unless most witnesses answer directly. A starting node may have no map, and takes the same servers from its configuration.

**What failed.** Relaying every exchange made each metadata server search for a relay to any overloaded witness. `TestOverloadOfEachRoleKeepsGoodputAndOwnership` then failed for 4 of 32 seeds, in place of 2.

**The other new calls.** `storage.acquire_slot` and `storage.release_slot` already used the relays. A second copy of the first holds a slot for at most 3 s, and one of the second does nothing.

**Test.** `TestWitnessBehindACutLinkRecordsAndAnswers` failed without either part of the fix.

**Cost.** None without a fault.
