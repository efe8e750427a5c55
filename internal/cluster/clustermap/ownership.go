package clustermap

import "slices"

// AddMember admits an incarnation. The caller has verified that it was never sealed.
func (d *Draft) AddMember(node Node, incarnation IncarnationID) {
	if d.FindMember(incarnation) == nil && !slices.Contains(d.SealedLogs, incarnation) {
		d.putMember(Member{Node: node, Incarnation: incarnation})
	}
}

// SetStopping drains incarnation for the rest of its life.
func (d *Draft) SetStopping(incarnation IncarnationID) {
	if member := d.FindMember(incarnation); member != nil {
		changed := *member
		changed.Stopping = true
		d.putMember(changed)
	}
}

// SetIsolated records whether clients cannot reach incarnation.
func (d *Draft) SetIsolated(incarnation IncarnationID, isolated bool) {
	if member := d.FindMember(incarnation); member != nil {
		changed := *member
		changed.Isolated = isolated
		d.putMember(changed)
	}
}

// SetDedicated sets Member.Dedicated.
func (d *Draft) SetDedicated(incarnation IncarnationID, dedicated bool) {
	if member := d.FindMember(incarnation); member != nil {
		changed := *member
		changed.Dedicated = dedicated
		d.putMember(changed)
	}
}

// SetSlow records a change of Member.Slow at the draft's cluster time, with the new Member.SlowCount.
func (d *Draft) SetSlow(incarnation IncarnationID, slow bool, slowCount uint8) {
	if member := d.FindMember(incarnation); member != nil {
		changed := *member
		changed.Slow, changed.SlowCount, changed.SlowChangedAt = slow, slowCount, d.ClusterTime
		d.putMember(changed)
	}
}

func (d *Draft) putMember(member Member) {
	member.Draining = member.Stopping || d.IsDrained(member.Name)
	if existing := d.FindMember(member.Incarnation); existing == nil || *existing != member {
		putSorted(&d.Members, d.base.Members, member, getMemberKey)
	}
}

func (d *Draft) editShard(id ShardID) *Shard { return &unshareList(&d.Shards, d.base.Shards)[id] }

func (m *Map) precedesLoss(incarnation IncarnationID) bool {
	member := m.FindMember(incarnation)
	return member != nil && member.PrecedesLoss
}

// SealMember removes incarnation, whose log is sealed at end and holds
// checkpoints, and leaves its shards without an owner. This is step (e) of R9.
func (d *Draft) SealMember(incarnation IncarnationID, end uint64, checkpoints []Checkpoint) {
	if d.FindMember(incarnation) == nil {
		return
	}
	precedesLoss := d.precedesLoss(incarnation)
	removeSorted(&d.Members, d.base.Members, incarnation, getMemberKey)
	if d.Planner == incarnation {
		d.Planner = 0
	}
	putSorted(&d.SealedLogs, d.base.SealedLogs, incarnation, getIdentityKey)
	putSorted(&d.LogSeals, d.base.LogSeals, LogSeal{incarnation, d.Version}, getLogSealKey)
	for index, shard := range d.Shards {
		if shard.Owner != incarnation {
			continue
		}
		// An opened shard has no other source. If its checkpoint is missing, the next open must fail (R2).
		inLog := shard.Source.Kind == SourceOpened || slices.ContainsFunc(checkpoints, func(checkpoint Checkpoint) bool {
			return checkpoint.Shard == ShardID(index) && checkpoint.Epoch == shard.Epoch
		})
		if inLog {
			shard.Source = Source{Kind: SourceLog, Incarnation: incarnation, End: end, PrecedesLoss: precedesLoss}
		}
		*d.editShard(ShardID(index)) = Shard{Epoch: d.Version, Source: shard.Source, ExtraWeight: shard.ExtraWeight}
	}
}

// ForgetSealedLog records that the log of incarnation is deleted.
func (d *Draft) ForgetSealedLog(incarnation IncarnationID) {
	removeSorted(&d.SealedLogs, d.base.SealedLogs, incarnation, getIdentityKey)
	removeSorted(&d.LogSeals, d.base.LogSeals, incarnation, getLogSealKey)
}

// SelectUnapplied returns the part of report that m does not reflect yet and would accept.
func (m *Map) SelectUnapplied(report OwnerReport) OwnerReport {
	unapplied := OwnerReport{Incarnation: report.Incarnation, MapVersion: report.MapVersion, Unflushed: report.Unflushed}
	isCurrent := func(checkpoint Checkpoint) bool {
		return int(checkpoint.Shard) < len(m.Shards) && report.Incarnation != 0 &&
			m.Shards[checkpoint.Shard].Owner == report.Incarnation && m.Shards[checkpoint.Shard].Epoch == checkpoint.Epoch
	}
	for _, checkpoint := range report.Opened {
		if isCurrent(checkpoint) && m.Shards[checkpoint.Shard].Source != m.getOpenedSource(checkpoint.Shard, report) {
			unapplied.Opened = append(unapplied.Opened, checkpoint)
		}
	}
	for _, checkpoint := range report.Released {
		if isCurrent(checkpoint) {
			unapplied.Released = append(unapplied.Released, checkpoint)
		}
	}
	return unapplied
}

// getOpenedSource returns the source of a shard that report lists as opened. A late report cannot undo the one of a flush.
func (m *Map) getOpenedSource(id ShardID, report OwnerReport) Source {
	if source := m.Shards[id].Source; slices.Contains(report.Unflushed, id) {
		return Source{Kind: SourceOpened, Incarnation: source.Incarnation, End: source.End}
	}
	return Source{Kind: SourceOpened}
}

// ApplyReport clears the sources of opened shards (R10), and leaves released shards without an owner (R11).
func (d *Draft) ApplyReport(report OwnerReport) {
	unapplied := d.SelectUnapplied(report)
	for _, checkpoint := range unapplied.Opened {
		d.editShard(checkpoint.Shard).Source = d.getOpenedSource(checkpoint.Shard, report)
	}
	for _, checkpoint := range unapplied.Released {
		shard := d.editShard(checkpoint.Shard)
		source := Source{Kind: SourceManifest, Manifest: checkpoint.Manifest, PrecedesLoss: d.precedesLoss(report.Incarnation)}
		*shard = Shard{Epoch: d.Version, Source: source, ExtraWeight: shard.ExtraWeight}
	}
}
