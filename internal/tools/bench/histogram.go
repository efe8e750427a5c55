package bench

import (
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Histogram is an HDR histogram of durations from 1 µs to 1 hour, accurate to 1%. Its
// text form is the standard compressed V2 encoding, in microseconds. The zero value is empty.
type Histogram struct {
	counts *hdrhistogram.Histogram
	// text caches the text form, because each snapshot of a run encodes the whole timeline.
	text *[]byte
}

// getCounts returns the counts for a modification.
func (h *Histogram) getCounts() *hdrhistogram.Histogram {
	if h.counts == nil {
		h.counts, h.text = hdrhistogram.New(1, time.Hour.Microseconds(), 2), new([]byte)
	}
	*h.text = nil
	return h.counts
}

// Record adds one duration, clamped to the histogram's range.
func (h *Histogram) Record(duration time.Duration) {
	_ = h.getCounts().RecordValue(min(max(duration, 0), time.Hour).Microseconds())
}

// Merge adds the durations of other.
func (h *Histogram) Merge(other Histogram) {
	if other.counts != nil {
		h.getCounts().Merge(other.counts)
	}
}

// GetMilliseconds returns a percentile between 0 and 100, or 0 if the histogram is empty.
func (h Histogram) GetMilliseconds(percentile float64) float64 {
	if h.counts == nil {
		return 0
	}
	return float64(h.counts.ValueAtPercentile(percentile)) / 1000
}

// MarshalText implements encoding.TextMarshaler.
func (h Histogram) MarshalText() (text []byte, err error) {
	if h.counts == nil {
		return nil, nil
	}
	if *h.text == nil {
		*h.text, err = h.counts.EncodeV2()
	}
	return *h.text, err
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Histogram) UnmarshalText(text []byte) (err error) {
	if len(text) > 0 {
		h.text = new([]byte)
		h.counts, err = hdrhistogram.Decode(text)
	}
	return err
}
