// Package restore moves the stopped data directories of a cluster to a new cluster ID (R32).
//
// Each host describes its directories, one Plan is made from all descriptions, and each host applies it. The handshake
// and identity.json compare the cluster ID, so a process or disk that the plan omits cannot join the new cluster.
package restore

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"tenure/internal/node/config"
	"tenure/internal/node/datadir"
)

const (
	dialTimeout        = 2 * time.Second
	maxConcurrentDials = 256
)

// ErrRunning means that a node of the cluster has not stopped.
var ErrRunning = errors.New("nodes are running")

// Directory is the locked data directory of Node.
type Directory struct {
	*datadir.Stopped
	Node config.Node
}

// Host holds the locks of a configuration's data directories on this machine.
type Host struct {
	Settings    *config.Config
	Directories []*Directory
	source      config.Source
}

// OpenHost locks each data_dir of the configuration of source that exists on this machine. It fails if a node runs on one. The caller must call Close.
func OpenHost(source config.Source) (*Host, error) {
	settings, err := source.Load()
	if err != nil {
		return nil, err
	}
	host := &Host{Settings: settings, source: source}
	var errs []error
	for _, node := range settings.Nodes {
		if err := host.openDirectory(node); err != nil {
			errs = append(errs, fmt.Errorf("%s: %w", node.Name, err))
		}
	}
	if len(errs) > 0 {
		return nil, errors.Join(append(errs, host.Close())...)
	}
	return host, nil
}

func (h *Host) openDirectory(node config.Node) error {
	if node.DataDirectory == "" {
		return nil
	}
	found, err := datadir.ReadIdentity(node.DataDirectory)
	isOwner := func(other config.Node) bool {
		return other.Name == found.Node && string(other.Role) == found.Role && other.DataDirectory == node.DataDirectory
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return fmt.Errorf("open %s: %w", node.DataDirectory, err)
	case isOwner(node):
	case slices.ContainsFunc(h.Settings.Nodes, isOwner): // Nodes of different hosts may have the same data_dir.
		return nil
	default:
		return fmt.Errorf("%w: %s belongs to %s node %q; correct data_dir, or move the files", datadir.ErrForeign, node.DataDirectory, found.Role, found.Node)
	}
	stopped, err := datadir.OpenStopped(node.DataDirectory)
	if err == nil {
		h.Directories = append(h.Directories, &Directory{Stopped: stopped, Node: node})
	}
	return err
}

// Close releases the locks.
func (h *Host) Close() (err error) {
	for _, directory := range h.Directories {
		err = errors.Join(err, directory.Close())
	}
	return err
}

// Describe returns the description of each directory of a storage or backend server.
func (h *Host) Describe() (descriptions []datadir.Description) {
	for _, directory := range h.Directories {
		if directory.Node.Role.IsStateful() {
			descriptions = append(descriptions, directory.Description)
		}
	}
	return descriptions
}

// CheckStopped returns ErrRunning if a node's address accepts a connection. It needs no handshake, so it also finds a process of another release.
func CheckStopped(settings *config.Config) error { return checkNodesStopped(settings.Nodes) }

// CheckJoinedNodesStopped is CheckStopped for the joined nodes that the backend servers of h have heard until they stopped (R47).
func (h *Host) CheckJoinedNodesStopped() error {
	names := map[string]string{}
	for _, directory := range h.Directories {
		found, err := directory.ReadJoinedNodes()
		if err != nil {
			return fmt.Errorf("%w; stop every node with --join, and delete that file", err)
		}
		maps.Copy(names, found)
	}
	var nodes []config.Node
	for _, address := range slices.Sorted(maps.Keys(names)) {
		nodes = append(nodes, config.Node{Name: names[address], Address: address})
	}
	if err := checkNodesStopped(nodes); err != nil {
		return fmt.Errorf("%w. If those addresses now belong to another cluster, delete %s in the backend directories", err, datadir.JoinedNodesFileName)
	}
	return nil
}

func checkNodesStopped(nodes []config.Node) error {
	names := make([]string, len(nodes))
	var group errgroup.Group
	group.SetLimit(maxConcurrentDials)
	for index, node := range nodes {
		group.Go(func() error {
			if connection, err := net.DialTimeout("tcp", node.Address, dialTimeout); err == nil {
				names[index] = node.Name + " at " + node.Address
				_ = connection.Close()
			}
			return nil
		})
	}
	_ = group.Wait()
	if names = slices.DeleteFunc(names, func(name string) bool { return name == "" }); len(names) > 0 {
		return fmt.Errorf("%w: %s; stop every node first", ErrRunning, strings.Join(names, ", "))
	}
	return nil
}
