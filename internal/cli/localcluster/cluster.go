// Package localcluster runs a cluster as child processes on one machine, for `tenure up` and for tests.
package localcluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"tenure/internal/node/config"
	"tenure/internal/node/datadir"
)

// DescriptionFileName is the file in the cluster's directory that exists while the cluster is ready.
const DescriptionFileName = "cluster.json"

// stopTimeout is the time that a process has to exit before it is killed.
const stopTimeout = 5 * time.Second

// Options describes a local cluster. A zero value keeps the setting of the
// cluster that Directory already holds, or else selects the default.
type Options struct {
	Directory string
	// Executable is the path of the tenure binary.
	Executable string
	// Backend is config.BackendOrdered or config.BackendWideColumn.
	Backend                                                   string
	Gateways, MetadataServers, StorageServers, BackendServers int
	// BasePort is the first gateway's S3 port. The other gateways' follow, and then two ports for each node.
	BasePort int
	// HasGRPC gives each gateway a grpc_address. Their ports follow all others.
	HasGRPC bool
	// HasTLS, if set, turns mutual TLS between the nodes on or off.
	HasTLS *bool
	// IsRestore leaves the creation of a new cluster to `tenure restore --from`.
	IsRestore bool
	// Configure, if set, edits the configuration before it is saved.
	Configure func(*config.Config)
	// WrapCommand, if set, rewrites a node's command. A wrapper must exec the node, as `ip netns exec` does.
	WrapCommand func(node config.Node, command []string) []string
	// OnExit, if set, is called when a process exits although this package did not signal it.
	OnExit func(process *Process, err error)
}

// Cluster is a set of processes that share one configuration file.
type Cluster struct {
	Config     *config.Config
	ConfigPath string
	Directory  string
	Executable string
	Processes  []*Process
	// AddedNames lists the nodes that Open added to an existing configuration.
	AddedNames []string
	lock       *os.File
}

// Description is the content of DescriptionFileName.
type Description struct {
	Endpoints     []string             `json:"endpoints"`
	GRPCEndpoints []string             `json:"grpc_endpoints,omitempty"`
	AccessKey     string               `json:"access_key"`
	SecretKey     string               `json:"secret_key"`
	Processes     []ProcessDescription `json:"processes"`
}

// ProcessDescription is one process in a Description.
type ProcessDescription struct {
	Name              string      `json:"name"`
	Role              config.Role `json:"role"`
	PID               int         `json:"pid"`
	DataDirectory     string      `json:"data_dir"`
	Command           []string    `json:"command"`
	MonitoringAddress string      `json:"monitoring_address"`
}

// Open locks the directory and writes the configuration. It starts no process. The caller must call Close.
func Open(options Options) (*Cluster, error) {
	directory, err := filepath.Abs(options.Directory)
	if err != nil {
		return nil, err
	}
	cluster := &Cluster{Directory: directory, ConfigPath: filepath.Join(directory, config.FileName), Executable: options.Executable}
	if cluster.lock, err = datadir.Lock(directory); err != nil {
		return nil, err
	}
	err = errors.Join(cluster.removeDescription(), os.MkdirAll(filepath.Join(directory, "logs"), 0o700))
	previous, _ := config.Load(cluster.ConfigPath) // prepareConfig reports an invalid file.
	if err == nil {
		cluster.Config, err = prepareConfig(cluster.ConfigPath, options)
	}
	if err != nil {
		return nil, errors.Join(err, cluster.lock.Close())
	}
	for _, node := range cluster.Config.Nodes {
		if previous != nil && !slices.ContainsFunc(previous.Nodes, func(other config.Node) bool { return other.Name == node.Name }) {
			cluster.AddedNames = append(cluster.AddedNames, node.Name)
		}
		command := []string{options.Executable, string(node.Role), "--config", cluster.ConfigPath, "--name", node.Name}
		if options.WrapCommand != nil {
			command = options.WrapCommand(node, command)
		}
		logPath := filepath.Join(directory, "logs", node.Name+".log")
		cluster.Processes = append(cluster.Processes, &Process{Node: node, Command: command, LogPath: logPath, onExit: options.OnExit})
	}
	return cluster, nil
}

