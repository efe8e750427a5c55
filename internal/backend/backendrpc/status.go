package backendrpc

import (
	"fmt"
	"strings"
)

// IsCaughtUp reports whether the server has joined the layout, and every replica on it counts toward quorums.
func (s *Status) IsCaughtUp() bool {
	return s.LayoutVersion != 0 && !s.IsLayoutUnconfirmed && !s.IsRefilling && s.CaughtUpGroupCount == s.GroupCount && !s.HasStaleLayout()
}

// HasStaleLayout reports whether the server has caught up with peers that all lack a newer layout, in which its slots have moved.
func (s *Status) HasStaleLayout() bool {
	return s.RefusedLayoutVersion != 0 && s.CaughtUpGroupCount > 0
}

func (s *Status) describeStaleLayout() string {
	remedy := "Otherwise stop this server, or start it on an empty data_dir: its drain is complete"
	if s.HasSlotsInRefusedLayout {
		remedy = "If their current disks are lost, run 'tenure recover'"
	}
	return fmt.Sprintf("its disk and those of its peers have layout %d, but their slots have moved in layout %d; mount their current disks, or complete the restore of all backend servers, "+
		"or if a restore has missed %s, stop it, and restart this server. %s", s.LayoutVersion, s.RefusedLayoutVersion, s.RefusedLayoutSource, remedy)
}

// DescribeCatchUp says why IsCaughtUp is false.
func (s *Status) DescribeCatchUp() string {
	switch {
	case s.LayoutVersion == 0 && len(s.AwaitedPeers) > 0:
		return fmt.Sprintf("no backend server that answers has a layout, and a new backend needs all of them: start %s", strings.Join(s.AwaitedPeers, ", "))
	case s.LayoutVersion == 0:
		return "joining the backend's layout, which needs a backend quorum"
	case s.IsLayoutUnconfirmed:
		return "joining the backend's layout, which needs a backend quorum; if this disk is newer than a restored backup, start the server on an empty data_dir. " +
			"If drained servers run on old disks instead, stop those"
	case len(s.DivergedPeers) > 0:
		return fmt.Sprintf("its disk and that of %s have continued in different histories, as after a rollback; "+
			"mount the disks that belong together, or start the server that has the abandoned one on an empty data_dir", strings.Join(s.DivergedPeers, " and "))
	case len(s.ConflictingPeers) > 0:
		return fmt.Sprintf("the disks of %s have continued in different histories, as after a rollback; "+
			"stop the server that has the abandoned one, and run 'tenure exclude' for it", strings.Join(s.ConflictingPeers, " and "))
	case s.IsEmptyRecoverySource:
		return "its data_dir is empty, and its peers have yet to merge the disk that the recovery has named; mount that disk and restart this server. " +
			"If it is lost, run 'tenure recover' again"
	case s.LacksImports:
		return fmt.Sprintf("%s share keys, and their disks precede the move of slots to them; mount their current disks and restart them. "+
			"If all servers were reverted on purpose, revert them again, and run 'tenure restore'. Otherwise run 'tenure recover'",
			strings.Join(s.BlockingServers, " and "))
	case len(s.BlockingServers) > 0:
		return fmt.Sprintf("%s share keys, and each has an empty data_dir or an old copy; mount their disks and restart them. "+
			"If no newer disks exist, run 'tenure merge-disks'. Current disks also count as old after a start on snapshots", strings.Join(s.BlockingServers, " and "))
	case len(s.AwaitedPeers) > 0 && s.RefusedLayoutVersion != 0:
		return fmt.Sprintf("cannot catch up without %s, and no peer confirms that its slots have moved in layout %d; start its peers, "+
			"or if they have been drained or replaced, start this server on an empty data_dir", strings.Join(s.AwaitedPeers, " and "), s.RefusedLayoutVersion)
	case len(s.AwaitedPeers) > 0:
		return fmt.Sprintf("cannot catch up without %s; start it, or if it stays down, run 'tenure exclude %s'",
			strings.Join(s.AwaitedPeers, " and "), s.AwaitedPeers[0])
	case s.HasStaleLayout() && s.CaughtUpGroupCount == s.GroupCount:
		return s.describeStaleLayout()
	default:
		return fmt.Sprintf("catching up with its peers: %d of %d groups, %d MiB copied", s.CaughtUpGroupCount, s.GroupCount, s.FetchedBytes>>20)
	}
}
