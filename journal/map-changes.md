# A change of the map costs only what changed

## Problem

[map-distribution.md](map-distribution.md) kept the volumes in a sorted slice, and paced changes so that its copies stayed near 1% of a core. With 90,000 volumes that no longer held.
Every process copied the list for each delta. A gateway and a storage server then scanned it under the mutex of their appends, even if only the time had changed.
The controller read it four times in each round. Each owner sent the planner every volume every 5 s. And each task that ended in a storage server made it look at all its replicas, so a start was quadratic.

## The list

| Option | Outcome |
|---|---|
| Skip the scans if the slice is shared | Helps only maps that change no volume, and a busy cluster has few of those |
| A directory of chunks | Dropped on paper. The directory still grows with the volumes, and the chunks' bounds depend on history, so equal maps would differ in memory |
| A copy-on-write B-tree from a library | Dropped on paper. It cannot compare two versions by their shared nodes, which every follower needs |
| A radix tree over the ID | Built. Equal sets have equal trees, and the pointer to an unchanged volume stays valid |

Each node counts its volumes by state, so the open and the condemned ones need no second list. The list also counts volumes by server, since the end of a drain and the choice of witnesses asked that of every map.
The encoding is still an array.

## Results

The benchmarks are those of [docs/scale.md](../docs/scale.md#many-volumes). Each cell has 25,000, 100,000 and 250,000 volumes, as medians of three alternating runs on two cores of a busy machine. Single runs differed by up to a half, and one of 7 µs took 33.

| Cost of one map | Slice | Tree alone | Tree, and followers of changes |
|---|---|---|---|
| Commit | 2.2, 10, 22 ms | 20, 21, 19 µs | The same |
| Read the delta | 1.1, 2.4, 7.1 ms; 2 to 20 MB | 11, 14, 13 µs; 10 kB | The same |
| Gateway | 1.7, 2.2, 4.2 ms | 2.0, 12, 28 ms | 7, 7, 9 µs |
| Storage server | 0.45, 2.5, 6.4 ms | 0.4, 5.5, 14 ms | 3, 3, 3 µs |
| Planning round | 24, 66, 129 ms | 32, 99, 227 ms | 13, 15, 12 ms |
| Find one volume | 150, 230, 420 ns | 32, 36, 100 ns | The same |
| Decode a snapshot | 12, 43, 91 ms | 18, 63, 180 ms | The same |

**The tree alone made every scan slower,** by up to six times, since it follows pointers. It pays only together with followers that read changes. The status and the collector's round still read all volumes, and pay that price.
The planning round includes the placement of about 400 volumes, except with the slice at 250,000, which was above the limit then.

The planner keeps an index of the volumes of each server, and of those that share a host or a zone. It reads those of failed and draining servers, and those that a server reports.
A property test compares that selection with the decisions for all volumes. A rebalance first asks whether any pair of servers qualifies.

## The start of a storage server

An "active" set of replicas was dropped on paper: at a start all are active, and a missed transition would stop a repair for ever.
Instead the scan of all replicas stays, four times a second, and leaves a queue for each pool of tasks. Between scans, a task that ends starts the next of its queue.
A missed wake-up therefore costs 250 ms.

| CPU time until every catalog is loaded (`BenchmarkStart`) | 2,500 replicas | 10,000 | 40,000 |
|---|---|---|---|
| Before | 0.63 s | 9.2 s | 336 s, in one run on a shared core |
| After | 0.010 s | 0.047 s | 0.33 s |

The scans remain a term of replicas times seconds. It shows at 40,000, which [growing volumes](volume-sizes.md) no longer reach.

## Usage reports

A report now holds the changes since the last one that the planner has acknowledged. A planner that lacks that one says so, and gets everything at once.
The length of a scan and the lifetime drift for all volumes of a group together, so they are sent again only after a change of an eighth.

Absence from a report used to be the confirmation of R19. That would have made safety depend on the chain of changes, so a report now names the condemned volumes of which it has no row.

| 150 owners | 25,000 volumes | 100,000 | 250,000 |
|---|---|---|---|
| One report, of which 2,000 volumes have changed: before; after | 375; 22 kB | 1,570; 24 kB | 4,120; 24 kB |
| The planner's sum, through a hash table; by merging sorted lists | 0.17; 0.09 s | 2.2; 0.37 s | 9.1; 0.9 s |

The sum still grows with owners times volumes, as do the planner's memory and each owner's count. A sum that follows only the changes needs a way to lower a maximum, and was not built.
