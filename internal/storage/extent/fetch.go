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

// fetch reads one run of records from any replica. The caller that waits for it also sends its hedge.
type fetch struct {
	reader   *replicaReader
	request  storagerpc.ReadRequest
	answered sched.Signal
	// receivers holds receiveReply for each index, bound once.
	receivers [clustermap.MaxReplicaCount]func(*storagerpc.ReadReply, error)
	// servers holds serverCount replicas, in order of preference. The first sentCount have been called, at sentAt.
	servers                [clustermap.MaxReplicaCount]*peer
	serverCount, sentCount int
	// replicaCount also counts the replicas whose servers have left the cluster.
	replicaCount int
	sentAt       [clustermap.MaxReplicaCount]time.Duration
	// deadline shortens the timeouts of the calls. It is sched.Forever unless the fetch is a repeat.
	deadline time.Duration

	// mutex guards the remaining fields.
	mutex        sync.Mutex
	pendingCount int
	errs         []error
	records      *buffer.Buffer
	// permitWaits is how long each call has waited for its permit.
	permitWaits [clustermap.MaxReplicaCount]time.Duration
	// permit, if set, is held until the first reply.
	permit *flow.Permit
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

// startFetch sends request to the preferred replica.
func (r *replicaReader) startFetch(request storagerpc.ReadRequest, refresh bool) (*fetch, error) {
	return r.startLimitedFetch(request, refresh, nil, sched.Forever)
}

// startLimitedFetch is startFetch for a step of a transfer. It takes over permit, which may be nil.
func (r *replicaReader) startLimitedFetch(request storagerpc.ReadRequest, refresh bool, permit *flow.Permit, deadline time.Duration) (*fetch, error) {
	replicas, err := r.findReplicas(request.Address.Volume, refresh)
	if err != nil || replicas == (replicaServers{count: replicas.count}) {
		permit.Suspend()
	}
	if err != nil {
		return nil, err
	}
	f, _ := r.fetchPool.Get().(*fetch)
	if f == nil {
		f = &fetch{reader: r, answered: r.runtime.NewSignal()}
		for index := range f.receivers {
			f.receivers[index] = func(reply *storagerpc.ReadReply, err error) { f.receiveReply(index, reply, err) }
		}
	}
	f.mutex.Lock() // A report of progress may follow the last reply of f's previous use.
	f.request, f.serverCount, f.sentCount, f.records, f.permit, f.deadline = request, 0, 0, nil, permit, deadline
	f.mutex.Unlock()
	random, now := r.runtime.Random(), r.runtime.Now()
	f.replicaCount = replicas.count
	for offset := range replicas.count {
		if replica := replicas.servers[(int(uint32(random))+offset)%replicas.count]; replica != nil {
			f.servers[f.serverCount] = r.peers.getPeer(replica)
			f.serverCount++
		}
	}
	slices.SortStableFunc(f.servers[:f.serverCount], func(left, right *peer) int { return cmp.Compare(left.getRank(now), right.getRank(now)) })
	if f.serverCount > 0 && !f.servers[0].health.IsReachable() {
		r.outageUntil.Store(int64(now + r.options.OperationTimeout))
	}
	f.sendRead(now)
	return f, nil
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

// sendRead sends the request to the next replica, if there is one.
func (f *fetch) sendRead(now time.Duration) {
	index := f.sentCount
	if index == f.serverCount {
		return
	}
	f.mutex.Lock()
	f.sentCount, f.pendingCount, f.sentAt[index], f.permitWaits[index] = index+1, f.pendingCount+1, now, 0
	f.mutex.Unlock()
	if f.reader.readCount.Add(1); index > 0 {
		f.reader.retryCount.Add(1)
	}
	timeout := min(f.reader.latencies[f.getLane()].getCallTimeout(f.reader.options), max(f.deadline-now, minStallDuration))
	if f.reader.permits.isRequired(f.servers[index], f.request.RecordCount, now) {
		f.sendReadWithPermit(index, timeout)
	} else {
		f.callServer(index, timeout, f.receivers[index])
	}
}

// callServer sends the request to the server with index. A large read does not time out while its reply arrives.
func (f *fetch) callServer(index int, timeout time.Duration, done func(*storagerpc.ReadReply, error)) {
	method := storagerpc.Read.WithLane(f.getLane())
	if isLargeTransfer(f.request.RecordCount) && f.permit != nil {
		reportProgress := f.reader.permits.newProgressReporter(f.servers[index], f.permit)
		method = method.WithProgress(func() {
			if f.needsRecords() { // Otherwise the other replica has answered sooner, and so is not saturated.
				reportProgress()
			}
		})
	}
	method.Send(f.reader.endpoint, f.servers[index].destination, timeout, &f.request, done)
}

func (f *fetch) needsRecords() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.records == nil
}

// sendReadWithPermit calls the server with index once that has granted a permit, unless the other has answered by then.
func (f *fetch) sendReadWithPermit(index int, timeout time.Duration) {
	f.mutex.Lock()
	waiter := permitWaiter{recordCount: f.request.RecordCount, permit: f.permit, timeout: max(timeout, f.reader.options.OperationTimeout/2)}
	f.mutex.Unlock()
	waiter.keepWaiting = func(bool) bool { return f.needsRecords() }
	waiter.done = func(release func(error), err error) {
		f.mutex.Lock()
		isNeeded := f.records == nil
		if f.permitWaits[index] = f.reader.runtime.Now() - f.sentAt[index]; f.permit != nil {
			f.permit.QueueTime = f.permitWaits[index]
		}
		f.mutex.Unlock()
		if err == nil && isNeeded {
			f.callServer(index, timeout, func(reply *storagerpc.ReadReply, err error) {
				release(err)
				f.receiveReply(index, reply, err)
			})
			return
		}
		if err == nil {
			err = errSuperseded
			release(err)
		}
		f.receiveReply(index, nil, err)
	}
	f.reader.permits.acquirePermit(f.servers[index], waiter)
}

func (f *fetch) receiveReply(index int, reply *storagerpc.ReadReply, err error) {
	hasPermitWaiters := err == nil && reply.HasPermitWaiters
	records, err := verifyReadReply(&f.request, reply, err)
	now := f.reader.runtime.Now()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.permit.FinishStep(err)
	switch {
	case f.records != nil: // The other replica has answered sooner, and so is not saturated.
	case err == nil:
		f.reader.permits.recordSuccess(f.servers[index], f.request.RecordCount, now-f.sentAt[index], f.permitWaits[index], hasPermitWaiters, now)
	case errors.Is(err, rpc.ErrTimeout) && isLargeTransfer(f.request.RecordCount) && isSaturated(f.servers[index], now-f.sentAt[index]):
		f.reader.permits.recordCongestion(f.servers[index], now)
	}
	switch f.pendingCount--; {
	case err != nil:
		if f.errs = append(f.errs, err); errors.Is(err, rpc.ErrTimeout) {
			f.servers[index].markFailing(now)
		}
	case f.records != nil:
		records.Release()
	default:
		f.records = records
		f.reader.latencies[f.getLane()].addSample(now - f.sentAt[index])
		if index > 0 && len(f.errs) == 0 { // A hedge overtook the first call.
			f.servers[0].markSlow(now)
		}
	}
	f.answered.Notify()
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

// waitForReplicas returns the records, or the error of each replica. f must not be used after it has returned records.
func (r *replicaReader) waitForReplicas(f *fetch) (*buffer.Buffer, []error) {
	for {
		f.mutex.Lock()
		records, errs, pendingCount := f.records, f.errs, f.pendingCount
		f.mutex.Unlock()
		switch {
		case records != nil:
			if pendingCount == 0 && errs == nil {
				f.answered.Wait(0) // A pending notification would make the simulation depend on what the pool retains.
				r.fetchPool.Put(f)
			}
			return records, nil
		case len(errs) == f.serverCount:
			return nil, errs
		case f.sentCount == f.serverCount:
			f.answered.Wait(sched.Forever)
		case pendingCount == 0:
			f.sendRead(r.runtime.Now())
		default:
			f.waitForLatestCall()
		}
	}
}

// waitForLatestCall waits for a reply for a while, or calls the next replica: at once if the one that was called last
// is unreachable or stalled, and within its budget of hedges if it is only slower than usual.
func (f *fetch) waitForLatestCall() {
	now, latency, latest := f.reader.runtime.Now(), &f.reader.latencies[f.getLane()], f.servers[f.sentCount-1].health
	waited := now - f.sentAt[f.sentCount-1]
	remaining := latency.getOverdueDelay(minReadHedgeDelay) - waited
	switch {
	case !latest.IsReachable() || waited >= latency.getOverdueDelay(minStallDuration) || remaining <= 0 && latest.TryHedge():
		f.sendRead(now)
	case remaining > 0:
		f.answered.Wait(min(remaining, retryInterval))
	default:
		f.answered.Wait(retryInterval)
	}
}

// finishFetch returns verified records. While all replicas fail it retries with the latest map, which may have moved the volume.
// Unless waitsForLastReplica is set, it returns errOneReplicaDeleted without waiting, since the owner may have a newer pointer. It can then be called again for f.
func (r *replicaReader) finishFetch(f *fetch, waitsForLastReplica bool) (*buffer.Buffer, error) {
	request, permit, startedAt := f.request, f.permit, r.runtime.Now()
	for retryCount := 0; ; retryCount++ {
		records, errs := r.waitForReplicas(f)
		if records != nil {
			return records, nil
		}
		lostCount, unknownCount := countErrors(errs, storagerpc.ErrLost), countErrors(errs, storagerpc.ErrUnknownVolume)
		if lostCount > 0 && lostCount == f.replicaCount {
			return nil, fmt.Errorf("%w: on every replica of %v", object.ErrDataLost, request.Address)
		}
		corruptCount := lostCount + countErrors(errs, storagerpc.ErrDamaged)
		if retryCount > 0 && unknownCount > 0 && r.watcher.GetMap().FindVolume(request.Address.Volume) == nil {
			if unknownCount+corruptCount == len(errs) {
				return nil, fmt.Errorf("%w: volume=%d was deleted although a download held it", ErrGone, request.Address.Volume)
			}
			if !waitsForLastReplica {
				return nil, fmt.Errorf("%w: volume=%d", errOneReplicaDeleted, request.Address.Volume)
			}
		}
		if retryCount > 0 && corruptCount == len(errs) {
			return nil, fmt.Errorf("%w: on every replica of %v", ErrCorrupt, request.Address)
		}
		if r.runtime.Now()-startedAt > r.options.OperationTimeout {
			return nil, fmt.Errorf("%w: no replica returned %v: %q", object.ErrUnavailable, request.Address, errs)
		}
		if retryCount > 0 {
			r.runtime.Sleep(time.Duration(min(retryCount, 4)) * retryInterval)
		}
		var err error
		// permit is no longer held, and only identifies the transfer.
		if f, err = r.startLimitedFetch(request, true, permit, startedAt+r.options.OperationTimeout); err != nil {
			return nil, err
		}
	}
}

func countErrors(errs []error, target error) (count int) {
	for _, err := range errs {
		if errors.Is(err, target) {
			count++
		}
	}
	return count
}
