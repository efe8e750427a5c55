package collector

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend/backendtest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/clustermap/clustermaptest"
	"tenure/internal/metadata"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/metadata/usage"
	"tenure/internal/object"
	"tenure/internal/simulation/simulator"
	"tenure/internal/storage/storagerpc"
)

const (
	testBucket  = clustermap.BucketID(1)
	objectBytes = 1024
)

var errUnreadable = errors.New("piece is unreadable")

// fakeCluster runs two collectors in a simulator. Each has one shard. The cluster
// is their DataStore and Controller, and fails the test if a pointer dangles.
type fakeCluster struct {
	*simulator.Simulator
	t       *testing.T
	current *clustermap.Map
	owners  [2]*fakeOwner
	volumes map[clustermap.VolumeID][]byte
	// unreadable makes Open fail for that piece.
	unreadable object.Piece
	// beforeOpen, if set, is called by each Open.
	beforeOpen func()
	// isDeliveryHeld, if set, keeps the current map from the owners while it returns true.
	isDeliveryHeld func() bool
}

// fakeOwner is the Owner of one shard.
type fakeOwner struct {
	// Owner is nil. It stands for the methods that serve cutoffs, which tests with real owners cover.
	Owner
	getRequestCount func() uint64
	// countWeight multiplies the counts. It is 1 unless a test needs a miscount.
	countWeight int64
	collector   *Collector
	watcher     *clustermaptest.Watcher
	status      metadata.ShardStatus
	entries     map[string]metadatarpc.Entry
	// relocationError, if set, is the result of Relocate.
	relocationError error
	// relocationCount counts the calls of Relocate.
	relocationCount int
	// isMapStale stops the delivery of maps.
	isMapStale bool
	// afterSnapshot, if set, confirms each report of volumes.
	afterSnapshot func() error
	// scanUploads, if set, is the scan of the shard's uploads.
	scanUploads func(visit metadata.VisitFunc) error
	// bucketSizes has each bucket's total from its last complete reply, and requestReport asks for an early one.
	bucketSizes   []usage.BucketSize
	requestReport func()
	// afterReply, if set, is called with the totals of each complete reply.
	afterReply func([]usage.BucketSize)
	// beforeCount, if set, is called by each count of all buckets.
	beforeCount func()
	// isUncounted hides the shard from ReadBucketSizes until the next CountShard, as a handoff does.
	isUncounted bool
	// recount, if set, is the scan of RecountShard.
	recount func()
	process *simulator.Process
	// deferralStart is the last argument of DeferQuotaRefusals, or nil.
	deferralStart *time.Duration
}

func runFakeCluster(t *testing.T, options Options, scenario func(*fakeCluster)) {
	simulation := simulator.GetDefaultOptions()
	simulation.TimeLimit = 24 * time.Hour
	require.NoError(t, simulator.Run(1, simulation, func(s *simulator.Simulator) {
		c := &fakeCluster{Simulator: s, t: t, volumes: map[clustermap.VolumeID][]byte{}, current: &clustermap.Map{
			Version: 1, Controller: 1, NextVolumeID: 2, NextBucketID: testBucket + 1,
			Volumes: clustermap.NewVolumeList(clustermap.Volume{ID: 1}),
			Buckets: []clustermap.Bucket{{ID: testBucket}},
			// One process answers for two hosts, since relocation needs space on two.
			StorageServers: []clustermap.StorageServer{{Node: clustermap.Node{Name: "storage", Address: "storage"}}, {Node: clustermap.Node{Name: "storage", Address: "storage", Host: "second"}}},
		}}
		storage := s.StartProcess("storage")
		storagerpc.GetStatus.Handle(storage.GetEndpoint(), c.getStorageStatus)
		for index := range c.owners {
			name, incarnation := fmt.Sprint("metadata-", index), clustermap.IncarnationID(index+1)
			c.current.Members = append(c.current.Members, clustermap.Member{Node: clustermap.Node{Name: name, Address: name}, Incarnation: incarnation})
			c.current.Shards = append(c.current.Shards, clustermap.Shard{Owner: incarnation, Epoch: 1})
		}
		for index, member := range c.current.Members {
			process := s.StartProcess(member.Name)
			owner := &fakeOwner{
				watcher:         clustermaptest.NewWatcher(process, c.current),
				status:          metadata.ShardStatus{ID: clustermap.ShardID(index), Epoch: 1},
				entries:         map[string]metadatarpc.Entry{},
				getRequestCount: func() uint64 { return 0 },
				countWeight:     1,
				process:         process,
			}
			c.owners[index], owner.collector = owner, Start(context.Background(), Dependencies{
				Endpoint: process.GetEndpoint(), Watcher: owner.watcher, Owner: owner, Backend: backendtest.NewMemory(), Data: c, Submit: c.Submit,
				Name: member.Name, Logger: slog.New(slog.DiscardHandler),
			}, options)
		}
		storage.Go(func() {
			for {
				storage.Sleep(time.Second)
				c.changeMap(func(draft *clustermap.Map) { draft.ClusterTime += 1000 })
			}
		})
		scenario(c)
		c.verifyObjects()
	}))
}

