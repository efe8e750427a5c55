# Bug 67: a rolling restart cut off the download of a replaced version (partly open)

**Found by** an independent model, testing collection and caches.

**How it showed.** A client read 80 MiB slowly, its key was replaced, and the storage servers restarted in turn. It got 11 to 28 MB.

**Cause.** Holds were only in memory. A server that started deleted the volume within 250 ms, before the next renewal.

**Fix.** A server that starts holds every stored volume for the 10 s that one renewal would.

**Test.** `TestDownloadOfARemovedVolumeOutlastsRestartsOfBothServers` in internal/storage.

**Cost.** A restart delays the freeing of space by up to 10 s.

**A pause of the gateway.** A gateway that was paused for over 10 s lost its holds too, since a hold ended only by expiring, and so had to be short. A gateway now releases a hold when its download ends.
One that is neither renewed nor released lasts for 5 minutes, unless the server has less than an eighth of its space free. `TestDownloadOfARemovedVolumeOutlastsAPauseOfItsGateway` and `TestHoldsOfADeadGatewayEnd` show both.
The cost is that a gateway's crash, or a lost release, delays the freeing of the volumes of its downloads by that time. Probing the gateway was rejected: storage servers do not otherwise connect to gateways, and a host without power is as silent as a paused one.

**What remains.** A longer pause, or one of 10 s beside two nearly full servers. A storage server cannot tell a paused gateway from a dead one, whose holds must end, so any limit can be exceeded.
The client gets a short body and a closed connection, never wrong bytes. `TestDownloadOfARemovedVolumeOutlastsAnyPauseOfItsGateway` shows it, and is expected to fail.

**A failed attempt for new disks.** Repair copies only the volumes that the map lists, so replacing both disks in turn also cuts a download off ([bug 357](bug-357-drain-ignores-held-volumes.md)).
Commits `a59e4a3` and `10ac3ee` kept a volume in the map while its servers reported a renewed hold. That case then passed, but a plain drain cut downloads off ([bug 404](bug-404-drain-drops-holds.md)),
and one download kept a full store from accepting writes ([bug 405](bug-405-held-volumes-take-headroom.md)). A rolling restart within one renewal interval still removed the volume. The new bugs needed no fault, so the change was reverted.
A complete fix needs three more parts: holders that move with a replica, volumes that stay in the map for a paused gateway too, and a state in the map for a volume with nothing left to relocate.
