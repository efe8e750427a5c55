package logwitness

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/buffer"
	"tenure/internal/platform/rpc"
	"tenure/internal/simulation/simulator"
	"tenure/internal/storage"
	"tenure/internal/storage/storagetest"
)

const (
	listedDiskID clustermap.DiskID = 5
	listedBootID clustermap.BootID = 6
)

var testOptions = Options{SegmentBytes: 4 * blockBytes, MaxSegmentCount: 16}

// serverFixture is one witness, and the owner of the logs 1 to 3.
type serverFixture struct {
	*simulator.Simulator
	clustermap.Watcher
	t              *testing.T
	current        *clustermap.Map
	device         *storagetest.Device
	disk           storage.Disk
	witness, owner *simulator.Process
	errorRate      float64
}

func (f *serverFixture) GetMap() *clustermap.Map { return f.current }

func runServerFixture(t *testing.T, seed uint64, test func(*serverFixture)) {
	require.NoError(t, simulator.Run(seed, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
		f := &serverFixture{Simulator: s, t: t, device: storagetest.NewDevice(1 << 30), owner: s.StartProcess("owner"), current: &clustermap.Map{Version: 1}}
		f.current.StorageServers = []clustermap.StorageServer{{Node: clustermap.Node{Name: "witness"}, DiskID: listedDiskID, BootID: listedBootID}}
		for incarnation := range clustermap.IncarnationID(3) {
			f.current.Members = append(f.current.Members, clustermap.Member{Node: clustermap.Node{Name: "owner", Address: "owner"}, Incarnation: incarnation + 1})
		}
		f.startWitness(listedBootID)
		test(f)
	}), "seed=%d", seed)
}

func (f *serverFixture) startWitness(bootID clustermap.BootID) {
	if f.witness != nil {
		f.witness.LosePower()
		f.device.LosePower(f.GetRandom().Uint64)
	}
	process := f.StartProcess("witness")
	disk := f.device.Mount(func(storagetest.Operation) error {
		if process.Sleep(f.DrawDuration(0, time.Millisecond)); f.DrawChance(f.errorRate) {
			return errors.New("injected disk failure")
		}
		return nil
	})
	f.witness, f.disk = process, disk
	Serve(f.t.Context(), ServerDependencies{
		Endpoint: process.GetEndpoint(), Watcher: f, Logger: slog.New(slog.DiscardHandler), Name: "witness", BootID: bootID,
		GetDiskID: func() clustermap.DiskID { return listedDiskID }, OpenFile: func(create bool) (File, error) { return disk.OpenJournal(create) },
	}, testOptions)
	f.Sleep(100 * time.Millisecond)
}

func newRequest(incarnation clustermap.IncarnationID, sequence, observed uint64) *AppendRequest {
	batch := bytes.Repeat(fmt.Appendf(nil, "%d/%d ", incarnation, sequence), int(1+sequence*sequence%500))
	return &AppendRequest{
		Attachment: rpc.Attachment{Data: buffer.Wrap(batch)}, Incarnation: incarnation, MapVersion: 1, Sequence: sequence, Observed: observed, DiskID: listedDiskID,
	}
}

func (f *serverFixture) sendAppend(request *AppendRequest) error {
	_, err := appendCopy.Call(f.owner.GetEndpoint(), f.witness.GetPeer(), copyTimeout, request)
	return err
}

// readSequences checks each batch that it reads.
func (f *serverFixture) readSequences(incarnation clustermap.IncarnationID) []uint64 {
	reply, err := readCopies.Call(f.owner.GetEndpoint(), f.witness.GetPeer(), readTimeout, &LogRequest{incarnation})
	require.NoError(f.t, err)
	sequences := map[uint64]bool{}
	for found := range scanEntries(reply.Data.GetBytes()) {
		require.Equal(f.t, newRequest(incarnation, found.sequence, 0).Data.Bytes, found.batch)
		sequences[found.sequence] = true
	}
	return slices.Sorted(maps.Keys(sequences))
}

func TestAcknowledgedCopiesOutlastPowerLossesAndDiskErrorsUntilTheyAreObserved(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		runServerFixture(t, seed, func(f *serverFixture) {
			var logs [3]struct {
				last, observed uint64
				acknowledged   []uint64
			}
			for range 5 {
				f.errorRate = float64(f.GetRandom().IntN(2)) / 20
				for range 100 {
					index := f.GetRandom().IntN(len(logs))
					log := &logs[index]
					if log.last++; f.DrawChance(0.2 / float64(1+2*index)) {
						log.observed = max(log.observed, log.last-min(log.last, 3))
					}
					request := newRequest(clustermap.IncarnationID(index+1), log.last, log.observed)
					appendCopy.Send(f.owner.GetEndpoint(), f.witness.GetPeer(), copyTimeout, request, func(_ *rpc.Empty, err error) {
						if err == nil {
							log.acknowledged = append(log.acknowledged, request.Sequence)
						}
					})
					f.Sleep(f.DrawSkewedDuration(4 * time.Millisecond))
				}
				if f.errorRate = 0; f.DrawChance(0.7) {
					f.startWitness(listedBootID)
				}
				for index, log := range logs {
					expected := slices.DeleteFunc(slices.Clone(log.acknowledged), func(sequence uint64) bool { return sequence <= log.observed })
					require.Subset(t, f.readSequences(clustermap.IncarnationID(index+1)), expected, "seed=%d", seed)
				}
			}
			require.Greater(t, len(logs[0].acknowledged), 50, "seed=%d", seed)
		})
	}
}

