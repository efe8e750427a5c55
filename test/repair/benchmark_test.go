package repair_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/node/config"
)

// BenchmarkRestoreEmptiedServer measures the time until every volume of an emptied server has two copies
// again. With the long repair delay, only that server receives copies.
func BenchmarkRestoreEmptiedServer(b *testing.B) {
	const serverCount, objectCount, size = 8, 400, 1 << 20
	for _, repairDelay := range []config.Duration{"1h", "1s"} {
		b.Run("repair_delay="+string(repairDelay), func(b *testing.B) {
			f := startFixture(b, serverCount, func(settings *config.Config) {
				settings.Cluster.RepairDelay, settings.Cluster.RepairRate, settings.Cluster.VolumeSize = repairDelay, "4MiB", "2MiB"
			})
			for number := range objectCount {
				require.NoError(b, f.putObject(fmt.Sprint(number), size))
				time.Sleep(10 * time.Millisecond) // Volumes are replaced before they exceed their capacity.
			}
			emptied := f.FindProcess("storage-1")
			emptiedMiB := float64(f.WaitForHealth().FindNode(emptied.Name).Storage.UsedBytes) / (1 << 20)
			emptied.Kill()
			require.NoError(b, emptied.Wipe())
			start := time.Now()
			f.Restart(emptied)
			f.WaitUntil("every volume has two copies", func() bool { return f.GetAdminClient().ReadStatus().Volumes.DegradedCount == 0 })
			b.ReportMetric(time.Since(start).Seconds(), "s-to-two-copies")
			b.ReportMetric(emptiedMiB, "MiB")
			b.ReportMetric(0, "ns/op")
		})
	}
}
