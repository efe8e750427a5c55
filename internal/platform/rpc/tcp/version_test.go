package tcp

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/clusterversion"
	"tenure/internal/platform/sched"
)

const previousVersion, nextVersion = clusterversion.First, clusterversion.First + 1

// versionedNode has previousVersion active at first.
type versionedNode struct {
	testNode
	savedVersion, handledCount atomic.Int32
	hasExited                  atomic.Bool
}

func startVersionedNode(t *testing.T, maxVersion clusterversion.Version, adjust ...func(*Options)) *versionedNode {
	node := &versionedNode{}
	node.testNode = startNode(t, append(adjust, func(options *Options) {
		options.ClusterVersion = clusterversion.NewTracker(sched.NewSystem(), clusterversion.Options{
			Supported: clusterversion.Range{Min: previousVersion, Max: maxVersion}, Active: previousVersion,
			Save: func(version clusterversion.Version) error {
				node.savedVersion.Store(int32(version))
				return nil
			},
			Exit: func(error) { node.hasExited.Store(true) },
		})
	})...)
	otherMethod.HandleInline(node.Endpoint, func(request *testMessage, respond func(*testMessage, error)) {
		node.handledCount.Add(1)
		respond(&testMessage{payload: []byte{byte(node.savedVersion.Load())}}, nil)
	})
	return node
}

// callNode returns the version that callee had saved when it handled the call.
func (n *versionedNode) callNode(callee *versionedNode) (clusterversion.Version, error) {
	reply, err := otherMethod.Call(n.Endpoint, callee.peer, testTimeout, &testMessage{})
	if err != nil {
		return 0, err
	}
	return clusterversion.Version(reply.payload[0]), nil
}

func TestFramesOfOpenConnectionsCarryTheVersion(t *testing.T) {
	caller, finalized, callee := startVersionedNode(t, nextVersion), startVersionedNode(t, nextVersion), startVersionedNode(t, nextVersion)
	for _, pair := range [][2]*versionedNode{{caller, finalized}, {finalized, callee}} {
		saved, err := pair[0].callNode(pair[1])
		require.NoError(t, err)
		require.Zero(t, saved)
	}
	require.NoError(t, finalized.GetClusterVersion().Activate(nextVersion))
	saved, err := finalized.callNode(callee)
	require.NoError(t, err)
	require.Equal(t, nextVersion, saved)
	_, err = caller.callNode(finalized)
	require.NoError(t, err)
	require.EqualValues(t, nextVersion, caller.savedVersion.Load())
	require.EqualValues(t, 1, caller.transport.GetStatistics().Dials)
}

func TestPreviousReleaseHandlesNoFrameOfTheNextVersion(t *testing.T) {
	caller, finalized, callee := startVersionedNode(t, previousVersion), startVersionedNode(t, nextVersion), startVersionedNode(t, previousVersion)
	for _, pair := range [][2]*versionedNode{{caller, finalized}, {finalized, callee}} {
		_, err := pair[0].callNode(pair[1])
		require.NoError(t, err)
	}
	require.Equal(t, []string{"127.0.0.1"}, finalized.transport.ListOlderPeers())
	require.Empty(t, callee.transport.ListOlderPeers())
	require.NoError(t, finalized.GetClusterVersion().Activate(nextVersion))
	for range 2 { // The second call of each needs a new handshake.
		_, err := finalized.callNode(callee)
		require.Error(t, err)
		_, err = caller.callNode(finalized)
		require.ErrorContains(t, err, "this release is too old")
	}
	require.EqualValues(t, 1, callee.handledCount.Load())
	require.True(t, caller.hasExited.Load() && callee.hasExited.Load() && !finalized.hasExited.Load())
	require.Eventually(t, func() bool { return len(finalized.transport.ListOlderPeers()) == 0 }, testTimeout, time.Millisecond)
}

func TestSilentPeerOfThePreviousReleaseIsNotListed(t *testing.T) {
	caller, callee := startVersionedNode(t, previousVersion), startVersionedNode(t, nextVersion)
	for range 2 {
		_, err := caller.callNode(callee)
		require.NoError(t, err)
		require.NotEmpty(t, callee.transport.ListOlderPeers())
		for _, peer := range callee.transport.olderPeers.Range {
			peer.(*olderPeer).activeAt.Add(-int64(olderPeerTimeout))
		}
		require.Empty(t, callee.transport.ListOlderPeers())
	}
}

func TestVersionOfAnotherClusterHasNoEffect(t *testing.T) {
	for _, adjust := range []func(*Options){
		func(options *Options) { options.ClusterID = "restored" }, func(options *Options) { options.Secret = []byte("other") },
	} {
		foreign, previous, next := startVersionedNode(t, nextVersion, adjust), startVersionedNode(t, previousVersion), startVersionedNode(t, nextVersion)
		require.NoError(t, foreign.GetClusterVersion().Activate(nextVersion))
		for _, node := range []*versionedNode{previous, next} {
			_, err := node.callNode(foreign)
			require.ErrorIs(t, err, ErrRejected)
			require.Equal(t, previousVersion, node.GetClusterVersion().GetActive())
			require.False(t, node.hasExited.Load())
		}
	}
}