func (c *fakeCluster) getStorageStatus(*storagerpc.StatusRequest) (*storagerpc.Status, error) {
	status := &storagerpc.Status{FreeBytes: 1 << 30}
	for volume := range c.current.Volumes.IterateVolumes() {
		status.Volumes = append(status.Volumes, storagerpc.VolumeStatus{ID: volume.ID, UsedBytes: int64(len(c.volumes[volume.ID]))})
	}
	return status, nil
}

func (c *fakeCluster) Submit(transition func(*clustermap.Draft)) (*clustermap.Map, error) {
	c.changeMap(func(next *clustermap.Map) {
		draft := clustermap.NewDraft(c.current)
		transition(draft)
		*next = draft.Map
	})
	return c.current, nil
}

// changeMap publishes the next map, in which the last volume is open.
func (c *fakeCluster) changeMap(change func(draft *clustermap.Map)) {
	draft := *c.current
	draft.Version++
	draft.Buckets, draft.Shards = slices.Clone(draft.Buckets), slices.Clone(draft.Shards)
	change(&draft)
	if volumes := draft.Volumes.ListVolumes(); len(volumes) == 0 || volumes[len(volumes)-1].State != clustermap.VolumeOpen {
		draft.Volumes = draft.Volumes.PutVolume(clustermap.Volume{ID: draft.NextVolumeID, StateSince: draft.ClusterTime})
		draft.NextVolumeID++
	}
	c.current = &draft
	for _, owner := range c.owners {
		if !owner.isMapStale && (c.isDeliveryHeld == nil || !c.isDeliveryHeld()) {
			owner.watcher.SetMap(c.current)
		}
		for _, entry := range owner.entries {
			for _, piece := range entry.Object.Pieces {
				if draft.FindVolume(piece.Volume) == nil {
					c.t.Errorf("R19 violation: key %q points into removed volume %d", entry.Key, piece.Volume)
				}
			}
		}
	}
}

func (c *fakeCluster) getOpenVolume() clustermap.VolumeID { return c.current.NextVolumeID - 1 }

func (c *fakeCluster) sealOpenVolume() clustermap.VolumeID {
	id := c.getOpenVolume()
	c.changeMap(func(draft *clustermap.Map) {
		clustermaptest.EditVolume(draft, id, func(volume *clustermap.Volume) {
			volume.State, volume.ChangedAt, volume.StateSince = clustermap.VolumeSealed, draft.Version, draft.ClusterTime
		})
	})
	return id
}

func (c *fakeCluster) Open(pieces []object.Piece, _, _ int64) (io.ReadCloser, error) {
	if c.beforeOpen != nil {
		c.beforeOpen()
	}
	piece := pieces[0]
	if piece == c.unreadable {
		return nil, errUnreadable
	}
	return io.NopCloser(bytes.NewReader(c.volumes[piece.Volume][piece.Offset:][:piece.Length])), nil
}

