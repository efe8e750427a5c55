package scale_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
)

const (
	cgroupRoot              = "/sys/fs/cgroup/cpu"
	quotaPeriodMicroseconds = 20_000
)

// prepareQuota returns a function that moves a process to its own cgroup of version 1, with metadataQuota.
// Call it before the cluster is created, so that the cgroups are removed after their processes have exited.
func prepareQuota(b *testing.B) func(*localcluster.Process) {
	var directories []string
	b.Cleanup(func() {
		for _, directory := range directories {
			require.NoError(b, os.Remove(directory))
		}
	})
	return func(process *localcluster.Process) {
		if *metadataQuota == 0 {
			return
		}
		directory := filepath.Join(cgroupRoot, fmt.Sprintf("tenure-scale-%d", process.GetPID()))
		require.NoError(b, os.Mkdir(directory, 0o700))
		directories = append(directories, directory)
		writeValue := func(name string, value int) {
			require.NoError(b, os.WriteFile(filepath.Join(directory, name), []byte(strconv.Itoa(value)), 0o600))
		}
		writeValue("cpu.cfs_period_us", quotaPeriodMicroseconds)
		writeValue("cpu.cfs_quota_us", quotaPeriodMicroseconds**metadataQuota/100)
		writeValue("cgroup.procs", process.GetPID())
	}
}
