# Bug 406: a storage server deleted a held replica when its partition healed

**Found by** an independent model, testing the core.

**How it showed.** A slow download began while one storage server was cut off, and its version was replaced and collected. The partition healed, and the other replica's server later restarted. The download was cut off in 3 of 8 runs.

**Cause.** The server had missed every hold, and the map without the volume could arrive before the next renewal.

**Fix.** A server that skips a map version after 5 s without a map holds the volumes of its previous map for 10 s, as it does after a start ([bug 67](bug-67-restart-drops-holds.md)). Three runs on real processes then returned the whole body.

**Test.** `TestServerThatMissedMapsWaitsForHoldsBeforeItDeletesAVolume` fails without the fix.

**Cost.** Such a server frees space up to 10 s later. Further partitions do not extend that for a volume that has left the map.
