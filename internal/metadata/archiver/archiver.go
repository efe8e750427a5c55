// Package archiver keeps the archive of an online backup up to date. docs/protocols/backup.md has its rules.
//
// The planner coordinates rounds. In each, all owners take one cut (R48), and every owner ships the changes of its own shards, with their
// bodies (R50). The coordinator then stores the round's head, commits it in the map (R49), and publishes it as a restore point.
//
// Nothing here runs on an event loop, and no request waits for the archive.
package archiver

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"tenure/internal/archive"
	"tenure/internal/archive/store"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
	"tenure/internal/storage/extent"
)

// Options holds the tunables of a backup.
type Options struct {
	// The hold of a cut has MinHoldTimeout at first. That doubles after each failed attempt, up to MaxHoldTimeout.
	MinHoldTimeout, MaxHoldTimeout time.Duration
	// MaxRoundInterval is the longest time between rounds, so that the journals last through a long interval.
	MaxRoundInterval time.Duration
	// ScanDuration is the time after which a round starts no further scan. The next one continues with the remaining shards.
	ScanDuration time.Duration
	// MaxPinDuration limits the time for which one round keeps collection from deleting a volume.
	MaxPinDuration time.Duration
	// StoreTimeout limits one call of the archive.
	StoreTimeout time.Duration
	// FileBytes, BlockBytes and BatchBytes are the sizes of a file, of a block, and of the bodies that are read together.
	FileBytes, BlockBytes, BatchBytes int
	// PaceStepBytes is the size of the bodies that a round ships between two pauses. A larger step delays more requests, and a smaller one costs more calls.
	PaceStepBytes int64
}

// GetDefaultOptions returns the options for production use.
func GetDefaultOptions() Options {
	return Options{
		MinHoldTimeout: 100 * time.Millisecond, MaxHoldTimeout: 400 * time.Millisecond,
		MaxRoundInterval: 5 * time.Minute, ScanDuration: 2 * time.Minute, MaxPinDuration: 15 * time.Minute, StoreTimeout: 3 * time.Minute,
		FileBytes: 16 << 20, BlockBytes: archive.DefaultBlockBytes, BatchBytes: 4 << 20, PaceStepBytes: 512 << 10,
	}
}

// Access is what a process needs from its configuration to write to an archive.
type Access struct {
	// ClusterID and SecretCheck are those of an archive.Header.
	ClusterID   string
	SecretCheck []byte
	// OpenStore is store.Open for the location in settings, or store.Create if creates is set.
	OpenStore func(settings *clustermap.BackupSettings, creates bool) (store.Store, error)
}

// IsBackupRunning reports whether current, which may be nil, has a backup of this cluster, and not of one that it was restored from.
func (a *Access) IsBackupRunning(current *clustermap.Map) bool {
	return current.IsBackupRunning() && current.Backup.Settings.ClusterID == a.ClusterID
}

// Dependencies is an Archiver's access to the outside.
type Dependencies struct {
	Access
	Endpoint rpc.Endpoint
	Watcher  clustermap.Watcher
	Owner    *metadata.Server
	Data     *extent.Client
	// SubmitProgress is that of the controller.
	SubmitProgress func(base *clustermap.Backup, next clustermap.BackupProgress) (version clustermap.Version, isApplied bool, err error)
	// Name is the metadata server's node name.
	Name   string
	Logger *slog.Logger
}

// Statistics is a snapshot of an Archiver's counters.
type Statistics struct {
	// ShippedBytes is the size of the files that the server has stored, and ScanCount the number of shards that it has scanned for them.
	ShippedBytes, ScanCount int64
}

// environment is what the components of one Archiver share.
type environment struct {
	Dependencies
	ctx                     context.Context
	options                 Options
	openedStore             atomic.Pointer[boundedStore]
	shippedBytes, scanCount atomic.Int64
	// deletionLock is held from the confirmation of a deletion until its end.
	deletionLock *sched.Semaphore
}

// Archiver is the backup service of one metadata server.
type Archiver struct{ participant *participant }

// Start registers the methods, and works in the background until ctx is canceled.
func Start(ctx context.Context, dependencies Dependencies, options Options) *Archiver {
	shared := &environment{Dependencies: dependencies, ctx: ctx, options: options, deletionLock: sched.NewSemaphore(dependencies.Endpoint.Runtime, 1)}
	probeArchive.Handle(dependencies.Endpoint, shared.handleProbe)
	waitForDeletions.Handle(dependencies.Endpoint, shared.handleDeletionWait)
	serveShardClaims(dependencies.Endpoint)
	startCoordinator(shared)
	return &Archiver{startParticipant(shared)}
}

// IsPinned reports whether the server has yet to ship a body from a volume.
func (a *Archiver) IsPinned(id clustermap.VolumeID) bool { return a.participant.isPinned(id) }

// GetStatistics returns the current counters.
func (a *Archiver) GetStatistics() Statistics {
	return Statistics{ShippedBytes: a.participant.shippedBytes.Load(), ScanCount: a.participant.scanCount.Load()}
}

func (e *environment) getClusterVersion() uint32 {
	return uint32(max(e.Endpoint.GetClusterVersion().GetActive(), e.Watcher.GetMap().ClusterVersion))
}
