package identity_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/identity"
	"tenure/internal/platform/rpc"
	"tenure/internal/simulation/simulator"
	"tenure/internal/storage/storagetest"
)

// server is a storage or backend server's disk, and its latest process.
type server struct {
	name    string
	disk    identity.Store
	process *simulator.Process
	// result is "admitted", the final error, or the reason of the latest delay.
	result string
	// mayCreate is Admission.MayCreate.
	mayCreate bool
}

// newServers returns a server for each character of disks: a digit is a disk of that creation, and any other an empty disk.
func newServers(t *testing.T, prefix, disks string) (servers []*server) {
	for index, state := range disks {
		added := &server{name: fmt.Sprint(prefix, index), disk: storagetest.NewDevice(0), mayCreate: true}
		if '0' <= state && state <= '9' {
			require.NoError(t, identity.Join(added.disk, clustermap.CreationID(state-'0'), 1))
		}
		servers = append(servers, added)
	}
	return servers
}

func listPeers(servers []*server, excluded *server) (peers []rpc.Peer) {
	for _, listed := range servers {
		if listed != excluded {
			peers = append(peers, simulator.GetDefaultPeer(listed.name))
		}
	}
	return peers
}

func (v *server) start(t *testing.T, s *simulator.Simulator, backends, storage []*server, approvesMerge bool) {
	v.process, v.result = s.StartProcess(v.name), ""
	identity.ServeDisk(v.process.GetEndpoint(), v.disk)
	if !slices.Contains(backends, v) {
		return
	}
	admission := &identity.Admission{
		Endpoint: v.process.GetEndpoint(), Store: v.disk, Name: v.name, MayCreate: v.mayCreate,
		BackendServers: listPeers(backends, v), StorageServers: listPeers(storage, nil),
		ReportDelay: func(reason error) { v.result = reason.Error() },
	}
	if approvesMerge {
		v.process.Go(func() {
			v.process.Sleep(time.Second)
			require.NoError(t, identity.ApproveMerge(v.process.GetEndpoint(), simulator.GetDefaultPeer(v.name)))
		})
	}
	v.process.Go(func() {
		if err := admission.Wait(t.Context()); err != nil {
			v.result = err.Error()
		} else {
			v.result = "admitted"
		}
	})
}

func TestBackendServerStartsOnlyWithinItsCreation(t *testing.T) {
	// "e" is an empty disk, "-" a stopped server, and a digit a creation. Creation 0 is that of format 1.
	for _, test := range []struct {
		backends, storage string
		approvesMerge     bool
		expected          string // For the first backend server.
	}{
		{backends: "eee", storage: "ee-", expected: "admitted"},
		{backends: "eee", storage: "e--", expected: "most storage servers must confirm"},
		{backends: "ee-", storage: "eee", expected: "the cluster is new, and waits"},
		{backends: "eee", storage: "ee1", expected: "every backend server is empty"},
		{backends: "eee", storage: "000", expected: "every backend server is empty"},
		{backends: "eee", storage: "111", approvesMerge: true, expected: "every backend server is empty"},
		{backends: "e11", storage: "---", expected: "admitted"},
		{backends: "e00", storage: "000", expected: "admitted"},
		{backends: "ee1", storage: "111", expected: "only 1 of the 2"},
		{backends: "e-1", storage: "111", expected: "only 1 of the 2"},
		{backends: "e12", storage: "111", expected: "only 1 of the 2"},
		{backends: "ee1", storage: "111", approvesMerge: true, expected: "admitted"},
		{backends: "11-", storage: "---", expected: "admitted"},
		{backends: "112", storage: "111", expected: "admitted"},
		{backends: "12-", storage: "111", expected: "waiting for another backend server"},
		{backends: "211", storage: "111", expected: "another creation of the cluster: it has"},
		{backends: "011", storage: "111", expected: "another creation of the cluster: it has"},
	} {
		require.NoError(t, simulator.Run(1, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
			backends, storage := newServers(t, "backend-", test.backends), newServers(t, "storage-", test.storage)
			for index, started := range slices.Concat(backends, storage) {
				if (test.backends + test.storage)[index] != '-' {
					started.start(t, s, backends, storage, test.approvesMerge)
				}
			}
			s.Sleep(5 * time.Second)
			require.Contains(t, backends[0].result, test.expected, "%+v", test)
			require.Equal(t, test.backends[0] != 'e' || test.expected == "admitted", backends[0].disk.GetDisk().Joined, "%+v", test)
		}))
	}
}

func TestEmptyDisksFormClusterOnlyOnRequest(t *testing.T) {
	for storageDisks, expected := range map[string]error{"eee": nil, "ee1": identity.ErrExists} {
		require.NoError(t, simulator.Run(1, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
			backends, storage := newServers(t, "backend-", "eee"), newServers(t, "storage-", storageDisks)
			for _, started := range slices.Concat(backends, storage) {
				started.mayCreate = false
				started.start(t, s, backends, storage, false)
			}
			s.Sleep(time.Minute)
			require.False(t, slices.ContainsFunc(backends, func(backend *server) bool { return backend.disk.GetDisk().Joined }))
			operator := s.StartProcess("operator").GetEndpoint()
			require.ErrorIs(t, identity.RequestCreation(operator, listPeers(backends, nil)), expected)
			s.Sleep(time.Second)
			for _, backend := range backends {
				require.Equal(t, expected == nil, backend.result == "admitted", backend.result)
			}
			require.ErrorIs(t, identity.RequestCreation(operator, listPeers(backends, nil)), identity.ErrExists)
		}))
	}
}

func TestNewClusterAgreesOnOneCreationDespiteRestarts(t *testing.T) {
	for seed := range uint64(100) {
		require.NoError(t, simulator.Run(seed, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
			backends, storage := newServers(t, "backend-", strings.Repeat("e", 3+int(seed%4))), newServers(t, "storage-", "eee")
			servers := slices.Concat(backends, storage)
			restartServer := func(restarted *server) {
				if restarted.process != nil {
					restarted.process.Crash()
				}
				restarted.start(t, s, backends, storage, false)
			}
			for range 30 {
				restartServer(servers[s.GetRandom().IntN(len(servers))])
				s.Sleep(s.DrawSkewedDuration(200 * time.Millisecond))
			}
			for _, restarted := range servers {
				restartServer(restarted)
			}
			s.Sleep(5 * time.Second)
			for _, backend := range backends {
				require.Equal(t, "admitted", backend.result, "seed=%d", seed)
				require.Equal(t, backends[0].disk.GetDisk().CreationID, backend.disk.GetDisk().CreationID, "seed=%d", seed)
			}
		}))
	}
}
