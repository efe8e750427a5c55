# Bug 511: a chunked PUT of over 16 MiB without a length got 411

**Cause.** The data path needed the size in advance, to reserve adjacent addresses. So the S3 server buffered such a body whole, up to a limit.

**Fix.** The server buffers 256 KiB, so that a small body still joins a batch. A longer one is streamed with `object.UnknownSize`, and fails with `EntityTooLarge` after 5 GiB.
Its reservation of addresses doubles whenever it runs out, so 17 MiB have at most six pieces, and the unused addresses are a hole no longer than the body.
Such an upload now holds the memory of any other large one, and no longer up to 20 MiB.

Storing it as a series of bodies of a known size was rejected: between two of them, nothing would keep the earlier volumes from being collected.

**Tests.** `TestBodiesWithoutALengthAreStreamed` stores 384 MiB and checks the gateway's peak memory, a retry, a failed condition and a wrong digest. `TestBodyOfAnUnknownSizeIsStoredWhole` covers the boundaries of chunks.
