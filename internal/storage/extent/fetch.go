package extent

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
	"tenure/internal/platform/buffer"
	"tenure/internal/platform/flow"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
	"tenure/internal/storage/record"
	"tenure/internal/storage/storagerpc"
)

// errOneReplicaDeleted is the ErrGone of a leased volume whose other replica has failed with an error that may be temporary.
var errOneReplicaDeleted = fmt.Errorf("%w, and one of its replicas is deleted", ErrGone)

// readRetryBackoff separates the rounds of a fetch, from the second on.
var readRetryBackoff = sched.Backoff{MinDelay: retryInterval, MaxDelay: 4 * retryInterval}

// fetch is the transfer that reads one run of records from any replica. Each round makes up to one attempt for each
// replica. The caller that waits for it also starts the attempts after the first.
type fetch struct {
	transfer
	reader   *replicaReader
	request  storagerpc.ReadRequest
	answered sched.Signal
	// receivers holds the function that takes the reply for each index of calls, bound once.
	receivers [clustermap.MaxReplicaCount]func(*storagerpc.ReadReply, error)
	// servers holds serverCount replicas, in order of preference. replicaCount also counts those whose servers have left the cluster.
	servers                   [clustermap.MaxReplicaCount]*peer
	serverCount, replicaCount int

	// ownMutex is transfer.mutex, and guards the remaining fields.
	ownMutex sync.Mutex
	// The first history.count of attempts belong to this round. Each has the call and the server with its index.
	attempts [clustermap.MaxReplicaCount]attempt
	calls    [clustermap.MaxReplicaCount]call
	// pendingCount and errs are those of this round.
	pendingCount int
	errs         []error
	records      *buffer.Buffer
}

// replicaReader runs fetches: it finds the replicas of a volume, and reads from the better one first.
type replicaReader struct {
	endpoint  rpc.Endpoint
	runtime   sched.Runtime
	watcher   clustermap.Watcher
	options   *Options
	peers     *peerTable
	leases    readLeaseTable
	permits   permitClient
	fetchPool sync.Pool // Of *fetch.
	// outageUntil is OperationTimeout after a fetch last found its preferred replica unreachable.
	outageUntil atomic.Int64

	latencies             [rpc.LaneCount]meanLatency
	readCount, retryCount atomic.Uint64
}

// findReplicas returns the servers of a volume. It reads the latest map if the cached one lacks the volume, or if refresh is set.
func (r *replicaReader) findReplicas(id clustermap.VolumeID, refresh bool) (replicaServers, error) {
	var replicas replicaServers
	current := r.watcher.GetMap()
	if current != nil && id < current.NextVolumeID {
		if volume := current.FindVolume(id); volume != nil && !refresh {
			return findServers(current, volume), nil
		} else if leased, found := r.leases.findReplicas(id); found && volume == nil {
			return leased, nil
		}
	}
	if refresh || current == nil || current.FindVolume(id) == nil {
		latest, err := r.watcher.Refresh()
		if err == nil && latest != nil {
			current = latest
		} else if current == nil || current.FindVolume(id) == nil {
			return replicas, fmt.Errorf("%w: cannot read the map to find volume %d: %s", object.ErrUnavailable, id, fmt.Sprint(err))
		}
	}
	volume := current.FindVolume(id)
	if volume == nil {
		if leased, found := r.leases.findReplicas(id); found {
			return leased, nil
		}
		return replicas, fmt.Errorf("%w: volume=%d map_version=%d", ErrGone, id, current.Version)
	}
	return findServers(current, volume), nil
}

func newFetch(reader *replicaReader) *fetch {
	f := &fetch{reader: reader, answered: reader.runtime.NewSignal()}
	for index := range f.receivers {
		f.receivers[index] = func(reply *storagerpc.ReadReply, err error) { f.receiveReply(&f.calls[index], reply, err) }
	}
	return f
}

// startFetch sends request to the preferred replica. It takes over gatePermit, which may be nil, and holds it until the first reply.
func (r *replicaReader) startFetch(request storagerpc.ReadRequest, gatePermit *flow.Permit) (*fetch, error) {
	replicas, err := r.findReplicas(request.Address.Volume, false)
	if err != nil {
		gatePermit.Suspend()
		return nil, err
	}
	f, _ := r.fetchPool.Get().(*fetch)
	if f == nil {
		f = newFetch(r)
	}
	now := r.runtime.Now()
	f.request, f.records = request, nil
	f.transfer = transfer{
		permits: &r.permits, recordCount: request.RecordCount, isLarge: isLargeTransfer(request.RecordCount), gatePermit: gatePermit,
		mutex: &f.ownMutex, deadline: newProgressDeadline(now, r.options.OperationTimeout),
	}
	f.startRound(&replicas, now)
	return f, nil
}

