package valuelog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/localstore"
	"tenure/internal/platform/envelope"
	"tenure/internal/platform/sched"
)

const testSegmentBytes = 8 * blockBytes

var seedCount = flag.Uint64("seed-count", 12, "seeds of the power-loss test")

type testMonitor struct{ noSpaceCount, errorCount atomic.Int64 }

func (*testMonitor) IsSpaceLow() bool    { return false }
func (m *testMonitor) ReportNoSpace()    { m.noSpaceCount.Add(1) }
func (m *testMonitor) ReportError(error) { m.errorCount.Add(1) }

// getManualOptions returns Options under which only the test runs maintenance.
func getManualOptions() Options {
	return Options{SegmentBytes: testSegmentBytes, IsPrewritten: true, MaxFreeSegments: 2, MaintenanceInterval: time.Hour}
}

func openLog(t testing.TB, disk *simulatedDisk, options Options) *Log {
	log, err := Open(disk, sched.NewSystem(), &testMonitor{}, options)
	require.NoError(t, err)
	return log
}

func putValue(t testing.TB, log *Log, key, value string) {
	require.NoError(t, log.Commit([]localstore.Mutation{{Key: []byte(key), Value: []byte(value)}}))
}

func reclaimAllSpace(t testing.TB, log *Log) {
	for hasMore, stepCount := true, 0; hasMore; stepCount++ {
		require.Less(t, stepCount, 100, "relocation does not converge")
		var err error
		hasMore, err = log.reclaimSpace(new(int64))
		require.NoError(t, err)
	}
}

func readContents(log *Log) (map[string]string, error) {
	contents := map[string]string{}
	for _, key := range log.ListKeys() {
		value, err := log.Read([]byte(key))
		if err != nil {
			return nil, err
		}
		contents[key] = string(value.Bytes)
		value.Release()
	}
	return contents, nil
}

func recoverContents(disk *simulatedDisk) (map[string]string, error) {
	log, err := Open(disk, sched.NewSystem(), &testMonitor{}, getManualOptions())
	if err != nil {
		return nil, err
	}
	contents, err := readContents(log)
	if err == nil {
		err = log.verifyMetadata() // The scrub must accept whatever a start accepts.
	}
	return contents, errors.Join(err, log.Close())
}

func cloneDisk(disk *simulatedDisk) *simulatedDisk {
	disk.mutex.Lock()
	defer disk.mutex.Unlock()
	return disk.cloneAfterPowerLoss(rand.New(rand.NewPCG(1, 1)), nil)
}

// generateCommit returns mutations and the contents after them. Low keys change often, and high ones live long.
func generateCommit(random *rand.Rand, contents map[string]string) (mutations []localstore.Mutation, next map[string]string) {
	next = maps.Clone(contents)
	for range 1 + random.IntN(4) {
		key := fmt.Sprint("key/", random.IntN(1+random.IntN(40)))
		if random.IntN(3) == 0 {
			mutations = append(mutations, localstore.Mutation{Key: []byte(key), Remove: true})
			delete(next, key)
			continue
		}
		maxBytes := []int{0, 100, 100, blockBytes, blockBytes, 3 * blockBytes}[random.IntN(6)]
		if random.IntN(50) == 0 {
			maxBytes = 2 * testSegmentBytes
		}
		next[key] = strings.Repeat(fmt.Sprintf("%08x", random.Uint32()), random.IntN(maxBytes/8+1))
		mutations = append(mutations, localstore.Mutation{Key: []byte(key), Value: []byte(next[key])})
	}
	return mutations, next
}

type powerLoss struct {
	disk *simulatedDisk
	// acknowledged is the contents after the last commit that returned, and pending those after the commit in progress.
	acknowledged, pending map[string]string
}

// runUntilPowerLosses commits beside maintenance, and returns the disks of power losses at random changes.
func runUntilPowerLosses(t *testing.T, seed uint64, disk *simulatedDisk, contents map[string]string, options Options) (losses []powerLoss) {
	workloadRandom, lossRandom := rand.New(rand.NewPCG(seed, 1)), rand.New(rand.NewPCG(seed, 2))
	var current atomic.Pointer[powerLoss]
	current.Store(&powerLoss{acknowledged: contents, pending: contents})
	disk.setHook(func(write *pendingWrite) error {
		if len(losses) < 4 || lossRandom.IntN(8) == 0 {
			losses = append(losses, *current.Load())
			losses[len(losses)-1].disk = disk.cloneAfterPowerLoss(lossRandom, write)
		}
		return nil
	})
	log := openLog(t, disk, options)
	for range 1 + workloadRandom.IntN(100) {
		mutations, next := generateCommit(workloadRandom, contents)
		current.Store(&powerLoss{acknowledged: contents, pending: next})
		require.NoError(t, log.Commit(mutations))
		contents = next
		current.Store(&powerLoss{acknowledged: next, pending: next})
		if options.MaintenanceInterval == time.Hour && workloadRandom.IntN(8) == 0 {
			reclaimAllSpace(t, log)
		}
	}
	actual, err := readContents(log)
	require.NoError(t, err)
	require.True(t, maps.Equal(contents, actual), "seed=%d", seed)
	require.NoError(t, log.Close())
	return losses
}

