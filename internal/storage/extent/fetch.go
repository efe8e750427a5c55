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

// fetch reads one run of records from either replica. The goroutine that waits for it drives its hedge.
type fetch struct {
	request  storagerpc.ReadRequest
	answered sched.Signal
	// servers holds the replicas in order of preference.
	servers []*peer
	sentAt  time.Duration

	// Client.mutex guards these fields.
	sentCount int
	errs      []error
	records   *buffer.Buffer
}

// findReplicas returns the servers of a volume. It reads the latest map if the cached one lacks the volume, or if refresh is set.
func (c *Client) findReplicas(id clustermap.VolumeID, refresh bool) ([2]*clustermap.StorageServer, error) {
	var replicas [2]*clustermap.StorageServer
	current := c.watcher.GetMap()
	if current != nil && id < current.NextVolumeID && current.FindVolume(id) == nil {
		if held, found := c.holds.findReplicas(id); found {
			return held, nil
		}
	}
	if refresh || current == nil || current.FindVolume(id) == nil {
		latest, err := c.watcher.Refresh()
		if err == nil && latest != nil {
			current = latest
		} else if current == nil || current.FindVolume(id) == nil {
			return replicas, fmt.Errorf("%w: cannot read the map to find volume %d: %s", object.ErrUnavailable, id, fmt.Sprint(err))
		}
	}
	volume := current.FindVolume(id)
	if volume == nil {
		if held, found := c.holds.findReplicas(id); found {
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
func (c *Client) startFetch(request storagerpc.ReadRequest, refresh bool) (*fetch, error) {
	replicas, err := c.findReplicas(request.Address.Volume, refresh)
	if err != nil {
		return nil, err
	}
	f := &fetch{request: request, answered: c.runtime.NewSignal(), servers: make([]*peer, 0, len(replicas)), sentAt: c.runtime.Now()}
	firstIndex := int(c.runtime.Random() & 1)
	c.mutex.Lock()
	for index := range replicas {
		if replica := replicas[index^firstIndex]; replica != nil {
			f.servers = append(f.servers, c.getPeer(replica.GetPeer()))
		}
	}
	if len(f.servers) == 2 && f.servers[1].getHealth(f.sentAt) < f.servers[0].getHealth(f.sentAt) {
		f.servers[0], f.servers[1] = f.servers[1], f.servers[0]
	}
	c.mutex.Unlock()
	c.sendRead(f)
	return f, nil
}

// sendRead sends f's request to the next replica, if there is one.
func (c *Client) sendRead(f *fetch) {
	c.mutex.Lock()
	index := f.sentCount
	if index == len(f.servers) {
		c.mutex.Unlock()
		return
	}
	f.sentCount++
	c.statistics.ReadCount++
	c.statistics.ReadRetryCount += uint64(index)
	c.mutex.Unlock()
	server, sentAt := f.servers[index], c.runtime.Now()
	storagerpc.Read.WithLane(selectLane(f.request.RecordCount)).Send(c.endpoint, server.destination, c.options.CallTimeout, &f.request, func(reply *storagerpc.ReadReply, err error) {
		records, err := verifyReadReply(&f.request, reply, err)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		now := c.runtime.Now()
		switch {
		case err != nil:
			f.errs = append(f.errs, err)
			if errors.Is(err, rpc.ErrTimeout) || errors.Is(err, rpc.ErrRefused) || errors.Is(err, rpc.ErrDisconnected) {
				c.markFailed(server, err)
			}
		case f.records != nil:
			records.Release()
		default:
			f.records = records
			c.readLatency.addSample(min(now-sentAt, c.options.MaxHedgeDelay))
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
func (c *Client) waitForReplicas(f *fetch) (*buffer.Buffer, []error) {
	for {
		c.mutex.Lock()
		records, errs, sentCount := f.records, f.errs, f.sentCount
		hedgeAt := f.sentAt + c.readLatency.getHedgeDelay(c.options.MinReadHedgeDelay, c.options.MaxHedgeDelay)
		c.mutex.Unlock()
		switch remaining := hedgeAt - c.runtime.Now(); {
		case records != nil:
			return records, nil
		case len(errs) == len(f.servers):
			return nil, errs
		case sentCount == len(f.servers):
			f.answered.Wait(sched.Forever)
		case len(errs) == sentCount || remaining <= 0:
			c.sendRead(f)
		default:
			f.answered.Wait(remaining)
		}
	}
}

// finishFetch returns verified records. While both replicas fail it retries with the latest map, which may have moved the volume.
func (c *Client) finishFetch(f *fetch) (*buffer.Buffer, error) {
	startedAt := c.runtime.Now()
	for retryCount := 0; ; retryCount++ {
		records, errs := c.waitForReplicas(f)
		if records != nil {
			return records, nil
		}
		damagedCount, unknownCount := 0, 0
		for _, err := range errs {
			if errors.Is(err, storagerpc.ErrDamaged) {
				damagedCount++
			} else if errors.Is(err, storagerpc.ErrUnknownVolume) {
				unknownCount++
			}
		}
		if retryCount > 0 && unknownCount > 0 && c.watcher.GetMap().FindVolume(f.request.Address.Volume) == nil {
			return nil, fmt.Errorf("%w: volume=%d was deleted although a download held it", ErrGone, f.request.Address.Volume)
		}
		if retryCount > 0 && damagedCount == len(errs) {
			return nil, fmt.Errorf("%w: on every replica of %v", ErrCorrupt, f.request.Address)
		}
		if c.runtime.Now()-startedAt > c.options.OperationTimeout {
			return nil, fmt.Errorf("%w: no replica returned %v: %q", object.ErrUnavailable, f.request.Address, errs)
		}
		if retryCount > 0 {
			c.runtime.Sleep(time.Duration(min(retryCount, 4)) * retryInterval)
		}
		var err error
		if f, err = c.startFetch(f.request, true); err != nil {
			return nil, err
		}
	}
}
