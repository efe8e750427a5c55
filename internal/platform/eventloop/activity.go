package eventloop

import "time"

const (
	// turnCredit is the mean time between turns below which a loop keeps its thread. That costs the
	// wake-ups of Go's monitor thread, and parking costs about two more for each turn. See journal/wide-clusters.md.
	turnCredit = 8 * time.Millisecond
	// A loop is busy from minBusyCredit on, so that one exchange of messages does not make it so. It stays busy
	// until its credit is used up, so that a pause of a peer or of the machine does not park it.
	minBusyCredit = 16 * turnCredit
	maxCredit     = 2 * minBusyCredit
)

// activityMeter is a leaky bucket that each turn of a loop fills, and that time drains.
type activityMeter struct {
	credit, updatedAt time.Duration
	isBusy            bool
}

func (m *activityMeter) recordTurn() { m.credit = min(m.credit+turnCredit, maxCredit) }

// updateState sets and returns isBusy.
func (m *activityMeter) updateState(now time.Duration) (isBusy bool) {
	m.credit, m.updatedAt = max(0, m.credit-(now-m.updatedAt)), now
	m.isBusy = m.credit >= minBusyCredit || m.isBusy && m.credit > 0
	return m.isBusy
}