// Each generation continues on a disk that a power loss of the previous one has left.
func TestPowerLossKeepsExactlyTheAcknowledgedCommits(t *testing.T) {
	const generationCount = 6
	reuseCount, lostCount, keptCount := 0, 0, 0
	for seed := range *seedCount {
		random, options := rand.New(rand.NewPCG(seed, 0)), getManualOptions()
		if options.IsPrewritten = seed%2 == 0; seed%4 >= 2 {
			options.MaintenanceInterval = 20 * time.Microsecond
		}
		disk, contents := newSimulatedDisk(), map[string]string{}
		for generation := range generationCount {
			losses := runUntilPowerLosses(t, random.Uint64(), disk, contents, options)
			reuseCount += disk.renameCount
			continuedIndex := random.IntN(len(losses))
			for index, loss := range losses {
				actual, err := recoverContents(cloneDisk(loss.disk))
				require.NoError(t, err, "seed=%d generation=%d loss=%d", seed, generation, index)
				switch isOld, isNew := maps.Equal(actual, loss.acknowledged), maps.Equal(actual, loss.pending); {
				case !isOld && !isNew:
					t.Fatalf("seed=%d generation=%d loss=%d: the contents match no commit", seed, generation, index)
				case !isNew:
					lostCount++
				case !isOld:
					keptCount++
				}
				if index == continuedIndex {
					disk, contents = loss.disk, actual
				}
			}
		}
	}
	require.Positive(t, min(reuseCount, lostCount, keptCount), "reused=%d lost=%d kept=%d", reuseCount, lostCount, keptCount)
}

// buildMaintainedDisk returns a disk with a checkpoint, reused segments, and frames after the checkpoint.
func buildMaintainedDisk(t testing.TB) (disk *simulatedDisk, contents map[string]string) {
	disk, contents = newSimulatedDisk(), map[string]string{}
	log, random := openLog(t, disk, getManualOptions()), rand.New(rand.NewPCG(1, 1))
	for index := range 80 {
		var mutations []localstore.Mutation
		mutations, contents = generateCommit(random, contents)
		require.NoError(t, log.Commit(mutations))
		if index < 60 {
			reclaimAllSpace(t, log)
		}
	}
	// Damage to the last commit cannot be told from a torn write, so this one changes nothing.
	require.NoError(t, log.Commit([]localstore.Mutation{{Key: []byte("absent"), Remove: true}}))
	require.NoError(t, log.Close())
	return disk, contents
}

func TestDamageIsAnErrorOrHarmless(t *testing.T) {
	disk, expected := buildMaintainedDisk(t)
	names, _ := disk.List()
	errorCount := 0
	checkDamage := func(description string, damage func(files map[string]*simulatedFile)) {
		damaged := cloneDisk(disk)
		damage(damaged.files)
		if actual, err := recoverContents(damaged); err != nil {
			require.ErrorIs(t, err, backendrpc.ErrCorrupt, description)
			errorCount++
		} else {
			require.True(t, maps.Equal(expected, actual), description)
		}
	}
	for index, name := range names {
		for block := 0; block < len(disk.files[name].data); block += blockBytes {
			for _, offset := range []int{0, tagOffset, sequenceOffset, tableBytesOffset, frameHeaderBytes + entryHeaderBytes, blockBytes / 2} {
				checkDamage(fmt.Sprintf("%s at %d", name, block+offset), func(files map[string]*simulatedFile) { files[name].data[block+offset] ^= 0x10 })
			}
		}
		// The last names are the active segment, the spare and the checkpoint. Without the active segment, the disk is an old one.
		if index < len(names)-3 || name == checkpointName {
			checkDamage(name+" is missing", func(files map[string]*simulatedFile) { delete(files, name) })
			checkDamage(name+" is short", func(files map[string]*simulatedFile) { files[name].data = files[name].data[:blockBytes/2] })
		}
	}
	require.Greater(t, errorCount, len(names))
}

