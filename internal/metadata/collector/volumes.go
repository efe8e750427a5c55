package collector

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
	"tenure/internal/storage/storagerpc"
)

// statusConcurrency limits the requests for volume sizes that are in flight.
const statusConcurrency = 32

// volumePlanner seals, condemns and removes volumes while its server is the planner.
type volumePlanner struct {
	*environment
	confirmations confirmationTable
	wakeRemoval   sched.Signal
	isSpaceShort  atomic.Bool
	// Only runRound's goroutine uses these. tracker is nil until the first round as the planner.
	tracker *volumeTracker
	// sizedVersions has, for each storage server, the map versions of its last two statuses in which every replica was complete.
	sizedVersions map[string][2]clustermap.Version

	mutex   sync.Mutex
	reports *usageTable
	// uploadVolumes has the volumes in the upload reports since the previous round.
	uploadVolumes volumeSet
	// mixed is that of the latest conversionPlan.
	mixed []clustermap.VolumeID
	// plannedAt is the time of the counts of the latest plan, under this planner or an earlier one.
	plannedAt clustermap.ClusterTime
}

// startVolumePlanner registers the planner's methods, and runs its rounds.
func startVolumePlanner(shared *environment) {
	p := &volumePlanner{environment: shared, reports: newUsageTable(), uploadVolumes: volumeSet{}}
	p.confirmations.isConfirmed = map[clustermap.VolumeID][]bool{}
	p.wakeRemoval = sched.RunPeriodically(p.ctx, p.Endpoint.Runtime, p.options.Interval, p.removeVolumes)
	reportUsage.Handle(p.Endpoint, p.handleUsageReport)
	reportUploads.Handle(p.Endpoint, p.handleUploadReport)
	notifyOnChange(p.Watcher, getPlannerID, sched.RunPeriodically(p.ctx, p.Endpoint.Runtime, p.options.Interval, p.runRound))
}

func (p *volumePlanner) handleUsageReport(report *usageReport) (*usageReply, error) {
	// A condemnation prompts each owner's report, which may arrive before this server has read that map.
	if len(report.ClearedVolumes) > 0 && len(report.Shards) > 0 {
		newest := slices.MaxFunc(report.Shards, func(left, right reportedShard) int { return cmp.Compare(left.MapVersion, right.MapVersion) })
		p.Watcher.WaitForVersion(newest.MapVersion, p.options.CallTimeout/2)
	}
	if current := p.Watcher.GetMap(); current != nil && p.confirmations.recordReport(current, report) {
		p.wakeRemoval.Notify()
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isRecorded := p.reports.recordReport(report)
	p.plannedAt = max(p.plannedAt, report.PlannedAt)
	return &usageReply{LacksBase: !isRecorded, IsUrgent: p.isSpaceShort.Load(), PlannedAt: p.plannedAt, MixedVolumes: p.mixed}, nil
}

func (p *volumePlanner) handleUploadReport(report *uploadReport) (*rpc.Empty, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, volume := range report.Volumes {
		p.uploadVolumes[volume] = true
	}
	return &rpc.Empty{}, nil
}

// takeReports passes the tracker the latest counts, and returns the volumes in the upload reports since its previous call.
func (p *volumePlanner) takeReports() (uploadVolumes volumeSet) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.tracker.takeCounts(p.reports, len(p.tracker.current.Shards))
	uploadVolumes, p.uploadVolumes = p.uploadVolumes, volumeSet{}
	return uploadVolumes
}

// endTerm discards what is stale by the server's next term.
func (p *volumePlanner) endTerm() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.tracker != nil {
		p.tracker, p.reports, p.mixed = nil, newUsageTable(), nil
	}
	p.surplus.Store(nil)
	p.counters.removalLag.Store(0)
	p.counters.storedBytes.Store(0)
	p.counters.liveBytes.Store(0)
}

func (p *volumePlanner) runRound() {
	current := p.Watcher.GetMap()
	if !p.isPlanner(current) {
		p.endTerm()
		return
	}
	isFirstRound := p.tracker == nil
	if isFirstRound {
		p.sizedVersions = map[string][2]clustermap.Version{}
	}
	sizes, space := p.fetchVolumeSizes(current)
	if current = p.Watcher.GetMap(); isFirstRound {
		p.tracker = newVolumeTracker(&p.options, current.ClusterTime)
	}
	p.isSpaceShort.Store(space.isShort(current))
	p.tracker.followMap(current)
	p.tracker.recordWrites(sizes, p.takeReports())
	// The first round may precede the reports of unfinished uploads.
	counts := &p.tracker.counts
	isPlanned := counts.isComplete && !isFirstRound && p.publishPlan(space)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if isPlanned {
		p.plannedAt = max(p.plannedAt, counts.countedAt)
	} else if p.plannedAt == 0 && !isFirstRound {
		p.plannedAt = p.tracker.startedAt
	}
	p.counters.removalLag.Store(int64(p.options.measureLag(current, p.plannedAt, p.tracker.startedAt)))
}

