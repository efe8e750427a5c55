package commitlog

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/backendtest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/logwitness"
	"tenure/internal/simulation/simulator"
	"tenure/internal/storage/storagetest"
)

var (
	errRefused        = errors.New("the backend lacks what the cluster witnesses have recorded")
	dependencyStorage = backend.Partition{Class: backend.ClassControl, Name: "dependencies"}
	witnessOptions    = logwitness.Options{SegmentBytes: 16 << 10, MaxSegmentCount: 256}
)

type storedValue struct {
	partition backend.Partition
	key       string
	value     []byte
}

type witnessNode struct {
	process   *simulator.Process
	device    *storagetest.Device
	diskID    clustermap.DiskID
	diskDelay time.Duration
	readCount int
}

// protectionFixture has real log witnesses. It stands for the map's watcher, the backend and the cluster witnesses, whose observations are counts of puts.
type protectionFixture struct {
	*simulator.Simulator
	clustermap.Watcher
	backend.Backend
	t         *testing.T
	owner     *simulator.Process
	log       *Log
	current   *clustermap.Map
	witnesses []*witnessNode
	// puts holds the successful ones in order. The first recordedCount are observed, and the backend has lost some of them if isRefused.
	puts          []storedValue
	recordedCount int
	isRefused     bool
	bootID        uint64
	// roundDelay bounds the time of a round. Each fails while isRoundFailing.
	roundDelay     time.Duration
	isRoundFailing bool
	// roundErr is that of each failed round on which an answer or a seal waits.
	roundErr error
	// acknowledged holds the payloads whose answers were protected.
	acknowledged []string
}

func (f *protectionFixture) GetMap() *clustermap.Map                     { return f.current }
func (f *protectionFixture) CountWitnesses(*clustermap.Map) int          { return min(len(f.witnesses), 5) }
func (f *protectionFixture) ListReplicaHosts(backend.Partition) []string { return nil }

func (f *protectionFixture) GetBootToken(backend.Partition) backendrpc.BootToken {
	return backendrpc.BootToken{Epoch: f.bootID}
}

func (f *protectionFixture) MatchesBootToken(_ backend.Partition, token backendrpc.BootToken) (bool, error) {
	return token.Epoch == f.bootID, nil
}

func (f *protectionFixture) RecordChange() { f.recordedCount = len(f.puts) }

func (f *protectionFixture) ProtectChange() error {
	if f.roundErr == nil {
		f.RecordChange()
	}
	return f.roundErr
}

func (*protectionFixture) RequireRound() error { return nil }

func (*protectionFixture) GetUnprotectedCount() uint64 { return 0 }

func (f *protectionFixture) VerifyBackend() ([]string, error) {
	if f.isRefused {
		return nil, errRefused
	}
	return nil, nil
}

func (f *protectionFixture) Put(partition backend.Partition, key string, value []byte) error {
	if !f.owner.IsCrashed() {
		f.owner.Sleep(f.DrawSkewedDuration(8 * time.Millisecond))
	}
	f.puts = append(f.puts, storedValue{partition, key, value})
	return f.Backend.Put(partition, key, value)
}

func (f *protectionFixture) recordCommit(clustermap.IncarnationID, *clustermap.Map) bool {
	count := len(f.puts)
	if f.owner.Sleep(f.DrawDuration(f.roundDelay/2, f.roundDelay)); !f.isRoundFailing {
		f.recordedCount = max(f.recordedCount, count)
	}
	return !f.isRoundFailing
}

func (f *protectionFixture) protectCommit(incarnation clustermap.IncarnationID, current *clustermap.Map) (bool, error) {
	if f.recordCommit(incarnation, current) {
		return true, nil
	}
	return false, f.roundErr
}

func (f *protectionFixture) newClient(process *simulator.Process) *logwitness.Client {
	return logwitness.NewClient(logwitness.ClientDependencies{Endpoint: process.GetEndpoint(), Watcher: f, Backend: f, ClusterWitnesses: f}, witnessOptions)
}

func (f *protectionFixture) startWitness(index int) {
	n, name := f.witnesses[index], f.current.StorageServers[index].Name
	process := f.StartProcess(name)
	disk := n.device.Mount(func(storagetest.Operation) error {
		process.Sleep(f.DrawDuration(0, 500*time.Microsecond) + n.diskDelay)
		return nil
	})
	n.process = process
	logwitness.Serve(f.t.Context(), logwitness.ServerDependencies{
		Endpoint: process.GetEndpoint(), Watcher: f, Logger: slog.New(slog.DiscardHandler), Name: name,
		GetDiskID: func() clustermap.DiskID {
			n.readCount++
			return n.diskID
		},
		OpenFile: func(create bool) (logwitness.File, error) { return disk.OpenJournal(create) },
	}, witnessOptions)
}

