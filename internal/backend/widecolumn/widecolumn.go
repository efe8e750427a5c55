// Package widecolumn implements the model with rows placed by hash. A partition
// is a row, and its keys are the row's sorted columns.
//
// The highest writer timestamp wins. At equal timestamps a tombstone wins, and
// then the greater value. So a put can lose to an earlier one from a writer
// whose clock is ahead.
package widecolumn

import (
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"tenure/internal/backend/backendrpc"
)

// Model implements placement.Model.
type Model struct{}

// LocateSlot implements placement.Model.
func (Model) LocateSlot(key string) uint8 {
	row, _ := backendrpc.DecodeKey(key)
	return uint8(xxh3.HashString(row.Name))
}

// ClipRange implements placement.Model. It accepts only a range within one row.
func (Model) ClipRange(start, end string) (string, error) {
	row, _ := backendrpc.DecodeKey(start)
	if rowEnd := start[:1+len(row.Name)] + "\x01"; end > rowEnd {
		return "", fmt.Errorf("%w: the widecolumn model cannot list past the end of row %q", backendrpc.ErrInvalidRequest, row.Name)
	}
	return end, nil
}

// ChooseVersion implements placement.Model. It returns microseconds since the Unix epoch.
func (Model) ChooseVersion(wallTime time.Time, _ bool) uint64 {
	return uint64(max(1, wallTime.UnixMicro()))
}

// MustSupersede implements placement.Model. A delete is repeated with a higher
// timestamp, because garbage from a writer whose clock is ahead would otherwise stay.
func (Model) MustSupersede(deleted bool) bool { return deleted }
