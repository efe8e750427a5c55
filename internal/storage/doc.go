// Package storage is the storage server. It holds replicas of volumes, whose
// extents gateways write at explicit addresses, and has no per-object index.
//
// # Invariants
//
//   - An append is acknowledged only after its records are synced (P1).
//   - Only a volume that was allocated after this process registered
//     accepts appends. A seal therefore needs no durable state: a restart seals everything (R18).
//   - A replica is caught up if it lists every record that all replicas
//     acknowledged. A copy is caught up if its source was, or if it has merged every server that may hold records.
//   - A listed record that the replica does not hold intact is marked as damaged, in the catalog
//     too, until a read from the disk has verified it. An error or a missing file is never an empty answer (R33).
//   - A catalog is written only for a replica that is sealed and caught up. No
//     append can be acknowledged afterwards, so the catalog proves completeness even on an old disk.
//   - A replica is deleted only when a published map drops the volume, or has
//     changed the volume since giving it to this server and names it neither as a replica nor as a former server.
//     In the second case, all listed replicas first receive every record that they do not hold intact (R23).
//
// # The path of a write
//
// Waking a thread and waiting for the device cost far more than moving the bytes: a durable
// write of 128 KiB takes about as much CPU time as one of 8 KiB. An append therefore stays on
// the event loop's thread from its arrival to its reply, and shares its disk operation where it can.
//
//  1. The transport reads the records into an aligned buffer, and calls recordWriter.handleAppend.
//     That verifies their checksums, admits the append (volume state, space, queued bytes) and adds
//     it to its extent's writeQueue. If the queue was idle, it schedules the queue's task.
//  2. The task starts once the loop has read all ready input, so it finds every append of the turn.
//     It takes a group of adjacent writes and makes one File.Write, which returns when they are durable.
//     Meanwhile the loop serves reads and other extents, and later appends form the next group.
//  3. finishWrites adds the records to volume.stored, and only then replies. A seal waits until no
//     append is pending, so the records that it reports include all that are acknowledged (R18).
//
// An extent has one write in progress, so an error belongs to exactly one group. It fails that group and
// the writes queued behind it, seals the replica, and counts toward diskHealth. Nothing is retried here:
// the gateway repeats the append on another volume. Catch-up, copies and repair join the path at step 2.
//
// appendForwarder passes an append through the same steps, sends it to the other replicas after step 1, and replies with the result of each.
//
// # The path of a read
//
// recordReader.handleRead admits the request and starts a task. The task takes a unit of MaxConcurrentReads,
// reads the records into the buffer that the reply will carry, and verifies them. It never waits in a writeQueue:
// a record is written once, and its address is known to readers only after that. An invalid or
// unreadable record that the replica should hold is marked as damaged, which starts its repair.
//
// # Threads
//
//   - The event loop runs the transport, the inline handlers, and the tasks of write queues and
//     reads. A queue's task alone uses its group and its extentTail.
//   - The maintenance goroutine applies maps, and starts at most one goroutine for each replica: to
//     load, scan, measure, catch up, repair, hand over, save the catalog or delete. A copy excludes those too.
//   - The probe's goroutine checks the disk and the names of the open files, and measures the free space. The scrub's verifies records.
//   - A short-lived goroutine opens an extent that is not in fileCache, syncs a new file's name, waits
//     for a newer map, or serves a Seal, Restore or Copy call.
//
// volume.userCount counts the reads and write queues that may have a file open. Deletion sets
// volume.removed, after which no operation starts, and waits for that count to reach 0.
//
// # Lock order
//
// replicaTable.mutex guards all replicas and their queues, and precedes diskHealth.mutex.
// fileCache.mutex is never held together with either. None is held across a disk operation, a call or a reply.
//
// # What must never block
//
// The loop must not wait for the disk, or a stalled disk would silence the status calls that report it. It
// may call File.Read and File.Write, which suspend only the calling task. Every method of Disk,
// File.Sync, File.CheckName and File.Close block their thread, and belong in a goroutine.
//
// journal/disk-io.md and journal/extent-syncing.md have the measurements.
package storage
