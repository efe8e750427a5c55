package backend_test

import (
	"flag"
	"fmt"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/client"
	"tenure/internal/backend/localstore"
)

var restoreSeedCount = flag.Uint64("restore-seed-count", 24, "seeds of the test that restores backups and mounts abandoned disks")

var historyKeyPattern = regexp.MustCompile(`history/\d+`)

// backup holds the three disks of a stopped backend, and the keys that had been acknowledged.
type backup struct {
	disks map[int]*localstore.MemoryDisk
	keys  []string
}

// historyModel tracks the tree of histories that restores create on three servers.
type historyModel struct {
	*testCluster
	// keys is the present history. prefixes holds, for each key of any history, the keys up to and including it.
	keys     []string
	prefixes map[string][]string
	// backups has every state that was copied or set aside.
	backups []backup
}

// writeKey uses a new client, which has no observations, so only the replicas keep histories apart.
func (m *historyModel) writeKey() {
	key := fmt.Sprintf("history/%04d", len(m.prefixes))
	m.keys = append(slices.Clone(m.keys), key)
	m.prefixes[key] = m.keys
	writer, process := m.startClient(key, client.GetDefaultOptions())
	defer process.Crash()
	putKeys(m.t, writer, logPartition, key)
	requireKeys(m.t, writer, logPartition, m.keys)
	m.Sleep(20 * time.Millisecond)
}

func (m *historyModel) listStoredKeys(disk *localstore.MemoryDisk) (keys []string) {
	require.NoError(m.t, disk.Clone().Open(m.clientProcess, 0).ScanKeys(backend.ClassLog, func(stored string) error {
		keys = append(keys, historyKeyPattern.FindString(stored))
		return nil
	}))
	return keys
}

func (m *historyModel) requireUnmixedDisks() {
	for index, node := range m.servers {
		if keys := m.listStoredKeys(node.disk); len(keys) > 0 {
			require.Subset(m.t, m.prefixes[slices.Max(keys)], keys, "server %d holds keys of two histories", index)
		}
	}
}

func (m *historyModel) isAbandoned(saved backup) bool {
	return !slices.Contains(m.keys, saved.keys[len(saved.keys)-1])
}

func (m *historyModel) drawBackup(isAbandoned bool) (saved backup, isFound bool) {
	candidates := slices.DeleteFunc(slices.Clone(m.backups), func(saved backup) bool { return m.isAbandoned(saved) != isAbandoned })
	if len(candidates) == 0 {
		return backup{}, false
	}
	return candidates[m.GetRandom().IntN(len(candidates))], true
}

func (m *historyModel) stopAndBackUp() {
	for index := range m.servers {
		m.crashServer(index)
	}
	m.backups = append(m.backups, backup{disks: m.cloneDisks(0, 1, 2), keys: m.keys})
}

// startServers starts the servers at indexes in a random order, each after a delay of up to maxDelay.
func (c *testCluster) startServers(maxDelay time.Duration, indexes ...int) {
	for _, drawn := range c.GetRandom().Perm(len(indexes)) {
		c.Sleep(c.DrawDuration(0, maxDelay))
		c.startServer(indexes[drawn])
	}
}

// excludeServer runs the operator's command for a stopped server of three, once its peers have found it missing.
func (c *testCluster) excludeServer(index int) {
	c.Sleep(2 * time.Second)
	require.NoError(c.t, c.callExclude((index+1)%3, index))
	require.NoError(c.t, c.callExclude((index+2)%3, index))
	c.waitForCatchUp(3 * time.Second)
}

// restoreBackup abandons the present history. One server may miss the restore, and then stays down.
func (m *historyModel) restoreBackup() {
	m.stopAndBackUp()
	restored := m.backups[m.GetRandom().IntN(len(m.backups))]
	for index, node := range m.servers {
		node.disk = restored.disks[index].Clone()
	}
	m.keys = restored.keys
	indexes := m.GetRandom().Perm(3)
	if m.GetRandom().IntN(2) == 0 {
		m.startServers(time.Second, indexes...)
		return
	}
	m.startServers(time.Second, indexes[1:]...)
	m.excludeServer(indexes[0])
	m.writeKey()
	m.mountAbandonedDisk(indexes[0])
}

// drawReplacementDisk returns an empty disk, or an older one of the present history.
func (m *historyModel) drawReplacementDisk(index int) *localstore.MemoryDisk {
	if saved, isFound := m.drawBackup(false); isFound && m.GetRandom().IntN(2) == 0 {
		return saved.disks[index].Clone()
	}
	return localstore.NewMemoryDisk()
}

// mountAbandonedDisk injects faults into the peers of a server that waits on an abandoned disk, and then follows the manual.
func (m *historyModel) mountAbandonedDisk(index int) {
	m.crashServer(index)
	m.waitForExclusion(index)
	ownDisk, peerIndexes := m.servers[index].disk, []int{(index + 1) % 3, (index + 2) % 3}
	abandoned, isFound := m.drawBackup(true)
	if !isFound {
		m.startServer(index)
		return
	}
	m.restartServer(index, abandoned.disks[index].Clone())
	for range m.GetRandom().IntN(4) {
		m.startServerAgain(peerIndexes[m.GetRandom().IntN(2)])
		m.writeKey()
	}
	m.Sleep(time.Second)
	require.Contains(m.t, m.getStatus(index).DescribeCatchUp(), "different histories")
	replacedIndex, restartsAll := peerIndexes[m.GetRandom().IntN(2)], m.GetRandom().IntN(3) == 0
	restartedIndexes := []int{replacedIndex}
	if restartsAll {
		restartedIndexes = []int{0, 1, 2}
	}
	for _, restarted := range restartedIndexes {
		m.crashServer(restarted)
	}
	m.servers[replacedIndex].disk = m.drawReplacementDisk(replacedIndex)
	m.startServers(2*time.Second, restartedIndexes...)
	m.Sleep(2 * m.options.AntiEntropyInterval)
	m.requireUnmixedDisks()
	m.crashServer(index)
	m.excludeServer(index)
	m.writeKey()
	m.restartServer(index, []*localstore.MemoryDisk{ownDisk, localstore.NewMemoryDisk()}[m.GetRandom().IntN(2)])
}

// startServerAgain restarts the server at index on its disk, and waits only for its catch-up.
func (c *testCluster) startServerAgain(index int) {
	c.restartServer(index, c.servers[index].disk)
	c.waitForAllServers(3*time.Second, func(status *backendrpc.Status) bool {
		return status.Name != c.topology.Servers[index].Name || status.IsCaughtUp()
	})
}

func (m *historyModel) takeRandomStep() {
	switch index := m.GetRandom().IntN(3); m.GetRandom().IntN(6) {
	case 0:
		m.stopAndBackUp()
		m.startServers(time.Second, 0, 1, 2)
	case 1, 2:
		m.restoreBackup()
	case 3:
		m.mountAbandonedDisk(index)
	case 4:
		m.restartServer(index, m.drawReplacementDisk(index))
	default:
		m.startServerAgain(index)
	}
}

// No disk ever holds keys of two histories, the present history keeps every key, and none of its own disks is refused (R32).
func TestRandomRestoresNeverMixTwoHistories(t *testing.T) {
	t.Parallel()
	for seed := range *restoreSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runCluster(t, models[seed%2], 3, seed, func(c *testCluster) {
				m := &historyModel{testCluster: c, prefixes: map[string][]string{}}
				m.writeKey()
				for range 16 {
					m.takeRandomStep()
					m.waitForCatchUp(5 * time.Second)
					m.writeKey()
					m.requireUnmixedDisks()
				}
			})
		})
	}
}
