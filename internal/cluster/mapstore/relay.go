package mapstore

import (
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

const (
	// relayCount members get each relayed read, so that one that is dead or shares the fault costs no timeout.
	relayCount   = 2
	relayTimeout = time.Second
)

func executeRead(store backend.Backend, request *readRequest) (reply *readReply, err error) {
	reply = new(readReply)
	if request.Key != "" {
		reply.Value, reply.Found, err = store.Get(getPartition(), request.Key, backend.GetOptions{KnownToExist: request.KnownToExist})
	} else {
		reply.Keys, err = store.List(getPartition(), request.Prefix, request.After, request.Limit)
	}
	if err != nil {
		return nil, err
	}
	return reply, nil
}

// relayingStore serves a Watcher, which reads only whole values and only the map's partition.
type relayingStore struct {
	backend.Backend
	endpoint rpc.Endpoint
	watcher  clustermap.Watcher
	logger   *slog.Logger
	// failing is set if the latest direct read has failed. probing is set while another one runs.
	failing, probing atomic.Bool
	// lastRelay has executed the latest successful relayed read. It also gets the next one, since a load needs many reads in a row.
	lastRelay atomic.Pointer[rpc.Peer]
}

func (s *relayingStore) Get(_ backend.Partition, key string, options backend.GetOptions) (value []byte, found bool, err error) {
	reply, err := s.routeRead(&readRequest{Key: key, KnownToExist: options.KnownToExist})
	if err != nil {
		return nil, false, err
	}
	return reply.Value, reply.Found, nil
}

func (s *relayingStore) List(_ backend.Partition, prefix, after string, limit int) (keys []string, err error) {
	reply, err := s.routeRead(&readRequest{Prefix: prefix, After: after, Limit: limit})
	if err != nil {
		return nil, err
	}
	return reply.Keys, nil
}

// routeRead relays request if a direct read has failed. One direct read at a time then races with the relays.
func (s *relayingStore) routeRead(request *readRequest) (*readReply, error) {
	current, runtime, wasFailing := s.watcher.GetMap(), s.endpoint.Runtime, s.failing.Load()
	if current == nil || len(current.Members) == 0 {
		return executeRead(s.Backend, request)
	}
	if !wasFailing {
		if reply, err := s.readDirectly(request); err == nil {
			return reply, nil
		}
	}
	peers := clustermap.DrawPeers(current.Members, relayCount, runtime.Random())
	if last := s.lastRelay.Load(); last != nil && !slices.Contains(peers, *last) {
		peers[0] = *last
	}
	callCount, isProbe := len(peers), wasFailing && !s.probing.Swap(true)
	if isProbe {
		callCount++
	}
	race := rpc.NewRace[readReply](runtime, callCount)
	if isProbe {
		runtime.Go(func() {
			reply, err := s.readDirectly(request)
			s.probing.Store(false)
			race.ReceiveReply(reply, err)
		})
	}
	for _, peer := range peers {
		relayRead.Send(s.endpoint, peer, relayTimeout, request, func(reply *readReply, err error) {
			if err == nil {
				s.lastRelay.Store(&peer)
			}
			race.ReceiveReply(reply, err)
		})
	}
	race.Done.Wait(sched.Forever)
	if race.Err != nil {
		s.lastRelay.Store(nil)
	}
	return race.Reply, race.Err
}

func (s *relayingStore) readDirectly(request *readRequest) (*readReply, error) {
	reply, err := executeRead(s.Backend, request)
	if wasFailing := s.failing.Swap(err != nil); err != nil && !wasFailing {
		s.logger.Warn("cannot reach the backend; reading the cluster map through metadata servers", "error", err)
	} else if err == nil && wasFailing {
		s.logger.Info("reading the cluster map from the backend again")
	}
	return reply, err
}
