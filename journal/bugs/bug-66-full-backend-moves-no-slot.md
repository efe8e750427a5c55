# Bug 66: one or two servers that were added to a full backend got no slot

**Found by** an independent model, testing disk faults.

**How it showed.** With three backend disks at their reserve, one and then two added servers stayed empty, and writes kept getting 507.

**Cause.** A move needed space on all three members of the target set, also on those that already held the slot.

**Fix.** The coordinator requires space only where the move takes some. That exemption alone left a step from six servers to seven stuck, since the plan also exchanges slots among the old servers.
So a server that gains no more than one step's 16 slots on balance may use its reserve, down to the level at which deletes are refused.

**Tests.** `TestAddedServersGetSlotsFromServersAtTheirReserve` and `TestAddedServerWithoutSpaceServesNoSlot`.

**Cost.** One more field in the reply to a probe.
