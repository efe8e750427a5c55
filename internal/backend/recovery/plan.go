// Package recovery decides from which disks a backend continues after it has lost writes (R32).
//
// It reads the reports of all stopped disks at once, so it needs none of the evidence by which a running server judges a layout.
package recovery

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/placement"
	"tenure/internal/backend/replication"
)

// versionMargin separates the recovered layout from the versions and epochs that only lost disks have had.
const versionMargin = 1 << 20

// ErrDiverged means that two disks have continued in different histories, so that their merge would mix values.
var ErrDiverged = errors.New("backend disks have continued in different histories")

var errNoDisk = errors.New("no backend disk has a complete copy of any slot; mount the backend disks, or restore a backup")

// Plan is the result of PlanRecovery.
type Plan struct {
	replication.Recovery
	// SlotsWithoutSource lists the slots of which no disk has a complete copy, of any age.
	SlotsWithoutSource []int
	// sourceEpochs holds, by slot, the epoch of the newest complete copy, or 0.
	sourceEpochs [backendrpc.SlotCount]uint64
	// disks has the reports of Sources.
	disks []*replication.DiskReport
}

// PlanRecovery continues each slot from the disks that had it last. Every server that has slots must be in disks or in absent.
// All new epochs exceed observedEpoch, which voids the observations of the witnesses.
func PlanRecovery(disks []*replication.DiskReport, absent []string, observedEpoch uint64) (*Plan, error) {
	newest, err := findNewestLayout(disks)
	if err != nil {
		return nil, err
	}
	plan := &Plan{Recovery: replication.Recovery{Layout: newest.NewSuccessor(), Sources: map[string]backendrpc.CommitCounts{}}}
	plan.Layout.Version = max(newest.Version, observedEpoch) + versionMargin
	for _, disk := range disks {
		if disk.Layout != nil {
			plan.disks, plan.Sources[disk.Name] = append(plan.disks, disk), disk.CommitCounts
		}
	}
	for index, server := range newest.Servers {
		isReported := slices.ContainsFunc(disks, func(disk *replication.DiskReport) bool { return disk.Name == server.Name })
		if newest.CountSlots(index) > 0 && !isReported && !slices.Contains(absent, server.Name) {
			return nil, fmt.Errorf("backend layout %d gives slots to %s, which the configuration lacks; add it, and pass --absent %[2]s if its disk is lost",
				newest.Version, server.Name)
		}
	}
	for index := range newest.Slots {
		plan.placeSlot(index, newest.Slots[index].Replicas)
	}
	firstIndex := slices.IndexFunc(plan.sourceEpochs[:], func(epoch uint64) bool { return epoch != 0 })
	if firstIndex < 0 {
		return nil, errNoDisk
	}
	for _, index := range plan.SlotsWithoutSource { // A replica set of empty disks cannot catch up.
		if slot := &plan.Layout.Slots[index]; len(plan.listDisks(slot.Replicas)) == 0 {
			slot.Replicas = plan.Layout.Slots[firstIndex].Replicas
		}
	}
	return plan, plan.checkLineages()
}

// findNewestLayout fails unless the layouts of all disks can be versions of one history.
func findNewestLayout(disks []*replication.DiskReport) (newest *backendrpc.Layout, err error) {
	for index, disk := range disks {
		if disk.Layout == nil {
			continue
		}
		if _, err := placement.Load(disk.Layout); err != nil {
			return nil, fmt.Errorf("%s: %w", disk.Name, err)
		}
		for _, other := range disks[:index] {
			if other.Layout != nil && !areOrdered(disk.Layout, other.Layout) {
				return nil, describeDivergence(other, disk)
			}
		}
		if newest == nil || disk.Layout.Version > newest.Version {
			newest = disk.Layout
		}
	}
	if newest == nil {
		return nil, errNoDisk
	}
	return newest, nil
}

func areOrdered(left, right *backendrpc.Layout) bool {
	isEqual := left.Fingerprint == right.Fingerprint && left.Version == right.Version && left.Slots == right.Slots && slices.Equal(left.Servers, right.Servers)
	return isEqual || left.IsNewerThan(right) || right.IsNewerThan(left)
}

func describeDivergence(left, right *replication.DiskReport) error {
	return fmt.Errorf("%w: %s and %s; set the data_dir of the abandoned history aside, and repeat the command", ErrDiverged, left.Name, right.Name)
}

// findDisk returns the report of the server at serverIndex, or nil.
func (p *Plan) findDisk(serverIndex int) *replication.DiskReport {
	if index := slices.IndexFunc(p.disks, func(disk *replication.DiskReport) bool { return disk.Name == p.Layout.Servers[serverIndex].Name }); index >= 0 {
		return p.disks[index]
	}
	return nil
}

