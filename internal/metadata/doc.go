// Package metadata implements the metadata server. Each run is an incarnation
// that owns shards, decides their requests in memory, and answers once the
// commit log has confirmed the decision.
//
// # The path of a write
//
// The gateways' connections are spread over the process's event loops. Any loop decides
// requests of any shard, and all of them append to one log. See journal/owner-loops.md.
//
//  1. The loop decodes a gateway's batch into reused storage, and decides
//     each request at once under the shard's mutex: recorded outcomes first (R15), then the
//     conditions and rules. The filters of the runs are in memory, so a create of a
//     new key reads nothing.
//  2. The decision's record is appended to the log's open batch and applied to the
//     memtable. Later requests see it, although it is not yet committed.
//  3. Once a loop has read all that is ready, a task puts the batch, and then gets
//     the fence key (R4). If the fence is absent, it answers the batch's requests.
//     A gateway's batch gets one reply, once its last request is answered.
//
// A decision that needs a value from the backend is abandoned, and its key gets a
// queue. A task of its own reads the value and repeats the decision, so only that
// key waits. A patch is applied by a goroutine of its key, which then submits all
// the patches of a group as one decision.
//
// A request of a batch that would wait for a map or a handoff, or that a read blocks for
// maxBlockedTime, gets StatusDeferred. Its gateway sends it again alone.
//
// # The path of a read
//
// A lookup reads the index, and then waits until the last batch that changed its
// key's slot is committed and a later fence get has returned absent (R5). Lookups
// that arrive together share that get, and those that need the backend a readQueue. A listing reads snapshots in a goroutine.
//
// # Overload
//
// Gateways limit the load, so an owner keeps only bounds. A request that must wait takes
// memory from the queueBudget, of which no shard or key gets all, and is dropped if its
// sender's timeout passes meanwhile. documentCache bounds patched documents. The log bounds
// the records before the next renewal of the lease. Writes that add data also stop while
// too much of the log is unflushed, except for the credits that follow a round of flushes.
// At each bound the answer is StatusOverloaded.
//
// # Threads
//
//   - Each event loop owns its connections, and runs decisions, point reads and commits.
//   - One goroutine follows the map. It alone starts and ends incarnations, and
//     starts the goroutines that open and release shards.
//   - Periodic goroutines renew the lease, truncate the log, flush the memtables,
//     merge runs and delete index garbage.
//   - Package collector has the goroutines that publish usage, relocate and refresh
//     objects. They submit decisions like any request.
//   - Package archiver has those that ship a backup. They read snapshots.
//   - The controller, if this server holds that role, has its own: see package controller.
//
// # Lock order
//
// shard.checkpointLock, usageTracker.mutex, shard.mutex, and then one of the mutexes of
// the index, of the log, of the quota tracker or of the hot bodies. checkpointLock
// is a sched.Semaphore, and the only one of these that is held across a wait.
//
// # What must never block
//
// A decision holds shard.mutex on the loop, so it returns errNeedsRead instead of
// reading. A commitlog.Waiter and the respond function of a request run on the loop
// too. Work that computes for more than about a millisecond, such as a flush, a merge or the
// parsing of a document, belongs in a goroutine: the lease is renewed through the loop. Only a few
// such goroutines may be runnable at once, since Go gives a preempted loop no priority over them.
package metadata
