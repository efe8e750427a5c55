# Value logs in place of Pebble

## Problem

For a lone client, a create cost the three backend servers 2.7 times the floor's CPU time. The floor is a program with Tenure's topology and only
the unavoidable work. In a profile at 16,000 creates/s offered, Pebble's WAL goroutine had 31% of the role's samples, the writer goroutine 19%,
and the allocation of fresh pages, for the page cache and for memtables, 18% (these overlap). A log batch is deleted within a minute and read only in
a takeover, yet it passed a WAL, a memtable and a flush. [Backend storage](backend-storage.md) had found that index values are written twice.

## Options

Only the last was built, so the others were rejected by reasoning, not by measurement.

| Option | Assessment |
|---|---|
| A write-ahead log of our own before a Pebble without one | One write per put, but the memtable, the flushes and their pacer remain |
| Segments, reclaimed oldest first | Simple, and right for log batches. It would copy every long-lived index value again and again |
| Segments reclaimed in any order, without a checkpoint | A removal must then outlive the value that it removes, and a start reads every segment |
| **Segments reclaimed in any order, with a checkpoint of the index** | Removals end at the next checkpoint. Fences and tombstones have empty values, and so hold no segment |

The server already kept every key in memory and never used Pebble's order, so all three classes use the new log. Pebble's pacer and the prewriting
of its WAL went with it. The price is a second copy of the keys in memory, and one conversion at the upgrade. Writes are direct for all classes because of the
18% above. So the first read of an index value goes to the disk; that cost was not measured.

## Results

The change includes the commit on the event loop and the inline read of cached values. They were not measured separately.

One client, servers on four cores of a small virtual machine, three alternating runs of 2 s. The builds are from before the storage servers moved to io_uring.

| | Backend CPU per create, µs | Median latency, ms |
|---|---|---|
| Floor | 678, 684, 644 | 2.10, 2.16, 2.14 |
| Pebble | 1,821, 1,906, 1,859 | 5.12, 5.18, 4.99 |
| Value logs | 1,178, 900, 1,036 | 4.26, 3.58, 3.89 |

With the storage servers' change and a warm process, one later run gave 836 µs and 2.22 ms. The floor did not run beside it. In its profile, socket writes were 22%
of the backend's samples, submitting the disk write 20%, polling 13%, and the writer with the log's commit 13%.

`steady` at 10,000 operations/s with 1 KiB objects, 14 s, four cores of a machine with a load average of about 45 and a shared disk (`1eda8a7` against `5ec72da`, alternating):

| | Backend CPU per write, µs | Median, ms | p99, ms | Written by the backend, MiB |
|---|---|---|---|---|
| Pebble | 97, 53, 87 | 24, 71, 25 | 70, 502, 171 | 252, 205, 300 |
| Value logs | 58, 54, 63 | 23, 23, 18 | 991, 159, 114 | 318, 350, 328 |

These runs decide nothing about the tail, and the 991 ms was not traced. They are too short for merges. The new store wrote more, probably because a new
log is prewritten until its first batches are deleted, and each commit is padded to 4 KiB.

`Client.Put` and `Client.Get` together were 6% of the owner's samples in the last run, the transport's `Send` included, so the client was left as it is.

## What failed

- Relocation copied a key twice if a segment had held it twice. The copy was then half garbage, and was relocated again without end. The power-loss test found it.
- The first replay took any frame with the next sequence number as proof that its predecessor was complete. A torn frame and the one that replaced it have the same
  number, so damage to the second would have revived the first. Each frame now names its predecessor's checksum.
- The first version kept every segment open, which would have limited a server to 32 MiB per permitted descriptor. Files are now opened by their first read.

## Not measured

The index class with millions of objects, cold reads, the conversion of a large database, and whether unlinking several index segments at once stalls other syncs, as unlinking a volume does.
