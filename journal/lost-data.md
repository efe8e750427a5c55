# Lost data

## Problem

An audit destroyed both disks of a volume and ran `drain --lost`. The status said "good", reads got 503 for ever, and creates of those keys got 412.
The documented recovery also failed as written: the command was refused for servers that ran on empty directories, and never ended for two dead ones.
Nothing recorded that records had been given up, so two empty replicas looked like any complete pair.

## Options

Only the chosen one was built.

| Option | Why it was not chosen |
|---|---|
| Treat a pointer into a lost volume as absent, like a cutoff | One change of the map, but a volume is rarely lost whole: one replica often has most records. It would also let a second create win without anyone's decision. |
| Delete whatever `fsck` finds damaged on both copies | Two unmounted disks look the same. |
| Let one declaration cover both servers, as before | The other server's disk may be merely unmounted. The old rule gave it up without naming it. |
| Volumes without servers | Every reader of the map assumes two. Empty replicas on healthy servers need no special case, and receive the records if a disk turns up (R23). |
| **Mark the volume, and let the replicas prove each piece** | Chosen. |

## Design

The controller marks a volume once it has no complete replica and every unread server is declared lost, and condemns it. Relocation then moves the intact
objects, so the mark disappears with the volume unless something is really lost. That matters because a replica that merely restarted beside a dead partner cannot prove that it is complete.
A caught-up replica of a marked volume answers `ErrLost`, and only two such answers let the owner delete a version.

A lost volume may wait for an operator for long, so its bytes count toward neither the relocation backlog nor the relocation rate.

## What failed

A partial copy of a replacement disk kept the former server's disk ID, so that it would not count as assigned. I used that ID to tell it from a replaced disk.
A change of timing in a test then published such a copy between two declarations, the former server registered a new disk, and the drain waited for a third
declaration. The copy now carries `NoDisk`, and the scenario is a case of `TestRecordsAreLostOnceEveryHolderIsDeclaredLost`.