func TestDamagedValueFailsOnlyItsOwnReads(t *testing.T) {
	disk := newSimulatedDisk()
	log := openLog(t, disk, getManualOptions())
	putValue(t, log, "damaged", "first value")
	putValue(t, log, "intact", "second value")
	require.NoError(t, log.Close())
	data := disk.files[getSegmentName(1)].data
	data[bytes.Index(data, []byte("first value"))] ^= 1
	log = openLog(t, disk, getManualOptions())
	_, err := log.reclaimSpace(new(int64))
	require.ErrorIs(t, err, backendrpc.ErrCorrupt)
	reclaimAllSpace(t, log)
	_, err = log.Read([]byte("damaged"))
	require.ErrorIs(t, err, backendrpc.ErrCorrupt)
	require.Nil(t, log.ReadCached([]byte("damaged")))
	_, err = log.Read([]byte("intact"))
	require.NoError(t, err)
	require.Equal(t, "second value", string(log.ReadCached([]byte("intact")).GetBytes()))
	putValue(t, log, "damaged", "repaired")
	actual, err := readContents(log)
	require.NoError(t, err)
	require.Equal(t, map[string]string{"damaged": "repaired", "intact": "second value"}, actual)
	require.NoError(t, log.Close())
}

func TestDamagedValueOfACheckpointedLastCommitDoesNotFailTheStart(t *testing.T) {
	disk := newSimulatedDisk()
	log := openLog(t, disk, getManualOptions())
	putValue(t, log, "intact", "first value")
	putValue(t, log, "damaged", "second value")
	require.NoError(t, log.writeCheckpoint())
	require.NoError(t, log.Close())
	data := disk.files[getSegmentName(1)].data
	data[bytes.Index(data, []byte("second value"))] ^= 1
	log = openLog(t, disk, getManualOptions())
	_, err := log.Read([]byte("damaged"))
	require.ErrorIs(t, err, backendrpc.ErrCorrupt)
	putValue(t, log, "damaged", "repaired")
	require.NoError(t, log.Close())
	actual, err := recoverContents(disk)
	require.NoError(t, err)
	require.Equal(t, map[string]string{"damaged": "repaired", "intact": "first value"}, actual)
}

// shortSleepRuntime shortens the wait after ENOSPC, but not the period of maintenance.
type shortSleepRuntime struct{ sched.Runtime }

func (shortSleepRuntime) Sleep(time.Duration) { time.Sleep(time.Millisecond) }

// The relocation runs in the goroutine that also removes free segments.
func TestRelocationThatLacksSpaceRemovesFreeSegments(t *testing.T) {
	disk, options := newSimulatedDisk(), getManualOptions()
	options.IsPrewritten, options.MaxFreeSegments = false, 100
	log, err := Open(disk, shortSleepRuntime{sched.NewSystem()}, &testMonitor{}, options)
	require.NoError(t, err)
	putValue(t, log, "moved", "value")
	for range 4 * testSegmentBytes / blockBytes {
		putValue(t, log, "replaced", "value")
	}
	require.NoError(t, log.writeCheckpoint())
	require.NoError(t, log.retireSegments())
	isFull := true
	disk.setHook(func(write *pendingWrite) error {
		if isFull = isFull && len(disk.files) > 4; write != nil && isFull {
			return syscall.ENOSPC
		}
		return nil
	})
	relocated := make(chan error, 1)
	go func() {
		_, err := log.relocateValues(log.segments[1], testSegmentBytes)
		relocated <- err
	}()
	select {
	case err := <-relocated:
		require.NoError(t, err)
	case <-time.After(10 * time.Second):
		t.Error("the relocation waits for the space of the Log's own free segments")
	}
	require.NoError(t, log.Close())
}