// runProtectionFixture starts a log that has a committed checkpoint of shard 0.
func runProtectionFixture(t *testing.T, seed uint64, witnessCount int, test func(*protectionFixture)) {
	require.NoError(t, simulator.Run(seed, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
		f := &protectionFixture{Simulator: s, Backend: backendtest.NewMemory(), t: t, owner: s.StartProcess("owner"), bootID: 1, roundDelay: 4 * time.Millisecond}
		f.current = &clustermap.Map{Members: []clustermap.Member{{Node: clustermap.Node{Name: "owner", Address: "owner"}, Incarnation: testIncarnation}}}
		for index := range witnessCount {
			name, diskID := fmt.Sprintf("storage-%d", index), clustermap.DiskID(index+1)
			node := clustermap.Node{Name: name, Address: name, Host: name}
			f.current.StorageServers = append(f.current.StorageServers, clustermap.StorageServer{Node: node, DiskID: diskID})
			f.witnesses = append(f.witnesses, &witnessNode{device: storagetest.NewDevice(1 << 30), diskID: diskID})
			f.startWitness(index)
		}
		f.publishMap()
		options := GetDefaultOptions()
		options.RecordCommit, options.ProtectCommit, options.LogWitnesses = f.recordCommit, f.protectCommit, f.newClient(f.owner)
		f.log = Start(t.Context(), f.owner, f, testIncarnation, options, slog.New(slog.DiscardHandler))
		require.NoError(t, f.log.WaitForCommit(f.setCheckpoint()))
		test(f)
	}), "seed=%d", seed)
}

// storeDependency returns the key of a new value in the backend.
func (f *protectionFixture) storeDependency(key string) string {
	f.puts = append(f.puts, storedValue{partition: dependencyStorage, key: key})
	require.NoError(f.t, f.Backend.Put(dependencyStorage, key, nil))
	return key
}

func (f *protectionFixture) publishMap() {
	next := *f.current
	next.Version++
	f.storeDependency(fmt.Sprint("map-", next.Version))
	f.current = &next
}

func (f *protectionFixture) setCheckpoint() uint64 {
	manifest := f.storeDependency("manifest-" + strconv.Itoa(len(f.puts)))
	return f.log.SetCheckpoint(Checkpoint{Checkpoint: clustermap.Checkpoint{Epoch: 1, Manifest: manifest}, ReplayStart: 1})
}

// appendDecision appends a payload that names its map. A few are too large for a copy.
func (f *protectionFixture) appendDecision(waiter func(payload string)) {
	payload := fmt.Sprintf("map-%d %d", f.current.Version, f.GetRandom().Uint64())
	if f.DrawChance(0.01) {
		payload += string(make([]byte, witnessOptions.GetMaxBatchBytes()))
	}
	_, err := f.log.Append(0, []byte(payload), func(err error) {
		require.NoError(f.t, err)
		waiter(payload)
	})
	require.NoError(f.t, err)
}

// measureCommits returns the median time of count commits in series.
func (f *protectionFixture) measureCommits(count int) time.Duration {
	var durations []time.Duration
	for done := f.NewSignal(); len(durations) < count; {
		startTime := f.Now()
		f.appendDecision(func(string) { done.Notify() })
		require.True(f.t, done.Wait(time.Second))
		durations = append(durations, f.Now()-startTime)
	}
	slices.Sort(durations)
	return durations[count/2]
}

// runLoad ends with the owner's crash. Each decision is followed by a read of it, whose answer shows it too.
func (f *protectionFixture) runLoad(stepCount int) {
	acknowledge := func(payload string) {
		if f.log.GetStatistics().UnprotectedCount == 0 {
			f.acknowledged = append(f.acknowledged, payload)
		}
	}
	for range stepCount {
		switch random, n := f.GetRandom().IntN(100), f.witnesses[f.GetRandom().IntN(len(f.witnesses))]; {
		case random < 2:
			f.publishMap()
		case random < 4:
			f.setCheckpoint()
		case random < 6:
			n.diskDelay = f.DrawSkewedDuration(50 * time.Millisecond)
		case random < 8:
			n.process.LosePower()
			n.device.LosePower(f.GetRandom().Uint64)
			f.startWitness(slices.Index(f.witnesses, n))
		case random < 10:
			f.roundDelay = f.DrawSkewedDuration(100 * time.Millisecond)
		default:
			f.appendDecision(acknowledge)
		}
		f.Sleep(f.DrawSkewedDuration(10 * time.Millisecond))
	}
	f.owner.Crash()
}

