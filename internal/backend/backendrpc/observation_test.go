package backendrpc

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestMergeKeepsTheLaterObservationInEitherOrder(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		earlier, later Observation
		keepsEarlier   bool
	}{
		"restart": {
			Observation{BootIDs: BootIDs{2, 2, 2}, Epoch: 9, FirstEpoch: 1}, Observation{BootIDs: BootIDs{2, 2, 4}, Epoch: 9, FirstEpoch: 1}, false,
		},
		"restart whose catch-up has not ended": {
			Observation{BootIDs: BootIDs{2, 2, 2}, Epoch: 9, FirstEpoch: 1}, Observation{BootIDs: BootIDs{2, 2, 4}, Epoch: 9, FirstEpoch: 1, IsProvisional: true}, true,
		},
		"end of a catch-up": {
			Observation{BootIDs: BootIDs{2, 2, 4}, Epoch: 9, FirstEpoch: 1, IsProvisional: true}, Observation{BootIDs: BootIDs{2, 2, 4}, Epoch: 9, FirstEpoch: 1}, false,
		},
		"restart, after which only an older slot was used": {
			Observation{BootIDs: BootIDs{2, 2, 2}, Epoch: 9, FirstEpoch: 1}, Observation{BootIDs: BootIDs{4, 4, 4}, Epoch: 1, FirstEpoch: 1}, true,
		},
		"set that was created again": {
			Observation{BootIDs: BootIDs{4, 4, 4}, Epoch: 3, FirstEpoch: 1}, Observation{BootIDs: BootIDs{2, 2, 2}, Epoch: 9, FirstEpoch: 7}, false,
		},
		"set that was created again with the same boot IDs": {
			Observation{BootIDs: BootIDs{2, 2, 2}, CommitCounts: [ReplicaCount]CommitCounts{1: {100}}, Epoch: 3, FirstEpoch: 1}, Observation{BootIDs: BootIDs{2, 2, 2}, Epoch: 9, FirstEpoch: 7}, false,
		},
		"set that was created again after a loss of format 4": {
			Observation{BootIDs: BootIDs{4, 4, 4}, LossCount: 1, Epoch: 1}, Observation{BootIDs: BootIDs{2, 2, 2}, Epoch: 9, FirstEpoch: 7}, true,
		},
		"accepted loss": {
			Observation{BootIDs: BootIDs{4, 4, 4}, Epoch: 9, FirstEpoch: 7}, Observation{BootIDs: BootIDs{2, 2, 2}, LossCount: 1, Epoch: 1, FirstEpoch: 1}, true,
		},
		"record of format 4": {
			Observation{BootIDs: BootIDs{2, 2, 2}, Epoch: 9}, Observation{BootIDs: BootIDs{4, 4, 4}, Epoch: 1, FirstEpoch: 1}, true,
		},
		"two records of format 4": {
			Observation{BootIDs: BootIDs{4, 4, 4}, Epoch: 1}, Observation{BootIDs: BootIDs{2, 2, 2}, Epoch: 9}, true,
		},
	} {
		expected := []Observation{test.later}
		if test.keepsEarlier {
			expected = append(expected, test.earlier)
		}
		assert.ElementsMatch(t, expected, AddObservation([]Observation{test.earlier}, test.later), name)
		assert.ElementsMatch(t, expected, AddObservation([]Observation{test.later}, test.earlier), name)
	}
}

// modelDisk is the state of a replica set whose three disks have merged each other. A copy of it is a snapshot.
type modelDisk struct {
	lineage     Lineage
	bootIDs     BootIDs
	commitCount uint64
	// slotEpochs ascends.
	slotEpochs []uint64
}

func (d *modelDisk) restartReplicas(random *rand.Rand, positions ...int) {
	for _, position := range positions {
		d.bootIDs[position] = (d.bootIDs[position]>>32+1)<<32 | uint64(random.Uint32())&^1
		d.lineage.AddBoot(position, BootProgress{BootID: d.bootIDs[position]})
	}
}

