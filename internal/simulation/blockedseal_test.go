package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/node/role"
	"tenure/internal/platform/knownissue"
)

// restartWithout cuts the power of all nodes, and starts those that absent does not list.
func (f *rollbackFixture) restartWithout(absent []*node) {
	f.cutAllPower(nil)
	f.Sleep(time.Second)
	for _, n := range f.nodes {
		if !slices.Contains(absent, n) {
			f.startNode(n)
		}
	}
}

// restartWithoutTwoLogWitnesses returns the two servers that stay down. No disk is rolled back or damaged.
func (f *rollbackFixture) restartWithoutTwoLogWitnesses() []*node {
	f.deleteKeyUnobserved()
	holders := slices.DeleteFunc(f.listNodes(roleStorage), func(n *node) bool { return !n.device.HasJournal() })
	require.Len(f.t, holders, 3)
	f.restartWithout(holders[1:])
	return holders[1:]
}

func (f *rollbackFixture) readSealErrors() (text string) {
	require.NoError(f.t, f.callGateway(f.reader, recoveryTimeout, func(gateway *role.Gateway) error {
		status, err := gateway.ControllerClient.GetStatus()
		if err != nil {
			return err
		}
		for _, member := range status.Members {
			text += member.SealError
		}
		return nil
	}))
	return text
}

func (f *rollbackFixture) waitForDeletedKey() error {
	return f.waitForSuccess("the read", func() error { return f.callGateway(f.reader, recoveryTimeout, checkKeyIsDeleted) })
}

func TestStatusHasTheErrorOfASealUntilItSucceeds(t *testing.T) {
	t.Parallel()
	runRollbackFixture(t, 1, 6, func(f *rollbackFixture) {
		absent := f.restartWithoutTwoLogWitnesses()
		f.Sleep(10 * time.Second)
		require.Contains(t, f.readSealErrors(), "tenure witness waive")
		f.startNode(absent[0])
		require.NoError(t, f.waitForDeletedKey())
		require.Empty(t, f.readSealErrors())
	})
}

func TestKeysAreServedAfterAPowerLossWithoutTwoOfSixStorageServers(t *testing.T) {
	t.Parallel()
	var violation error
	runRollbackFixture(t, 1, 6, func(f *rollbackFixture) {
		f.restartWithoutTwoLogWitnesses()
		violation = f.waitForDeletedKey()
	})
	knownissue.Check(t, 1531, violation)
}

// The last batch has reached only the first backend server, so it is unacknowledged.
func TestKeysAreServedAfterAPowerLossBesideOneCorruptBackendDisk(t *testing.T) {
	t.Parallel()
	restart := func(isCorrupt bool) (violation error) {
		runRollbackFixture(t, 1, 3, func(f *rollbackFixture) {
			require.NoError(t, f.callGateway(f.writer, recoveryTimeout, deleteKey))
			servers, gateway := f.listNodes(roleBackend), f.writer.gateway
			for _, n := range servers[1:] {
				n.process.Pause()
			}
			f.writer.process.Go(func() { _ = deleteKey(gateway) })
			f.Sleep(time.Second)
			f.cutAllPower(nil)
			if isCorrupt {
				servers[0].replicaDisk.CorruptValues(backend.ClassLog)
			}
			f.restartWithout(nil)
			violation = f.waitForDeletedKey()
		})
		return violation
	}
	require.NoError(t, restart(false))
	require.NoError(t, restart(true))
}
