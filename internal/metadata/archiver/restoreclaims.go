package archiver

import (
	"sync"
	"time"

	"tenure/internal/archive"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

// shardClaims gives each shard of a cluster's restore to one command at a time. A lost claim costs only a second copy (R51), so none is stored.
type shardClaims struct {
	runtime sched.Runtime
	mutex   sync.Mutex
	claims  map[clustermap.ShardID]shardClaim
}

type shardClaim struct {
	claimant  uint64
	expiresAt time.Duration
}

func serveShardClaims(endpoint rpc.Endpoint) {
	table := &shardClaims{runtime: endpoint.Runtime, claims: map[clustermap.ShardID]shardClaim{}}
	claimShard.Handle(endpoint, table.handleClaim)
}

func (s *shardClaims) handleClaim(request *claimRequest) (*claimReply, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := s.runtime.Now()
	if held := s.claims[request.Shard]; held.claimant != request.Claimant && now < held.expiresAt {
		return &claimReply{}, nil
	}
	s.claims[request.Shard] = shardClaim{claimant: request.Claimant, expiresAt: now + request.Duration}
	return &claimReply{IsGranted: true}, nil
}

// ClaimShard asks controller to reserve a shard for claimant, or to renew that, for duration. A duration of 0 ends the claim.
func ClaimShard(endpoint rpc.Endpoint, controller rpc.Peer, id clustermap.ShardID, claimant uint64, duration time.Duration) (isGranted bool, err error) {
	if !endpoint.GetClusterVersion().IsActive(archive.ClaimVersion) {
		return true, nil
	}
	reply, err := claimShard.Call(endpoint, controller, callTimeout, &claimRequest{Shard: id, Claimant: claimant, Duration: duration})
	return err == nil && reply.IsGranted, err
}