// rollBack loses some of the latest puts, mostly unobserved ones. Snapshots of different instants leave gaps.
func (f *protectionFixture) rollBack() {
	keptCount := max(2, f.recordedCount-f.GetRandom().IntN(2)*f.GetRandom().IntN(8))
	keptCount += f.GetRandom().IntN(len(f.puts) - keptCount + 1)
	gapProbability := float64(f.GetRandom().IntN(2)) / 2
	f.Backend, f.bootID = backendtest.NewMemory(), f.bootID+1
	for index, put := range f.puts {
		if index < keptCount || put.partition != dependencyStorage && f.DrawChance(gapProbability) && !f.hasLostDependency(keptCount, index) {
			require.NoError(f.t, f.Backend.Put(put.partition, put.key, put.value))
		} else if index < f.recordedCount {
			f.isRefused = true
		}
	}
}

// hasLostDependency keeps rollBack from retaining a batch without its map or manifest, which only a rollback of one replica set does.
func (f *protectionFixture) hasLostDependency(keptCount, index int) bool {
	return slices.ContainsFunc(f.puts[keptCount:index], func(put storedValue) bool { return put.partition == dependencyStorage })
}

// damageWitnesses stops some, and wipes others. Each copy keeps a disk, and a silent one is not the only other beside a wiped one, which P5 excuses.
func (f *protectionFixture) damageWitnesses() {
	isWiping := f.DrawChance(0.5)
	for _, index := range f.GetRandom().Perm(len(f.witnesses))[:f.GetRandom().IntN(len(f.witnesses))] {
		n := f.witnesses[index]
		n.process.LosePower()
		if isWiping {
			n.device.Wipe()
			n.diskID += 100
			f.startWitness(index)
			if isWiping = false; len(f.witnesses) == 3 {
				break
			}
		}
	}
	f.Sleep(10 * time.Second)
}

// sealAndCheck returns the error of a seal that refuses or waits. Otherwise it checks the replay, and counts the batches that the seal has restored.
func (f *protectionFixture) sealAndCheck() (restoredCount int, err error) {
	highest, err := readHighestHeader(f, testIncarnation)
	require.NoError(f.t, err)
	if highest.Witnesses == nil && f.isRefused { // The check of the new boots is otherwise left to the seal's second one.
		return 0, errRefused
	}
	successor := f.StartProcess("successor")
	sealed, err := Seal(successor, f, f.newClient(successor), testIncarnation)
	if err != nil {
		return 0, err
	}
	require.Len(f.t, f.puts, f.recordedCount, "the seal is not observed")
	states, err := ReadSealedLog(successor, f, testIncarnation, sealed.End, []clustermap.ShardID{0})
	if err != nil {
		return 0, err
	}
	dependencies, payloads := []string{states[0].Manifest}, map[string]bool{}
	for _, segment := range states[0].Segments {
		for _, payload := range segment.Payloads {
			payloads[string(payload)], dependencies = true, append(dependencies, string(payload[:slices.Index(payload, ' ')]))
		}
	}
	for _, payload := range f.acknowledged {
		require.True(f.t, payloads[payload], "the replay lacks an acknowledged decision")
	}
	for _, key := range dependencies {
		_, err := backend.GetReferenced(f, dependencyStorage, key, false)
		require.NoError(f.t, err, "the replay refers to a value that was rolled back")
	}
	return int(sealed.End) - int(highest.Sequence), nil
}

func TestRollbackAtAnyMomentIsRefusedOrLosesNoProtectedDecision(t *testing.T) {
	t.Parallel()
	var restoredCount, refusedCount, waitingCount int
	for seed := range uint64(600) {
		runProtectionFixture(t, seed, 3+int(seed%4), func(f *protectionFixture) {
			f.runLoad(20 + f.GetRandom().IntN(100))
			f.rollBack()
			f.damageWitnesses()
			count, err := f.sealAndCheck()
			switch {
			case err == nil:
				restoredCount += max(0, count)
			case errors.Is(err, errRefused):
				refusedCount++
			case errors.Is(err, backend.ErrMissing):
				f.requireNoAcknowledgedGap()
			default:
				require.ErrorContains(t, err, "may hold the only copies", "seed=%d", seed)
				waitingCount++
			}
		})
	}
	require.Greater(t, min(restoredCount/10, refusedCount, waitingCount), 20, "restored=%d refused=%d waiting=%d", restoredCount, refusedCount, waitingCount)
}

// requireNoAcknowledgedGap follows a replay that misses a batch. The witnesses must not have had that one.
func (f *protectionFixture) requireNoAcknowledgedGap() {
	for _, put := range f.puts {
		if _, isFound, _ := f.Get(put.partition, put.key, backend.GetOptions{}); !isFound && put.partition.Class == backend.ClassLog {
			for _, payload := range f.acknowledged {
				require.NotContains(f.t, string(put.value), payload)
			}
		}
	}
}

