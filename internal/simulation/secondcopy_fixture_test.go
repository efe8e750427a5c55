package simulation

import (
	"bytes"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/controller/controllerrpc"
	"tenure/internal/node/role"
	"tenure/internal/object"
	"tenure/internal/simulation/simulator"
	"tenure/internal/storage/record"
)

const (
	smallDiskBytes = 16 << 20
	// smallDiskDataBytes is the part of a small disk that clients can fill.
	smallDiskDataBytes = smallDiskBytes / 8 * 7
	storedObjectBytes  = 16 * record.PayloadSize
	shortRepairDelay   = 3 * time.Second
	shortScrubPeriod   = 20 * time.Second
	// copyRecoveryTimeout covers a scrub, the repair delay and the refill of a small disk.
	copyRecoveryTimeout = 90 * time.Second
)

// copyFixture is a cluster with small disks, which counts the copies of its objects on the devices themselves.
type copyFixture struct {
	*cluster
	t    *testing.T
	seed uint64
	// keys lists the acknowledged objects.
	keys      []string
	sentCount int
	servers   []*node
}

func runCopyTest(t *testing.T, seed uint64, storageCount int, test func(*copyFixture)) {
	t.Helper()
	scenario := newPlacementScenario(1, 1, 2)
	options := &scenario.Options
	scenario.StorageCount, options.Extent.CacheBytes = storageCount, 0
	options.Controller.RepairDelay, options.Storage.TransferBytesPerSecond = shortRepairDelay, 1<<20
	options.Storage.MaxUsedBytes, options.Storage.ScrubPeriod, options.Storage.ScrubDelay = smallDiskBytes, shortScrubPeriod, shortScrubPeriod/2
	options.Storage.MinScrubBytesPerSecond = 1
	options.Collector.Interval, options.Collector.GracePeriod = time.Second, 4*time.Second
	require.NoError(t, simulator.Run(seed, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
		f := &copyFixture{cluster: startCluster(s, scenario, slog.New(slog.DiscardHandler)), t: t, seed: seed}
		f.servers = f.listNodes(roleStorage)
		require.NoError(t, f.waitForFormation())
		s.Sleep(time.Second)
		test(f)
	}), "seed=%d", seed)
}

func (f *copyFixture) requireCall(call func(*role.Gateway) error) {
	f.t.Helper()
	require.NoError(f.t, f.callAnyGateway(call), "seed=%d", f.seed)
}

func (f *copyFixture) putObject() error {
	f.sentCount++
	key := fmt.Sprintf("%08d", f.sentCount)
	body := &payload{data: bytes.Repeat([]byte(key), storedObjectBytes/len(key))}
	body.digest = md5.Sum(body.data)
	err := f.callAnyGateway(func(gateway *role.Gateway) error {
		_, err := gateway.Store.PutObject(body.newInput(object.Write{Name: getName(key)}))
		return err
	})
	if err == nil {
		f.keys = append(f.keys, key)
	}
	return err
}

// fillStore writes objects until they take percent of the space for clients, or the store is full.
func (f *copyFixture) fillStore(percent int) {
	for len(f.keys)*2*storedObjectBytes < len(f.servers)*smallDiskDataBytes*percent/100 {
		err := f.putObject()
		if errors.Is(err, object.ErrInsufficientStorage) {
			break
		}
		require.NoError(f.t, err, "seed=%d", f.seed)
		f.Sleep(20 * time.Millisecond)
	}
}

// startWriter writes faster than a storage server refills, until stop returns. Its writes may fail.
func (f *copyFixture) startWriter() (stop func()) {
	isStopping, hasStopped := false, false
	f.Go(func() {
		for ; !isStopping; f.Sleep(20 * time.Millisecond) {
			_ = f.putObject()
		}
		hasStopped = true
	})
	return func() {
		isStopping = true
		require.True(f.t, f.WaitUntil(2*recoveryTimeout, func() bool { return hasStopped }))
	}
}

func (f *copyFixture) getPieces(key string) (pieces []object.Piece) {
	f.requireCall(func(gateway *role.Gateway) error {
		version, err := gateway.Store.HeadObject(getName(key))
		if err == nil {
			pieces = version.Pieces
		}
		return err
	})
	return pieces
}

func listAddresses(piece object.Piece) (addresses []record.Address) {
	for index := piece.Offset / record.PayloadSize; index < record.GetCount(piece.Offset+piece.Length); index++ {
		addresses = append(addresses, record.Address{Volume: piece.Volume, Extent: piece.Extent, Index: index})
	}
	return addresses
}

