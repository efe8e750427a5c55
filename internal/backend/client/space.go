package client

import (
	"sync/atomic"
	"time"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/placement"
)

// spaceReportLifetime is how long a report of low space holds without a confirmation.
const spaceReportLifetime = 3 * time.Second

// spaceReport is the latest report that a group has reached one SpaceLevel. Concurrent updates may overwrite each other,
// and the next put to a group that is still there repeats its report.
type spaceReport struct {
	// group is 1 + the GroupID, or 0.
	group                 atomic.Int32
	reportTime, checkTime atomic.Int64
	checkCount            atomic.Uint32
}

func (c *Client) recordSpace(group placement.GroupID, level uint8) {
	for index := range c.spaceReports {
		if report := &c.spaceReports[index]; int(level) > index {
			report.reportTime.Store(int64(c.endpoint.Runtime.Now()))
			report.group.Store(1 + int32(group))
		} else if report.group.Load() == 1+int32(group) {
			report.group.Store(0)
		}
	}
}

// GetSpaceLevel returns the highest level that still holds for the replicas of a recent write. It never blocks.
func (c *Client) GetSpaceLevel() (level backend.SpaceLevel) {
	for index := range c.spaceReports {
		report := &c.spaceReports[index]
		reported := report.group.Load()
		if reported == 0 {
			continue
		}
		now, previous := c.endpoint.Runtime.Now(), report.checkTime.Load()
		if now-time.Duration(previous) >= refreshInterval && report.checkTime.CompareAndSwap(previous, int64(now)) {
			c.checkSpace(placement.GroupID(reported-1), report.checkCount.Add(1)%backendrpc.ReplicaCount)
		}
		if now-time.Duration(report.reportTime.Load()) < spaceReportLifetime {
			level = backend.SpaceLevel(index + 1)
		}
	}
	return level
}

func (c *Client) checkSpace(group placement.GroupID, position uint32) {
	current := c.directory.routing.Load()
	server := current.servers[current.GetReplicas(group)[position]]
	request := &backendrpc.SpaceRequest{Group: uint16(group)}
	backendrpc.CheckSpace.Send(c.endpoint, server.destination.Load().peer, c.options.Timeout, request, func(reply *backendrpc.WriteReply, err error) {
		if err != nil {
			c.directory.handleFailure(server, nil, err)
		} else {
			c.recordSpace(group, reply.SpaceLevel)
		}
	})
}
