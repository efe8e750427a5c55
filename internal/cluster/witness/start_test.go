package witness

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/clustermap/clustermaptest"
	"tenure/internal/cluster/identity"
	"tenure/internal/cluster/mapstore"
	"tenure/internal/platform/rpc"
	"tenure/internal/simulation/backendmodel"
	"tenure/internal/simulation/simulator"
	"tenure/internal/storage/storagetest"
)

// startFixture runs the start check of a metadata server with three storage servers, on a backend without lineages.
type startFixture struct {
	*simulator.Simulator
	t      *testing.T
	writer *mapstore.Writer
	latest *clustermap.Map
	check  *Check
	// result is the reason of the last delay, or the result of the check.
	result string
	start  func()
}

func runStartFixture(t *testing.T, run func(f *startFixture)) {
	require.NoError(t, simulator.Run(1, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
		f, process := &startFixture{Simulator: s, t: t}, s.StartProcess("metadata")
		store := backendmodel.NewFaultInjectingBackend(s).Connect(process)
		f.check = &Check{Endpoint: process.GetEndpoint(), MetadataServers: []rpc.Peer{simulator.GetDefaultPeer("running")}}
		for index := range 3 {
			f.check.StorageServers = append(f.check.StorageServers, simulator.GetDefaultPeer(fmt.Sprint("storage-", index)))
		}
		f.commitFirstMap(store)
		f.start = func() {
			process.Go(func() {
				prepare := func() error { return nil }
				f.result = fmt.Sprint("returned ", f.check.WaitForCurrentBackend(t.Context(), store, prepare, func(reason error) { f.result = reason.Error() }))
			})
		}
		run(f)
	}))
}

func (f *startFixture) commitFirstMap(store backend.Backend) {
	var err error
	f.writer, err = mapstore.Elect(f.check.Endpoint.Runtime, store, 1, nil)
	require.NoError(f.t, err)
	draft := clustermap.NewDraft(f.writer.GetBase())
	draft.Initialize(1)
	f.latest = &draft.Map
	require.NoError(f.t, f.writer.Commit(f.latest))
}

func (f *startFixture) commitMap() {
	f.latest = &clustermap.NewDraft(f.latest).Map
	require.NoError(f.t, f.writer.Commit(f.latest))
}

// startStorage starts a server whose disk records version in the current term, or is empty if version is 0.
func (f *startFixture) startStorage(index int, version clustermap.Version) {
	disk := storagetest.NewDevice(0)
	recorded := identity.Disk{Joined: version != 0, CreationID: f.latest.CreationID, MapVersion: version, TermID: f.latest.GetPosition().TermID}
	require.NoError(f.t, disk.SaveDisk(recorded))
	identity.ServeDisk(f.StartProcess(fmt.Sprint("storage-", index)).GetEndpoint(), disk)
}

func (f *startFixture) startMember(version clustermap.Version) {
	running := f.StartProcess("running")
	identity.ServeWatcher(running.GetEndpoint(), clustermaptest.NewWatcher(running, &clustermap.Map{Version: version}))
}

func (f *startFixture) requireResult(expected string) {
	f.Sleep(5 * time.Second)
	require.Contains(f.t, f.result, expected)
}

func TestMetadataServerWaitsForBackendThatCoversStorage(t *testing.T) {
	t.Parallel()
	runStartFixture(t, func(f *startFixture) {
		f.start()
		f.startStorage(0, 0)
		f.requireResult("waiting for a storage server")
		f.startStorage(1, 2)
		f.requireResult("they end at map version 1, and storage-1 has used version 2")
		f.commitMap()
		f.requireResult("returned <nil>")
	})
}

// The running server has compared the storage disks, which may have advanced since.
func TestStartBesideARunningServerComparesOnlyItsPosition(t *testing.T) {
	t.Parallel()
	for version, expected := range map[clustermap.Version]string{1: "returned <nil>", 2: "running has used version 2"} {
		runStartFixture(t, func(f *startFixture) {
			f.startStorage(0, 30)
			f.startMember(version)
			f.start()
			f.requireResult(expected)
		})
	}
}
