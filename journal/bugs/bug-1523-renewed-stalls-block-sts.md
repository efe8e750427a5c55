# Bug 1523: stalled requests that keep arriving block STS (open)

**Found by** an independent model, which tested the fix of bug 1476.

**How it shows.** With a memory limit of 512 MiB, batches of 700 requests that send one byte of their bodies arrive about twice a second. 38 of 60 exchanges of a valid token got 503. Requests with an access key were served.

**Cause.** A request yields only after a second, and those of one second fill the share. A complete request is then refused at once.

**Not tried.** Let the oldest yield at any age to one that finds no memory, as unfinished heads do.

**Test.** `TestNewStalledSTSRequestsYield`, which is expected to fail.
