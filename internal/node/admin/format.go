package admin

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
)

// FormatBytes returns count with a binary unit, such as "1.5 GiB".
func FormatBytes(count int64) string { return humanize.IBytes(uint64(max(count, 0))) }

// FormatSummary describes the node's share of the work in one line.
func (n NodeStatus) FormatSummary() string {
	switch {
	case n.Metadata != nil:
		return fmt.Sprintf("%d shards, lease renewed %d ms ago", n.Metadata.ShardCount, n.Metadata.LeaseAgeMilliseconds)
	case n.Storage != nil:
		return fmt.Sprintf("%d volumes, %s used, %s free", n.Storage.VolumeCount, FormatBytes(n.Storage.UsedBytes), FormatBytes(n.Storage.FreeBytes))
	case n.Backend != nil:
		return fmt.Sprintf("%d keys, %s used, %s free", n.Backend.KeyCount, FormatBytes(n.Backend.DiskUsedBytes), FormatBytes(n.Backend.DiskAvailableBytes))
	}
	return "-"
}

// FormatUptime returns the node's uptime, or "-" if it did not answer.
func (n NodeStatus) FormatUptime() string {
	if n.Version == "" {
		return "-"
	}
	return (time.Duration(n.UptimeSeconds) * time.Second).String()
}

// FormatStopAdvice returns "yes", or "no" and the reason.
func (n NodeStatus) FormatStopAdvice() string {
	if n.SafeToStop {
		return "yes"
	}
	return "no: " + n.StopRisk
}

// FormatProgress describes the copy in one line.
func (c CopyProgress) FormatProgress() string {
	return fmt.Sprintf("volume %d from %s to %s: %s of %s", c.Volume, c.Previous, c.Target, FormatBytes(c.CopiedBytes), FormatBytes(c.TotalBytes))
}

// FormatSummary describes the counts in one line.
func (v VolumeCounts) FormatSummary() string {
	return fmt.Sprintf("%d open, %d sealed, %d being collected; %d short of a copy", v.OpenCount, v.SealedCount, v.CondemnedCount, v.DegradedCount+v.UnavailableCount)
}
