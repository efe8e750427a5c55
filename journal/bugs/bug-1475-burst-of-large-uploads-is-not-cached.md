# Bug 1475: a burst of large uploads is not cached (open)

**Found by** an independent model, while it fixed bug 1365.

**How it shows.** With a memory limit of 2 GiB, Bazel 7.7 uploads an output directory of 1,500 files of 1 MB with compression. It is refused 8,600 times, exhausts its retries, and caches nothing. `c647f681` does the same.

**Cause.** Bazel starts all uploads at once. Each reserves 10 MiB for its decoder, so few run at a time, and the others are refused after 1.5 s.
Meanwhile each holds up to its window of 256 KiB, which together exceeds the sender's share, and so pauses the input of those that run.

**Tried.** Receiving blobs of up to 4 MiB whole, in twice their size, lowered the failed files from 1,341 to 807. The build was still not cached, so it was not kept.

**Left to try.** Advertise a small window, open it once a call has its memory, and let calls wait while their sender's queue advances. grpc-go has no window below 64 KiB, and opens one only for a single read.

**Test.** `TestBurstOfLargeCompressedUploadsIsStored`, which is expected to fail.
