package archiverestore

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tenure/internal/archive"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/identity"
	"tenure/internal/cluster/mapstore"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/metadata/archiver"
	"tenure/internal/node/admin"
	"tenure/internal/node/config"
	"tenure/internal/object"
	"tenure/internal/platform/clusterversion"
	"tenure/internal/platform/rpc"
)

const (
	// clusterShardConcurrency is the number of shards that one command restores at a time.
	clusterShardConcurrency = 16
	controllerTimeout       = 5 * time.Second
	// After volumeTimeout, a restore begins without the storage servers that are missing.
	volumeTimeout      = 20 * time.Second
	volumePollInterval = 50 * time.Millisecond
	// claimDuration is the time for which a command that was killed keeps its shards from the others.
	claimDuration        = 15 * time.Second
	claimRenewalInterval = 2 * time.Second
	claimPollInterval    = 250 * time.Millisecond
	restorePointFormat   = "%016x/%d"
)

// ErrDamagedBody marks the damage that ClusterRestore.AcceptsDamage accepts.
var ErrDamagedBody = errors.New("a body is damaged")

var errOtherCluster = errors.New("a restore needs empty data directories, and replaces 'tenure create'")

// ClusterRestore fills a new cluster from a restore point (R51). The cluster's map records the shards that are done,
// so a repetition continues with the others, and commands on several machines share the work.
type ClusterRestore struct {
	// Point is set by Begin.
	Point *archive.Point
	// AcceptsDamage restores an object or a part whose body is damaged as a lost one, whose reads fail. Damaged entries
	// still fail the restore: their keys are unknown, and would be absent or have an earlier version.
	AcceptsDamage bool
	// ReportLost receives each object or part that is restored without its bytes. Calls may overlap.
	ReportLost func(bucket, key string, cause error)
	// ObjectCount counts the objects and parts that this command has stored, and BodyBytes their size.
	ObjectCount, BodyBytes atomic.Int64

	client *admin.Client
	source *Source
	pin    *pointPin
	// claimant identifies this command in its claims of shards.
	claimant uint64
}

// NewClusterRestore returns a restore from source into the cluster of client, whose nodes run.
func NewClusterRestore(client *admin.Client, source *Source) *ClusterRestore {
	return &ClusterRestore{client: client, source: source, claimant: rand.Uint64()}
}

// CheckSettings returns an error unless a cluster with settings can be restored from point.
func (s *Source) CheckSettings(settings *config.Config, point *archive.Point) error {
	const restartAdvice = "on every host, and restart the nodes on empty directories"
	if err := s.CheckSecret(settings.Cluster.Secret); err != nil {
		return fmt.Errorf("%w; set it %s", err, restartAdvice)
	}
	if settings.Cluster.ID == s.Header.ClusterID {
		return fmt.Errorf("cluster.id is %q, like that of the archived cluster, whose nodes could then join; set a new one %s", s.Header.ClusterID, restartAdvice)
	}
	if settings.Cluster.ShardCount != len(point.Shards) {
		return fmt.Errorf("cluster.shard_count is %d, and the archive has %d shards; set that %s", settings.Cluster.ShardCount, len(point.Shards), restartAdvice)
	}
	return nil
}

func (r *ClusterRestore) listBackendServers() (peers []rpc.Peer) {
	for _, node := range r.client.Settings.GetNodes(config.RoleBackend) {
		peers = append(peers, node.GetPeer())
	}
	return peers
}

// Begin makes one attempt to create the cluster as a restore of the newest point that is not after moment, or finds the restore that has begun.
// A zero moment selects the point of that restore, or else the newest. See IsStarting.
func (r *ClusterRestore) Begin(moment time.Time) error {
	begun, err := identity.ReadRestorePoint(r.client.Endpoint, r.listBackendServers())
	isNew, selectPoint := err != nil, r.source.SelectPoint
	if !isNew {
		selectPoint = r.source.FindPoint
	}
	id, err := selectPoint(moment)
	if err == nil && !isNew {
		id, err = r.findBegunPoint(begun, id, moment.IsZero())
	}
	if err != nil {
		return err
	}
	if r.Point == nil || r.Point.GetID() != id {
		if r.Point, err = r.source.ReadPoint(id); err != nil {
			return err
		}
	}
	if err := r.source.CheckSettings(r.client.Settings, r.Point); err != nil {
		return err
	}
	if r.pin == nil || r.pin.id != id {
		if r.pin, err = r.source.pinPoint(id, r.client.Settings.Cluster.ID); err != nil {
			return err
		}
	}
	if isNew {
		err = identity.RequestRestore(r.client.Endpoint, r.listBackendServers(), fmt.Sprintf(restorePointFormat, r.source.Header.ID, id.Round))
	}
	if err == nil {
		err = r.commitFirstMap()
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errStarting, err)
	}
	return nil
}

