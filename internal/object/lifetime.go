package object

// Lifetime is the age at which an object or an upload is removed, and the rule that sets it.
type Lifetime struct {
	RuleID string
	// Milliseconds is 0 if no rule applies. A time.Duration would overflow at 106,752 days.
	Milliseconds int64
}
