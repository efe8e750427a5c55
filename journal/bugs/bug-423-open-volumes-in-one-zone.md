# Bug 423: the status was healthy while objects had both copies in one zone

**Found by** an independent model, following up a lead.

**How it showed.** Objects were written while one of two zones was down. After its return the status was healthy and had no warning, but with the other zone stopped, all 300 were unreadable. Nothing was lost.

**Cause.** The status counted only sealed volumes, and such an open volume is sealed once it is `repair_delay` old.

**Fix.** An open volume with records counts for the warning, and as a pending copy if another zone has space. The count of volumes on one host already included open ones.

**Test.** `TestStatusCountsOpenVolumesWithDataInOneZone` fails without the fix. On real processes, all 300 objects are now readable from one zone once `tenure status --wait` has returned.

**Cost.** After even a brief outage of a zone, the status can stay unhealthy for a minute. An independent model showed that the first version blamed a lack of space meanwhile, and noted that a long `repair_delay` would fail the wait of a rolling restart.
So such a volume is sealed after a minute at most, which `TestLongRepairDelayKeepsNoOpenVolumeInOneZone` checks.
