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
	// wasListed is set once a map has listed the process. It never claims the name from another process afterwards.
	wasListed atomic.Bool
	lastError atomic.Pointer[error]
}

// StartStorageRegistration claims the name of process, and sends heartbeats until ctx is canceled.
func (c *Client) StartStorageRegistration(ctx context.Context, process StorageProcess) *StorageRegistration {
	r := &StorageRegistration{process: process, random: c.runtime.Random}
	c.watcher.Subscribe(func() { r.observeMap(c.watcher.GetMap()) })
	c.startHeartbeats(ctx, heartbeatSource{
		interval: c.options.StorageHeartbeatInterval, buildRequest: r.buildRequest,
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

func (r *StorageRegistration) buildRequest(current *clustermap.Map) (controllerrpc.Request, error) {
	store := r.process.Disk
	var err error
	if disk := store.GetDisk(); !disk.Joined {
		err = identity.Join(store, current.CreationID, r.random())
	} else if !disk.Registered && r.wasListed.Load() {
		disk.Registered = true
		err = store.SaveDisk(disk)
	}
	if err != nil {
		return controllerrpc.Request{}, fmt.Errorf("save the identity of the disk: %w", err)
	}
	disk := store.GetDisk()
	claim := &controllerrpc.StorageRegistration{
		Node: r.process.Node, CreationID: disk.CreationID, DiskID: disk.ID, WasRegistered: disk.Registered,
		BootID: r.process.BootID, PreviousBootID: r.process.BootID,
	}
	if listed := current.FindStorageServer(claim.Node.Name); listed != nil && !r.wasListed.Load() {
		claim.PreviousBootID = listed.BootID
	}
	return controllerrpc.Request{Storage: claim}, nil
}
