package faults_test

import (
	"context"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/node/admin"
	"tenure/internal/node/config"
)

const (
	bucketName = "faults"
	// maxOutage is the bound of P5.
	maxOutage    = 10 * time.Second
	pollInterval = 10 * time.Millisecond
	// probedGateway serves the prober, and is never stopped or isolated. faultyGateway is.
	probedGateway = "gateway-1"
	faultyGateway = "gateway-2"
	// The offsets move the harness's ports to disjoint ranges.
	advertisedPortOffset = 3000
	listenPortOffset     = 500
	fsckConcurrency      = 32
)

type process = localcluster.Process

// fixture is a cluster behind proxies. Its random source decides every fault target and duration.
type fixture struct {
	*clustertest.Cluster
	t       *testing.T
	random  *rand.Rand
	network *network
	// probers starts with that of probedGateway.
	probers []*prober
	// sampleKeys lists objects from every scenario so far, which never change.
	sampleKeys []string
	// affectedName is the node or host that the status must name during the current fault.
	affectedName string
	// mayExit holds the processes that may exit by themselves in the current scenario.
	mayExit sync.Map
	// skipReason is set if the machine does not permit the current scenario.
	skipReason error
	// safeStopCount counts the calls of stopSafeNodes that found a node to stop.
	safeStopCount int
	// longestServiceWait is the longest call of requireService in the current scenario.
	longestServiceWait time.Duration
}

func startFixture(t *testing.T, seed uint64, directory string, edits ...func(*config.Config)) *fixture {
	f := &fixture{t: t, random: rand.New(rand.NewPCG(seed, 0))}
	f.Cluster = clustertest.Create(t, localcluster.Options{
		Directory: directory, Backend: getBackend(seed), Gateways: 3, StorageServers: 4, BackendServers: getBackendCount(seed),
		Configure: func(settings *config.Config) {
			configureCluster(settings)
			assignHosts(settings, getHostCount(seed))
			for _, edit := range edits {
				edit(settings)
			}
		},
		OnExit: func(exited *process, err error) {
			if _, mayExit := f.mayExit.Load(exited); !mayExit {
				t.Errorf("%s exited unexpectedly: %v\n%s", exited.Name, err, exited.ReadLogTail(100))
			}
		},
	})
	f.network = newNetwork(t.Context(), f.Config.Nodes)
	for _, p := range f.Processes {
		require.NoError(t, f.network.openListener(p.Node))
		t.Cleanup(func() { f.network.closeListener(p.Name) })
	}
	f.StartAll()
	return f
}

func getBackend(seed uint64) string {
	return []string{config.BackendOrdered, config.BackendWideColumn}[seed%2]
}

func getHostCount(seed uint64) int { return 3 + int(seed/2%2) }

// getCopyCount gives three copies to every second pair of clusters with four hosts, on which repair can restore them after the loss of one.
func getCopyCount(seed uint64) int {
	if getHostCount(seed) > clustermap.MaxReplicaCount && seed/4%2 == 1 {
		return clustermap.MaxReplicaCount
	}
	return clustermap.MinReplicaCount
}

// getBackendCount gives each host one backend server. One seed of each model in eight has two, which form separate replica sets.
func getBackendCount(seed uint64) int {
	if seed%8 == 1 || seed%8 == 4 {
		return 2 * getHostCount(seed)
	}
	return getHostCount(seed)
}

// assignHosts distributes each role's nodes over hostCount hosts, as `tenure init --hosts` does.
func assignHosts(settings *config.Config, hostCount int) {
	nodeCounts := map[config.Role]int{}
	for index := range settings.Nodes {
		node := &settings.Nodes[index]
		node.Host = fmt.Sprintf("host-%d", 1+nodeCounts[node.Role]%hostCount)
		nodeCounts[node.Role]++
	}
}

