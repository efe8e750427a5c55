package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/identity"
	"tenure/internal/controller/controllerrpc"
)

// versionRecordInterval is the number of maps between two writes of identity.Disk.MapVersion: about 10 s in an idle cluster.
const versionRecordInterval = 5

// ErrSuperseded means that another process has taken this storage server's name.
var ErrSuperseded = errors.New("this process is superseded")

// StorageProcess describes one run of a storage server.
type StorageProcess struct {
	Node   clustermap.Node
	BootID clustermap.BootID
	Disk   identity.Store
	// Exit ends the process. It does not block.
	Exit func(reason error)
}

// StorageRegistration keeps one storage process listed in the map (R23).
type StorageRegistration struct {
	process StorageProcess
	random  func() uint64
	// initialDisk is what the disk recorded when the process started.
	initialDisk identity.Disk
	// wasListed is set once a map has listed the process. It never claims the name from another process afterwards.
	wasListed atomic.Bool
	lastError atomic.Pointer[error]
}

// StartStorageRegistration claims the name of process, and sends heartbeats until ctx is canceled.
func (c *Client) StartStorageRegistration(ctx context.Context, process StorageProcess) *StorageRegistration {
	r := &StorageRegistration{process: process, random: c.runtime.Random, initialDisk: process.Disk.GetDisk()}
	c.watcher.Subscribe(func() { r.observeMap(c.watcher.GetMap()) })
	c.startHeartbeats(ctx, heartbeatSource{
		getInterval: controllerrpc.GetStorageHeartbeatInterval, buildRequest: r.buildRequest,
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

// updateDisk gives an empty or rolled-back disk a new ID, to which no volume is assigned (R23), and records the map's version (R24).
func (r *StorageRegistration) updateDisk(current *clustermap.Map) error {
	store, listed, wasListed := r.process.Disk, current.FindStorageServer(r.process.Node.Name), r.wasListed.Load()
	disk := store.GetDisk()
	if disk.Joined && disk.CreationID != current.CreationID {
		return nil // The controller rejects the disk, which stays unchanged.
	}
	isRolledBack := listed != nil && listed.BootID != r.process.BootID && listed.DiskID == disk.ID &&
		r.initialDisk.Joined && r.initialDisk.ID == disk.ID && r.initialDisk.MapVersion < listed.DiskVersion
	if !disk.Joined || isRolledBack && !wasListed {
		if err := identity.Join(store, current.CreationID, r.random()); err != nil {
			return err
		}
		disk = store.GetDisk()
	}
	next := disk
	next.Registered = disk.Registered || wasListed
	// Only a registration lowers the version: on a rolled-back backend, it shows that an operator has accepted the loss.
	if !wasListed && current.Version > disk.MapVersion && disk.MapVersion <= r.initialDisk.MapVersion ||
		wasListed && (current.Version < disk.MapVersion || current.Version >= disk.MapVersion+versionRecordInterval) {
		next.MapVersion = current.Version
	}
	if next != disk {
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
		BootID: r.process.BootID, PreviousBootID: r.process.BootID,
	}
	if listed := current.FindStorageServer(claim.Node.Name); listed != nil && !r.wasListed.Load() {
		claim.PreviousBootID = listed.BootID
	}
	return controllerrpc.Request{Storage: claim}, nil
}