// listHolders returns the running servers that the map lists for address, and whose disks return its record.
func (f *copyFixture) listHolders(address record.Address) []*node {
	volume := f.maps.latest.FindVolume(address.Volume)
	return slices.DeleteFunc(slices.Clone(f.servers), func(n *node) bool {
		return volume == nil || !volume.HasServer(n.name) || !n.isRunning() || n.diskErrorProbability == 1 || !n.device.CanReadRecord(address)
	})
}

// locateObject returns the first record of key, and its two holders.
func (f *copyFixture) locateObject(key string) (address record.Address, first, second *node) {
	address = listAddresses(f.getPieces(key)[0])[0]
	holders := f.listHolders(address)
	require.Len(f.t, holders, 2)
	return address, holders[0], holders[1]
}

// listDegradedRecords returns the records of acknowledged objects that have fewer than two holders. It reads no body.
func (f *copyFixture) listDegradedRecords() (degraded []record.Address) {
	for _, key := range f.keys {
		for _, piece := range f.getPieces(key) {
			degraded = append(degraded, slices.DeleteFunc(listAddresses(piece), func(address record.Address) bool { return len(f.listHolders(address)) == 2 })...)
		}
	}
	return degraded
}

func (f *copyFixture) getStatus() (status *controllerrpc.Status) {
	f.requireCall(func(gateway *role.Gateway) (err error) {
		status, err = gateway.ControllerClient.GetStatus()
		return err
	})
	return status
}

func (f *copyFixture) getServerStatus(n *node) controllerrpc.StorageStatus {
	servers := f.getStatus().StorageServers
	return servers[slices.IndexFunc(servers, func(server controllerrpc.StorageStatus) bool { return server.Server.Name == n.name })]
}

func (f *copyFixture) isStatusHealthy() bool {
	volumes := f.getStatus().Volumes
	return volumes.DegradedCount+volumes.UnavailableCount+volumes.UnmergedCount+volumes.LostCount+volumes.PendingCopyCount == 0
}

func (f *copyFixture) waitForCondition(description string, isMet func() bool) {
	f.t.Helper()
	for deadline := f.Now() + copyRecoveryTimeout; !isMet(); f.Sleep(time.Second) {
		require.Less(f.t, f.Now(), deadline, "seed=%d: timed out waiting until %s: %+v", f.seed, description, f.getStatus())
	}
}

func (f *copyFixture) requireTwoCopies() {
	f.t.Helper()
	f.waitForCondition("every object has two copies, and the status is healthy", func() bool { return f.isStatusHealthy() && len(f.listDegradedRecords()) == 0 })
}

// requireAccurateStatus requires that the status reports any missing copy, and a risk in stopping the holder of the other.
func (f *copyFixture) requireAccurateStatus() {
	f.t.Helper()
	f.waitForCondition("the status reports every missing copy", func() bool {
		degraded, soleHolders := f.listDegradedRecords(), map[*node]bool{}
		for _, address := range degraded {
			if holders := f.listHolders(address); len(holders) == 1 {
				soleHolders[holders[0]] = true
			}
		}
		return len(degraded) == 0 || !f.isStatusHealthy() &&
			!slices.ContainsFunc(f.servers, func(n *node) bool { return soleHolders[n] && f.getServerStatus(n).StopRisk == "" })
	})
}

func (f *copyFixture) readObject(key string) error {
	pieces := f.getPieces(key)
	return f.callAnyGateway(func(gateway *role.Gateway) error {
		body, err := gateway.Data.Open(pieces, 0, storedObjectBytes)
		if err != nil {
			return err
		}
		_, err = io.Copy(io.Discard, body)
		return errors.Join(err, body.Close())
	})
}

// verifyObjects reads both copies of keys, as fsck does, and ignores the results.
func (f *copyFixture) verifyObjects(keys ...string) {
	for _, key := range keys {
		for _, piece := range f.getPieces(key) {
			_ = f.callAnyGateway(func(gateway *role.Gateway) error {
				_, err := gateway.Data.VerifyPiece(piece)
				return err
			})
		}
	}
}

func (f *copyFixture) restartServers(servers ...*node) {
	for _, n := range servers {
		f.crashNode(n)
	}
	for _, n := range servers {
		f.startNode(n)
	}
}

func (f *copyFixture) replaceDisk(n *node) {
	f.crashNode(n)
	n.eraseDisk()
	f.startNode(n)
}

func (f *copyFixture) declareLost(servers ...*node) {
	for _, n := range servers {
		f.requireCall(func(gateway *role.Gateway) error { return gateway.ControllerClient.DeclareServerLost(n.name) })
	}
}
