package admin

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/platform/clusterversion"
)

func listKinds(status *Status) (kinds []ProblemKind) {
	for _, problem := range status.Problems {
		kinds = append(kinds, problem.Kind)
	}
	return kinds
}

// listUnsafeNames returns the nodes and then the hosts that are not safe to stop.
func listUnsafeNames(status *Status) []string {
	names := status.listNodeNames(func(node *NodeStatus) bool { return !node.SafeToStop })
	for _, host := range status.Hosts {
		if !host.SafeToStop {
			names = append(names, host.Name)
		}
	}
	return names
}

func TestStatusNamesEachFaultAndRefusesTheStopsThatItMakesUnsafe(t *testing.T) {
	for name, test := range map[string]struct {
		inject        func(*fixture)
		expectedKinds []ProblemKind
		// expectedText is part of a message.
		expectedText   string
		expectedUnsafe []string
	}{
		"none": {inject: func(*fixture) {}},
		"storage server that the controller still trusts": {
			func(f *fixture) { f.stopNodes("storage-1") },
			[]ProblemKind{KindNodeUnreachable}, "storage-1 is unreachable", []string{"storage-2", "storage-3", "host-2", "host-3"},
		},
		"two storage servers": {
			func(f *fixture) { f.stopNodes("storage-1", "storage-2") },
			[]ProblemKind{KindVolumesUnavailable, KindWritesUnavailable, KindNodeUnreachable}, "writes fail",
			[]string{"storage-1", "storage-2", "storage-3", "backend-1", "backend-2", "backend-3", "host-1", "host-2", "host-3"},
		},
		"storage server with an empty disk": {
			func(f *fixture) { f.getNode("storage-1").report.NotReadyReason = "4 volumes are catching up" },
			[]ProblemKind{KindNodeNotReady}, "storage-1 is not ready: 4 volumes", []string{"storage-2", "storage-3", "host-2", "host-3"},
		},
		"failed disk": {
			func(f *fixture) {
				f.getStorage("storage-1").DiskError, f.getStorage("storage-1").RepairStartsIn = "input/output error", time.Minute
				f.controller.Volumes.DegradedCount, f.controller.Volumes.DelayedCopyCount = 4, 4
			},
			[]ProblemKind{KindDiskFailed, KindVolumesDegraded, KindRepairDelayed}, "waits for repair_delay, and starts in 1m0s",
			[]string{"storage-2", "storage-3", "host-2", "host-3"},
		},
		"both copies on one host": {
			func(f *fixture) {
				f.getNode("storage-3").Host, f.current.FindStorageServer("storage-3").Host = "host-1", "host-1"
				f.controller.Volumes.DegradedCount, f.controller.Volumes.SharedHostCount = 2, 2
			},
			[]ProblemKind{KindVolumesSharedHost}, "two copies on one host: storage-1 and storage-3", []string{"storage-2", "host-1", "host-2"},
		},
		"full storage server": {
			func(f *fixture) { f.getStorage("storage-1").FreeBytes = 0 },
			[]ProblemKind{KindDiskFull}, "storage-1 has no free space", []string{"storage-2", "storage-3", "host-2", "host-3"},
		},
		"overdue scrub": {
			func(f *fixture) {
				f.getStorage("storage-1").ScrubAge, f.getStorage("storage-1").ScrubPeriod = 3*time.Hour, time.Hour
			},
			[]ProblemKind{KindScrubOverdue}, "storage-1 has not verified", nil,
		},
		"host": {
			func(f *fixture) { f.stopNodes("gateway-3", "metadata-3", "storage-3", "backend-3") },
			[]ProblemKind{KindShardsUnavailable, KindHostUnreachable}, "no node answers on host host-3",
			[]string{"storage-1", "storage-2", "backend-1", "backend-2", "host-1", "host-2"},
		},
		"two metadata servers": {
			func(f *fixture) { f.stopNodes("metadata-2", "metadata-3") },
			[]ProblemKind{KindShardsUnavailable, KindNodeUnreachable}, "8 of 12 shards", []string{"metadata-1", "host-1"},
		},
		"backend server that catches up": {
			func(f *fixture) {
				f.getNode("backend-1").backend.CaughtUpGroupCount, f.getNode("backend-1").report.NotReadyReason = 0, "catching up"
			},
			[]ProblemKind{KindNodeNotReady}, "backend-1 is not ready", []string{"backend-2", "backend-3", "host-2", "host-3"},
		},
		"link from a gateway to a backend server": {
			func(f *fixture) { f.cutLink("gateway-1", "backend-2") },
			[]ProblemKind{KindLinkDown}, "between host host-1 (gateway-1) and backend-2", []string{"backend-1", "backend-3", "host-3"},
		},
		"link from a gateway to a storage server": {
			func(f *fixture) { f.cutLink("gateway-1", "storage-2") },
			[]ProblemKind{KindLinkDown}, "storage-2", []string{"storage-1", "storage-3", "host-3"},
		},
		"index that does not decode": {
			func(f *fixture) { f.getNode("metadata-2").owner.RecentFailure = "request failed: decode run" },
			[]ProblemKind{KindOwnerErrors}, "metadata-2 had errors in the last 5 s: request failed: decode run", nil,
		},
		"seal of a restarted server that waits": {
			func(f *fixture) { f.controller.Members[1].SealError = `read "log": run 'tenure witness waive'` },
			[]ProblemKind{KindShardsUnavailable, KindNodeNotReady, KindOwnerErrors},
			"the takeover from metadata-2 fails: read [redacted]: run 'tenure witness waive'", nil,
		},
		"server errors": {
			func(f *fixture) { f.getNode("gateway-1").report.Traffic.Operations[1].ServerErrorCount = 10_500 },
			[]ProblemKind{KindServerErrors}, "5% of the requests of the last 10 s failed with a server error, most of them GetObject", nil,
		},
		"quota": {(*fixture).fillQuota, []ProblemKind{KindRequestsRefused}, `900 requests/s are refused because the bucket is at its quota; 100% of them are from access key "publisher", in bucket "releases"`, nil},
		"a few denied requests": {inject: func(f *fixture) {
			f.getNode("gateway-1").report.Traffic.Refusals = []Refusal{{Reason: "access_denied", RefusalsPerSecond: 2000}}
		}},
		"many denied requests": {
			func(f *fixture) {
				for _, name := range []string{"gateway-1", "gateway-2"} {
					f.getNode(name).report.Traffic.Refusals = []Refusal{{Reason: "access_denied", RefusalsPerSecond: 2000}}
				}
			},
			[]ProblemKind{KindRequestsRefused}, "4,000 requests/s are refused because their credentials are invalid", nil,
		},
		"stall": {
			func(f *fixture) {
				f.getNode("gateway-1").report.Traffic.StallSeconds = 0.5
				f.getNode("gateway-2").report.Traffic.StallRole, f.getNode("gateway-2").report.Traffic.StallSeconds = "storage", 3
			},
			[]ProblemKind{KindRequestsStalled}, "requests at gateway-2 waited for up to 3.0 s for storage servers", nil,
		},
		"backend at its capacity": {
			func(f *fixture) {
				f.getNode("metadata-1").owner.CommitLatency = slowCommitLatency
				f.getNode("gateway-1").report.Traffic.Overloads = []OverloadRate{{"metadata", "metadata-1", "ci", "cache", 900}}
			},
			[]ProblemKind{KindOverloaded}, "the backend role is at its capacity", nil,
		},
		"no controller": {
			func(f *fixture) { f.controller, f.controllerErr = nil, errors.New("timeout") },
			[]ProblemKind{KindNoController}, "no controller answers",
			[]string{"metadata-1", "metadata-2", "metadata-3", "storage-1", "storage-2", "storage-3", "host-1", "host-2", "host-3"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, getThreeHostShape())
			test.inject(f)
			status := f.buildStatus()
			require.Equal(t, test.expectedKinds, listKinds(status), status.FormatProblems())
			require.Equal(t, test.expectedKinds == nil, status.Healthy)
			require.Contains(t, status.FormatProblems(), test.expectedText)
			require.Equal(t, test.expectedUnsafe, listUnsafeNames(status))
		})
	}
}

