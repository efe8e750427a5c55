// Package extenttest runs storage servers and an extent client in the simulator.
// The test plays the controller, by editing the map.
package extenttest

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/clustermap/clustermaptest"
	"tenure/internal/cluster/identity"
	"tenure/internal/object"
	"tenure/internal/simulation/simulator"
	"tenure/internal/storage"
	"tenure/internal/storage/extent"
	"tenure/internal/storage/record"
	"tenure/internal/storage/storagerpc"
	"tenure/internal/storage/storagetest"
)

// SyncLatency is the virtual duration of a sync.
const SyncLatency = time.Millisecond

// Cluster is one simulated run. Its methods fail the test on an unexpected error.
type Cluster struct {
	*simulator.Simulator
	t testing.TB
	// Maps holds the published map. Each process sees it through a Watcher of its own.
	Maps    *clustermaptest.Watcher
	Servers []*Server
	Gateway *simulator.Process
	Client  *extent.Client
	// Bodies lists every write that Write has completed.
	Bodies []Body

	ServerOptions storage.Options
	watchers      map[string]*clustermaptest.Watcher
}

// Server is a storage server's machine, and its current process.
type Server struct {
	*storage.Server
	Name    string
	Device  *storagetest.Device
	Process *simulator.Process
	// Hook, if set, replaces the default disk latency.
	Hook storagetest.Hook
}

// Body is an acknowledged write.
type Body struct {
	Data   []byte
	Pieces []object.Piece
}

// Run starts serverCount servers and a client without a cache, waits until they are ready, and calls test. No volume exists yet.
func Run(t testing.TB, seed uint64, serverCount int, test func(*Cluster)) {
	t.Helper()
	require.NoError(t, simulator.Run(seed, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
		c := &Cluster{Simulator: s, t: t, Gateway: s.StartProcess("gateway"), watchers: map[string]*clustermaptest.Watcher{}}
		c.ServerOptions = storage.GetDefaultOptions()
		c.ServerOptions.ReserveBytes = 0
		initial := &clustermap.Map{Version: 1, NextVolumeID: 1}
		for index := range serverCount {
			name := fmt.Sprintf("storage-%02d", index)
			c.Servers = append(c.Servers, &Server{Name: name, Device: storagetest.NewDevice(1 << 30)})
			initial.StorageServers = append(initial.StorageServers, clustermap.StorageServer{Node: clustermap.Node{Name: name, Address: name}})
		}
		c.Maps = clustermaptest.NewWatcher(c.Gateway, initial)
		for _, server := range c.Servers {
			c.StartServer(server)
		}
		c.ConfigureClient(func(*extent.Options) {})
		test(c)
	}), "seed=%d", seed)
}

// ConfigureClient replaces Client. The cache is disabled unless configure enables it.
func (c *Cluster) ConfigureClient(configure func(*extent.Options)) {
	options := extent.GetDefaultOptions()
	options.CacheBytes = 0
	configure(&options)
	c.Client = extent.NewClient(c.t.Context(), c.Gateway.GetEndpoint(), c.Maps, options, slog.New(slog.DiscardHandler))
}

// StartServer crashes the server's process if it runs, starts another, and waits until that is ready.
func (c *Cluster) StartServer(server *Server) {
	if server.Process != nil && !server.Process.IsCrashed() {
		server.Process.Crash()
	}
	process := c.StartProcess(server.Name)
	disk := server.Device.Mount(func(operation storagetest.Operation) error {
		if server.Hook != nil {
			return server.Hook(operation)
		}
		if operation == storagetest.OperationSync {
			process.Sleep(SyncLatency)
		}
		return nil
	})
	bootID := clustermap.BootID(process.Random())
	if !server.Device.GetDisk().Joined {
		require.NoError(c.t, identity.Join(server.Device, 0, process.Random()))
	}
	c.PublishMap(func(next *clustermap.Map) {
		next.StorageServers = slices.Clone(next.StorageServers)
		listed := next.FindStorageServer(server.Name)
		listed.DiskID, listed.BootID, listed.FirstVolumeID = server.Device.GetDisk().ID, bootID, next.NextVolumeID
	})
	server.Process, c.watchers[server.Name] = process, clustermaptest.NewWatcher(process, c.Maps.GetMap())
	server.Server = storage.Start(c.t.Context(), storage.Dependencies{
		Endpoint: process.GetEndpoint(), Watcher: c.watchers[server.Name], Disk: disk, Name: server.Name, BootID: bootID, Logger: slog.New(slog.DiscardHandler),
	}, c.ServerOptions)
	c.RequireSoon("the server is ready", func() bool { return server.GetStatus(false).Ready })
}

// RequireSoon waits for predicate for a minute of virtual time.
func (c *Cluster) RequireSoon(description string, predicate func() bool) {
	c.t.Helper()
	require.True(c.t, c.WaitUntil(time.Minute, predicate), "timed out waiting until %s", description)
}

// PublishMap edits the map, and delivers it to every process.
func (c *Cluster) PublishMap(edit func(*clustermap.Map)) {
	next := c.Maps.UpdateMap(edit)
	for _, server := range c.Servers {
		if watcher := c.watchers[server.Name]; watcher != nil {
			watcher.SetMap(next)
		}
	}
}

