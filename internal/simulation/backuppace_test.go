package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/node/role"
)

func (f *backupFixture) sumReadBytes() (byteCount uint64) {
	for _, n := range f.listNodes(roleStorage) {
		byteCount += n.storage.Server.GetStatistics().ReadBytes
	}
	return byteCount
}

func TestRoundReadsItsBodiesInEvenSteps(t *testing.T) {
	const interval, objectCount, objectBytes = 20 * time.Second, 240, 4000
	runBackupTest(t, interval, func(options *role.Options) { options.Archiver.PaceStepBytes = 16 << 10 }, func(f *backupFixture) {
		f.startBackup()
		f.waitForCondition("the first restore point", interval, func() bool { return f.maps.latest.Backup.Progress.PointRound != 0 })
		var startBytes, maxStepBytes uint64
		// The first of these rounds has no earlier one from which to estimate its size.
		for round := range 2 {
			previousRound := f.maps.latest.Backup.Progress.PointRound
			f.putObjects(mainBucket, fmt.Sprint(round, "/"), objectCount)
			startBytes, maxStepBytes = f.sumReadBytes(), 0
			previousBytes := startBytes
			f.waitForCondition("the next restore point", 3*interval/2+time.Second, func() bool {
				f.Sleep(100 * time.Millisecond)
				readBytes := f.sumReadBytes()
				maxStepBytes, previousBytes = max(maxStepBytes, readBytes-previousBytes), readBytes
				return f.maps.latest.Backup.Progress.PointRound != previousRound
			})
		}
		require.GreaterOrEqual(t, f.sumReadBytes()-startBytes, uint64(objectCount*objectBytes))
		require.Less(t, maxStepBytes, uint64(objectCount*objectBytes/4), "each owner has two shards, so whole shards would be half of the round")
		require.NoError(t, f.checkFinalPoint(f.settings))
	})
}
