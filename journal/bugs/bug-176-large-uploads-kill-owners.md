# Bug 176: completions of large uploads got the owners killed

**Found by** an independent model, testing the clients.

**How it showed.** 40 uploads had 10,000 parts each and keys of 1,000 bytes. They were completed at once, and then aborted at once. Both owners were killed under a cgroup limit of 512 MiB.

**Cause.** A completion, an abort and the expiry of an upload read all of its parts, each with a copy of the key. That is about 15 MB, which no budget counted, and any number ran at once.

**Fix.** A request's reservation now covers 256 parts. An upload with more waits for one of four slots, which it holds until its decision, so small uploads do not wait for large ones. The parts no longer keep their key.
In the same run both owners lived, and their largest live heap fell from 531 to 265 MB. They also lived under 256 MiB.

| Option | Why not |
|---|---|
| Charge each part as it is read, and refuse at the limit | Concurrent reads would each fail halfway, and one upload can exceed its key's share |
| Use the slots of page reads | A flood of listings would delay every completion |

**Other work of owners.** The removal of those uploads after DeleteBucket takes the same slots, and its live heap fell from 394 to 263 MB.
Under 256 MiB, the owners also survived 1,000 concurrent ListParts, 1,000 listings, and 2,000 HEADs of objects with 10,000 pieces. A build without the minimum part size had completed those objects.
Such lookups and pages exceed their reservations, and are bounded by the gateways' flow control and the send queues.

**Tests.** `TestFewLargeUploadsAreInMemoryAtOnce` and `TestReadsOfPartsAreChargedToTheQueueBudget`. Both failed before.

**Cost.** The first 256 parts of a large upload are read twice. While four large completions wait for storage servers, the owner's other large completions and aborts wait too.
