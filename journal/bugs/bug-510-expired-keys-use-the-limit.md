# Bug 510: expired access keys used up the limits

**How it showed.** After 1,000 keys had expired, no key could be created. Their grants also counted toward the 4 MiB of all rules and grants.

**Fix.** A change that one of those limits refuses deletes expired keys, in the order of their expiry, until it fits. The deletions and the change's outcome are in one map (R15), and a refused change deletes nothing.
A deletion is a revocation, so the key's requests in progress are refused (R30). The controller logs each. Objects keep their writer's ID, which shards store themselves.

**Rejected.** Counting only unexpired keys leaves the map without a bound. Deleting each key some time after its expiry lets a wrong clock delete all keys that have one,
and ends the renewal of an expired key in clusters that are far from the limit. Now a wrong clock can cost one key for each creation at the limit.

**Tests.** `TestExpiredAccessKeysDoNotUseUpTheLimitOfKeys` and `TestExpiredAccessKeysDoNotUseUpTheLimitOfGrants`, which failed before.
