package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/identity"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/platform/sched"
	"tenure/internal/storage/storagerpc"
)

// versionRecordInterval is the number of maps after which a disk records its position, even if no term, volume or bucket is new: about 10 s in an idle cluster.
const versionRecordInterval = 5

const (
	// minRecordInterval separates two records of a registered disk's position, each of which is synced.
	minRecordInterval = 2 * time.Second
	// minHeartbeatInterval lets the changes of a busy server share a heartbeat.
	minHeartbeatInterval = 20 * time.Millisecond
)

// ErrSuperseded means that another process has taken this storage server's name.
var ErrSuperseded = errors.New("this process is superseded")

// StatusSource is the part of a *storage.Server that its registration reads.
type StatusSource interface {
	GetStatus(allVolumes bool) storagerpc.Status
	WaitForStatusChange(timeout time.Duration)
	MayHoldReplicas() bool
}

// StorageProcess describes one run of a storage server.
type StorageProcess struct {
	Node   clustermap.Node
	BootID clustermap.BootID
	Disk   identity.Store
	Server StatusSource
	// Exit ends the process. It does not block.
	Exit func(reason error)
}

// StorageRegistration keeps one storage process listed in the map (R23).
type StorageRegistration struct {
	process StorageProcess
	runtime sched.Runtime
	// initialDisk is what the disk recorded when the process started.
	initialDisk identity.Disk
	// wasListed is set once a map has listed the process. It never claims the name from another process afterwards.
	wasListed atomic.Bool
	lastError atomic.Pointer[error]
	// Only the heartbeats use these. mayTakeNewID is from the planner's latest reply.
	mayTakeNewID bool
	nextRecordAt time.Duration
}

// StartStorageRegistration claims the name of process, answers controllerrpc.ProbeNode, and sends heartbeats until ctx is canceled.
func (c *Client) StartStorageRegistration(ctx context.Context, process StorageProcess) *StorageRegistration {
	r := &StorageRegistration{process: process, runtime: c.runtime, initialDisk: process.Disk.GetDisk()}
	controllerrpc.ServeArbiter(c.endpoint)
	c.watcher.Subscribe(func() { r.observeMap(c.watcher.GetMap()) })
	c.startHeartbeats(ctx, heartbeatSource{
		buildRequest: r.buildRequest,
		waitForNext: func(interval time.Duration) {
			c.runtime.Sleep(minHeartbeatInterval)
			process.Server.WaitForStatusChange(interval - minHeartbeatInterval)
		},
		receiveReply: func(reply *controllerrpc.Reply) { r.mayTakeNewID = reply.MayTakeNewDiskID },
		exit: func(reason error) {
			// A delayed attempt may have registered the process since the rejected one was decided.
			if latest, err := c.watcher.Refresh(); err == nil && !r.isListed(latest) {
				process.Exit(reason)
			}
		},
		recordResult: func(err error) (settled bool) {
			r.lastError.Store(&err)
			return r.wasListed.Load() && process.Disk.GetDisk().Registered
		},
	})
	return r
}

// GetError returns the error of the latest attempt to register, or nil.
func (r *StorageRegistration) GetError() error {
	if err := r.lastError.Load(); err != nil {
		return *err
	}
	return nil
}

func (r *StorageRegistration) isListed(current *clustermap.Map) bool {
	listed := current.FindStorageServer(r.process.Node.Name)
	return listed != nil && listed.BootID == r.process.BootID
}

func (r *StorageRegistration) observeMap(current *clustermap.Map) {
	switch listed := current.FindStorageServer(r.process.Node.Name); {
	case listed == nil:
	case listed.BootID == r.process.BootID:
		r.wasListed.Store(true)
	case r.wasListed.Load():
		r.process.Exit(fmt.Errorf("%w: the name %q now belongs to another process at %s", ErrSuperseded, listed.Name, listed.Address))
	}
}

// isRolledBack reports whether the disk is older than its last registration, and has not taken a new ID yet.
func (r *StorageRegistration) isRolledBack(current *clustermap.Map) bool {
	disk := r.process.Disk.GetDisk()
	return !r.isListed(current) && !r.wasListed.Load() &&
		r.initialDisk.Joined && r.initialDisk.ID == disk.ID && current.IsDiskRolledBack(r.process.Node.Name, disk.ID, r.initialDisk.MapVersion)
}

// mayDiscardDisk reports whether a rolled-back disk may take a new ID. Every disk of a removed server counts as rolled back.
// One without a replica has nothing that a restore could need, so it waits for other servers no more than an empty one does (R32).
func (r *StorageRegistration) mayDiscardDisk(current *clustermap.Map) bool {
	return r.mayTakeNewID || current.FindStorageServer(r.process.Node.Name) == nil && !r.process.Server.MayHoldReplicas()
}

// updateDisk gives an empty or rolled-back disk a new ID, to which no volume is assigned (R23), and records the map's position (R24, R32).
func (r *StorageRegistration) updateDisk(current *clustermap.Map) error {
	store, isRolledBack, wasListed := r.process.Disk, r.isRolledBack(current), r.wasListed.Load()
	disk := store.GetDisk()
	if disk.Joined && (disk.CreationID != current.CreationID || !current.AdmitsDisk(disk.GetPosition())) || isRolledBack && !r.mayDiscardDisk(current) {
		return nil // The disk stays unchanged while the controller refuses it.
	}
	if !disk.Joined || isRolledBack {
		if err := identity.Join(store, current.CreationID, r.runtime.Random()); err != nil {
			return err
		}
		disk = store.GetDisk()
	}
	next := disk
	next.Registered = disk.Registered || wasListed
	hasNewIDs := current.GetPosition().TermID != disk.TermID || current.NextVolumeID != disk.NextVolumeID || current.NextBucketID != disk.NextBucketID
	if !wasListed && disk.MapVersion <= r.initialDisk.MapVersion || wasListed && (hasNewIDs || current.Version >= disk.MapVersion+versionRecordInterval) {
		next.RecordMap(current)
	}
	if now := r.runtime.Now(); next != disk && (!wasListed || !disk.Registered || now >= r.nextRecordAt) {
		r.nextRecordAt = now + minRecordInterval
		_ = store.SaveDisk(next) // A full or failing disk must still register. The next heartbeat tries again.
	}
	return nil
}

func (r *StorageRegistration) buildRequest(current *clustermap.Map) (controllerrpc.Request, error) {
	if err := r.updateDisk(current); err != nil {
		return controllerrpc.Request{}, fmt.Errorf("save the identity of the disk: %w", err)
	}
	disk := r.process.Disk.GetDisk()
	claim := &controllerrpc.StorageRegistration{
		Node: r.process.Node, CreationID: disk.CreationID, DiskID: disk.ID, DiskVersion: min(disk.MapVersion, current.Version), WasRegistered: disk.Registered,
		BootID: r.process.BootID, PreviousBootID: r.process.BootID, DiskPosition: r.initialDisk.GetPosition(), IsRolledBack: r.isRolledBack(current),
	}
	if r.isListed(current) {
		claim.Status = new(r.process.Server.GetStatus(false))
	}
	if claim.IsRolledBack {
		claim.DiskID, claim.WasRegistered = clustermap.NoDisk, false // The claim is judged as that of the new disk.
	}
	if listed := current.FindStorageServer(claim.Node.Name); listed != nil && !r.wasListed.Load() {
		claim.PreviousBootID = listed.BootID
	}
	return controllerrpc.Request{Storage: claim}, nil
}