// configureCluster keeps the default lease. Volumes are small, so that collection and repair overlap with the faults.
func configureCluster(settings *config.Config) {
	settings.Cluster.ShardCount, settings.Cluster.VolumeSize, settings.Cluster.RepairDelay = 12, "1MiB", "2s"
	settings.Collection.Interval, settings.Collection.GracePeriod = "500ms", "1s"
	// Without a cache, every read reaches a storage server.
	settings.S3.CacheSize = "0"
	for index := range settings.Nodes {
		node := &settings.Nodes[index]
		for _, address := range []*string{&node.Address, &node.MonitoringAddress, &node.S3Address} {
			if *address != "" {
				*address = addToPort(*address, advertisedPortOffset)
			}
		}
		node.ListenAddress, node.MaxProcs = addToPort(node.Address, listenPortOffset), 2
		if index%2 == 0 && (node.Role == config.RoleGateway || node.Role == config.RoleMetadata) {
			node.MaxProcs = 3 // The node runs two event loops.
		}
	}
}

func addToPort(address string, offset uint16) string {
	parsed := netip.MustParseAddrPort(address)
	return netip.AddrPortFrom(parsed.Addr(), parsed.Port()+offset).String()
}

// drawProcess returns a process with role that is not in excluded.
func (f *fixture) drawProcess(role config.Role, excluded ...*process) *process {
	candidates := slices.DeleteFunc(f.GetProcesses(role), func(p *process) bool {
		return p.Name == probedGateway || slices.Contains(excluded, p)
	})
	return candidates[f.random.IntN(len(candidates))]
}

func (f *fixture) getNames(roles ...config.Role) (names []string) {
	for _, p := range f.Processes {
		if slices.Contains(roles, p.Role) {
			names = append(names, p.Name)
		}
	}
	return names
}

func (f *fixture) sleepUpTo(limit time.Duration) {
	time.Sleep(time.Duration(f.random.Int64N(int64(limit))))
}

// requireService fails unless every shard serves within P5's bound. Scenarios call it before
// they undo a fault, so the cluster has to recover without the failed part.
func (f *fixture) requireService() {
	for _, p := range f.probers {
		start := time.Now()
		require.NoError(f.t, p.waitForService(maxOutage), "through %s", p.gatewayName)
		f.longestServiceWait = max(f.longestServiceWait, time.Since(start))
	}
}

// holdLoad requires service, and then lets the load run for a random time.
func (f *fixture) holdLoad() {
	f.requireService()
	f.sleepUpTo(time.Second)
	f.requireService()
}

// holdFault is holdLoad during a fault. The status must name affectedName, and its advice on stops must be right.
func (f *fixture) holdFault() {
	f.holdLoad()
	f.stopSafeNodes(f.waitUntilNamed(f.affectedName))
}

// suspendProber is for faults that P5 does not cover, which outlast an SDK's retries. Call the result to resume.
func (f *fixture) suspendProber() func() {
	f.probers[0].suspension.Lock()
	return sync.OnceFunc(f.probers[0].suspension.Unlock)
}

// waitForStatus fails unless sendRequest returns the HTTP status expected within P5's bound.
func (f *fixture) waitForStatus(description string, expected int, sendRequest func() int) {
	for start := time.Now(); sendRequest() != expected; time.Sleep(probeInterval) {
		require.Less(f.t, time.Since(start), maxOutage, "%s did not get status %d", description, expected)
	}
}

func (f *fixture) getReadinessStatus(p *process) int {
	request, err := http.NewRequestWithContext(f.t.Context(), http.MethodGet, "http://"+p.MonitoringAddress+"/readyz", nil)
	require.NoError(f.t, err)
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	require.NoError(f.t, err)
	defer response.Body.Close()
	return response.StatusCode
}

func (f *fixture) killProcess(p *process) {
	f.network.closeListener(p.Name)
	p.Kill()
}

func (f *fixture) launchProcess(p *process) {
	require.NoError(f.t, p.Start())
	require.NoError(f.t, f.network.openListener(p.Node))
}

func (f *fixture) waitUntilReady(p *process) error {
	ctx, cancel := context.WithTimeout(f.t.Context(), clustertest.ReadyTimeout)
	defer cancel()
	return p.WaitUntilReady(ctx)
}

// restartProcess kills p if it is running, starts it, and waits until it is ready.
func (f *fixture) restartProcess(p *process) {
	f.killProcess(p)
	f.launchProcess(p)
	require.NoError(f.t, f.waitUntilReady(p))
}

