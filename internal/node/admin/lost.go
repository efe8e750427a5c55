package admin

import (
	"cmp"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/collector"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/node/config"
	"tenure/internal/platform/sched"
)

const deleteRetryInterval = 200 * time.Millisecond

// ListLost returns one problem for each object or part that has a piece whose copies are all CopyLost.
func (r *CheckReport) ListLost() (lost []PieceProblem) {
	for _, problem := range r.Problems {
		if problem.Piece.hasOnlyCopies(CopyLost) && (len(lost) == 0 || lost[len(lost)-1].entry != problem.entry) {
			lost = append(lost, problem)
		}
	}
	return lost
}

// SubtractLost removes from the counts of problems the pieces of the versions of lost, which ListLost has returned.
func (r *CheckReport) SubtractLost(lost []PieceProblem) {
	isLost := map[*metadatarpc.Entry]bool{}
	for _, problem := range lost {
		isLost[problem.entry] = true
	}
	for _, problem := range r.Problems {
		if isLost[problem.entry] {
			*r.selectCount(&problem.Piece)--
		}
	}
}

// DeleteLost deletes the versions of lost, which CheckReport.ListLost has returned, unless they have been replaced (R2). It returns their number.
func (c *Client) DeleteLost(lost []PieceProblem, concurrency int) (int64, error) {
	if err := c.waitForHandovers(); err != nil {
		return 0, err
	}
	runtime := c.Endpoint.Runtime
	var deletedCount atomic.Int64
	var hasFailed atomic.Bool
	err := sched.RunParallel(runtime, len(lost), concurrency, func(index int) error {
		problem := &lost[index]
		for deadline := runtime.Now() + ownerTimeout; !hasFailed.Load(); runtime.Sleep(deleteRetryInterval) {
			isDeleted, err := collector.DeleteLost(c.Endpoint.WithRelays(clustermap.ListRelays(c.Watcher)), c.Watcher.GetMap(), problem.entry, problem.pointer, ownerTimeout)
			if isDeleted {
				deletedCount.Add(1)
			}
			if err == nil {
				break
			}
			if c.Watcher.RequestRefresh(); runtime.Now() >= deadline {
				hasFailed.Store(true)
				return fmt.Errorf("delete bucket=%q key=%q: %w", problem.Bucket, problem.Key, err)
			}
		}
		return nil
	})
	return deletedCount.Load(), err
}

// waitForHandovers fails unless, within ownerTimeout, every running storage server has reported that it has no records to hand over.
func (c *Client) waitForHandovers() error {
	runtime := c.Endpoint.Runtime
	for deadline := runtime.Now() + ownerTimeout; ; runtime.Sleep(deleteRetryInterval) {
		names := c.ReadStatus().listNodeNames(func(node *NodeStatus) bool {
			return node.mayHoldUnreportedVolumes() || node.Storage != nil && node.Storage.HandoverCount > 0
		})
		if len(names) == 0 {
			return nil
		}
		if runtime.Now() >= deadline {
			return fmt.Errorf("nothing was deleted, because %s may hold copies of lost objects that are not handed over yet; see 'tenure status'", formatNames(names))
		}
	}
}

// mayHoldUnreportedVolumes reports whether the node is a running storage server whose disk the controller knows nothing of.
func (n *NodeStatus) mayHoldUnreportedVolumes() bool {
	return n.Role == config.RoleStorage && n.IsRunning() && (n.Storage == nil || !n.Storage.isReported)
}

// ListUnreadServers returns the storage servers that may hold the only copy of some records, cannot supply it, and are not declared lost.
func (s *Status) ListUnreadServers() []string {
	return s.listNodeNames(func(node *NodeStatus) bool {
		return node.Storage != nil && node.Storage.UnreadVolumeCount > 0 && !node.Storage.Lost
	})
}

func (s *Status) addLossProblem() {
	if damagedCount := s.Volumes.DamagedCount; damagedCount > 0 {
		names := s.ListUnreadServers()
		s.addProblem(KindVolumesDamaged, names, "objects may be lost: %s records that are invalid in every copy; list the keys with 'tenure fsck', and "+
			"overwrite or delete them, or give the records up with 'tenure drain %s --lost'", formatCount(damagedCount, "volume has", "volumes have"), cmp.Or(strings.Join(names, " "), "NODE"))
	}
	if lostCount := s.Volumes.LostCount; lostCount > 0 {
		s.addProblem(KindVolumesLost, nil, "objects may be lost: %s no complete copy when a server was declared lost or a loss was accepted; "+
			"list the keys with 'tenure fsck', and remove them with 'tenure fsck --delete-lost'", formatCount(lostCount, "volume had", "volumes had"))
	}
}