func TestOnlyPeersOfAFailedBackendServerAreUnsafeToStop(t *testing.T) {
	f := newFixture(t, shape{3, 3, 6, 6, 6})
	f.stopNodes("backend-1")
	require.Equal(t, []string{"backend-2", "backend-3", "host-2", "host-3"}, listUnsafeNames(f.buildStatus()))
}

func TestSourcesOfASwitchingSlotAreUnsafeToStopBesideADeadOne(t *testing.T) {
	f := newFixture(t, shape{3, 3, 6, 6, 6})
	for index := range f.placement.Slots {
		f.placement.Slots[index].Replicas = backendrpc.ReplicaSet{3, 4, 5}
	}
	f.placement.Slots[0].Phase, f.placement.Slots[0].Others = backendrpc.PhaseSwitching, backendrpc.ReplicaSet{0, 1, 2}
	f.stopNodes("backend-1")
	require.Equal(t, []string{"backend-2", "backend-3", "host-2", "host-3"}, listUnsafeNames(f.buildStatus()))
}

func TestBackendServerThatHasNotLearnedOfItsExclusionIsNoQuorumMember(t *testing.T) {
	f := newFixture(t, getThreeHostShape())
	for _, name := range []string{"backend-1", "backend-2"} {
		f.getNode(name).backend.ExcludedPeers = []string{"backend-3"}
	}
	require.Equal(t, []string{"backend-1", "backend-2", "host-1", "host-2"}, listUnsafeNames(f.buildStatus()))
}

