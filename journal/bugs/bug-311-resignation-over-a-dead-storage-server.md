# Bug 311: every new controller resigned over a dead storage server

**Found by** the simulation, with seed 701343 at `b7efb46`.

**How it showed.** A condemned volume was not deleted 60 s after the faults had ended. One of three hosts was lost for good, and the other two storage servers had restarted. Neither could register, because each controller resigned within milliseconds of its election, so no body could be written or read. Nothing was lost.

**Cause.** A controller resigns if all storage servers that are not down have long needed a relay. That check looked only at the duration of a failure, which a process keeps across terms. In a new term, the restarted servers were down at their first poll, and the dead one only after two timeouts. Until then it counted as the one server that answers, through a relay.

**Fix.** A server counts as relayed only if a relay reaches it (`903a547`, the fix of bug 301, which has the same cause). With only that change, the seed passes at `b7efb46`.

**Tests.** `TestStorageServersRegisterWithANewControllerWhileAnotherIsDead` in the simulator. It fails only if both remaining candidates have recently called the dead server, since an unused failure record expires. `TestClusterStartsAtNewAddressesWhileTheOldOnesAreSilent` covers the cause on real processes.

**Cost.** None.
