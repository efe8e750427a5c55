# Bug 1376: a gateway without spare CPU admits every large upload (open)

**Found by** an independent model at c647f681, on processes.

Two gateways had 10% of a core each, and 256 uploads of 4 MiB were kept in flight with a timeout of 20 s. Over 700 timed out and fewer than 50 got 503, in each of three runs. Goodput was at most 0.6 uploads/s, against 7.8 with 16 in flight.

**Cause,** from reading. `streamWriter.receiveChunk` takes a step's permit after it has read the chunk, so the gate measures only the storage servers. All bodies share the CPU, and end together.

**Fix, not tried.** Limit the begun transfers by the time of a whole step, including reception and hashing, and refuse new ones beyond that.

- A slow client also makes a step long, and must neither hold a permit nor lower the limit. The input delay of its connection tells the two apart, except over gRPC, which reports none.
- A transfer that has begun must not be refused.

**Test.** `TestGatewayWithoutSpareCPUServesLargeUploadsAtItsCapacity` is expected to fail. Its bodies share a simulated CPU: all 192 uploads time out, and none is refused.
