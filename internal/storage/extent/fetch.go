package extent

import (
	"errors"
	"fmt"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
	"tenure/internal/platform/buffer"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
	"tenure/internal/storage/record"
	"tenure/internal/storage/storagerpc"
)

// fetch reads one run of records from either replica. The caller that waits for it also sends its hedge.
type fetch struct {
	request  storagerpc.ReadRequest
	answered sched.Signal
	// servers holds the replicas in order of preference.
	servers []*peer
	sentAt  time.Duration

	// peerTable.mutex guards these fields.
	sentCount int
	errs      []error
	records   *buffer.Buffer
}

// replicaReader runs fetches: it finds the replicas of a volume, and reads from the healthier one first.
type replicaReader struct {
	endpoint rpc.Endpoint
	runtime  sched.Runtime
	watcher  clustermap.Watcher
	options  *Options
	peers    *peerTable
	holds    holdTable

	// peerTable.mutex guards these fields.
	readLatency           meanLatency
	readCount, retryCount uint64
}

// findReplicas returns the servers of a volume. It reads the latest map if the cached one lacks the volume, or if refresh is set.
func (r *replicaReader) findReplicas(id clustermap.VolumeID, refresh bool) ([2]*clustermap.StorageServer, error) {
	var replicas [2]*clustermap.StorageServer
	current := r.watcher.GetMap()
	if current != nil && id < current.NextVolumeID && current.FindVolume(id) == nil {
		if held, found := r.holds.findReplicas(id); found {
			return held, nil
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
		if held, found := r.holds.findReplicas(id); found {
			return held, nil
		}
		return replicas, fmt.Errorf("%w: volume=%d map_version=%d", ErrGone, id, current.Version)
	}
	return findServers(current, volume), nil
}

func findServers(current *clustermap.Map, volume *clustermap.Volume) [2]*clustermap.StorageServer {
	return [2]*clustermap.StorageServer{current.FindStorageServer(volume.Servers[0]), current.FindStorageServer(volume.Servers[1])}
}

// startFetch sends request to the preferred replica.
func (r *replicaReader) startFetch(request storagerpc.ReadRequest, refresh bool) (*fetch, error) {
	replicas, err := r.findReplicas(request.Address.Volume, refresh)
	if err != nil {
		return nil, err
	}
	f := &fetch{request: request, answered: r.runtime.NewSignal(), servers: make([]*peer, 0, len(replicas)), sentAt: r.runtime.Now()}
	firstIndex := int(r.runtime.Random() & 1)
	r.peers.mutex.Lock()
	for index := range replicas {
		if replica := replicas[index^firstIndex]; replica != nil {
			f.servers = append(f.servers, r.peers.getPeer(replica.GetPeer()))
		}
	}
	if len(f.servers) == 2 && f.servers[1].getHealth(f.sentAt) < f.servers[0].getHealth(f.sentAt) {
		f.servers[0], f.servers[1] = f.servers[1], f.servers[0]
	}
	r.peers.mutex.Unlock()
	r.sendRead(f)
	return f, nil
}

// sendRead sends f's request to the next replica, if there is one.
func (r *replicaReader) sendRead(f *fetch) {
	r.peers.mutex.Lock()
	index := f.sentCount
	if index == len(f.servers) {
		r.peers.mutex.Unlock()
		return
	}
	f.sentCount++
	r.readCount++
	r.retryCount += uint64(index)
	r.peers.mutex.Unlock()
	server, sentAt := f.servers[index], r.runtime.Now()
	storagerpc.Read.WithLane(selectLane(f.request.RecordCount)).Send(r.endpoint, server.destination, r.options.CallTimeout, &f.request, func(reply *storagerpc.ReadReply, err error) {
		records, err := verifyReadReply(&f.request, reply, err)
		r.peers.mutex.Lock()
		defer r.peers.mutex.Unlock()
		now := r.runtime.Now()
		switch {
		case err != nil:
			f.errs = append(f.errs, err)
			if errors.Is(err, rpc.ErrTimeout) || errors.Is(err, rpc.ErrRefused) || errors.Is(err, rpc.ErrDisconnected) {
				r.peers.markFailed(server, err)
			}
		case f.records != nil:
			records.Release()
		default:
			f.records = records
			r.readLatency.addSample(min(now-sentAt, r.options.MaxHedgeDelay))
			if index > 0 && len(f.errs) == 0 { // The hedge overtook the first call.
				f.servers[0].addPenalty(now)
			}
		}
		f.answered.Notify()
	})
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

// waitForReplicas returns the records, or the error of each replica.
func (r *replicaReader) waitForReplicas(f *fetch) (*buffer.Buffer, []error) {
	for {
		r.peers.mutex.Lock()
		records, errs, sentCount := f.records, f.errs, f.sentCount
		hedgeAt := f.sentAt + r.readLatency.getHedgeDelay(r.options.MinReadHedgeDelay, r.options.MaxHedgeDelay)
		r.peers.mutex.Unlock()
		switch remaining := hedgeAt - r.runtime.Now(); {
		case records != nil:
			return records, nil
		case len(errs) == len(f.servers):
			return nil, errs
		case sentCount == len(f.servers):
			f.answered.Wait(sched.Forever)
		case len(errs) == sentCount || remaining <= 0:
			r.sendRead(f)
		default:
			f.answered.Wait(remaining)
		}
	}
}

// finishFetch returns verified records. While both replicas fail it retries with the latest map, which may have moved the volume.
func (r *replicaReader) finishFetch(f *fetch) (*buffer.Buffer, error) {
	startedAt := r.runtime.Now()
	for retryCount := 0; ; retryCount++ {
		records, errs := r.waitForReplicas(f)
		if records != nil {
			return records, nil
		}
		lostCount, unknownCount := countErrors(errs, storagerpc.ErrLost), countErrors(errs, storagerpc.ErrUnknownVolume)
		if lostCount == 2 {
			return nil, fmt.Errorf("%w: on both replicas of %v", object.ErrDataLost, f.request.Address)
		}
		if retryCount > 0 && unknownCount > 0 && r.watcher.GetMap().FindVolume(f.request.Address.Volume) == nil {
			return nil, fmt.Errorf("%w: volume=%d was deleted although a download held it", ErrGone, f.request.Address.Volume)
		}
		if retryCount > 0 && lostCount+countErrors(errs, storagerpc.ErrDamaged) == len(errs) {
			return nil, fmt.Errorf("%w: on every replica of %v", ErrCorrupt, f.request.Address)
		}
		if r.runtime.Now()-startedAt > r.options.OperationTimeout {
			return nil, fmt.Errorf("%w: no replica returned %v: %q", object.ErrUnavailable, f.request.Address, errs)
		}
		if retryCount > 0 {
			r.runtime.Sleep(time.Duration(min(retryCount, 4)) * retryInterval)
		}
		var err error
		if f, err = r.startFetch(f.request, true); err != nil {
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
