// Package controller runs on every metadata server. It reports the local owner to the elected controller, watches that
// controller, and takes over if it fails. While elected, it is the only writer of the cluster map. No safety rule
// depends on its timing: clocks decide only when it acts.
//
// # Jobs
//
// A Controller lives as long as its process. Its detector fills a liveness.Table from lists, probes and
// arbiters, and its candidacy decides when to campaign (R12). Package liveness holds the rules of both.
// Winning an election creates a term, which commits maps and has one part for each job:
//
//   - ownershipManager admits and seals members, and executes liveness.Plan (R8 to R11). It applies slowMemberPolicy
//     to the pings that gatewayTable takes from the planner's summaries, the utilizations that probes return, and the request rates.
//   - weightManager gives hot shards a weight, which the placement in package clustermap balances.
//   - changeExecutor applies changes of buckets, access keys and drains exactly once (R15, R19).
//
// The parts reach the term only through mapPublisher. A term keeps nothing that its successor needs: whatever must
// survive an election, such as a requested release, a condemned bucket or a member's record of slowness, is in the map.
//
// The process that the map names as the planner also has a plannerRole, which does not depend on a term. It holds the gateways' heartbeats
// and a planner.Planner, answers the status, and reaches the controller only through requests: plans (R37) and summaries.
//
// # Commits
//
// A commit takes three backend calls in sequence, and every process in the cluster reads each map. So changes are
// batched. A goroutine that needs one submits a transition, which is a function of a clustermap.Draft, and waits. The
// commit goroutine takes all queued transitions, applies them to one draft, reconciles shard ownership in the same
// draft, commits it, and wakes the submitters. Transitions therefore run one at a time against the newest state, and
// need no lock. A mutex around the map would instead be held across backend calls, and allow one change per commit.
//
// Checks that need I/O run before the submission, on the submitter's goroutine. The transition then verifies that the
// draft still matches what was checked. If a commit fails, the term ends and its submitters get ErrNotController; their
// transitions may still take effect, because the next controller adopts the highest proposal.
//
// # Goroutines
//
// Each process runs three:
//
//   - detector.runObservations starts one list of each watched member's log on every tick, and the probes that are due.
//     Each list has a goroutine of its own, so a stalled one delays no other member's observation.
//   - candidacy.runElections owns the candidacy. After it wins, it is the commit goroutine until the term ends, and
//     owns the mapstore.Writer and every field that is marked as the commit goroutine's.
//   - Controller.runReports sends the owner's report whenever the map does not reflect it.
//
// A term adds these, which stop after it ends:
//
//   - weightManager.startPolls owns the request rates of the shards.
//   - term.deleteGarbage and term.startLogCollection delete sealed logs and old maps.
//   - One goroutine runs for each seal, and one for each condemned bucket. Each ends by submitting a transition.
//
// Every controllerrpc.Execute request has a goroutine of its own, which may block.
//
// # Lock order
//
// No mutex of this package is acquired while another is held. They are term.mutex, detector.mutex, gatewayTable.mutex,
// latencyTable.mutex, heartbeatTable.mutex and refusalTable.mutex. Under one,
// code may notify a sched.Signal, start a goroutine, or send a call without waiting for its reply.
//
// # What must never block
//
//   - A transition, and everything else that commitRound calls apart from the commit, since takeovers wait behind it.
//     A transition that submits another one deadlocks.
//   - The handlers of Probe, Ping, GetShardLoads and PrepareTakeover, and the completions of probes.
//     They run on the event loop, which also serves the owner's requests.
//   - The listeners of the map watcher and of the owner's report.
//   - Code that holds a mutex. An event loop that waits for that mutex cannot deliver the reply that its holder awaits.
package controller
