package backendmodel

// GetLogicalTime returns the argument of RollBack for a snapshot of the backend's disks that is taken now.
func (l *Ledger) GetLogicalTime() uint64 { return l.logicalTime }

// RollBack withdraws the guarantee of each put that had not succeeded at snapshotTime. Such a key may get another value.
func (l *Ledger) RollBack(snapshotTime uint64) {
	for _, state := range l.partitions {
		for _, e := range state.byKey {
			if e.durableAt == 0 || e.durableAt > snapshotTime {
				e.durableAt, e.isRolledBack = 0, true
			}
		}
	}
}
