// Package gateway executes the operations that package api has authorized: it writes bodies to storage servers,
// and sends each request to the owner of its key. It keeps nothing on disk.
//
// # The path of a write
//
// One task of one event loop serves a client's connection, and so a whole request.
// It waits three times, and each wait suspends only that task:
//
//  1. Package s3 reads the request, verifies its signature, and hashes its body.
//     Package extent copies the body into the loop's open batch.
//  2. Once the loop has read all that is ready, it sends the batch to two storage
//     servers as one append. The task waits until both have synced it (P1).
//  3. The task sends the pointer to the key's owner, and waits for the outcome. All
//     pointers of a batch leave in the same turn, so each owner gets one write.
//     Through a handoff, the task resends the same request ID (P4, P5).
//
// A replace that is expected to fail asks the owner first, and stores no body
// (contentionTable). A body above 256 KiB is sent in pipelined chunks of its own.
//
// # The path of a read
//
// The task asks the owner for the current version, and never caches that answer
// (P3). It then takes the body from the cache, which is keyed by the immutable
// pointer, or from one storage server, with a hedge to the other.
//
// # Threads
//
//   - Each event loop owns its clients' sockets, and its own connections to other nodes.
//     A client has a task only while it has a request.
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
// client of the loop. The completion of a call runs inside the task that reads the
// connection, and must not wait at all.
package gateway
