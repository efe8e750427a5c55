# A cluster version that every frame carries

## Problem

Nodes with different protocol versions refused each other, and opening a data directory raised its format. So every upgrade stopped the cluster, and going back needed a restore.
The design had one unusual constraint: the release that introduces it is the old side of the first rolling upgrade, and cannot be corrected afterwards.

The hard part is the end of an upgrade. A map that names the new version is not enough:

- Backend servers never read the map, and storage servers start before it is readable.
- Gateways are in no list that is complete at any instant.
- An old process can start, or resume with open connections, between the command's poll and the map's commit.
- An old reader does not fail on a new field. It skips it, and drops it when it writes the value again.

## Options

| Option | Result |
|---|---|
| The map alone, with ranges in the handshake | Not built. An owner with the new map stores a new batch on a backend server that knows nothing of it, and an old metadata server with an open connection reads it there |
| Two phases: every disk records a minimum, and then the map activates | Not built. Its safety depends on the list of disks, so a server that joins between the phases needs a further rule, and one dead server blocks the upgrade for ever |
| A version for each connection, and new connections at the activation | Not built. It fails every pending call of the cluster at one instant, and the dial limiter then spreads the reconnections over seconds |
| Keep unknown fields through a re-encoding | Not built. An old controller would keep a new restriction of a key and still not enforce it |
| The sender's active version in every frame | Chosen. It costs 2 bytes and one comparison with a field of the reader |

With the last, the version follows the data like a logical clock, and the argument is local: whoever holds data of a version has activated it, on its disk if it has one.
The old side refuses by itself, so the new side closes no connection. `spec/version.pml` lets the operator finalize at any instant without any poll, and passes in 647,372 states; its nine mutants fail.

## Details that were not obvious

- **A process that starts knows no version, and sends 0.** With its oldest version as the default, one gateway of the release after next would finalize a running cluster, and end every old node.
  A new directory is the same case: it proves a version only once it has joined.
- **Only a process that is too old exits.** One that seems too new may have met a server that was down during the last finalization, so it stays unready and keeps asking.
- **The format is the version minus 3.** So the directory needs no further field, and one write both excludes the old release and orders the migrations.
- **`SaveDisk` read the identity outside its mutex.** That was harmless with one writer, and would have undone a concurrent raise of the format.
- **The command also asks each node which connected processes are older.** That finds a gateway whose heartbeats a new planner has not had yet, and an old `tenure status --wait`.
- **Session tokens pass through clients, and so in no frame.** A gateway already waits for the map that a token names, so a token's new field is gated on the map's version.
- Continuation tokens hold only a key, and upload IDs are opaque. The upgrade test carries both, sessions and request IDs through every stage and gateway.

## Rehearsal

A branch of `4425abf1` raised the version to 12 with four real changes: a field of `AppendRequest` (an array), a field of `Bucket`, a field of the storage catalog under a new envelope version, and a migration of files.
Each mistake was made first, to see which check names it.

| Mistake | Found by |
|---|---|
| No `since` tags | `test/formats`, which named all three fields |
| The bucket's field is set at version 11 | The controller discarded the map, and the simulation failed |
| The request's field is set at version 11 | **Nothing, at first.** Calls that may use a relay are encoded before the simulator sees them, and that is most calls. They are now checked too |
| The new catalog is written at version 11 | **Nothing, at first.** The old binary logged a warning and scanned the replica again. The upgrade test now fails on that error in any log |

With all four gated, `go test ./test/upgrade -previous-binary` rolled twelve processes from `4425abf1` to the branch, back, and forward again, with six crashes, and finalized.
None of 9,074 SDK requests failed, and 8,181 checked attempts kept P1 to P5. The longest outage, crashes included, was 960 ms.

## Rolling from `dfb4f638`

Version 12 is the first real change: [compact values](compact-values.md), and page digests in the backend's merges. `make test-clusters` now builds the released commit, and `test/upgrade` rolls from it.
That replaces the run between two builds of one tree, which share every reader, and so could not fail on a value that is written too early.

Thirteen processes go forward, back and forward again, with six crashes, and finalize. New in the test are a backup every 5 s, and a job's writes to a bucket with three copies.
A restore point holds the index values unchanged, so the test counts both forms there. Before the finalization it finds no compact one, and the old binary verifies the archive and restores from it.
Afterwards it finds both forms, the new binary restores from the same archive, and the old one refuses it. The first two runs were on a machine with a load above 150.

| To | SDK requests, none failed | Checked attempts, with P1 to P5 kept | Longest outage, crashes included | Compact objects and outcomes: before; after |
|---|---|---|---|---|
| `26fc8997` | 31,812 | 39,734 | 1,162 ms | 0; 772 of 3,033 and 6,459 of 35,303 |
| `a182162a` | 23,920 | 24,489 | 984 ms | 0; 774 of 1,884 and 4,140 of 23,963 |
| `acfb97cf` | 22,364 | 20,037 | 1,004 ms | 0; 737 of 1,632 and 3,235 of 20,782 |

## The median around the finalization

In `scripts/bench-upgrade` the median had [risen to 44 to 391 ms](graceful-restarts.md#real-processes) in the last step. My first guess was the chain of synced writes of `identity.json`, one for each hop of the new version.
But the rise began with the gateways' restarts. The script started each node under `taskset`, and a node whose affinity differs from its parent's takes those cores for its own.
So a restarted gateway had an event loop for each core but one, where `tenure up` had given it one in all. The script now sets its own affinity, and prints the count.

| 12/4/4 on 8 cores and tmpfs, 8,000/s, one run each | Gateways' loops at the end | Median, ms: no restart | Gateways | Finalization | Longest request there |
|---|---|---|---|---|---|
| Before | 84 | 18 | 35 | 77 | 573 |
| After | 12 | 25 | 24 | 21 | 161 |

Four more runs went from `dfb4f638` to `90cfaab9` at half of their peaks. They had their own 8 cores, on a host that withheld time, and shared the disk with other tests. No request failed, and no answer was wrong.

| Rate | Median, ms: no restart | Finalization | Longest request, ms: no restart | Backend | Storage | Metadata | Gateways | Finalization |
|---|---|---|---|---|---|---|---|---|
| 10,638 | 58 | 52 | 342 | 217 | 537 | 334 | 379 | 239 |
| 7,629 | 49 | 36 | 182 | 186 | 281 | 496 | 172 | 165 |
| 10,930 | 21 | 88 | 161 | 291 | 285 | **1,376** | 643 | 223 |
| 6,597 | 139 | 23 | 367 | 416 | 295 | 639 | 420 | 106 |

The third run missed the limit of 1 s. Its median rose from step to step, up to 120 ms, which suggests the shared disk or the host, and that was not traced.

Two attempts at 40/24/24 gave no figure. On 8 cores a restart took almost 2 s, so that 91 would not have fitted the available time. On 18 shared cores, with a load of up to 275, the old release completed no request even before the first restart.

## Left as it is

- A stored field that is set too early, without a new envelope version, is found by no general test. Only compact values, messages, maps and administrative changes are inspected.
- A server whose disk cannot take the new identity file handles no frame of the new version until it can. The command refuses beside a failed disk, but not beside a full one, whose reserve covers the file.
- The import of the first release's Pebble store stays in `diskstore.Open`, outside the table: `tenure recover` needs it on a stopped disk.
- File migrations run at the next start and not at the activation, since the role owns its files while it runs.