func TestLongLivedKeysPinNoSpace(t *testing.T) {
	disk := newSimulatedDisk()
	log, expected := openLog(t, disk, getManualOptions()), map[string]string{}
	for index := range 1000 {
		require.NoError(t, log.Commit([]localstore.Mutation{
			{Key: fmt.Append(nil, "batch/", index), Value: make([]byte, blockBytes)}, {Key: fmt.Append(nil, "batch/", index-1), Remove: true},
		}))
		if index%20 == 0 {
			key := fmt.Sprint("fence/", index)
			expected[key] = strings.Repeat("f", index%40)
			putValue(t, log, key, expected[key])
			reclaimAllSpace(t, log)
		}
		require.Less(t, log.GetUsedBytes(), int64(12*testSegmentBytes))
	}
	require.NoError(t, log.Close())
	var fileBytes int64
	for _, file := range disk.files {
		fileBytes += int64(len(file.data))
	}
	require.Equal(t, fileBytes, log.GetUsedBytes())
	expected["batch/999"] = string(make([]byte, blockBytes))
	actual, err := recoverContents(disk)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestRelocationRateFollowsTheExcessGarbage(t *testing.T) {
	const valueBytes, valueCount, roundCount = 64 << 10, 1024, 8
	options := Options{SegmentBytes: 8 << 20, MaintenanceInterval: time.Hour, RelocationAge: roundCount * time.Hour}
	log := openLog(t, newSimulatedDisk(), options)
	defer func() { require.NoError(t, log.Close()) }()
	for index := range valueCount {
		putValue(t, log, fmt.Sprint(index), string(make([]byte, valueBytes)))
	}
	for index := 0; index < valueCount; index += 2 {
		require.NoError(t, log.Commit([]localstore.Mutation{{Key: fmt.Append(nil, index), Remove: true}}))
	}
	for _, sealed := range log.segments {
		sealed.sealTime = -options.RelocationAge
	}
	runRound := func() (copiedBytes int64) {
		for hasMore := true; hasMore; {
			var err error
			hasMore, err = log.reclaimSpace(&copiedBytes)
			require.NoError(t, err)
		}
		return copiedBytes
	}
	const liveBytes = valueBytes * valueCount / 2
	var rounds []int64
	for copiedBytes := runRound(); copiedBytes > 0; copiedBytes = runRound() {
		rounds = append(rounds, copiedBytes)
		require.Less(t, len(rounds), 100, "relocation does not converge")
	}
	require.InEpsilon(t, (liveBytes-liveBytes/garbageDivisor)/roundCount, rounds[0], 0.3)
	require.LessOrEqual(t, rounds[len(rounds)-1], int64(minRelocationBytes))
	require.Less(t, log.GetUsedBytes(), int64(liveBytes+liveBytes/garbageDivisor)+2*options.SegmentBytes)
}

func TestRelocationDoesNotUndoALaterCommit(t *testing.T) {
	log := openLog(t, newSimulatedDisk(), getManualOptions())
	var batch []relocation
	for _, key := range []string{"removed", "replaced"} {
		putValue(t, log, key, "old")
		value, source, err := log.readValue([]byte(key), readAnywhere)
		require.NoError(t, err)
		batch = append(batch, relocation{key: []byte(key), value: value, source: source})
	}
	require.NoError(t, log.Commit([]localstore.Mutation{{Key: []byte("removed"), Remove: true}, {Key: []byte("replaced"), Value: []byte("new")}}))
	require.NoError(t, log.commitRelocations(batch))
	actual, err := readContents(log)
	require.NoError(t, err)
	require.Equal(t, map[string]string{"replaced": "new"}, actual)
	require.NoError(t, log.Close())
}

func TestCommitWaitsForSpace(t *testing.T) {
	for _, valueBytes := range []int{1, testSegmentBytes} {
		disk, monitor, options := newSimulatedDisk(), &testMonitor{}, getManualOptions()
		options.MaintenanceInterval = time.Millisecond
		log, err := Open(disk, sched.NewSystem(), monitor, options)
		require.NoError(t, err)
		putValue(t, log, "earlier", "value")
		disk.setHook(func(*pendingWrite) error { return syscall.ENOSPC })
		committed := make(chan error)
		go func() {
			committed <- log.Commit([]localstore.Mutation{{Key: []byte("later"), Value: make([]byte, valueBytes)}})
		}()
		require.Eventually(t, func() bool { return monitor.noSpaceCount.Load() > 3 }, time.Minute, time.Millisecond)
		actual, err := readContents(log)
		require.NoError(t, err)
		require.Equal(t, map[string]string{"earlier": "value"}, actual)
		disk.setHook(nil)
		require.NoError(t, <-committed)
		require.NoError(t, log.Close())
		actual, err = recoverContents(disk)
		require.NoError(t, err)
		require.Len(t, actual["later"], valueBytes)
	}
}

func TestFailedWriteFailsEveryLaterCommit(t *testing.T) {
	disk := newSimulatedDisk()
	log, mutations := openLog(t, disk, getManualOptions()), []localstore.Mutation{{Key: []byte("failed")}}
	putValue(t, log, "earlier", "value")
	disk.setHook(func(*pendingWrite) error { return syscall.EIO })
	require.ErrorIs(t, log.Commit(mutations), syscall.EIO)
	disk.setHook(nil)
	require.ErrorIs(t, log.Commit(mutations), syscall.EIO)
	require.Equal(t, []string{"earlier"}, log.ListKeys())
	require.NoError(t, log.Close())
	require.ErrorIs(t, log.Commit(mutations), localstore.ErrClosed)
	_, err := log.Read([]byte("earlier"))
	require.ErrorIs(t, err, localstore.ErrClosed)
}

func TestFailedCheckpointIsReportedAndFreesNoSegment(t *testing.T) {
	disk, monitor, options := newSimulatedDisk(), &testMonitor{}, getManualOptions()
	options.MaintenanceInterval = time.Millisecond
	log, err := Open(disk, sched.NewSystem(), monitor, options)
	require.NoError(t, err)
	disk.setHook(func(write *pendingWrite) error {
		if write != nil && write.file == disk.files[temporaryCheckpointName] {
			return syscall.EIO
		}
		return nil
	})
	for index := range 20 {
		putValue(t, log, "key", fmt.Sprint(index))
	}
	require.Eventually(t, func() bool { return monitor.errorCount.Load() > 1 }, time.Minute, time.Millisecond)
	require.NoError(t, log.Close())
	actual, err := recoverContents(disk)
	require.NoError(t, err)
	require.Equal(t, map[string]string{"key": "19"}, actual)
}

// FuzzRecovery gives its input valid checksums, so that it reaches the parsers behind them.
func FuzzRecovery(f *testing.F) {
	disk := newSimulatedDisk()
	log := openLog(f, disk, getManualOptions())
	putValue(f, log, "key", "value")
	_, checkpoint := log.encodeCheckpoint()
	require.NoError(f, log.Close())
	f.Add(checkpoint[1:100], disk.files[getSegmentName(1)].data[:100])
	f.Fuzz(func(t *testing.T, checkpoint, segment []byte) {
		if segment = bytes.Clone(segment); len(segment) >= frameHeaderBytes {
			if tableEnd := frameHeaderBytes + int(binary.LittleEndian.Uint32(segment[tableBytesOffset:])); tableEnd <= len(segment) {
				binary.LittleEndian.PutUint64(segment, xxh3.Hash(segment[tagOffset:tableEnd]))
			}
		}
		disk := newSimulatedDisk()
		disk.files[checkpointName] = &simulatedFile{disk: disk, data: envelope.Wrap(formatVersion, checkpoint)}
		disk.files[getSegmentName(1)] = &simulatedFile{disk: disk, data: segment}
		if _, err := recoverContents(disk); err != nil {
			require.ErrorIs(t, err, backendrpc.ErrCorrupt)
		}
	})
}

func TestRestartsDoNotAccumulateSegments(t *testing.T) {
	for _, commitsAtStart := range []bool{false, true} {
		disk := newSimulatedDisk()
		for range 100 {
			log := openLog(t, disk, getManualOptions())
			if commitsAtStart {
				putValue(t, log, "key", "value")
			}
			require.NoError(t, log.Close())
		}
		require.LessOrEqual(t, len(disk.files), 5, "commitsAtStart=%t", commitsAtStart)
	}
}

func TestCommitOutlastsQuotaAndShortageOfDescriptors(t *testing.T) {
	for _, number := range []syscall.Errno{syscall.EDQUOT, syscall.EMFILE} {
		disk, options, changeCount := newSimulatedDisk(), getManualOptions(), 0
		options.MaintenanceInterval = time.Millisecond
		log := openLog(t, disk, options)
		disk.setHook(func(*pendingWrite) error {
			if changeCount++; changeCount <= 10 {
				return number
			}
			return nil
		})
		putValue(t, log, "key", "value")
		require.NoError(t, log.Close())
	}
}

func TestRelocationWaitsUntilItsValuesFit(t *testing.T) {
	options, relocatableBytes := getManualOptions(), int64(0)
	options.GetRelocatableBytes = func() int64 { return relocatableBytes }
	log := openLog(t, newSimulatedDisk(), options)
	for index := range 20 * testSegmentBytes / blockBytes {
		putValue(t, log, fmt.Sprint("key", index), "value")
	}
	commitCount := log.GetCommitCount()
	reclaimAllSpace(t, log)
	require.Equal(t, commitCount, log.GetCommitCount())
	relocatableBytes = testSegmentBytes
	reclaimAllSpace(t, log)
	require.Greater(t, log.GetCommitCount(), commitCount)
	require.NoError(t, log.Close())
}
