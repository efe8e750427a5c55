package archiver

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tenure/internal/archive"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/sched"
)

// takenCut is a cut that every owner has confirmed.
type takenCut struct {
	id     uint64
	owners []clustermap.Member
	// clusterMap was current while all owners held their answers, and wallTime is from then.
	clusterMap *clustermap.Map
	wallTime   time.Time
}

// listOwners returns the members that have shards, or an error if a shard has no owner.
func listOwners(current *clustermap.Map) (owners []clustermap.Member, err error) {
	for id, assignment := range current.Shards {
		if slices.ContainsFunc(owners, func(owner clustermap.Member) bool { return owner.Incarnation == assignment.Owner }) {
			continue
		}
		owner := current.FindMember(assignment.Owner)
		if owner == nil {
			return nil, fmt.Errorf("shard %d has no owner", id)
		}
		owners = append(owners, *owner)
	}
	return owners, nil
}

// callOwners calls call for all owners at once.
func (c *coordinator) callOwners(owners []clustermap.Member, call func(position int, owner *clustermap.Member) error) error {
	return sched.RunParallel(c.Endpoint.Runtime, len(owners), len(owners), func(position int) error { return call(position, &owners[position]) })
}

// takeCut makes one attempt to take a cut for the round that begins with current, and continues base (R48).
func (c *coordinator) takeCut(current *clustermap.Map, base archive.FileID) (cut *takenCut, err error) {
	cut = &takenCut{id: c.Endpoint.Runtime.Random()}
	if cut.owners, err = listOwners(current); err != nil {
		return nil, err
	}
	// No owner holds its answers unless all of them are running, and can read the archive.
	preparation := &prepareRequest{CutID: cut.id, Round: current.Version, Planner: c.Name, Base: base}
	err = c.callOwners(cut.owners, func(_ int, owner *clustermap.Member) error {
		_, err := prepareCut.CallWhile(c.relayed, owner.GetPeer(), archiveCallTimeout, preparation, checkInterval, func() bool { return c.isMember(owner) })
		return err
	})
	if err != nil {
		return nil, err
	}
	markErr := c.markShards(cut)
	err = c.callOwners(cut.owners, func(_ int, owner *clustermap.Member) error {
		_, err := releaseCut.Call(c.relayed, owner.GetPeer(), callTimeout, &releaseRequest{CutID: cut.id, IsAborted: markErr != nil})
		return err
	})
	if err = cmp.Or(markErr, err); err != nil {
		c.holdTimeout = min(2*c.holdTimeout, c.options.MaxHoldTimeout)
		return nil, fmt.Errorf("take a cut: %w", err)
	}
	c.holdTimeout = c.options.MinHoldTimeout
	return cut, nil
}

// markShards starts the holds, and sets the map and the time of cut once each shard has exactly one snapshot.
func (c *coordinator) markShards(cut *takenCut) error {
	// The cut has each change of configuration that was acknowledged before it.
	latest, err := c.Watcher.Refresh()
	if err != nil {
		return err
	}
	replies := make([]*markReply, len(cut.owners))
	err = c.callOwners(cut.owners, func(position int, owner *clustermap.Member) (err error) {
		replies[position], err = markCut.Call(c.relayed, owner.GetPeer(), c.holdTimeout, &markRequest{CutID: cut.id, HoldTimeout: c.holdTimeout})
		return err
	})
	if err != nil {
		return err
	}
	markCounts, version := make([]int, len(latest.Shards)), latest.Version
	for _, reply := range replies {
		for _, id := range reply.Shards {
			markCounts[id]++
		}
		version = max(version, reply.MapVersion)
	}
	if id := slices.IndexFunc(markCounts, func(count int) bool { return count != 1 }); id >= 0 {
		return fmt.Errorf("shard %d is moving to another owner", id)
	}
	if cut.clusterMap = c.Watcher.WaitForVersion(version, c.holdTimeout); cut.clusterMap.Version < version {
		return fmt.Errorf("the map of version %d could not be read within %s", version, c.holdTimeout)
	}
	cut.wallTime = c.Endpoint.Runtime.GetWallTime()
	return nil
}

func (c *coordinator) isMember(owner *clustermap.Member) bool {
	return c.ctx.Err() == nil && c.Watcher.GetMap().FindMember(owner.Incarnation) != nil
}
