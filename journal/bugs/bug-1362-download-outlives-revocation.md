# Bug 1362: a download continues after its revocation

**Found by** an independent model at c647f681, on processes.

A job began to read 128 MiB, over gRPC and over HTTP. Five seconds after `tenure role delete` had returned, it read all the rest. The manual says that a revocation binds requests in progress.

**Cause.** Only the lookup checked for a revocation (R30).

**Fix.** `objectReader` checks its permission against the gateway's map before each chunk, so both front ends cut the download off. It evaluates each new map once.
Making the command wait for every gateway lost, since one paused gateway would block all revocations. So a download ends when the map reaches its gateway, and a gateway that gets no maps continues it.

**Cost.** One comparison of map versions for each chunk. A small body from the gateway's cache is not checked again.

**Test.** `TestRevocationEndsDownloadsInProgress`.