// startRound orders replicas, and calls the first. No call of f may be pending.
func (f *fetch) startRound(replicas *replicaServers, now time.Duration) {
	r, firstIndex := f.reader, int(uint32(f.reader.runtime.Random()))
	f.serverCount, f.replicaCount = 0, replicas.count
	for offset := range replicas.count {
		if replica := replicas.servers[(firstIndex+offset)%replicas.count]; replica != nil {
			f.servers[f.serverCount] = r.peers.getPeer(replica)
			f.serverCount++
		}
	}
	slices.SortStableFunc(f.servers[:f.serverCount], func(left, right *peer) int {
		// With a random choice, nearly all reads in flight would queue at one server, while the others idle.
		return cmp.Or(cmp.Compare(left.getRank(now), right.getRank(now)), cmp.Compare(left.pendingReadCount.Load(), right.pendingReadCount.Load()))
	})
	if f.serverCount > 0 && !f.servers[0].health.IsReachable() {
		r.outageUntil.Store(int64(now + r.options.OperationTimeout))
	}
	f.mutex.Lock()
	f.history, f.errs = attemptHistory{firstAt: now}, nil
	if f.serverCount == 0 {
		f.mutex.Unlock()
		f.gatePermit.Suspend()
		return
	}
	f.callNextReplicaAndUnlock(now)
}

// IsReachable returns false if all replicas of one of pieces are known to be unreachable.
// It is a hint, and looks at pieces only while fetches find such volumes.
func (c *Client) IsReachable(pieces []object.Piece) bool {
	if until := c.reader.outageUntil.Load(); until == 0 || int64(c.reader.runtime.Now()) > until {
		return true
	}
	current := c.reader.watcher.GetMap()
	isReachable := func(server *clustermap.StorageServer) bool {
		return server != nil && c.reader.peers.getPeer(server).health.IsReachable()
	}
	for _, piece := range pieces {
		if volume := current.FindVolume(piece.Volume); volume != nil {
			if replicas := findServers(current, volume); !slices.ContainsFunc(replicas.getServers(), isReachable) {
				return false
			}
		}
	}
	return true
}

func (f *fetch) getLane() rpc.Lane { return selectLane(f.request.RecordCount) }

// callNextReplicaAndUnlock requires f.mutex.
func (f *fetch) callNextReplicaAndUnlock(now time.Duration) {
	r, index := f.reader, f.history.count
	started := &f.attempts[index]
	f.startAttempt(started, f, f.calls[index:], f.servers[index:index+1], now)
	started.callTimeout = min(r.latencies[f.getLane()].getCallTimeout(r.options), max(f.deadline.expiry-now, minStallDuration))
	f.pendingCount++
	f.servers[index].pendingReadCount.Add(1)
	f.mutex.Unlock()
	if r.readCount.Add(1); index > 0 {
		r.retryCount.Add(1)
	}
	started.sendCalls()
}

func (f *fetch) sendRequest(sent *call, onProgress func()) {
	method, index := storagerpc.Read.WithLane(f.getLane()).WithProgress(onProgress), 0
	for sent != &f.calls[index] {
		index++
	}
	method.Send(f.reader.endpoint, sent.server.destination, sent.attempt.callTimeout, &f.request, f.receivers[index])
}

func (f *fetch) handleResult(ended *call, _ bool, err error) { f.receiveReply(ended, nil, err) }

func (f *fetch) receiveReply(ended *call, reply *storagerpc.ReadReply, err error) {
	ended.releasePermit(err)
	ended.server.pendingReadCount.Add(-1)
	hasPermitWaiters := err == nil && reply.HasPermitWaiters
	records, err := verifyReadReply(&f.request, reply, err)
	now := f.reader.runtime.Now()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	ended.recordResult(hasPermitWaiters, err, now)
	if f.gatePermit != nil && !f.isFinished {
		f.gatePermit.QueueTime = ended.attempt.getPermitWait()
		f.gatePermit.FinishStep(err)
	}
	switch f.pendingCount--; {
	case err != nil:
		f.recordError(ended, err, now)
	case f.isFinished:
		records.Release()
	default:
		f.records, f.isFinished = records, true
		f.reader.latencies[f.getLane()].addSample(ended.getLatency())
		if first := &f.calls[0]; first.isPending() { // A hedge has overtaken the first call.
			first.server.markSlow(now)
		}
	}
	f.answered.Notify()
}

// recordError requires f.mutex.
func (f *fetch) recordError(ended *call, err error, now time.Duration) {
	if f.errs = append(f.errs, err); !errors.Is(err, rpc.ErrTimeout) {
		return
	}
	ended.server.markFailing(now)
	if f.isLarge && !f.isFinished && isSaturated(ended.server, ended.getLatency()) {
		f.permits.recordCongestion(ended.server, now)
	}
}