// publishPlan seals and condemns volumes, and returns false if that failed.
func (p *volumePlanner) publishPlan(space storageSpace) bool {
	next := buildPlan(p.tracker, space)
	p.surplus.Store(next.surplus)
	p.tracker.relocatingBytes = next.relocatingBytes
	p.mutex.Lock()
	p.mixed = next.conversion.mixed
	p.mutex.Unlock()
	if p.tracker.counts.isExact {
		p.counters.liveBytes.Store(next.liveBytes)
	}
	if p.counters.storedBytes.Store(next.storedBytes); len(next.sealed)+len(next.condemned) == 0 && !next.conversion.changesMap() {
		return true
	}
	if _, err := p.Submit(next.applyPlan); err != nil {
		p.recordFailure(slog.LevelInfo, "publishing condemned volumes failed", err)
		return false
	}
	p.counters.condemnedVolumeCount.Add(int64(len(next.condemned)))
	p.Logger.Info("collecting volumes", "sealed_count", len(next.sealed), "condemned_count", len(next.condemned),
		"stored_bytes", next.storedBytes, "live_bytes", next.liveBytes)
	return true
}

// fetchVolumeSizes returns the size of the larger replica of each volume that may have grown since the previous round, and the space
// on the servers that answer. A replica may grow just after its seal, and one that is being loaded does not know its size.
func (p *volumePlanner) fetchVolumeSizes(current *clustermap.Map) (sizes map[clustermap.VolumeID]int64, space storageSpace) {
	statuses := make([]*storagerpc.Status, len(current.StorageServers))
	endpoint := p.Endpoint.WithRelays(clustermap.ListRelays(p.Watcher))
	err := sched.RunParallel(p.Endpoint.Runtime, len(statuses), statusConcurrency, func(index int) (err error) {
		request := &storagerpc.StatusRequest{MapVersion: current.Version, AllVolumes: true, ChangedSince: p.sizedVersions[current.StorageServers[index].Name][0]}
		statuses[index], err = storagerpc.GetStatus.WithLane(rpc.LaneBackground).
			Call(endpoint, current.StorageServers[index].GetPeer(), p.options.CallTimeout, request)
		return err
	})
	if err != nil {
		p.Logger.Debug("reading volume sizes failed", "error", err)
	}
	sizes = map[clustermap.VolumeID]int64{}
	hostBytes, exclusiveBytes := map[string]int64{}, map[string]int64{}
	space.hostBytes, space.serverHosts, space.isUnusable = hostBytes, map[string]string{}, map[string]bool{}
	space.servers = map[string]serverSpace{}
	for index, status := range statuses {
		server := &current.StorageServers[index]
		space.isUnusable[server.Name] = status == nil || status.DiskError != "" || server.Lost || current.IsDrainFinished(server)
		if status == nil {
			continue
		}
		if !slices.ContainsFunc(status.Volumes, func(replica storagerpc.VolumeStatus) bool { return !replica.CaughtUp && !replica.Unlisted }) {
			p.sizedVersions[server.Name] = [2]clustermap.Version{p.sizedVersions[server.Name][1], status.MapVersion}
		}
		space.usedBytes += status.UsedBytes
		// Only the space of a server that can get a volume counts.
		if !space.isUnusable[server.Name] {
			space.freeBytes += status.FreeBytes
			space.servers[server.Name] = newServerSpace(status)
			hostBytes[server.Host] += status.FreeBytes + status.HeadroomBytes
			exclusiveBytes[server.Host] += status.HeadroomBytes - status.RepairHeadroomBytes
			space.serverHosts[server.Name] = server.Host
		}
		for _, replica := range status.Volumes {
			sizes[replica.ID] = max(sizes[replica.ID], replica.UsedBytes)
		}
	}
	copyCount := clustermap.MinReplicaCount
	if current.ListUsedClasses()[clustermap.ClassStable.WithCopyCount(clustermap.MaxReplicaCount)] {
		copyCount = clustermap.MaxReplicaCount
	}
	// Relocation may have to write three copies of everything. It falls back to two once fewer hosts have space.
	space.relocatableBytes = computeRelocatableBytes(slices.Collect(maps.Values(hostBytes))) * clustermap.MinReplicaCount / int64(copyCount)
	space.exclusiveBytes = computeRelocatableBytes(slices.Collect(maps.Values(exclusiveBytes))) * clustermap.MinReplicaCount / int64(copyCount)
	return sizes, space
}

// computeRelocatableBytes returns how much can be written in two copies, given the available bytes of each host. Appends go to random
// open volumes, so the hosts fill at the same rate, and the host with the most space cannot use what it has beyond the second.
func computeRelocatableBytes(hostBytes []int64) int64 {
	if len(hostBytes) < 2 {
		return 0
	}
	slices.Sort(hostBytes)
	usableBytes := hostBytes[len(hostBytes)-2]
	for _, availableBytes := range hostBytes[:len(hostBytes)-1] {
		usableBytes += availableBytes
	}
	return usableBytes / 2
}