func TestHostIsUnsafeToStopAlthoughEachOfItsNodesIsSafe(t *testing.T) {
	f := newFixture(t, getThreeHostShape())
	for _, name := range []string{"metadata-2", "metadata-3"} {
		f.getNode(name).Host = "host-1"
	}
	require.Equal(t, []string{"host-1"}, listUnsafeNames(f.buildStatus()))
}

func TestCausePrecedesItsConsequencesWhichAreGrouped(t *testing.T) {
	f := newFixture(t, shape{40, 20, 16, 3, 20})
	f.loseBackendQuorum()
	status := f.buildStatus()
	require.Equal(t, []ProblemKind{KindBackendUnavailable, KindNoGateway, KindServerErrors, KindNodeUnreachable, KindNodeNotReady, KindNoController}, listKinds(status))
	require.Equal(t, []string{"backend-1", "backend-2"}, status.FindProblem(KindNodeUnreachable).Nodes)
	require.Len(t, status.FindProblem(KindNodeNotReady).Nodes, 40)
	require.True(t, status.IsNamed("gateway-40") && status.IsNamed("host-20") && !status.IsNamed("backend-3"))
}

func TestEachFailedLinkIsNamedInABoundedNumberOfProblems(t *testing.T) {
	f := newFixture(t, shape{8, 3, 16, 3, 100})
	for index := range 8 {
		f.cutLink(f.nodes[index].Name, f.nodes[19+index].Name)
	}
	status := f.buildStatus()
	require.Len(t, status.Problems, maxLinkProblemCount)
	for index := range 8 {
		require.True(t, status.IsNamed(f.nodes[index].Name) && status.IsNamed(f.nodes[19+index].Name))
	}
}

func TestPeerSampleIsCompleteInASmallClusterAndBoundedInALargeOne(t *testing.T) {
	require.Len(t, samplePeers(newFixture(t, getThreeHostShape()).nodes, 0), 9)
	large, isSampled := newFixture(t, shape{400, 250, 320, 30, 400}), map[Peer]bool{}
	for index := range large.nodes {
		sample := samplePeers(large.nodes, index)
		require.Len(t, sample, minSampledPeerCount)
		for _, peer := range sample {
			isSampled[peer] = true
		}
	}
	require.Len(t, isSampled, len(large.nodes))
}

func TestStatusNamesAnotherProtocolVersionInPlaceOfFailures(t *testing.T) {
	f := newFixture(t, getThreeHostShape())
	f.controller, f.controllerErr = nil, errors.New("timeout")
	mismatch := &clusterversion.MismatchError{Local: clusterversion.GetSupported(), Peer: clusterversion.Range{Max: 2}}
	for index, node := range f.nodes {
		f.nodes[index] = nodeSnapshot{Node: node.Node, err: fmt.Errorf("handshake: %w", mismatch)}
	}
	f.stopNodes("storage-1")
	status := f.buildStatus()
	require.Equal(t, []ProblemKind{KindVersionMismatch, KindNodeUnreachable}, listKinds(status))
	require.Contains(t, status.FormatProblems(), "and 9 more run an older release than this binary: the peer runs a release with protocol version 2")
	require.Equal(t, "unknown", status.FormatHealth())
	require.Len(t, listUnsafeNames(status), len(status.Nodes)+len(status.Hosts))
	require.NotRegexp(t, `No known effect|class="(state )?good"`, renderPage(t, status, "/").Body.String())
}

func TestRunbookOfEveryProblemKindExists(t *testing.T) {
	for _, entry := range problemKinds {
		page, anchor, _ := strings.Cut(entry.kind.FormatRunbook(), "#")
		manual, err := os.ReadFile("../../../" + page)
		require.NoError(t, err)
		row := fmt.Sprintf("| <a id=%q></a>`%s` | %s |", anchor, entry.kind, entry.category)
		require.True(t, strings.Contains(string(manual), row), "%s lacks a row that starts with: %s", page, row)
	}
}