// fillJournal returns the number of copies of incarnation that the witness takes.
func (f *serverFixture) fillJournal(incarnation clustermap.IncarnationID) (count uint64) {
	for ; ; count++ {
		if err := f.sendAppend(newRequest(incarnation, count+1, 0)); err != nil {
			require.ErrorIs(f.t, err, rpc.ErrOverloaded)
			require.LessOrEqual(f.t, int(count), testOptions.MaxSegmentCount*testOptions.SegmentBytes/blockBytes)
			return count
		}
	}
}

func TestFullJournalRefusesCopiesUntilAnIdleLogIsObserved(t *testing.T) {
	t.Parallel()
	runServerFixture(t, 1, func(f *serverFixture) {
		client := NewClient(ClientDependencies{Endpoint: f.owner.GetEndpoint()}, testOptions)
		count := f.fillJournal(1)
		client.SetObserved(2, count)
		f.Sleep(3 * maintenanceInterval)
		require.Len(t, f.readSequences(1), int(count))
		client.SetObserved(1, count-1)
		f.Sleep(3 * maintenanceInterval)
		require.Equal(t, []uint64{count}, f.readSequences(1))
		require.Greater(t, f.fillJournal(2), count/2)
	})
}

func TestCopiesStayUntilAMapThatFollowsTheirsHasRetiredTheLog(t *testing.T) {
	t.Parallel()
	runServerFixture(t, 1, func(f *serverFixture) {
		request := newRequest(9, 1, 0)
		request.MapVersion = 2
		require.NoError(t, f.sendAppend(request))
		for _, step := range []struct {
			version    clustermap.Version
			sealedLogs []clustermap.IncarnationID
			copyCount  int
		}{{1, nil, 1}, {3, []clustermap.IncarnationID{9}, 1}, {4, nil, 0}} {
			f.current.Version, f.current.SealedLogs = step.version, step.sealedLogs
			f.Sleep(3 * maintenanceInterval)
			require.Len(t, f.readSequences(9), step.copyCount, "map version %d", step.version)
		}
	})
}

func TestOnlyTheRegisteredDiskTakesCopiesAndAnyReturnsThem(t *testing.T) {
	t.Parallel()
	runServerFixture(t, 1, func(f *serverFixture) {
		request := newRequest(1, 1, 0)
		request.DiskID++
		require.ErrorContains(t, f.sendAppend(request), "not registered")
		_, err := f.disk.OpenJournal(false)
		require.ErrorIs(t, err, fs.ErrNotExist)
		require.NoError(t, f.sendAppend(newRequest(1, 1, 0)))
		f.startWitness(listedBootID + 1)
		require.ErrorContains(t, f.sendAppend(newRequest(1, 2, 0)), "not registered")
		require.Equal(t, []uint64{1}, f.readSequences(1))
	})
}

func encodeFrame(salt uint64, added entry) []byte {
	frame := appendEntry(make([]byte, frameHeaderBytes, testOptions.SegmentBytes), added)
	return sealFrame(frame, salt, roundToBlocks(len(frame)))
}

func TestFrameWithinAnOverwrittenBatchIsNoEntry(t *testing.T) {
	imitation := slices.Concat(make([]byte, blockBytes-frameHeaderBytes-entryHeaderBytes), encodeFrame(1, entry{sequence: 3}))
	segment := encodeFrame(2, entry{sequence: 1, batch: imitation})
	copy(segment, encodeFrame(3, entry{sequence: 2}))
	require.Equal(t, []entry{{sequence: 2, batch: []byte{}}}, slices.Collect(scanSegment(segment)))
}

func TestDamagedFrameHidesNoLaterFrame(t *testing.T) {
	for damagedIndex := range 2 {
		for _, offset := range []int{0, frameHeaderBytes - 1, frameHeaderBytes} {
			frames := [][]byte{encodeFrame(1, entry{sequence: 1}), encodeFrame(1, entry{sequence: 2}), encodeFrame(1, entry{sequence: 3})}
			frames[damagedIndex][offset] ^= 0xff
			segment := append(slices.Concat(frames...), encodeFrame(2, entry{sequence: 4})...)
			expected := []entry{{sequence: uint64(2 - damagedIndex), batch: []byte{}}, {sequence: 3, batch: []byte{}}}
			require.Equal(t, expected, slices.Collect(scanSegment(segment)), "frame=%d offset=%d", damagedIndex, offset)
		}
	}
}

func TestErasedSaltAdmitsNoImitatedFrame(t *testing.T) {
	for _, salt := range []uint64{0, math.MaxUint64} {
		segment := slices.Concat(encodeFrame(1, entry{sequence: 1}), encodeFrame(salt, entry{sequence: 2}))
		binary.LittleEndian.PutUint64(segment[8:], salt)
		require.Empty(t, slices.Collect(scanSegment(segment)), "salt=%x", salt)
	}
}

func FuzzScanSegment(f *testing.F) {
	f.Add(appendEntry(nil, entry{incarnation: 1, sequence: 2, batch: []byte("batch")}))
	f.Add(encodeFrame(1, entry{sequence: 1})[:100])
	f.Fuzz(func(t *testing.T, data []byte) {
		for range scanSegment(data) {
			require.GreaterOrEqual(t, len(data), frameHeaderBytes+entryHeaderBytes)
		}
		size := roundToBlocks(frameHeaderBytes + len(data))
		encoded := []byte{}
		for found := range scanSegment(sealFrame(append(make([]byte, frameHeaderBytes, size), data...), 1, size)) {
			encoded = appendEntry(encoded, found)
		}
		require.True(t, bytes.HasPrefix(data, encoded))
	})
}
