# Reads share the fence get of a batch

**Problem.** Every answer waits for a fence get that started after its request (R5), and one get runs at a time. With 2,100 lookups/s beside 8,400 writes/s, an owner's gets therefore never paused.
On separate machines, at `22c2a533`, it made 465 a second for 223 batches. Each get is four packets, and its answers are another packet to most gateways.
A batch that had been put also waited for the running get, which could not cover it. On those machines a packet costs more than a request's computing.

| Option | Verdict |
|---|---|
| A fixed pause between the gets of reads | [Tried earlier](owner-batches.md#fewer-commits): it doubled the median of a load that has only lookups |
| Gets that overlap | It spares the batch its wait, and adds packets |
| Every read waits for a batch in progress | Reads would wait for a slow or stalled disk, and for the single write of a lone client |
| **Reads wait for a batch with over twice as many waiters, if that is expected within four times a get's latency** | Chosen. They wait at most that long, and once for each batch |

The batch's waiters gain half a get, and the reads lose about one, which gives the ratio. Where a put takes much longer than a get, as on one machine with a real disk, nothing changes. Packets are cheap there.

These are simulated, with gets of 1.4 ms, as measured on those machines (`go test ./internal/metadata/commitlog -v -run 'Share|NoBatch|StalledPutDelays'`). Each cell has the figure before, and after.

| Writes/s; reads/s; put | Gets for each batch | Mean write, ms | Mean read, ms |
|---|---|---|---|
| 10,000; 2,500; 2.5 ms | 2.9; **1.0** | 6.6; **5.9** | 2.2; **3.4** |
| 1,000; 10,000; 2.5 ms | 2.9; 2.9 | 6.2; 6.2 | 2.1; 2.1 |
| 10,000; 2,500; 10 ms | 3.6; 3.6 | 14.6; 14.7 | 2.2; 2.2 |
| The first, when puts stall for 1 s | | | 2.2; 2.1, and the slowest 2.8; 8.3 |

On loopback, with four cores, TLS, tmpfs and 10,500 operations/s of `steady`, three alternating runs showed no cost. A create's median was 8.3, 7.2 and 8.2 ms before, and 6.7, 7.6 and 7.3 after.
A GET's was 2.1, 1.6 and 2.0, and then 1.5, 1.8 and 1.8. The owner took 48, 43 and 46 µs for each write, and then 38, 40 and 40. The count of segments did not change beyond its noise.

## The owner's other calls

These are one owner's calls a second in the same run, beside 7,500 batches from gateways. None was found that nothing needs.

| Calls | Per second | Why they stay |
|---|---|---|
| Log puts | 670 | With two replicas, [anti-entropy sends the third](owner-batches.md#fewer-commits) at a higher cost |
| Log copies | 670 | R35 |
| Reads of the index | 720 | One replica and one block each. They go to different servers, so a hold would merge few |
| Puts of flushes and merges | 66 | They have 64 KiB each |
| Pings of gateways, by the configuration | 100 | They find slow owners, which a reply of varying work does not show. Half of them are 1.5% of the packets |
