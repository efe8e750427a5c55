package flow

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"
)

// ratePeriod is half of the longest time that a RateTable covers.
const ratePeriod = 5 * time.Second

// RateTable counts the events of the last 5 to 10 seconds by key. Its zero value is empty, and any goroutine may use it.
type RateTable[Key comparable] struct {
	mutex sync.Mutex
	// current counts from startedAt, and previous during the period before it.
	current, previous map[Key]uint64
	startedAt         time.Duration
}

// Rate is the recent frequency of the events with one key.
type Rate[Key comparable] struct {
	Key       Key
	PerSecond float64
}

func (t *RateTable[Key]) rotate(now time.Duration) {
	switch elapsed := now - t.startedAt; {
	case t.current == nil || elapsed >= 2*ratePeriod:
		t.previous, t.current, t.startedAt = nil, map[Key]uint64{}, now
	case elapsed >= ratePeriod:
		t.previous, t.current, t.startedAt = t.current, map[Key]uint64{}, t.startedAt+ratePeriod
	}
}

// AddEvent retains key.
func (t *RateTable[Key]) AddEvent(key Key, now time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.rotate(now)
	t.current[key]++
}

// ListRates returns the rates in descending order.
func (t *RateTable[Key]) ListRates(now time.Duration) (rates []Rate[Key]) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.rotate(now)
	counts, duration := maps.Clone(t.current), max(now-t.startedAt, time.Second)
	if len(t.previous) > 0 {
		duration = now - t.startedAt + ratePeriod
	}
	for key, count := range t.previous {
		counts[key] += count
	}
	for key, count := range counts {
		rates = append(rates, Rate[Key]{key, float64(count) / duration.Seconds()})
	}
	slices.SortFunc(rates, func(a, b Rate[Key]) int { return cmp.Compare(b.PerSecond, a.PerSecond) })
	return rates
}