// The owner replaces all its witnesses, and crashes a few commits later.
func TestRollbackJustAfterAChangeOfTheListLosesNoDecision(t *testing.T) {
	t.Parallel()
	for seed := range uint64(200) {
		runProtectionFixture(t, seed, 6, func(f *protectionFixture) {
			acknowledge := func(payload string) { f.acknowledged = append(f.acknowledged, payload) }
			f.measureCommits(5)
			f.roundDelay = time.Duration(seed%2) * time.Second
			f.appendDecision(acknowledge)
			f.Sleep(20 * time.Millisecond)
			next := *f.current // A map with the same version changes the list, and is no dependency.
			next.StorageServers = slices.Clone(next.StorageServers)
			for _, listed := range f.log.protection.selection.Witnesses {
				next.FindStorageServer(listed.Name).Draining = true
			}
			f.current = &next
			for range 1 + seed/2%4 {
				f.appendDecision(acknowledge)
				f.Sleep(f.DrawDuration(0, 15*time.Millisecond))
			}
			f.owner.Crash()
			f.rollBack()
			if _, err := f.sealAndCheck(); errors.Is(err, backend.ErrMissing) {
				f.requireNoAcknowledgedGap()
			} else if err != nil {
				require.ErrorIs(t, err, errRefused)
			}
		})
	}
}

func TestAnswerWaitsForAsManyDisksAsARoundDoes(t *testing.T) {
	t.Parallel()
	for witnessCount, requiredCount := range map[int]int{3: 2, 5: 3} {
		runProtectionFixture(t, 1, witnessCount, func(f *protectionFixture) {
			const delay = 50 * time.Millisecond
			f.roundDelay = 4 * delay
			f.measureCommits(5)
			for _, listed := range f.log.protection.selection.Witnesses[requiredCount-1:] {
				f.witnesses[listed.DiskID-1].diskDelay = delay
			}
			require.Greater(t, f.measureCommits(1), delay)
		})
	}
}

func TestCopiedCommitsNeedNoRoundAndAnOrdinarySealReadsNoWitness(t *testing.T) {
	t.Parallel()
	runProtectionFixture(t, 1, 5, func(f *protectionFixture) {
		f.roundDelay = 100 * time.Millisecond
		require.Less(t, f.measureCommits(200), 10*time.Millisecond)
		require.Less(t, f.log.GetStatistics().RoundCount, uint64(20))
		f.owner.Crash()
		_, err := f.sealAndCheck()
		require.NoError(t, err)
		require.False(t, slices.ContainsFunc(f.witnesses, func(n *witnessNode) bool { return n.readCount > 0 }))
	})
}

func TestOwnerReplacesAStalledOrSlowWitnessWithoutAnUnprotectedAnswer(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		runProtectionFixture(t, seed, 5, func(f *protectionFixture) {
			f.witnesses[seed%5].diskDelay = []time.Duration{20 * time.Millisecond, time.Hour}[seed/5]
			f.measureCommits(100)
			roundCount := f.log.GetStatistics().RoundCount
			require.Less(t, f.measureCommits(3000), 10*time.Millisecond)
			require.Less(t, f.log.GetStatistics().RoundCount-roundCount, uint64(300), "seed=%d", seed)
			require.Zero(t, f.log.GetStatistics().UnprotectedCount)
		})
	}
}

func TestAnswersWithoutWitnessesAreCountedAndNoLaterCopyProtectsThem(t *testing.T) {
	t.Parallel()
	runProtectionFixture(t, 1, 3, func(f *protectionFixture) {
		f.measureCommits(10)
		f.isRoundFailing = true
		f.publishMap()
		f.measureCommits(10)
		require.EqualValues(t, 10, f.log.GetStatistics().UnprotectedCount)
		f.isRoundFailing = false
		f.measureCommits(10)
		require.EqualValues(t, 10, f.log.GetStatistics().UnprotectedCount)
	})
}

func TestIdleLogNamesNoWitnessAndRunsNoRound(t *testing.T) {
	t.Parallel()
	runProtectionFixture(t, 1, 3, func(f *protectionFixture) {
		f.measureCommits(10)
		f.Sleep(maxUnobservedAge + time.Second)
		roundCount := f.log.GetStatistics().RoundCount
		for range 5 {
			f.publishMap()
			f.Sleep(time.Second)
		}
		require.Equal(t, roundCount, f.log.GetStatistics().RoundCount)
		highest, err := readHighestHeader(f, testIncarnation)
		require.NoError(t, err)
		require.Empty(t, highest.Witnesses)
	})
}
