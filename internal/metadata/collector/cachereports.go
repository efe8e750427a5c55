package collector

import (
	"slices"

	"tenure/internal/cluster/clustermap"
)

// earlierReportCount is the number of reports that are kept beside a server's latest. They include the shards that it has just released.
const earlierReportCount = 4

// cacheReports are the reports from which one round of evictions is planned.
type cacheReports struct {
	// counted include no shard twice, since an overcount would evict too much.
	counted []*bucketReport
	// covering include every shard, some perhaps twice, and give the progress of the refreshes. It is nil if a shard is in no recent report.
	covering []*bucketReport
}

// listRecentReports returns the reports of each server that have not expired, newest first.
func (p *bucketPlanner) listRecentReports(current *clustermap.Map) (servers [][]*bucketReport) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, member := range current.Members {
		var recent []*bucketReport
		for _, received := range p.reports[member.Name] {
			if p.Endpoint.Runtime.Now()-received.receivedAt <= p.getReportLifetime() {
				recent = append(recent, received.bucketReport)
			}
		}
		if len(recent) > 0 {
			servers = append(servers, recent)
		}
	}
	return servers
}

// selectAcrossHandoffs selects from the result of listRecentReports while shards move, when hardly any report has only current epochs.
func selectAcrossHandoffs(current *clustermap.Map, servers [][]*bucketReport) (selected cacheReports) {
	counted, covered := shardSet{}, shardSet{}
	// A server that gains shards comes last, since its earlier reports lack those that the previous owner's latest still has.
	for _, isCurrent := range []bool{false, true} {
		for _, recent := range servers {
			if hasCurrentEpochs(current, recent[0].Shards) != isCurrent {
				continue
			}
			if index := slices.IndexFunc(recent, counted.isDisjoint); index >= 0 && counted.addShards(recent[index]) {
				selected.counted = append(selected.counted, recent[index])
			}
		}
	}
	for index := range earlierReportCount + 1 {
		for _, recent := range servers {
			if index < len(recent) && (covered.addShards(recent[index]) || index == 0) {
				selected.covering = append(selected.covering, recent[index])
			}
		}
	}
	if len(covered) != len(current.Shards) {
		selected.covering = nil
	}
	return selected
}

type shardSet map[clustermap.ShardID]bool

func (s shardSet) isDisjoint(report *bucketReport) bool {
	return !slices.ContainsFunc(report.Shards, func(shard reportedShard) bool { return s[shard.ID] })
}

// addShards reports whether a shard of report was new.
func (s shardSet) addShards(report *bucketReport) bool {
	previousCount := len(s)
	for _, shard := range report.Shards {
		s[shard.ID] = true
	}
	return len(s) > previousCount
}
