# Bug 1521: the pause of a gRPC connection starved the uploads that had begun

**Found by** an independent model, which tested the fix of bug 1365. No release had it.

**How it showed.** With a memory limit of 1 GiB, 3,000 concurrent uploads of 200 KB were stored at a fifth to a tenth of the rate of `c647f681`, and a call took up to 15 s.

**Cause.** The frames of waiting calls filled their sender's share, which paused its connections. The calls that held the memory needed later frames of the same connections, so only timeouts freed it. Their frames were then refused with the others.

**Fix.** A message or an upload with more than 32 KiB to come reserves the memory of its frames in the step that waits. Its connection is not paused until its last frame.

These are uploads/s in closed loops of 5 s, with the cluster and a Go client on the same four cores of a busy machine. The last column precedes two small changes of the reserved sizes.

| Calls | Blob | Request | `c647f681` | Before | After |
|---|---|---|---|---|---|
| 3,000 | 200 KB | 16 KiB | 1,041, 984 | 156, 218 | 864 |
| 3,000 | 200 KB | Whole | 1,318 | 133 | 950 |
| 2,000 | 600 KB | 16 KiB | 228, 310 | 158, 174 | 306 |
| 2,000 | 2 MB | 16 KiB | 142, 135 | 88, 82 | 181 |
| 1,000 | 3 MB | 1 MB | 32 | 10 | 53 |

**Cost.** A burst of such uploads waits less in the sockets. With 2 GiB, Bazel 7.7's 8,000 files of 150 KB got 7,400 to 10,000 refusals instead of 1,800 to 2,900, and one build of four was not cached. `c647f681` refused them 35,000 times.
20,000 files of 20 KB still get none. In one of three runs beside the first row's load, another access key had one upload of 8 MB refused.

| Rejected | Why |
|---|---|
| Protect only blobs above 256 KiB | The smaller ones were the worst case |
| Protect every upload | 8,000 calls with 20 KB got 5,095 refusals instead of 35 |
| Pause such a connection while complete uploads are being stored | Bazel still got 6,000 refusals, and the first row fell to 669 |

**Test.** `TestBegunUploadIsNeitherPausedNorRefused`.
