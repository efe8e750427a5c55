# Bug 67: a rolling restart cut off the download of a replaced version

**Found by** an independent model, testing collection and caches.

**How it showed.** A client read 80 MiB slowly, its key was replaced, and the storage servers restarted in turn. It got 11 to 28 MB.

**Cause.** Holds were only in memory. A server that started deleted the volume within 250 ms, before the next renewal.

**Fix.** A server that starts holds every stored volume for the 10 s that one renewal would.

**Test.** `TestDownloadOfARemovedVolumeOutlastsRestartsOfBothServers` in internal/storage.

**Cost.** A restart delays the freeing of space by up to 10 s.

**A pause of the gateway.** A gateway that was paused for over 10 s lost its holds too, since a hold ended only by expiring, and so had to be short. A gateway now releases a hold when its download ends.
One that is neither renewed nor released lasts for 5 minutes, unless the server has less than an eighth of its space free. `TestDownloadOfARemovedVolumeOutlastsAPauseOfItsGateway` and `TestHoldsOfADeadGatewayEnd` show both.
The cost is that a gateway's crash, or a lost release, delays the freeing of the volumes of its downloads by that time. Probing the gateway was rejected: storage servers do not otherwise connect to gateways, and a host without power is as silent as a paused one.

**New disks.** Repair copies only the volumes that the map lists, so replacing both disks in turn cut a download off: 13.6 of 62.9 MB arrived on real processes.
Before it removes a volume, the planner now asks its servers, and keeps it while a gateway has renewed a hold within 10 s. The same run then returned the whole body, and `TestDownloadOfADeletedVersionOutlastsTheReplacementOfEveryDisk` fails without the fix.
This only delays a removal that R19 allows. It costs one call to each of those servers, up to 1 s if one is silent, and repairs and drains now copy such a volume. The status of a storage server has one more named field, which earlier builds skip.

The same cause let a server that had been cut off delete its copy before the next renewal, so that one later restart of its partner ended the download. An independent model found that, testing the core.
That case exposed a mistake in the first version of the fix: a server listed only the holds of volumes that its own map had condemned, and the planner could ask before that map arrived. `TestServerReportsTheRenewedHoldsOfAnyListedVolume` shows it.

**What remains.** A longer pause, or one of 10 s beside two nearly full servers, or one of 10 s after which both disks are replaced. A storage server cannot tell a paused gateway from a dead one, whose holds must end, so any limit can be exceeded, and nothing is left to try.
The client gets a short body and a closed connection, never wrong bytes. `TestDownloadOfARemovedVolumeOutlastsAnyPauseOfItsGateway` and `TestDownloadOfARemovedVolumeOutlastsTheReplacementOfBothDisks` show it, and are expected to fail.
