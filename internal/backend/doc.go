// Package backend defines the four calls that the metadata backends offer.
//
// The only guarantee: a put that returned success is durable, and every get or
// list that starts later sees it, unless that key was ever deleted. A failed
// put may land at any later time, or appear and disappear. A deleted key may
// return. A list is not a snapshot.
//
// # The path of a put
//
// Package client sends a put to the three replicas of its key, and returns after two
// replies that agree on the boot IDs. On each server, the event loop does all of this:
//
//  1. replication.handlePut verifies the value, admits the request, and adds it to the queue of its class.
//  2. Once the loop has read all its sockets, the class's writer task takes the queue. It compares
//     each write with the key's state in memory, and turns the winners into one list of mutations.
//  3. valuelog.Log.Commit copies them into one frame, and makes one direct, synced write through diskio.
//     Only the task waits. The loop keeps answering gets, and queues the writes of the next commit.
//  4. After the write has completed, the log updates its index, and the writer the groups' states.
//     So whatever a get, a list or a merge sees is durable.
//  5. confirmRequest reads the boot IDs, only now (R3, R26), and the replies leave with one write per connection.
//
// A delete is a put of a tombstone. No timer forms a batch, and each class has at most one write in progress.
//
// # The path of a get
//
// Every key's state is in memory, so the handler itself answers a fence get, or any other get of a key without a
// value. The others wait in the readQueue of their class, whose task copies a bounded number of bytes from the page cache
// in each turn, and leaves the rest to a few goroutines. A value that cannot be read is an error, never an absent key (R2).
//
// # Threads
//
//   - The event loop runs the clients' handlers, most heartbeats, and the three writers and read queues. Only a writer changes a key's stamp.
//   - Each value log has a goroutine that keeps the next segment ready, by renaming a free one if it can.
//     Another writes checkpoints, frees segments, relocates values and scrubs its metadata. Only it removes a segment from use.
//   - One goroutine of diskstore measures the free space. The loop reads the result from atomic variables.
//   - The goroutines of replication (heartbeats, merges, imports, purges and the scrub) pass their writes to
//     the writers' queues. Only the server's own records in ClassControl are committed directly.
//
// # Locks
//
// The order is: Server.layoutLock or replicaSet.updateLock, never both; then recordStore.lock; then Log.commitLock; then any one
// mutex. The first four are semaphores of package sched, and are held during disk writes. A mutex
// (Log.mutex, group.mutex, writer.mutex) is never held during a wait or a disk call.
//
// # What must never block
//
// A handler or a writer may wait only through the sched.Runtime. It must not open, rename or sync a file,
// receive from a channel, or read a value from the disk, because every request of the server would wait
// with it. The loop takes the mutexes, so background work holds one for a bounded number of keys at a time.
package backend
