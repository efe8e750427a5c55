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

## Left as it is

- A stored field that is set too early, without a new envelope version, is found by no test. Only messages, maps and administrative changes are inspected.
- A server whose disk cannot take the new identity file handles no frame of the new version until it can. The command refuses beside a failed disk, but not beside a full one, whose reserve covers the file.
- The import of the first release's Pebble store stays in `diskstore.Open`, outside the table: `tenure recover` needs it on a stopped disk.
- File migrations run at the next start and not at the activation, since the role owns its files while it runs.
