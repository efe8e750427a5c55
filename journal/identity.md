# Names, disks and creations

## The problem

The first release identified a storage replica by a name, a peer by an address, and a cluster by its configuration file. Each
lost acknowledged objects on real processes:

- A paused server was replaced, resumed, and regarded the volumes allocated since as its own, empty and complete. It then got the
  name back, and repair copied its empty replicas over the real ones: 101 of 300 objects lost.
- A new server at a dead server's address acknowledged both copies: 88 of 300 lost.
- Three missing backend directories formed a new map, which reused volume IDs; the storage servers deleted every extent.

## Calls

| Option | Cost | Verdict |
|---|---|---|
| The destination's name in every frame | Bytes and a comparison per call | No gain: a process never changes its name |
| `name@address` in the existing address string | None, and no change of signature | A caller that forgets the name still compiles |
| `rpc.Peer{Name, Address}`, checked in the handshake | 128 bytes per connection | Chosen |

A wrong name counts as a refused connection, so a takeover starts at once.

## Storage names

A starting server used to read the highest proposal and the newest map, and trusted the volumes above both. That excludes
earlier processes, but not later ones. Now the map lists one boot ID per name with the next volume ID at its registration, and a
process ignores maps that list another boot. This is simpler, and the read of proposals is gone. It costs one map per restart, and a
restarted server needs a controller before it takes writes, which it did anyway for new volumes. Reads need neither.

Registration is a compare-and-swap on the previous boot ID. Without that, a delayed request of a crashed process would supersede
its successor.

Boot IDs alone leave a hole. If both servers of a volume start on empty directories, each catches up from the other and writes a
manifest that claims completeness. We first considered one number per disk, the first volume ID that it was given. That is wrong once
a disk leaves and returns: it would claim the volumes of the interval. So each volume names its two disks, for 11 bytes per volume (a snapshot of 100,000 volumes takes 4.9 MB).

Should a replaced disk be refused for ever? That was the first plan, but a failed mount makes an empty directory replace the real
disk, which must be able to return. It may return at the name's current address, or when it holds a volume's last reachable copy.

The handover before a deletion does not depend on any of this reasoning. It normally costs two calls per moved replica and copies
nothing. Refusing to delete instead would have kept every replica that holds one unacknowledged record.

**A wrong guess.** We assumed that the holder's answer to a probe proves a duplicate. The fault suite resumed a paused holder just
after its replacement had registered. A second, slower attempt of the replacement got the answer, and both processes exited. The
controller now decides a rejection in the map transition, and the process reads the map before it obeys one.

## Creations

| Option | Verdict |
|---|---|
| Storage refuses a map of another creation | Keeps the data, but clients get 404 and can create existing keys. Kept as a second check |
| The first controller asks the storage servers | Misses metadata servers that keep running: they would commit to the empty backend, and restoring the disks would lose those writes |
| A creation ID in the handshake | Stops foreign disks, but an empty disk has no ID |
| An explicit command that formats a cluster | Safe, but breaks every existing deployment script. Added later: see below |
| Backend servers do not serve until they are admitted | Chosen: nothing above the backend can see an empty one |

Admission needs two backend disks of one creation, or most storage servers to confirm that they are empty. Waiting for all of them
would let one dead machine block a first start. Format 1 has no IDs, so its disks and maps are creation 0, and need no migration step.

### Two used disks in each replica set

An audit lost 197 of 300 objects with six backend servers: it stopped one member of a replica set, wrote, and restarted without the other two
directories. Admission counted two used disks anywhere, and found them in the other set. Every test had three servers, where the two counts agree.

Admission cannot count by set, since it runs before the server has a layout. So catch-up counts: it waits while two members have never
completed one (`Membership.HasCaughtUp`). A new backend looks the same, which leaves the question of how a disk knows that it missed nothing.

| Option | Verdict |
|---|---|
| All three are empty, so the set is new | Wrong with six servers: one whole set can lose its mounts while the other has a layout |
| The first layout lists the disks' IDs | Any server may create that layout, and each version must have one content |
| Each disk records that it saw every server without a layout, and none adopts the first layout before all have recorded that | Chosen: one more round at the first start |

Two old snapshots lose the same writes as two empty disks. A disk is known to be old if a peer has recorded a later boot than the disk's own, and then counts as
empty. A blocked server therefore takes no boot ID, which would make the right disk look old when it returns. Snapshots from the current boot stay undetected.

A set that a move creates needs nothing: it catches up while it has no slot. As a second check, the controller does not seal a log that lacks
a checkpoint which the map says it holds. That alone would not have sufficed, since a stale replica has the checkpoint and lacks only later batches.

### Only a command creates

With every disk unmounted, the nodes formed an empty cluster and accepted second creates. No poll can tell that from a first start.

| Option | Verdict |
|---|---|
| A flag or a configuration key | Stays in the unit or the file, and is still there when the mounts fail |
| `tenure init` writes a deadline for the creation | The same within the deadline, and depends on a clock |
| `tenure create`, in place of the first `tenure status --wait` | Chosen. It fails on an existing cluster, so that it does not end up in a boot script |

`tenure up` writes a permit into the first backend server's directory when it writes a new configuration. A failed mount hides the permit with the data.

## Rollbacks

Restoring every backend directory from an older copy keeps the creation ID, so the cluster answered 404 for later objects. Storage disks
now record the map's version every fifth map. Letting a storage server refuse a lower map is not enough: a controller adds a version every
2 s, and soon overtakes the record. So the first metadata server compares before it starts. It reads the highest proposal, because a storage
server may have seen a map whose publication never finished.

A rolled-back storage disk shows by a version below the one that it registered with. The map is not updated between registrations, since that
would cost a map per server every few seconds. So a snapshot taken during the current boot is caught only by the partner, as before.
