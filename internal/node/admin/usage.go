package admin

import (
	"fmt"
	"time"

	"tenure/internal/metadata/collector"
)

const (
	// usageTimeout limits the wait for the counts of shards that are being moved.
	usageTimeout      = 10 * time.Second
	usagePollInterval = 100 * time.Millisecond
)

// ReadUsage returns the usage of every bucket. It is incomplete if some shard stays uncounted for usageTimeout.
func (c *Client) ReadUsage() (*collector.Usage, error) {
	runtime := c.Endpoint.Runtime
	for deadline := runtime.Now() + usageTimeout; ; runtime.Sleep(usagePollInterval) {
		current, err := c.ReadMap()
		if err != nil {
			return nil, err
		}
		usage, err := collector.ReadUsage(c.Endpoint, c.Watcher, time.Second)
		switch isLate := runtime.Now() >= deadline; {
		case err == nil && len(usage.Buckets) == len(current.Buckets) && (usage.IsComplete || isLate):
			return usage, nil
		case isLate && err == nil:
			return nil, fmt.Errorf("the controller has not counted the buckets within %v; see 'tenure status'", usageTimeout)
		case isLate:
			return nil, fmt.Errorf("read the usage from the controller (see 'tenure status'): %w", err)
		}
	}
}
