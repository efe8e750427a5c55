// Package quorum defines the two thresholds of a vote. Every set that reaches one intersects every set that reaches the other.
package quorum

// Tally is the result of a vote. Invariant: 0 <= Count <= Total.
type Tally struct{ Count, Total int }

// CountVotes returns the Tally of the voters for which isCounted holds.
func CountVotes[Voter any](voters []Voter, isCounted func(Voter) bool) Tally {
	tally := Tally{Total: len(voters)}
	for _, voter := range voters {
		if isCounted(voter) {
			tally.Count++
		}
	}
	return tally
}

// IsMajority reports whether more than half have voted. It is false without voters.
func (t Tally) IsMajority() bool { return 2*t.Count > t.Total }

// IntersectsEveryMajority reports whether at least half have voted. It is true without voters.
func (t Tally) IntersectsEveryMajority() bool { return 2*t.Count >= t.Total }

// CountMissingVotes returns the number of further votes that IsMajority needs.
func (t Tally) CountMissingVotes() int { return max(0, t.Total/2+1-t.Count) }