func (d *modelDisk) commitWrite(random *rand.Rand) Observation {
	observation := Observation{
		OmittedPosition: random.IntN(ReplicaCount), BootIDs: d.bootIDs, LossCount: d.lineage.LossCount, Epoch: d.slotEpochs[random.IntN(len(d.slotEpochs))], FirstEpoch: d.slotEpochs[0],
	}
	d.commitCount++
	for position, bootID := range d.bootIDs {
		if position != observation.OmittedPosition {
			observation.CommitCounts[position][0] = d.commitCount
			d.lineage.AddBoot(position, BootProgress{BootID: bootID, CommitCounts: observation.CommitCounts[position]})
		}
	}
	return observation
}

// isRefusedBy applies a client's check, under a layout in which the lowest epoch of the set is firstEpoch.
func (d *modelDisk) isRefusedBy(observations []Observation, firstEpoch uint64) bool {
	return slices.ContainsFunc(observations, func(observation Observation) bool {
		return observation.Epoch >= firstEpoch && d.lineage.LossCount <= observation.LossCount && !d.lineage.Includes(&observation)
	})
}

// generateHistory returns the observation of every write, and the states that the last one derives from. The first observations are of format 4.
func generateHistory(random *rand.Rand) (observations []Observation, states []modelDisk) {
	disk, layoutVersion, maxLossCount, upgradeStep := modelDisk{slotEpochs: []uint64{1}}, uint64(1), uint64(0), random.IntN(60)
	disk.restartReplicas(random, 0, 1, 2)
	for step := range 60 {
		states = append(states, disk)
		layoutVersion++
		switch choice := random.IntN(24); {
		case choice == 0: // The set is drained, emptied and created again.
			disk = modelDisk{slotEpochs: []uint64{layoutVersion}}
			disk.restartReplicas(random, 0, 1, 2)
		case choice == 1: // An operator accepts a rollback.
			states, maxLossCount = states[:1+random.IntN(len(states))], maxLossCount+1
			disk = states[len(states)-1]
			disk.lineage.LossCount = maxLossCount
			disk.restartReplicas(random, 0, 1, 2)
		case choice < 5:
			disk.restartReplicas(random, random.IntN(ReplicaCount))
		case choice < 8:
			disk.slotEpochs = append(slices.Clip(disk.slotEpochs), layoutVersion)
		case choice < 11 && len(disk.slotEpochs) > 1:
			index := random.IntN(len(disk.slotEpochs))
			disk.slotEpochs = slices.Concat(disk.slotEpochs[:index], disk.slotEpochs[index+1:])
		default:
			observation := disk.commitWrite(random)
			if step < upgradeStep {
				observation.FirstEpoch = 0
			}
			observations = append(observations, observation)
		}
	}
	return observations, append(states, disk)
}

// mergeInRandomOrder distributes observations over several processes, which then pass their lists on.
func mergeInRandomOrder(random *rand.Rand, observations []Observation) (merged []Observation) {
	var lists [3][]Observation
	for _, index := range random.Perm(2 * len(observations)) {
		receiver := random.IntN(len(lists))
		lists[receiver] = AddObservation(lists[receiver], observations[index/2])
	}
	for _, observation := range slices.Concat(lists[:]...) {
		merged = AddObservation(merged, observation)
	}
	return merged
}

func TestMergedObservationsRefuseTheSameSnapshotsAndNoCurrentDisk(t *testing.T) {
	t.Parallel()
	var refusedCount, observationCount, mergedCount int
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		observations, states := generateHistory(random)
		merged, current := mergeInRandomOrder(random, observations), states[len(states)-1]
		observationCount, mergedCount = observationCount+len(observations), mergedCount+len(merged)
		require.False(t, current.isRefusedBy(merged, current.slotEpochs[0]), "seed=%d", seed)
		for index, snapshot := range states {
			for _, firstEpoch := range []uint64{snapshot.slotEpochs[0], current.slotEpochs[0]} { // The layout may be rolled back too.
				if snapshot.isRefusedBy(observations, firstEpoch) {
					refusedCount++
					require.True(t, snapshot.isRefusedBy(merged, firstEpoch), "seed=%d index=%d firstEpoch=%d", seed, index, firstEpoch)
				}
			}
		}
	}
	require.Greater(t, refusedCount, 10_000)
	require.Less(t, mergedCount, observationCount/3)
}
