package client

import (
	"sync/atomic"
	"time"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/placement"
)

// spaceReportLifetime is how long a report of low space holds without a confirmation.
const spaceReportLifetime = 3 * time.Second

// spaceReport is the latest report that a group is low on space. Concurrent updates may overwrite each other,
// and the next put to a group that is still low repeats its report.
type spaceReport struct {
	// group is 1 + the GroupID, or 0.
	group                 atomic.Int32
	reportTime, checkTime atomic.Int64
	checkCount            atomic.Uint32
}

func (c *Client) recordSpace(group placement.GroupID, isLow bool) {
	if isLow {
		c.space.reportTime.Store(int64(c.endpoint.Runtime.Now()))
		c.space.group.Store(1 + int32(group))
	} else if c.space.group.Load() == 1+int32(group) {
		c.space.group.Store(0)
	}
}

// IsSpaceLow reports whether the replicas of a recent put have only their reserve left. The caller
// should then put only what reads, deletes and recovery need. It never blocks.
func (c *Client) IsSpaceLow() bool {
	reported := c.space.group.Load()
	if reported == 0 {
		return false
	}
	now, previous := c.endpoint.Runtime.Now(), c.space.checkTime.Load()
	if now-time.Duration(previous) >= c.options.ProbeInterval && c.space.checkTime.CompareAndSwap(previous, int64(now)) {
		c.checkSpace(placement.GroupID(reported - 1))
	}
	return now-time.Duration(c.space.reportTime.Load()) < spaceReportLifetime
}

func (c *Client) checkSpace(group placement.GroupID) {
	current := c.directory.routing.Load()
	server := current.servers[current.GetReplicas(group)[c.space.checkCount.Add(1)%backendrpc.ReplicaCount]]
	request := &backendrpc.SpaceRequest{Group: uint16(group)}
	backendrpc.CheckSpace.Send(c.endpoint, *server.peer.Load(), c.options.Timeout, request, func(reply *backendrpc.WriteReply, err error) {
		if err != nil {
			c.directory.handleFailure(server, err)
		} else {
			c.recordSpace(group, reply.IsSpaceLow)
		}
	})
}
