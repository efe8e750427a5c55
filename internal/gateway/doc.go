// Package gateway executes the operations that package api has authorized: it writes bodies to storage servers,
// and sends each request to the owner of its key. It keeps nothing on disk.
//
// # The path of a write
//
// A small put is pooled state that advances with its batches (put.go). Only a batch has a task and a timer.
//
//  1. The connection borrows a task, in which package s3 reads the request and verifies its signature.
//     StartPut admits it, and adds its body to the open batch of package extent. The connection gives up the task.
//  2. Once the loop has read all that is ready, it sends the batch to the storage
//     servers as one append. When they have synced it (P1), its bodies are hashed together.
//  3. Their pointers leave in one call to each owner.
//  4. The connection borrows a task again, and writes the response.
//
// A step that must wait keeps the task that it has, as for admission or for the rest of a body. A put that its batch does
// not answer continues in a new task, which resends the same request ID through a handoff (P4, P5).
//
// A replace that is expected to fail asks the owner first, and stores no body
// (contentionTable). A body above 256 KiB is sent in pipelined chunks of its own.
//
// # The path of a read
//
// The lookups of one turn share one call to each owner (lookup.go), whose answer is never
// cached (P3). The body comes from the cache, which is keyed by the immutable pointer,
// or from the replica with fewer pending reads, with a hedge to the other.
//
// # Threads
//
//   - Each event loop owns its clients' sockets, and its own connections to other nodes.
//     A client has a task only while its request runs, or waits for something other than a batch.
//   - The first loop also accepts clients. A goroutine dials each new connection to a node.
//   - Background goroutines follow the cluster map, send heartbeats and upload reports,
//     retry slow appends, renew the holds of downloads, and write the access log.
//   - A listing or a DeleteObjects starts goroutines for its parallel calls.
//
// # Locks
//
// The mutexes of a batch, of extent.Client, of a shard of the body cache and of
// contentionTable are held only briefly, and never across a wait or together. The
// mutexes of the transport and of a loop's queue may be taken under any of them.
//
// # What must never block
//
// Code on the request path waits only through sched.Runtime or on its own connection.
// A channel, a sleep, a file or a mutex that is held across a wait would stall every
// client of the loop. The completion of a call, and a sched.Receiver, run in a task
// that serves other requests too, and must not wait at all.
package gateway
