package collector

import (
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
	// Only runRound's goroutine uses these. activity is nil until the first round of a term, which was at startedAt.
	activity  map[clustermap.VolumeID]volumeActivity
	startedAt clustermap.ClusterTime

	mutex   sync.Mutex
	reports latestReports
	// uploadVolumes has the volumes in the upload reports since the previous round.
	uploadVolumes map[clustermap.VolumeID]bool
	// mixed is that of the latest conversionPlan.
	mixed []clustermap.VolumeID
	// plannedAt is the time of the counts of the latest plan, under this controller or an earlier one.
	plannedAt clustermap.ClusterTime
}

// startVolumePlanner registers the planner's methods, and runs its rounds.
func startVolumePlanner(shared *environment) {
	p := &volumePlanner{environment: shared, uploadVolumes: map[clustermap.VolumeID]bool{}}
	p.confirmations.isConfirmed = map[clustermap.VolumeID][]bool{}
	p.wakeRemoval = sched.RunPeriodically(p.ctx, p.Endpoint.Runtime, p.options.Interval, p.removeVolumes)
	reportUsage.Handle(p.Endpoint, p.handleUsageReport)
	reportUploads.Handle(p.Endpoint, p.handleUploadReport)
	notifyOnChange(p.Watcher, getPlannerID, sched.RunPeriodically(p.ctx, p.Endpoint.Runtime, p.options.Interval, p.runRound))
}

func (p *volumePlanner) handleUsageReport(report *usageReport) (*usageReply, error) {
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

// takeReports returns the latest reports of the shards, and the volumes in the upload reports since its previous call.
func (p *volumePlanner) takeReports() (reports latestReports, uploadVolumes map[clustermap.VolumeID]bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	uploadVolumes, p.uploadVolumes = p.uploadVolumes, map[clustermap.VolumeID]bool{}
	return slices.Clone(p.reports), uploadVolumes
}

// endTerm discards what is stale by the server's next term.
func (p *volumePlanner) endTerm() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.activity != nil {
		p.activity, p.reports, p.mixed = nil, nil, nil
	}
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
	sizes, space := p.fetchVolumeSizes(current)
	current = p.Watcher.GetMap()
	p.isSpaceShort.Store(space.isShort(current))
	reports, uploadVolumes := p.takeReports()
	isFirstRound := p.activity == nil
	if isFirstRound {
		p.startedAt = current.ClusterTime
	}
	p.updateActivity(current, sizes, uploadVolumes)
	// The first round of a term may precede the reports of unfinished uploads.
	counts := reports.sumCounts(len(current.Shards))
	isPlanned := counts != nil && !isFirstRound && p.publishPlan(current, counts, space)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if isPlanned {
		p.plannedAt = max(p.plannedAt, counts.countedAt)
	} else if p.plannedAt == 0 && !isFirstRound {
		p.plannedAt = p.startedAt
	}
	p.counters.removalLag.Store(int64(p.options.measureLag(current, p.plannedAt, p.startedAt)))
}

// publishPlan seals and condemns volumes, and returns false if that failed.
func (p *volumePlanner) publishPlan(current *clustermap.Map, counts *volumeCounts, space storageSpace) bool {
	if counts.isExact {
		for id, observed := range p.activity {
			observed.peakLiveBytes = max(observed.peakLiveBytes, counts.volumes[id].LiveBytes)
			p.activity[id] = observed
		}
	}
	next := buildPlan(current, counts, p.activity, space, &p.options)
	p.mutex.Lock()
	p.mixed = next.conversion.mixed
	p.mutex.Unlock()
	if counts.isExact {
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

// fetchVolumeSizes returns the size of the larger replica of each volume that a reachable storage server lists,
// and the space on those servers.
func (p *volumePlanner) fetchVolumeSizes(current *clustermap.Map) (sizes map[clustermap.VolumeID]int64, space storageSpace) {
	statuses := make([]*storagerpc.Status, len(current.StorageServers))
	request := &storagerpc.StatusRequest{MapVersion: current.Version, AllVolumes: true}
	endpoint := p.Endpoint.WithRelays(clustermap.ListRelays(p.Watcher))
	err := sched.RunParallel(p.Endpoint.Runtime, len(statuses), statusConcurrency, func(index int) (err error) {
		statuses[index], err = storagerpc.GetStatus.WithLane(rpc.LaneBackground).
			Call(endpoint, current.StorageServers[index].GetPeer(), p.options.CallTimeout, request)
		return err
	})
	if err != nil {
		p.Logger.Debug("reading volume sizes failed", "error", err)
	}
	sizes = make(map[clustermap.VolumeID]int64, current.Volumes.CountVolumes())
	hostBytes, exclusiveBytes := map[string]int64{}, map[string]int64{}
	space.hostBytes, space.serverHosts, space.isUnusable = hostBytes, map[string]string{}, map[string]bool{}
	for index, status := range statuses {
		server := &current.StorageServers[index]
		space.isUnusable[server.Name] = status == nil || status.DiskError != "" || server.Lost || current.IsDrainFinished(server)
		if status == nil {
			continue
		}
		space.usedBytes += status.UsedBytes
		// Only the space of a server that can get a volume counts.
		if !space.isUnusable[server.Name] {
			space.freeBytes += status.FreeBytes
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

// updateActivity dates each volume's last write. It takes that from the map for a volume that it has not seen
// before, so a new controller continues its predecessor's grace periods.
func (p *volumePlanner) updateActivity(current *clustermap.Map, sizes map[clustermap.VolumeID]int64, uploadVolumes map[clustermap.VolumeID]bool) {
	updated := make(map[clustermap.VolumeID]volumeActivity, current.Volumes.CountVolumes())
	for volume := range current.Volumes.IterateVolumes() {
		observed, isKnown := p.activity[volume.ID]
		if !isKnown {
			observed.firstActive, observed.lastActive = volume.StateSince, volume.StateSince
		}
		storedBytes, isListed := sizes[volume.ID]
		if isListed && storedBytes == 0 {
			observed.firstActive = current.ClusterTime
		}
		hasGrown := storedBytes > observed.storedBytes && (observed.isMeasured || volume.State == clustermap.VolumeOpen && volume.StateSince >= p.startedAt)
		if hasGrown && volume.State == clustermap.VolumeOpen || uploadVolumes[volume.ID] {
			observed.lastActive = current.ClusterTime
		} else if hasGrown { // It grew before its seal.
			observed.lastActive = max(observed.lastActive, volume.StateSince)
		}
		observed.storedBytes, observed.isMeasured = max(observed.storedBytes, storedBytes), observed.isMeasured || isListed
		updated[volume.ID] = observed
	}
	p.activity = updated
}