// errStarting marks the errors of Begin that are worth another attempt.
var errStarting = errors.New("the nodes are not ready for the restore")

// IsStarting reports whether an error of Begin may end once more nodes run.
func IsStarting(err error) bool { return errors.Is(err, errStarting) }

// findBegunPoint returns the point that begun, the result of identity.ReadRestorePoint, names. Unless acceptsAny is set, that must be selected.
func (r *ClusterRestore) findBegunPoint(begun string, selected archive.PointID, acceptsAny bool) (archive.PointID, error) {
	var archiveID uint64
	var round clustermap.Version
	if _, err := fmt.Sscanf(begun, restorePointFormat, &archiveID, &round); err != nil {
		return selected, fmt.Errorf("the cluster already exists; %w. To restore objects into it, run 'tenure backup restore'", errOtherCluster)
	} else if archiveID != r.source.Header.ID {
		return selected, fmt.Errorf("the cluster was restored from another archive than %s; %w", r.source.URL, errOtherCluster)
	}
	isBegun := func(id archive.PointID) bool { return id.Round == round }
	if !slices.ContainsFunc(r.source.Points, isBegun) { // Another command may have listed the archive later.
		points, err := archive.ListPoints(r.source.Store)
		if err != nil {
			return selected, err
		}
		r.source.Points = points
	}
	index := slices.IndexFunc(r.source.Points, isBegun)
	switch {
	case index < 0:
		return selected, fmt.Errorf("the restore point from which the cluster was begun has expired; %w", errOtherCluster)
	case !acceptsAny && r.source.Points[index] != selected:
		return selected, fmt.Errorf("the cluster was begun from the restore point %s, and --at selects %s; omit --at to continue, or empty the data directories",
			FormatPointTime(r.source.Points[index]), FormatPointTime(selected))
	}
	return r.source.Points[index], nil
}

// commitFirstMap is an election like any other (R12), so concurrent and interrupted attempts agree on one map. That map names no controller.
func (r *ClusterRestore) commitFirstMap() error {
	runtime := r.client.Endpoint.Runtime
	if _, err := r.client.Watcher.Refresh(); !errors.Is(err, mapstore.ErrNoMap) {
		return err
	}
	writer, err := mapstore.Elect(runtime, r.client.Backend, clustermap.IncarnationID(max(1, runtime.Random())), nil)
	if err != nil {
		return err
	}
	next := clustermap.NewRestoredMap(&r.Point.Map, clustermap.CreationID(max(1, runtime.Random())))
	if next.ClusterVersion = clusterversion.GetSupported().Max; writer.GetBase().Version > 0 {
		next = &clustermap.NewDraft(writer.GetBase()).Map
		next.Controller = 0
	}
	if err := r.client.Endpoint.GetClusterVersion().Activate(next.ClusterVersion); err != nil { // R45
		return err
	}
	if err := writer.Commit(next); err != nil {
		return err
	}
	_, err = r.client.Watcher.Refresh()
	return err
}

// CountRemainingShards follows Begin.
func (r *ClusterRestore) CountRemainingShards() int {
	return r.client.Watcher.GetMap().CountUnrestoredShards()
}

// Run follows Begin, and returns once every shard is restored.
func (r *ClusterRestore) Run(ctx context.Context) error {
	return r.pin.runRead(func() error { return r.restoreShards(ctx) })
}

func (r *ClusterRestore) restoreShards(ctx context.Context) error {
	r.waitForVolumes(ctx)
	// A shard that another command has claimed returns here if that command ends.
	for ; ; time.Sleep(claimPollInterval) {
		if err := r.restoreUnclaimedShards(ctx); err != nil || r.CountRemainingShards() == 0 {
			return err
		}
		r.client.Watcher.RequestRefresh()
	}
}

func (r *ClusterRestore) restoreUnclaimedShards(ctx context.Context) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(clusterShardConcurrency)
	for _, index := range rand.Perm(len(r.Point.Shards)) { // Concurrent commands then rarely ask for the same shard.
		group.Go(func() error {
			if err := r.restoreShard(groupCtx, clustermap.ShardID(index)); err != nil {
				return fmt.Errorf("restore shard %d: %w", index, r.source.explainError(r.Point.GetID(), err))
			}
			return nil
		})
	}
	return group.Wait()
}

