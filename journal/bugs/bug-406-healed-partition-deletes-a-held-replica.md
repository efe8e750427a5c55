# Bug 406: a storage server deleted a held replica when its partition healed

**Found by** an independent model, testing the core.

**How it showed.** A slow download began while one storage server was cut off, and its version was replaced and collected. The partition healed, and the other replica's server later restarted. The download was cut off in 3 of 8 runs.

**Cause.** The server had missed every hold, and the map without the volume could arrive before the next renewal.

**Fix.** A server that skips a map version after 5 s without a map holds the volumes of its previous map for 10 s, as it does after a start ([bug 67](bug-67-restart-drops-holds.md)). Three runs on real processes then returned the whole body.

**Test.** `TestServerThatMissedMapsWaitsForHoldsBeforeItDeletesAVolume` fails without the fix.

**Cost.** Such a server frees space up to 10 s later. Further partitions do not extend that for a volume that has left the map.

## A download with one held replica

**How it showed.** An independent model showed that a server which accepts no calls misses the holds but no map, and still deletes its replica. A new disk has the same effect. A restart of the other server then cut the download off.

**Cause.** A read of a volume that had left the map failed as soon as one server lacked it, whatever the other's error was.

**Fix.** The read still fails at once, and the gateway asks the owner for a newer pointer. If there is none, and the other replica may still return the bytes, the gateway keeps its holds and resumes the read.
That read waits for up to 10 s, as any read does whose replicas are down. On real processes, with the server down for 5 s, the client got 30 of 63 MB before the fix, and the whole body in 2 of 2 runs with it.

**A rejected fix.** If every such read waits, so does that of a live version whose bytes were relocated: for 10 s in the simulator, although its new replicas answer.

**Tests.** `TestDownloadWaitsForItsLastHeldReplicaUnlessItsBytesHaveMoved` fails without the fix, and with the rejected one. `TestDownloadWithOneHeldReplicaOutlastsARestartOfItsServer` covers the missed holds.

**Cost.** If the last replica's server stays down, the download or copy fails 10 s later than before.
