package clustermap

import (
	"slices"
	"time"
)

// The history has separate limits, so that planned moves do not displace a takeover.
const (
	maxTakeoverCount    = 32
	maxPlannedMoveCount = 8
	// maxHandoffPause is the longest time between two steps of one planned move.
	maxHandoffPause = time.Minute
)

// RecordHandoffs adds the draft's changes of ownership to Map.Handoffs. It follows the draft's last transition.
// wasShutDown reports whether a sealed member ended together with all others, so that no running member took over from it.
func (d *Draft) RecordHandoffs(now time.Time, wasShutDown func(IncarnationID) bool) {
	if isSameList(d.Shards, d.base.Shards) || len(d.base.Shards) == 0 {
		return
	}
	for _, handoff := range d.base.Handoffs {
		var unassigned []ShardID
		for _, id := range handoff.Unassigned {
			if successor := d.FindMember(d.Shards[id].Owner); successor != nil {
				handoff.To = addName(handoff.To, successor.Name)
			} else {
				unassigned = append(unassigned, id)
			}
		}
		if len(unassigned) < len(handoff.Unassigned) {
			handoff.Unassigned = unassigned
			putSorted(&d.Handoffs, d.base.Handoffs, handoff, getHandoffKey)
		}
	}
	movedShards := map[IncarnationID][]ShardID{}
	for index, previous := range d.base.Shards {
		if previous.Owner != d.Shards[index].Owner {
			movedShards[previous.Owner] = append(movedShards[previous.Owner], ShardID(index))
		}
	}
	for index := range d.base.Members {
		if former := &d.base.Members[index]; len(movedShards[former.Incarnation]) > 0 {
			handoff := d.selectHandoff(d.classifyHandoff(former, wasShutDown), former.Name, now.UnixMilli())
			d.addMovedShards(handoff, former.Name, movedShards[former.Incarnation])
		}
	}
	d.dropOldestHandoffs()
}

func (d *Draft) addMovedShards(handoff Handoff, formerName string, shards []ShardID) {
	handoff.From, handoff.ShardCount, handoff.Unassigned = addName(handoff.From, formerName), handoff.ShardCount+len(shards), slices.Clip(handoff.Unassigned)
	for _, id := range shards {
		if successor := d.FindMember(d.Shards[id].Owner); successor != nil {
			handoff.To = addName(handoff.To, successor.Name)
		} else {
			handoff.Unassigned = append(handoff.Unassigned, id)
		}
	}
	putSorted(&d.Handoffs, d.base.Handoffs, handoff, getHandoffKey)
}

func (d *Draft) classifyHandoff(former *Member, wasShutDown func(IncarnationID) bool) HandoffKind {
	switch isSealed := d.FindMember(former.Incarnation) == nil; {
	case isSealed && (former.Stopping || wasShutDown(former.Incarnation)):
		return HandoffRestart
	case isSealed:
		return HandoffTakeover
	case former.Draining:
		return HandoffDrain
	}
	return HandoffRebalance
}

// selectHandoff returns the entry that the shards of formerName continue at time now, or a new one.
func (d *Draft) selectHandoff(kind HandoffKind, formerName string, now int64) Handoff {
	for _, handoff := range slices.Backward(d.Handoffs) {
		isContinued := handoff.Kind == kind && now-handoff.Time <= maxHandoffPause.Milliseconds()
		switch kind {
		case HandoffTakeover:
			isContinued = false // One map takes all shards of a failed member.
		case HandoffDrain:
			isContinued = isContinued && handoff.From[0] == formerName
		default: // The steps of a restart or a rebalance have several former owners, and another kind of move ends them.
			isContinued = isContinued && handoff.Number == d.Handoffs[len(d.Handoffs)-1].Number
		}
		if isContinued {
			handoff.MapVersion, handoff.Time = d.Version, now
			return handoff
		}
		if kind == HandoffDrain && handoff.Kind != HandoffDrain && slices.Contains(handoff.To, formerName) {
			break // The server has received shards since its previous drain.
		}
	}
	handoff := Handoff{Number: 1, Kind: kind, MapVersion: d.Version, Time: now}
	if len(d.Handoffs) > 0 {
		handoff.Number += d.Handoffs[len(d.Handoffs)-1].Number
	}
	return handoff
}

// addName does not modify the sorted list names, which a published map may share.
func addName(names []string, name string) []string {
	if index, found := slices.BinarySearch(names, name); !found {
		return slices.Insert(slices.Clip(names), index, name)
	}
	return names
}

func (d *Draft) dropOldestHandoffs() {
	takeoverCount, plannedCount := 0, 0
	for _, handoff := range slices.Backward(slices.Clone(d.Handoffs)) {
		count, limit := &plannedCount, maxPlannedMoveCount
		if handoff.Kind == HandoffTakeover {
			count, limit = &takeoverCount, maxTakeoverCount
		}
		if *count++; *count > limit {
			removeSorted(&d.Handoffs, d.base.Handoffs, handoff.Number, getHandoffKey)
		}
	}
}