// waitForVolumes gives all storage servers time to register. The first two would otherwise get the first bodies, and those only two copies.
func (r *ClusterRestore) waitForVolumes(ctx context.Context) {
	for deadline := time.Now().Add(volumeTimeout); time.Now().Before(deadline) && ctx.Err() == nil; time.Sleep(volumePollInterval) {
		current := r.client.Watcher.GetMap()
		if current.CountUnrestoredShards() == 0 || hasOpenVolumes(current, r.client.Settings.GetNodes(config.RoleStorage)) {
			return
		}
		r.client.Watcher.RequestRefresh()
	}
}

// hasOpenVolumes reports whether each of servers has, for each class in use, an open volume with all the replicas that their hosts allow.
func hasOpenVolumes(current *clustermap.Map, servers []config.Node) bool {
	hosts := map[string]bool{}
	for _, server := range servers {
		hosts[server.Host] = true
	}
	hasVolume := map[string][clustermap.ClassCount]bool{}
	for volume := range current.Volumes.IterateVolumes(clustermap.VolumeOpen) {
		for _, replica := range volume.Replicas {
			classes := hasVolume[replica.Server]
			classes[volume.Class] = classes[volume.Class] || len(volume.Replicas) >= min(volume.Class.GetCopyCount(), len(hosts))
			hasVolume[replica.Server] = classes
		}
	}
	usedClasses := current.ListUsedClasses()
	return len(current.Buckets) == 0 || !slices.ContainsFunc(servers, func(server config.Node) bool { return hasVolume[server.Name] != usedClasses })
}

func (r *ClusterRestore) isRestored(id clustermap.ShardID) bool {
	return r.client.Watcher.GetMap().Shards[id].Source.Kind != clustermap.SourceArchive
}

// callController makes one attempt of call, and then lets the next one see a newer map.
func (r *ClusterRestore) callController(call func(controller rpc.Peer) error) error {
	latest := r.client.Watcher.GetMap()
	defer r.client.Watcher.RequestRefresh()
	controller := latest.FindMember(latest.Controller)
	if controller == nil {
		return fmt.Errorf("%w: no controller is elected; start the metadata servers", object.ErrUnavailable)
	}
	if err := call(controller.GetPeer()); err != nil {
		return fmt.Errorf("call the controller %s: %w", controller.Name, err)
	}
	return nil
}

func (r *ClusterRestore) claimShard(id clustermap.ShardID, duration time.Duration) (isGranted bool, err error) {
	err = r.callController(func(controller rpc.Peer) (err error) {
		isGranted, err = archiver.ClaimShard(r.client.Endpoint, controller, id, r.claimant, duration)
		return err
	})
	return isGranted, err
}

// restoreShard does nothing if the shard is restored, or another command has claimed it.
func (r *ClusterRestore) restoreShard(ctx context.Context, id clustermap.ShardID) error {
	isGranted := false
	err := retryWhile(ctx, isAnyError, func() (err error) {
		if !r.isRestored(id) {
			isGranted, err = r.claimShard(id, claimDuration)
		}
		return err
	})
	if !isGranted {
		return err
	}
	stopRenewals := startPeriodically(claimRenewalInterval, func() { _, _ = r.claimShard(id, claimDuration) })
	err = r.restoreClaimedShard(ctx, id)
	// After a success the claim stays, since another command's map may still show the shard as unrestored.
	if stopRenewals(); err != nil {
		_, _ = r.claimShard(id, 0)
	}
	return err
}

func (r *ClusterRestore) restoreClaimedShard(ctx context.Context, id clustermap.ShardID) error {
	current := r.client.Watcher.GetMap()
	if current.Shards[id].Source.Kind != clustermap.SourceArchive {
		return nil
	}
	manifest, err := r.copyShard(ctx, current, id)
	if r.isRestored(id) {
		return nil
	} else if err != nil {
		return err
	}
	restored := &controllerrpc.RestoredShard{Creation: current.CreationID, Shard: id, Manifest: manifest}
	return retryWhile(ctx, isAnyError, func() error {
		return r.callController(func(controller rpc.Peer) error {
			reply, err := controllerrpc.RestoreShard.Call(r.client.Endpoint, controller, controllerTimeout, restored)
			if err != nil {
				return err
			}
			if r.client.Watcher.WaitForVersion(reply.MapVersion, controllerTimeout); !r.isRestored(id) {
				return fmt.Errorf("%w: read map version %d", object.ErrUnavailable, reply.MapVersion)
			}
			return nil
		})
	})
}