// CheckPorts returns an error if another program listens on a port of the cluster.
func (c *Cluster) CheckPorts() error {
	for _, process := range c.Processes {
		for _, address := range []string{process.S3Address, process.GRPCAddress, process.GetListenAddress(), process.MonitoringAddress} {
			if address == "" {
				continue
			}
			listener, err := net.Listen("tcp", address)
			if err != nil {
				return fmt.Errorf("%s: %w", process.Name, err)
			}
			_ = listener.Close()
		}
	}
	return nil
}

// Start starts every process that is not running, waits until writes succeed, and writes DescriptionFileName.
func (c *Cluster) Start(ctx context.Context) error {
	if err := c.StartProcesses(); err != nil {
		return err
	}
	if err := c.WaitUntilReady(ctx); err != nil {
		return err
	}
	return datadir.WriteJSON(filepath.Join(c.Directory, DescriptionFileName), c.Describe())
}

// StartProcesses starts every process that is not running, and waits for none.
func (c *Cluster) StartProcesses() error {
	for _, process := range slices.Backward(c.Processes) {
		if process.IsRunning() {
			continue
		}
		if err := process.Start(); err != nil {
			return err
		}
	}
	return nil
}

// WaitUntilReady waits until every process reports readiness. It fails as soon as one is not running.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, process := range c.Processes {
		group.Go(func() error { return process.WaitUntilReady(ctx) })
	}
	return group.Wait()
}

// Describe returns the cluster's endpoints, credentials and current processes.
func (c *Cluster) Describe() Description {
	description := Description{Endpoints: c.GetEndpoints(), AccessKey: c.Config.S3.AccessKey, SecretKey: c.Config.S3.SecretKey}
	description.GRPCEndpoints = c.GetGRPCEndpoints()
	for _, process := range c.Processes {
		description.Processes = append(description.Processes, ProcessDescription{
			Name: process.Name, Role: process.Role, PID: process.GetPID(), DataDirectory: process.DataDirectory,
			Command: process.Command, MonitoringAddress: process.MonitoringAddress,
		})
	}
	return description
}

// GetEndpoints returns the "host:port" of each gateway's S3 listener.
func (c *Cluster) GetEndpoints() []string {
	var endpoints []string
	for _, node := range c.Config.GetNodes(config.RoleGateway) {
		endpoints = append(endpoints, node.S3Address)
	}
	return endpoints
}

// GetGRPCEndpoints returns the "host:port" of each gRPC listener.
func (c *Cluster) GetGRPCEndpoints() (endpoints []string) {
	for _, node := range c.Config.Nodes {
		if node.GRPCAddress != "" {
			endpoints = append(endpoints, node.GRPCAddress)
		}
	}
	return endpoints
}

// GetProcesses returns the processes that have role.
func (c *Cluster) GetProcesses(role config.Role) []*Process {
	return slices.DeleteFunc(slices.Clone(c.Processes), func(process *Process) bool { return process.Role != role })
}

// FindProcess returns the process with the given name, such as "metadata-1", or nil.
func (c *Cluster) FindProcess(name string) *Process {
	if index := slices.IndexFunc(c.Processes, func(process *Process) bool { return process.Name == name }); index >= 0 {
		return c.Processes[index]
	}
	return nil
}

// KillAll sends SIGKILL to every process before it waits for any.
func (c *Cluster) KillAll() {
	for _, process := range c.Processes {
		process.sendSignal(syscall.SIGKILL, true)
	}
	for _, process := range c.Processes {
		process.Kill()
	}
}

// Close removes DescriptionFileName, stops every node, and unlocks the directory.
// Gateways stop first, so that their requests in flight finish.
func (c *Cluster) Close() error {
	err := c.removeDescription()
	for _, role := range config.GetRoles() {
		var group sync.WaitGroup
		for _, process := range c.GetProcesses(role) {
			group.Go(process.stopAnyInstance)
		}
		group.Wait()
	}
	return errors.Join(err, c.lock.Close())
}

func (c *Cluster) removeDescription() error {
	if err := os.RemoveAll(filepath.Join(c.Directory, DescriptionFileName)); err != nil {
		return fmt.Errorf("remove the cluster description: %w", err)
	}
	return nil
}