// listDisks returns the reports of the members of set that are in Sources.
func (p *Plan) listDisks(set backendrpc.ReplicaSet) (disks []*replication.DiskReport) {
	for _, serverIndex := range set {
		if disk := p.findDisk(serverIndex); disk != nil {
			disks = append(disks, disk)
		}
	}
	return disks
}

// FormatSet returns the names of the members of set. One that only a lost layout has had is shown by its index.
func (p *Plan) FormatSet(set backendrpc.ReplicaSet) string {
	var names []string
	for _, serverIndex := range set {
		if serverIndex >= 0 && serverIndex < len(p.Layout.Servers) {
			names = append(names, p.Layout.Servers[serverIndex].Name)
		} else {
			names = append(names, fmt.Sprintf("added server %d", serverIndex+1))
		}
	}
	return strings.Join(names, ", ")
}

// placeSlot assigns the slot at index, which the newest layout has on assigned. If only an earlier set has a complete copy, assigned
// imports from that set. It may have acknowledged writes before it stored the end of its import, so its keys are not discarded.
func (p *Plan) placeSlot(index int, assigned backendrpc.ReplicaSet) {
	source, version := assigned, p.Layout.Version
	for _, disk := range p.disks {
		for _, report := range disk.Sets {
			if epoch := getCompleteEpoch(&disk.Layout.Slots[index], &report); epoch > p.sourceEpochs[index] {
				source, p.sourceEpochs[index] = report.Set, epoch
			}
		}
	}
	if p.sourceEpochs[index] == 0 {
		p.SlotsWithoutSource = append(p.SlotsWithoutSource, index)
	}
	p.Layout.Slots[index] = backendrpc.Slot{Replicas: source, Epoch: version - 1, PhaseVersion: version}
	if source != assigned && len(p.listDisks(assigned)) > 0 {
		p.Layout.Slots[index] = backendrpc.Slot{
			Replicas: assigned, Epoch: version, Phase: backendrpc.PhaseSwitching, Others: source, PhaseVersion: version, SourceEpoch: version - 1,
		}
	}
}

// getCompleteEpoch returns the epoch at which the disk of report holds a complete copy of slot, which is from its own layout, or 0.
func getCompleteEpoch(slot *backendrpc.Slot, report *replication.SetReport) uint64 {
	epoch, isSwitching := slot.GetEpoch(report.Set), slot.Phase == backendrpc.PhaseSwitching
	if isSwitching && slot.Others == report.Set {
		epoch = max(epoch, 1) // Format 5 has no SourceEpoch.
	}
	importedEpoch := report.Membership.ImportedEpoch
	isFormat5 := importedEpoch == 0 && (!isSwitching || slot.Others == report.Set)
	if report.Membership.HasCaughtUp && (epoch <= importedEpoch || isFormat5) {
		return epoch
	}
	return 0
}

// checkLineages fails if two disks that the plan merges have diverged.
func (p *Plan) checkLineages() error {
	for index, disk := range p.disks {
		for _, report := range disk.Sets {
			for _, other := range p.disks[:index] {
				if peer := other.FindSet(report.Set); peer != nil && p.Layout.GetFirstEpoch(report.Set) != 0 && report.HasDivergedFrom(peer) {
					return describeDivergence(other, disk)
				}
			}
		}
	}
	return nil
}

// ListSlotHolders returns the names of the servers whose keys of the slot at index the plan keeps.
func (p *Plan) ListSlotHolders(index int) (names []string) {
	for _, set := range p.Layout.Slots[index].ListSets() {
		for _, disk := range p.listDisks(set) {
			names = append(names, disk.Name)
		}
	}
	return names
}

// LacksWrites reports whether the recovered backend lacks writes that observation has recorded.
func (p *Plan) LacksWrites(observation *backendrpc.Observation) bool {
	isServed := false
	for index, slot := range &p.Layout.Slots {
		isServed = isServed || slices.Contains(slot.ListSets(), observation.Set) && p.sourceEpochs[index] <= observation.Epoch
	}
	if !isServed { // The slots have left the set, or only a lost layout has moved them there.
		return observation.Epoch > slices.Max(p.sourceEpochs[:])
	}
	return !slices.ContainsFunc(p.listDisks(observation.Set), func(disk *replication.DiskReport) bool {
		report := disk.FindSet(observation.Set)
		return report != nil && (report.Lineage.Includes(observation) || report.Lineage.LossCount > observation.LossCount)
	})
}