// restartGracefully follows the upgrade procedure of docs/operations.md.
func (f *fixture) restartGracefully(p *process) {
	f.requireCommand("status", "--safe-to-stop", p.Name, "--wait", clustertest.ReadyTimeout.String())
	require.NoError(f.t, p.Terminate(clustertest.ReadyTimeout))
	f.restartProcess(p)
	f.WaitForHealth()
}

func (f *fixture) requireCommand(arguments ...string) {
	output, err := f.RunCommand(arguments...)
	require.NoError(f.t, err, output)
}

func (f *fixture) wipeProcess(p *process) {
	f.killProcess(p)
	require.NoError(f.t, p.Wipe())
}

// countDegradedPieces reads all copies of every live piece, and requires that none is lost.
func (f *fixture) countDegradedPieces() int64 {
	report, err := f.GetAdminClient().CheckPointers(fsckConcurrency, func(admin.CheckReport) {})
	require.NoError(f.t, err)
	require.Zero(f.t, report.LostCount, "%+v", report.Problems)
	if report.CountProblems() > 0 {
		f.t.Logf("%d pieces lack a good copy, such as %+v", report.CountProblems(), report.Problems[0])
	}
	return report.CountProblems()
}

// requireAllCopies requires that a healthy status implies that every piece has as many good copies as its bucket asks for.
func (f *fixture) requireAllCopies() {
	f.WaitForHealth()
	require.Zero(f.t, f.countDegradedPieces())
}

// waitForRepair returns once no volume has a replica on lost, and requires all copies of every piece.
func (f *fixture) waitForRepair(lost ...*process) {
	f.WaitForMap(func(current *clustermap.Map) bool {
		return !current.Volumes.HasVolume(func(volume clustermap.Volume) bool {
			return slices.ContainsFunc(lost, func(p *process) bool { return volume.HasServer(p.Name) })
		})
	})
	f.requireGoodCopies()
}

// requireGoodCopies fails at once for a copy that is not good. It waits only for the third copies of the pieces that were written
// to volumes of two replicas while fewer than three hosts worked (R39).
func (f *fixture) requireGoodCopies() {
	f.WaitForState("repair adds the third copies", func() (bool, any) {
		report, err := f.GetAdminClient().CheckPointers(fsckConcurrency, func(admin.CheckReport) {})
		require.NoError(f.t, err)
		require.Zero(f.t, report.LostCount+report.UnreachableCount, "%+v", report.Problems)
		for _, problem := range report.Problems {
			require.Len(f.t, problem.Piece.Copies, clustermap.MaxReplicaCount, "%+v", problem)
			for _, replica := range problem.Piece.Copies {
				require.Contains(f.t, []string{admin.CopyGood, admin.CopyPending}, replica.State, "%+v", problem)
			}
		}
		return report.CountProblems() == 0, report.Problems
	})
}

func (f *fixture) requireProgram(name string, arguments ...string) {
	output, err := exec.CommandContext(f.t.Context(), name, arguments...).CombinedOutput()
	require.NoError(f.t, err, "%s %q: %s", name, arguments, output)
}

// copyDirectory copies the data directory of a running process at one instant.
func (f *fixture) copyDirectory(p *process, destination string) {
	p.Pause()
	defer p.Resume()
	time.Sleep(stopDelay)
	f.requireProgram("cp", "-a", p.DataDirectory, destination)
}

// corruptFiles inverts one random byte in each nonempty file under directory whose extension is in extensions.
func (f *fixture) corruptFiles(directory string, extensions ...string) {
	// The number of files depends on timing, so they must not consume the schedule's random source.
	random, corruptedCount := rand.New(rand.NewPCG(f.random.Uint64(), 0)), 0
	require.NoError(f.t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || !slices.Contains(extensions, filepath.Ext(path)) {
			return err
		}
		content, err := os.ReadFile(path)
		if err != nil || len(content) == 0 {
			return err
		}
		content[random.IntN(len(content))] ^= 0xff
		corruptedCount++
		return os.WriteFile(path, content, 0o600)
	}))
	require.Positive(f.t, corruptedCount)
}
