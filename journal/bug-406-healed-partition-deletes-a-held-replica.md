# Bug 406: a storage server deleted a held replica when its partition healed (partly open)

**Found by** an independent model, testing the core.

**How it showed.** A slow download began while one storage server was cut off, and its version was replaced and collected. The partition healed, and the other replica's server later restarted. The download was cut off in 3 of 8 runs.

**Cause.** The server had missed every hold, and the map without the volume could arrive before the next renewal.

**Fix.** A server that skips a map version after 5 s without a map holds the volumes of its previous map for 10 s, as it does after a start ([bug 67](bug-67-restart-drops-holds.md)). Three runs on real processes then returned the whole body.

**Test.** `TestServerThatMissedMapsWaitsForHoldsBeforeItDeletesAVolume` fails without the fix.

**Cost.** Such a server frees space up to 10 s later. Further partitions do not extend that for a volume that has left the map.

**What remains.** An independent model showed that a server which accepts no calls misses the holds but no map, and still deletes its replica. A read then gives up at once if the other server is restarting.
It could wait for that server, which is left to try. `TestDownloadWithOneHeldReplicaOutlastsARestartOfItsServer` is expected to fail.
