# Bug 505: the status reported failing reads for ever after the death of a zone

**How it showed.** Three zones, in which two storage servers of one zone registered first, as in 7 of 26 ordinary starts. After that zone died, the status said that reads fail, although every object was readable. A drain did not finish, and advised `--lost`.

**Cause.** There were two.

1. The first volumes were allocated within that zone. Gateways avoid such volumes, so they stayed empty, and the controller sealed only those with records.
2. The collector skipped every volume whose size no server had reported. A volume whose two servers die before a planner has asked them stayed in the map, whatever their zones.

**Fix.** An open volume within a zone is sealed as soon as another zone has space, and a replica then moves. The collector condemns a sealed volume without live bytes whether or not it knows the size.
Its removal still needs every shard's confirmation (R19).

**An exception.** With hosts in east, east and west, every volume across zones is on the west host. Appends use no relay, so a gateway that is cut off from that host could not write.
One volume of each class therefore stays open within east, as before. It is sealed once the repair of both its servers is due, so that collection removes it.
Until then, for `repair_delay` plus `grace_period`, the status counts it as unavailable: nothing but the owners' next counts can show that it is empty.

**Tests.** `TestEmptyVolumesLeaveAZoneOnceAnotherHasSpace`, `TestOneStandbyVolumeStaysOpenBesideTheOnlyHostOfAnotherZone` and, on real processes, `TestEmptyVolumesOfDeadServersKeepNoDrainFromFinishing` failed before the fix.
