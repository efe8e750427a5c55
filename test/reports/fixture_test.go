// Package reports_test causes events on clusters of real processes, and checks what the metrics and the status say about them.
package reports_test

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/node/admin"
	"tenure/internal/node/config"
	"tenure/internal/tools/s3client"
)

const (
	bucketName    = "reports"
	shardCount    = 6
	bodyBytes     = 8000
	reportTimeout = 30 * time.Second
	pollInterval  = 50 * time.Millisecond
)

type fixture struct {
	*clustertest.Cluster
	t      *testing.T
	client *s3client.Client
}

// createFixture starts no process. The cluster has one gateway unless options asks for more.
func createFixture(t *testing.T, options localcluster.Options) *fixture {
	t.Parallel()
	configure := options.Configure
	options.Gateways = max(1, options.Gateways)
	options.Configure = func(settings *config.Config) {
		settings.Cluster.ShardCount = shardCount
		if configure != nil {
			configure(settings)
		}
	}
	return &fixture{Cluster: clustertest.Create(t, options), t: t}
}

func (f *fixture) start() *fixture {
	f.StartAll()
	f.WaitForBalance()
	f.client = f.NewClient(bucketName)
	// The controller opens two volumes on average for each storage server. Tests count them.
	f.WaitUntil("the volumes are open", func() bool {
		return f.WaitForHealth().Volumes.OpenCount >= 2*len(f.GetProcesses(config.RoleStorage)) || len(f.GetProcesses(config.RoleStorage)) == 2
	})
	return f
}

func buildBody(key string) []byte { return bytes.Repeat([]byte(key+"|"), bodyBytes)[:bodyBytes] }

func (f *fixture) send(expectedStatus int, request s3client.Request) {
	f.t.Helper()
	var response s3client.Response
	require.NoError(f.t, f.client.Do(f.t.Context(), &request, &response))
	require.Equal(f.t, expectedStatus, response.Status, "%s %s: %s", request.Method, request.Key, response.Body)
}

// sendToKeys sends method to the keys "key-0" to "key-<count-1>", one at a time. A PUT is a create.
func (f *fixture) sendToKeys(expectedStatus int, method string, count int) {
	f.t.Helper()
	for index := range count {
		request := s3client.Request{Method: method, Key: fmt.Sprint("key-", index)}
		if method == http.MethodPut {
			request.IfAbsent, request.Body = true, buildBody(request.Key)
		}
		f.send(expectedStatus, request)
	}
}

// startRequests sends count copies of request at once, each without retries. The returned function waits for their statuses.
func (f *fixture) startRequests(count int, request s3client.Request) (countStatuses func() map[int]int) {
	var group sync.WaitGroup
	statuses := make([]int, count)
	for index := range count {
		group.Go(func() {
			request, response := request, s3client.Response{}
			request.SingleAttempt = true
			_ = f.client.Do(f.t.Context(), &request, &response)
			statuses[index] = response.Status
		})
	}
	return func() map[int]int {
		group.Wait()
		counts := map[int]int{}
		for _, status := range statuses {
			counts[status]++
		}
		return counts
	}
}

// pause returns once every thread of the named node has stopped. On a busy machine that is some time after the signal.
func (f *fixture) pause(name string) {
	process := f.FindProcess(name)
	process.Pause()
	f.WaitUntil(name+" is stopped", func() bool {
		paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", process.GetPID()))
		require.NoError(f.t, err)
		return !slices.ContainsFunc(paths, func(path string) bool {
			status, _ := os.ReadFile(path)
			return !bytes.Contains(status, []byte("(stopped)"))
		})
	})
}

// samples maps each series, such as `tenure_map_volumes{state="open"}`, to its sum over the scraped nodes.
type samples map[string]float64

// scrape reads the metrics of the running nodes that have target as their name or role.
func (f *fixture) scrape(target string) samples { return f.scrapeWith(f.t, target) }

func (f *fixture) scrapeWith(t require.TestingT, target string) samples {
	values := samples{}
	for _, process := range f.Processes {
		if target != allNodes && process.Name != target && string(process.Role) != target || !process.IsRunning() {
			continue
		}
		response, err := http.Get("http://admin:" + f.Config.Monitoring.Password + "@" + process.MonitoringAddress + "/metrics")
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		for line := range strings.Lines(string(body)) {
			if index := strings.LastIndexByte(line, ' '); line[0] != '#' {
				value, err := strconv.ParseFloat(strings.TrimSpace(line[index:]), 64)
				require.NoError(t, err)
				values[line[:index]] += value
			}
		}
	}
	return values
}

