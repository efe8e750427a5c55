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

// volumePlanner seals, condemns and removes volumes while its server runs the controller.
type volumePlanner struct {
	*environment
	// activity is used only by runRound's goroutine.
	activity     map[clustermap.VolumeID]volumeActivity
	lag          lagTracker
	isSpaceShort atomic.Bool

	mutex sync.Mutex
	// reports has the latest report of each server.
	reports map[string]*usageReport
	// uploadVolumes has the volumes in the upload reports since the previous round.
	uploadVolumes map[clustermap.VolumeID]bool
}

func newVolumePlanner(shared *environment) *volumePlanner {
	return &volumePlanner{environment: shared, reports: map[string]*usageReport{}, uploadVolumes: map[clustermap.VolumeID]bool{}}
}

func (p *volumePlanner) handleUsageReport(report *usageReport) (*usageReply, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.reports[report.Server] = report
	return &usageReply{IsUrgent: p.isSpaceShort.Load()}, nil
}

func (p *volumePlanner) handleUploadReport(report *uploadReport) (*rpc.Empty, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, volume := range report.Volumes {
		p.uploadVolumes[volume] = true
	}
	return &rpc.Empty{}, nil
}

// takeReports returns the reports of members, and discards those of all other servers.
func (p *volumePlanner) takeReports(members []clustermap.Member) (reports []*usageReport, uploadVolumes map[clustermap.VolumeID]bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	retained := make(map[string]*usageReport, len(members))
	for _, member := range members {
		if report := p.reports[member.Name]; report != nil && retained[member.Name] == nil {
			retained[member.Name], reports = report, append(reports, report)
		}
	}
	uploadVolumes = p.uploadVolumes
	p.reports, p.uploadVolumes = retained, map[clustermap.VolumeID]bool{}
	return reports, uploadVolumes
}

func (p *volumePlanner) runRound() {
	current := p.Watcher.GetMap()
	if !p.isLeading(current) {
		p.takeReports(nil)
		p.activity, p.lag = nil, lagTracker{}
		p.counters.removalLag.Store(0)
		p.counters.storedBytes.Store(0)
		p.counters.liveBytes.Store(0)
		return
	}
	sizes, space := p.fetchVolumeSizes(current)
	current = p.Watcher.GetMap()
	reports, uploadVolumes := p.takeReports(current.Members)
	p.updateActivity(current, sizes, uploadVolumes)
	counts := sumVolumeCounts(current, reports)
	p.counters.removalLag.Store(int64(p.lag.measureLag(current, counts != nil)))
	if counts == nil {
		return
	}
	for id, observed := range p.activity {
		observed.peakLiveBytes = max(observed.peakLiveBytes, counts.volumes[id].LiveBytes)
		p.activity[id] = observed
	}
	next := buildPlan(current, counts, p.activity, space, &p.options)
	p.isSpaceShort.Store(space.isShort(current))
	p.counters.storedBytes.Store(next.storedBytes)
	p.counters.liveBytes.Store(next.liveBytes)
	if len(next.sealed)+len(next.condemned)+len(next.removed) == 0 {
		return
	}
	if _, err := p.Controller.Submit(next.applyPlan); err != nil {
		p.recordFailure(slog.LevelInfo, "publishing collected volumes failed", err)
		return
	}
	p.counters.condemnedVolumeCount.Add(int64(len(next.condemned)))
	p.counters.removedVolumeCount.Add(int64(len(next.removed)))
	p.Logger.Info("collected volumes", "sealed_count", len(next.sealed), "condemned_count", len(next.condemned),
		"removed_count", len(next.removed), "stored_bytes", next.storedBytes, "live_bytes", next.liveBytes)
}

// fetchVolumeSizes returns the size of the larger replica of each volume that a reachable storage server lists,
// and the space on those servers.
func (p *volumePlanner) fetchVolumeSizes(current *clustermap.Map) (sizes map[clustermap.VolumeID]int64, space storageSpace) {
	statuses := make([]*storagerpc.Status, len(current.StorageServers))
	request := &storagerpc.StatusRequest{MapVersion: current.Version, AllVolumes: true}
	err := sched.RunParallel(p.Endpoint.Runtime, len(statuses), statusConcurrency, func(index int) (err error) {
		statuses[index], err = storagerpc.GetStatus.WithLane(rpc.LaneBackground).
			Call(p.Endpoint, current.StorageServers[index].GetPeer(), p.options.CallTimeout, request)
		return err
	})
	if err != nil {
		p.Logger.Debug("reading volume sizes failed", "error", err)
	}
	sizes = make(map[clustermap.VolumeID]int64, len(current.Volumes))
	hostBytes := map[string]int64{}
	for index, status := range statuses {
		if status == nil {
			continue
		}
		space.usedBytes, space.freeBytes = space.usedBytes+status.UsedBytes, space.freeBytes+status.FreeBytes
		if server := &current.StorageServers[index]; status.DiskError == "" {
			hostBytes[server.Host] += status.FreeBytes + status.HeadroomBytes
		}
		for _, replica := range status.Volumes {
			sizes[replica.ID] = max(sizes[replica.ID], replica.UsedBytes)
		}
	}
	space.relocatableBytes = computeRelocatableBytes(slices.Collect(maps.Values(hostBytes)))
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

func (p *volumePlanner) updateActivity(current *clustermap.Map, sizes map[clustermap.VolumeID]int64, uploadVolumes map[clustermap.VolumeID]bool) {
	updated := make(map[clustermap.VolumeID]volumeActivity, len(current.Volumes))
	for _, volume := range current.Volumes {
		observed := p.activity[volume.ID]
		if observed.storedBytes == 0 {
			observed.firstActive = current.ClusterTime
		}
		storedBytes, isListed := sizes[volume.ID]
		if !observed.isMeasured || storedBytes > observed.storedBytes || uploadVolumes[volume.ID] {
			observed = volumeActivity{
				firstActive:   observed.firstActive,
				storedBytes:   max(observed.storedBytes, storedBytes),
				isMeasured:    observed.isMeasured || isListed,
				lastActive:    current.ClusterTime,
				peakLiveBytes: observed.peakLiveBytes,
			}
		}
		updated[volume.ID] = observed
	}
	p.activity = updated
}