func verifyReadReply(request *storagerpc.ReadRequest, reply *storagerpc.ReadReply, err error) (*buffer.Buffer, error) {
	if err != nil {
		return nil, err
	}
	if !record.AreValid(reply.Data.GetBytes(), request.Address, request.RecordCount) {
		reply.Data.Release()
		return nil, fmt.Errorf("%w: in the reply for %v", storagerpc.ErrDamaged, request.Address)
	}
	return reply.Data, nil
}

func (f *fetch) getRetryPolicy() retryPolicy {
	latency := &f.reader.latencies[f.getLane()]
	return retryPolicy{
		hedgeDelay: latency.getOverdueDelay(minReadHedgeDelay), stallDuration: latency.getOverdueDelay(minStallDuration),
		lossTimeout: sched.Forever,
	}
}

// getNoSuccess is the argument of transfer.decideRetry for reads. Another replica is always at hand, so a busy server is left like a stalled one.
func getNoSuccess(*peer) (acknowledgedAt, latency time.Duration) { return 0, 0 }

// waitForRound returns the records, or the error of each replica. f must not be used after it has returned records.
func (f *fetch) waitForRound() (*buffer.Buffer, []error) {
	for {
		f.mutex.Lock()
		records, errs, delay := f.records, f.errs, sched.Forever
		// A large or gated fetch may get a report of progress after its last reply.
		isReusable := f.pendingCount == 0 && !f.isLarge && f.gatePermit == nil
		if records == nil && f.history.count < f.serverCount {
			now, policy := f.reader.runtime.Now(), f.getRetryPolicy()
			if decision := f.decideRetry(policy, getNoSuccess, now); decision.isDue && f.takeRetryBudget(decision) {
				f.callNextReplicaAndUnlock(now)
				continue
			}
			delay = policy.getCheckDelay(now - f.history.latestAt)
		}
		f.mutex.Unlock()
		switch {
		case records != nil:
			if isReusable {
				f.answered.Wait(0) // A pending notification would make the simulation depend on what the pool retains.
				f.reader.fetchPool.Put(f)
			}
			return records, nil
		case len(errs) == f.serverCount:
			return nil, errs
		}
		f.answered.Wait(delay)
	}
}

// finishFetch returns verified records. While all replicas fail it starts another round with the latest map, which may have moved the volume.
// Unless waitsForLastReplica is set, it returns errOneReplicaDeleted without waiting, since the owner may have a newer pointer.
// It can then be called again for f. The timeout starts here, since a segment that was read ahead may have waited for its consumer.
func (r *replicaReader) finishFetch(f *fetch, waitsForLastReplica bool) (*buffer.Buffer, error) {
	now := r.runtime.Now()
	f.mutex.Lock()
	f.deadline = newProgressDeadline(now, r.options.OperationTimeout)
	f.mutex.Unlock()
	for retryCount := 0; ; retryCount++ {
		records, errs := f.waitForRound()
		if records != nil {
			return records, nil
		}
		if err := f.findFinalError(errs, retryCount > 0, waitsForLastReplica); err != nil {
			return nil, err
		}
		if retryCount > 0 {
			readRetryBackoff.Sleep(r.runtime, retryCount-1)
		}
		replicas, err := r.findReplicas(f.request.Address.Volume, true)
		if err != nil {
			return nil, err
		}
		f.startRound(&replicas, r.runtime.Now())
	}
}

// findFinalError returns nil if another round may succeed after one that has failed with errs. hasLatestMap is set if that used a refreshed map.
func (f *fetch) findFinalError(errs []error, hasLatestMap, waitsForLastReplica bool) error {
	r, address := f.reader, f.request.Address
	lostCount, unknownCount := countErrors(errs, storagerpc.ErrLost), countErrors(errs, storagerpc.ErrUnknownVolume)
	corruptCount := lostCount + countErrors(errs, storagerpc.ErrDamaged)
	isDeleted := hasLatestMap && unknownCount > 0 && r.watcher.GetMap().FindVolume(address.Volume) == nil
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch {
	case lostCount > 0 && lostCount == f.replicaCount:
		return fmt.Errorf("%w: on every replica of %v", object.ErrDataLost, address)
	case isDeleted && unknownCount+corruptCount == len(errs):
		return fmt.Errorf("%w: volume=%d was deleted although a download had leased it", ErrGone, address.Volume)
	case isDeleted && !waitsForLastReplica:
		return fmt.Errorf("%w: volume=%d", errOneReplicaDeleted, address.Volume)
	case hasLatestMap && corruptCount == len(errs):
		return fmt.Errorf("%w: on every replica of %v", ErrCorrupt, address)
	case f.deadline.hasExpired(r.runtime.Now()):
		return fmt.Errorf("%w: no replica returned %v: %q", object.ErrUnavailable, address, errs)
	}
	return nil
}

func countErrors(errs []error, target error) (count int) {
	for _, err := range errs {
		if errors.Is(err, target) {
			count++
		}
	}
	return count
}
