# Bug 127: a backend disk of an abandoned history was merged into the present one

**Found by** an independent model, attacking the fixes of bugs 10 to 15.

**How it showed.** A backup was restored while one backend machine was down. That server later returned on the disk that it had, and its peers merged it. Every other node then exited on contradicting maps, also after
that disk was emptied. The previous release answered 404 for acknowledged keys instead.

**Cause.** Only clients compared histories, and only for missing writes. Replicas merged any disk of their creation.

**Fix.** A lineage also has the last boots under which a client wrote. Within one history, the later of two disks knows those of the earlier. If neither knows the other's, or one has accepted a loss without the
other's writes, both refuse each other's heartbeats before they record a boot. The odd server waits and says why, and its peers exclude it. A heartbeat carries the lineage only while the two sides' boots differ.

That first fix had holes, which bugs 151 to 153 describe.

| Option | Verdict |
|---|---|
| Refuse any disk that knows an unknown boot | Also refuses the current disk that ends a rollback on which nothing was written (bug 13) |
| Look for two values of one key | Compaction, or the jump of the version at an accepted loss, leaves no common key |

**Test.** `TestDiskOfAnAbandonedHistoryIsNeverMerged`, with a mutant.

**Cost.** One more synced write after each change of boots. A snapshot from before an accepted loss may have to be emptied.

**Limit.** Histories are told apart by their boots. If the restored disks are snapshots of running servers, none of which restarted in the abandoned history, and no loss had to be accepted, an abandoned disk is not recognized.
The manual's backup stops the cluster, so it is not affected.