func (c *fakeCluster) Write(body io.Reader, size int64, _ clustermap.VolumeClass) ([]object.Piece, error) {
	data, err := io.ReadAll(body)
	piece := object.Piece{Volume: c.getOpenVolume(), Offset: int64(len(c.volumes[c.getOpenVolume()])), Length: size}
	c.volumes[piece.Volume] = append(c.volumes[piece.Volume], data...)
	return []object.Piece{piece}, err
}

func getBody(key string) []byte { return bytes.Repeat([]byte(key), objectBytes)[:objectBytes] }

// uploadBody stores the body of key, and returns an entry that is not committed yet.
func (c *fakeCluster) uploadBody(key string) metadatarpc.Entry {
	pieces, err := c.Write(bytes.NewReader(getBody(key)), objectBytes, clustermap.ClassStable)
	require.NoError(c.t, err)
	return metadatarpc.Entry{Bucket: testBucket, Key: key, Object: object.Object{WrittenAt: c.current.ClusterTime, Pieces: pieces}}
}

// fillVolume uploads 100 bodies to the open volume, and commits liveCount of them.
func (c *fakeCluster) fillVolume(liveCount int) clustermap.VolumeID {
	for number := range 100 {
		if entry := c.uploadBody(fmt.Sprintf("%d/%d", c.getOpenVolume(), number)); number < liveCount {
			c.owners[number%len(c.owners)].putEntry(entry)
		}
	}
	return c.getOpenVolume()
}

func (c *fakeCluster) fillSealedVolume(liveCount int) clustermap.VolumeID {
	c.fillVolume(liveCount)
	return c.sealOpenVolume()
}

func (c *fakeCluster) verifyObjects() {
	for _, owner := range c.owners {
		for _, entry := range owner.entries {
			for _, piece := range entry.Object.Pieces {
				require.Equal(c.t, getBody(entry.Key), c.volumes[piece.Volume][piece.Offset:][:piece.Length])
			}
		}
	}
}

// waitForState returns before any owner has a map with the expected state.
func (c *fakeCluster) waitForState(id clustermap.VolumeID, expected clustermap.VolumeState) {
	c.isDeliveryHeld = func() bool { return c.current.FindVolume(id).State == expected }
	require.True(c.t, c.WaitUntil(5*time.Minute, c.isDeliveryHeld))
	c.isDeliveryHeld = nil
}

func (c *fakeCluster) waitForRemoval(id clustermap.VolumeID) {
	require.True(c.t, c.WaitUntil(5*time.Minute, func() bool { return c.current.FindVolume(id) == nil }), "volume %d", id)
}

// requireLastingState requires that the volume has the expected state after many rounds.
func (c *fakeCluster) requireLastingState(id clustermap.VolumeID, expected clustermap.VolumeState) {
	c.Sleep(5 * time.Minute)
	require.NotNil(c.t, c.current.FindVolume(id))
	require.Equal(c.t, expected, c.current.FindVolume(id).State)
}

func (o *fakeOwner) putEntry(entry metadatarpc.Entry) { o.entries[entry.Key] = entry }

func (o *fakeOwner) ListShards() []metadata.ShardStatus { return []metadata.ShardStatus{o.status} }

func (o *fakeOwner) GetRequestCount() uint64 { return o.getRequestCount() }

func (o *fakeOwner) CountShard(clustermap.ShardID, metadata.PauseFunc) error {
	o.isUncounted = false
	return nil
}

func (o *fakeOwner) RecountShard(clustermap.ShardID, metadata.PauseFunc) error {
	if o.recount != nil {
		o.recount()
	}
	return nil
}

func (o *fakeOwner) SetQuotaListener(listener func()) { o.requestReport = listener }

func (*fakeOwner) SetHitListener(metadata.HitListener) {}

func (*fakeOwner) FinishEvacuation(metadata.Evacuation) {}

func (o *fakeOwner) ExchangeBucketSizes(_ map[clustermap.ShardID]bool, exchange func() ([]usage.BucketSize, bool)) {
	if sizes, isComplete := exchange(); isComplete {
		if o.afterReply != nil {
			o.afterReply(sizes)
		}
		o.bucketSizes = usage.ReplaceSizes(o.bucketSizes, sizes)
	}
}

