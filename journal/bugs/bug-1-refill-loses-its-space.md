# Bug 1: new writes took the space of a refill

**Found by** an independent model, testing storage servers under disk faults.

**How it showed.** A disk was replaced in a store that was 90% full, while a client wrote. 230 of 765 objects kept one copy, with no time limit.

**Cause.** An emptied server reported its whole disk as free, so it got new and rebalanced volumes. Its catch-up then found the disk full. The copies for a dead server competed with clients in the same way.

**Fix.** A server subtracts what its replicas have yet to fetch from its free space. Until a partner has answered, it assumes the volume's capacity, and a short task asks the partners of the replicas that wait for their turn.
The controller estimates the copies that are due for failed servers, and treats a host as full once they need all of its free space. Repair may use half of the headroom: all of it would leave collection unable to free anything.
A replica that does not fit on its disk moves, also to a server that is over 80% full.

**Test.** `TestRefillGetsSpaceBeforeNewWrites`, `TestRepairOfADeadServerGetsSpaceBeforeNewWrites` and `TestSecondCopyUnderRandomDiskFaults` in internal/simulation. On real processes every object regained its second copy.

**Cost.** During a repair, writes get 507 earlier than before. The estimates can be too high, while a partner is down or when volumes differ much in size.