// AddVolume publishes an open volume of class stable on the servers with the given indexes.
func (c *Cluster) AddVolume(serverIndexes ...int) (id clustermap.VolumeID) {
	var replicas []clustermap.Replica
	for _, index := range serverIndexes {
		replicas = append(replicas, clustermap.Replica{Server: c.Servers[index].Name, Disk: c.Servers[index].Device.GetDisk().ID})
	}
	c.PublishMap(func(next *clustermap.Map) {
		id = next.NextVolumeID
		next.NextVolumeID++
		next.Volumes = next.Volumes.PutVolume(clustermap.Volume{ID: id, Replicas: replicas, CapacityBytes: 256 << 20, ChangedAt: next.Version})
	})
	return id
}

// ChangeVolume publishes an edit of a volume, with a new ChangedAt.
func (c *Cluster) ChangeVolume(id clustermap.VolumeID, edit func(*clustermap.Volume)) {
	c.PublishMap(func(next *clustermap.Map) {
		clustermaptest.EditVolume(next, id, func(volume *clustermap.Volume) {
			edit(volume)
			volume.ChangedAt = next.Version
		})
	})
}

// SealVolume publishes a volume as sealed.
func (c *Cluster) SealVolume(id clustermap.VolumeID) {
	c.ChangeVolume(id, func(volume *clustermap.Volume) { volume.State = clustermap.VolumeSealed })
}

// RemoveVolume publishes a map without the volume.
func (c *Cluster) RemoveVolume(id clustermap.VolumeID) {
	c.PublishMap(func(next *clustermap.Map) { next.Volumes = next.Volumes.RemoveVolume(id) })
}

// ErrPartialCopy is the result of a copy that may lack records.
var ErrPartialCopy = errors.New("the copy is partial")

// CopyVolume polls the copy of a sealed volume to target until it is done or fails. It reads the first replica first.
func (c *Cluster) CopyVolume(id clustermap.VolumeID, target *Server) error {
	current := c.Maps.GetMap()
	request := &storagerpc.CopyRequest{Volume: id, MapVersion: current.Version, ChangedAt: current.FindVolume(id).ChangedAt}
	for {
		reply, err := storagerpc.Copy.Call(c.Gateway.GetEndpoint(), simulator.GetDefaultPeer(target.Name), time.Second, request)
		if err == nil && reply.Partial {
			return ErrPartialCopy
		}
		if err != nil || reply.Done {
			return err
		}
		c.Sleep(20 * time.Millisecond)
	}
}

// GenerateData returns size seeded random bytes.
func (c *Cluster) GenerateData(size int) []byte {
	data := make([]byte, 0, size+8)
	for len(data) < size {
		data = binary.LittleEndian.AppendUint64(data, c.Gateway.Random())
	}
	return data[:size]
}

// TryWrite stores size random bytes, and adds them to Bodies if it succeeds.
func (c *Cluster) TryWrite(size int) (Body, error) {
	data := c.GenerateData(size)
	pieces, err := c.Client.Write(bytes.NewReader(data), int64(size), clustermap.ClassStable)
	if err == nil {
		c.Bodies = append(c.Bodies, Body{data, pieces})
	}
	return Body{data, pieces}, err
}

// Write is TryWrite for a write that must succeed.
func (c *Cluster) Write(size int) Body {
	c.t.Helper()
	body, err := c.TryWrite(size)
	require.NoError(c.t, err)
	return body
}

// Read returns a range of a body.
func (c *Cluster) Read(pieces []object.Piece, offset, length int) ([]byte, error) {
	reader, err := c.Client.Open(pieces, int64(offset), int64(length))
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(reader)
	require.NoError(c.t, reader.Close())
	return data, err
}

// RequireReadable reads back every body.
func (c *Cluster) RequireReadable() {
	c.t.Helper()
	for _, body := range c.Bodies {
		data, err := c.Read(body.Pieces, 0, len(body.Data))
		require.NoError(c.t, err)
		require.True(c.t, bytes.Equal(body.Data, data), "pieces %+v hold other bytes", body.Pieces)
	}
}

// HasAllCopies reports whether every record of bodies is synced on every server that the map lists.
func (c *Cluster) HasAllCopies(bodies ...Body) bool {
	for _, body := range bodies {
		for _, piece := range body.Pieces {
			for _, server := range c.Servers {
				if c.Maps.GetMap().FindVolume(piece.Volume).HasServer(server.Name) && !server.HasPiece(piece) {
					return false
				}
			}
		}
	}
	return true
}

// HasPiece reports whether every record of piece is synced on the server's device.
func (s *Server) HasPiece(piece object.Piece) bool {
	for index := piece.Offset / record.PayloadSize; index < record.GetCount(piece.Offset+piece.Length); index++ {
		if !s.Device.HasRecord(record.Address{Volume: piece.Volume, Extent: piece.Extent, Index: index}) {
			return false
		}
	}
	return true
}

// GetVolumeStatus returns the status of the server's replica, or the zero value.
func (s *Server) GetVolumeStatus(id clustermap.VolumeID) storagerpc.VolumeStatus {
	for _, status := range s.GetStatus(true).Volumes {
		if status.ID == id {
			return status
		}
	}
	return storagerpc.VolumeStatus{}
}