func (o *fakeOwner) ScanUploads(_ clustermap.ShardID, _ func(clustermap.BucketID) bool, _ metadata.PauseFunc, visit metadata.VisitFunc) error {
	if o.scanUploads == nil {
		return nil
	}
	return o.scanUploads(visit)
}

func (*fakeOwner) ScanUploadActivity(
	clustermap.ShardID, func(clustermap.BucketID) bool, metadata.PauseFunc, func(*metadatarpc.Entry, metadata.UploadActivity) error,
) error {
	return nil
}

func (*fakeOwner) GetBucketSizes() []usage.BucketSize { return nil }

func (o *fakeOwner) DeferQuotaRefusals(start time.Duration) { o.deferralStart = &start }

func (o *fakeOwner) isRefusalDeferred() bool {
	return o.deferralStart != nil && *o.deferralStart <= o.process.Now()
}

func (*fakeOwner) DeleteLost(*metadatarpc.Entry, object.Piece) error { return nil }

func (*fakeOwner) Expire(*metadatarpc.Entry) error { return nil }

func (o *fakeOwner) ReadBucketUsage(read func(*metadata.ShardUsage)) {
	if o.beforeCount != nil {
		o.beforeCount()
	}
	read(o.getUsage())
}

func (o *fakeOwner) ReadBucketSizes(isPartial bool, read func(metadata.ShardStatus, []usage.BucketSize)) {
	if o.beforeCount != nil && !isPartial {
		o.beforeCount()
	}
	if shard := o.getUsage(); !o.isUncounted {
		read(o.status, []usage.BucketSize{shard.Table.GetBucketSize(shard.Map, testBucket)})
	}
}

func (o *fakeOwner) getUsage() *metadata.ShardUsage {
	current, table := o.watcher.GetMap(), &usage.Table{}
	for _, entry := range o.entries {
		table.AddFootprint(current, []byte(entry.Key), &usage.Footprint{Bucket: entry.Bucket, Size: objectBytes, WrittenAt: entry.Object.WrittenAt, Pieces: entry.Object.Pieces}, o.countWeight)
	}
	return &metadata.ShardUsage{ShardStatus: o.status, Map: current, Table: table, CountedVersion: current.Version}
}

func (o *fakeOwner) ReadVolumeUsage(read func(*metadata.ShardUsage)) error {
	o.ReadBucketUsage(read)
	if o.afterSnapshot != nil {
		return o.afterSnapshot()
	}
	return nil
}

func (o *fakeOwner) ScanCondemned(_ clustermap.ShardID, condemned []clustermap.VolumeID, pause metadata.PauseFunc, visit metadata.VisitFunc) (metadata.Evacuation, error) {
	snapshot, evacuation := maps.Clone(o.entries), metadata.Evacuation{ShardStatus: o.status, Volumes: slices.Clone(condemned)}
	for _, key := range slices.Sorted(maps.Keys(snapshot)) {
		if err := visit(new(snapshot[key])); err != nil {
			return metadata.Evacuation{}, err
		}
	}
	return evacuation, pause(len(snapshot))
}

func (o *fakeOwner) ReadEntry(bucket clustermap.BucketID, key string) (*metadatarpc.Entry, error) {
	entry, isFound := o.entries[key]
	if cutoff, _ := clustermap.GetCutoff(o.watcher.GetMap(), bucket, key); !isFound || entry.Object.WrittenAt < cutoff {
		return nil, metadata.ErrEntryChanged
	}
	return &entry, nil
}

func (o *fakeOwner) Relocate(entry *metadatarpc.Entry, moves ...metadata.PieceMove) error {
	current := o.entries[entry.Key]
	if o.relocationCount++; o.relocationError != nil {
		return o.relocationError
	}
	current.Object.Pieces = slices.Clone(current.Object.Pieces)
	for _, move := range moves {
		index := slices.Index(current.Object.Pieces, move.Old)
		if index < 0 {
			return metadata.ErrEntryChanged
		}
		current.Object.Pieces = slices.Replace(current.Object.Pieces, index, index+1, move.Replacement...)
	}
	o.putEntry(current)
	return nil
}