// allNodes is the target that sums every running process.
const allNodes = "*"

// bounds maps a series to the lowest and the highest value that is expected.
type bounds map[string][2]float64

func expectExactly(value int) [2]float64 { return [2]float64{float64(value), float64(value)} }
func expectAtLeast(value int) [2]float64 { return [2]float64{float64(value), 1e18} }
func expectBetween(lowest, highest int) [2]float64 {
	return [2]float64{float64(lowest), float64(highest)}
}

// requireIncrease waits until the series of target exceed baseline by the expected amounts.
func (f *fixture) requireIncrease(target string, baseline samples, expected bounds) {
	f.t.Helper()
	require.EventuallyWithT(f.t, func(t *assert.CollectT) {
		current := f.scrapeWith(t, target)
		for series, limits := range expected {
			value, found := current[series]
			if value -= baseline[series]; !found || value < limits[0] || value > limits[1] {
				t.Errorf("%s of %s: found=%t, increase=%v, expected %v to %v", series, target, found, value, limits[0], limits[1])
			}
		}
	}, reportTimeout, pollInterval)
}

// requireValues waits until the series of target have the expected values.
func (f *fixture) requireValues(target string, expected bounds) {
	f.t.Helper()
	f.requireIncrease(target, nil, expected)
}

// waitForProblem returns the status once it has a problem of kind that names each of names.
func (f *fixture) waitForProblem(kind admin.ProblemKind, names ...string) (status *admin.Status) {
	f.t.Helper()
	require.EventuallyWithT(f.t, func(t *assert.CollectT) {
		status = f.GetAdminClient().ReadStatus()
		problem := status.FindProblem(kind)
		require.NotNil(t, problem, "no problem has kind=%s: %s", kind, status.FormatProblems())
		require.Subset(t, problem.Nodes, names)
	}, reportTimeout, pollInterval)
	require.False(f.t, status.Healthy)
	return status
}

// listFiles returns the paths of the files under directory, which a running server may be changing.
func listFiles(t *testing.T, directory string) (paths []string) {
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			paths = append(paths, path)
		}
		return nil
	}))
	return paths
}

// invertByte damages the first occurrence of pattern in the file at path, and reports whether there is one.
func invertByte(t *testing.T, path string, pattern []byte) bool {
	content, _ := os.ReadFile(path)
	offset := bytes.Index(content, pattern)
	if offset < 0 {
		return false
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteAt([]byte{^content[offset]}, int64(offset))
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	return true
}

// corruptBody inverts one byte of the body of key in the extents of server.
func (f *fixture) corruptBody(server, key string) {
	isFound := slices.ContainsFunc(listFiles(f.t, f.FindProcess(server).DataDirectory), func(path string) bool { return invertByte(f.t, path, buildBody(key)[:100]) })
	require.True(f.t, isFound, "%s has no copy of key %q", server, key)
}

// proxy forwards the address of one node to its listen address, and can refuse one caller.
type proxy struct {
	mutex       sync.Mutex
	blockedIP   string
	connections []net.Conn
}

// moveListener makes the named node listen beside its address, which a proxy can then take.
func moveListener(settings *config.Config, name string) {
	for index := range settings.Nodes {
		if node := &settings.Nodes[index]; node.Name == name {
			node.ListenAddress = getIP(node.Address) + ":25000"
		}
	}
}

func getIP(address string) string {
	ip, _, _ := net.SplitHostPort(address)
	return ip
}

func (f *fixture) startProxy(name string) *proxy {
	node, p := f.FindProcess(name), &proxy{}
	listener, err := net.Listen("tcp", node.Address)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { listener.Close() })
	go func() {
		for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
			go p.forward(caller, node.ListenAddress)
		}
	}()
	return p
}

func (p *proxy) forward(caller net.Conn, address string) {
	defer caller.Close()
	p.mutex.Lock()
	isBlocked := getIP(caller.RemoteAddr().String()) == p.blockedIP
	p.connections = append(p.connections, caller)
	p.mutex.Unlock()
	if isBlocked {
		return
	}
	if callee, err := net.Dial("tcp", address); err == nil {
		go func() {
			defer callee.Close()
			_, _ = io.Copy(callee, caller)
		}()
		_, _ = io.Copy(caller, callee)
	}
}

// blockCaller closes the present and future connections of the node with address. An empty address ends that.
func (p *proxy) blockCaller(address string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.blockedIP = getIP(address)
	for _, connection := range p.connections {
		if getIP(connection.RemoteAddr().String()) == p.blockedIP {
			connection.Close()
		}
	}
}
