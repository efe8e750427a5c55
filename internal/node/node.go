// Package node runs one role as an operating system process: it opens the
// data directory and the listeners, starts the role, and handles signals.
package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/signal"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"tenure/internal/backend/diskstore"
	"tenure/internal/node/admin"
	"tenure/internal/node/config"
	"tenure/internal/node/datadir"
	"tenure/internal/node/telemetry"
	"tenure/internal/platform/descriptors"
)

// After SIGTERM, stopTimeout limits the handover, and exitTimeout that and all later steps. The manual promises an exit within 30 s.
const stopTimeout, exitTimeout = 27 * time.Second, 28 * time.Second

var errStopping = errors.New("the node is stopping")

// service is a running role.
type service interface {
	// checkReadiness returns nil if the role can do its job. It does not block.
	checkReadiness() error
	collectMetrics(sample *telemetry.Sample)
	// stop finishes the work in progress. With handOver it also moves the role's duties to other nodes.
	stop(handOver bool) error
}

// Arguments holds the settings of a process that are not in the configuration file.
type Arguments struct {
	Version string
	// Source is where the configuration came from.
	Source config.Source
}

// process is what all roles have in common.
type process struct {
	*Connection
	self      config.Node
	arguments Arguments
	// directory is nil for a node without data_dir. Only the exit of the process
	// releases its lock, which must outlast every goroutine that writes.
	directory *datadir.Directory
	// statusPage is set by the roles that serve it.
	statusPage  http.Handler
	stopping    atomic.Bool
	pollers     readinessPollers
	memoryLimit int64
	// failures receives an error that must end the process.
	failures chan error
}

// Run runs the node self until it receives a value from signals. SIGTERM hands
// its work over first, any other signal skips that, and a second signal ends the wait.
func Run(settings *config.Config, self config.Node, arguments Arguments, signals <-chan os.Signal, logger *slog.Logger) error {
	go descriptors.GrowTable()
	memoryLimit := readMemoryLimit()
	plan := takeCores(settings, self, logger)
	ballast := tuneMemory(memoryLimit)
	defer runtime.KeepAlive(ballast)
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	p := &process{self: self, arguments: arguments, memoryLimit: memoryLimit, failures: make(chan error, 1)}
	err := p.openDataDirectory(settings)
	if err != nil {
		return err
	}
	if p.Connection, err = connectWithVersions(settings, self, p.getVersionOptions(), logger); err != nil {
		return err
	}
	defer p.Close()
	p.Exit = p.reportFailure
	p.watchLoops()
	listener, err := listen("address", self.GetListenAddress())
	if err != nil {
		return err
	}
	if err := checkLoopbackName(self, listener.Addr().(*net.TCPAddr).IP, p.settings.Nodes, net.LookupIP); err != nil {
		return err
	}
	leaveRoster, err := p.enterRoster()
	if err != nil {
		return err
	}
	defer leaveRoster()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go p.followLoad(ctx, plan)
	running, err := p.startOnDirectory(ctx)
	if err != nil {
		return err
	}
	if p.directory != nil {
		go p.runIdentityScrub(ctx)
	}
	go reloadOnHangup(hangups, running, logger)
	p.handleProbes(running)
	go p.Transport.Serve(listener)
	if err := p.serveMonitoring(running); err != nil {
		return err
	}
	logger.Info("node started", "version", arguments.Version, "pid", os.Getpid(), "address", self.Address, "tls", settings.TLS.Enabled, "max_procs", runtime.GOMAXPROCS(0))
	select {
	case err := <-p.failures:
		return err
	case received := <-signals:
		p.stopService(running, received, signals)
		return nil
	}
}

func (p *process) stopService(running service, received os.Signal, signals <-chan os.Signal) {
	p.Logger.Info("node is stopping", "signal", received.String())
	p.stopping.Store(true)
	stopped := make(chan error, 1)
	go func() { stopped <- running.stop(received == syscall.SIGTERM) }()
	var err error
	select {
	case err = <-stopped:
	case <-signals:
		err = errors.New("interrupted by a second signal")
	case <-time.After(exitTimeout):
		err = fmt.Errorf("it has not ended within %v", exitTimeout)
	}
	if err != nil {
		p.Logger.Warn("the handover is incomplete, so other nodes recover as after a crash", "error", err)
	}
	p.Logger.Info("node stopped")
}

func (p *process) openDataDirectory(settings *config.Config) (err error) {
	if p.self.DataDirectory == "" {
		return nil
	}
	identity := datadir.Identity{ClusterID: settings.Cluster.ID, Node: p.self.Name, Role: string(p.self.Role)}
	if p.self.Role == config.RoleBackend {
		identity.Layout = settings.Cluster.Backend
		// Open raises a format below 8, after which the earlier release refuses the directory.
		if err := diskstore.CheckImportSpace(datadir.GetContentPath(p.self.DataDirectory), diskstore.GetDefaultOptions()); err != nil {
			return err
		}
	}
	p.directory, err = datadir.Open(p.self.DataDirectory, identity)
	return err
}

func (p *process) checkReadiness(running service) error {
	if p.stopping.Load() {
		return errStopping
	}
	if refusal := p.Transport.GetClusterVersion().GetRefusal(); refusal != nil {
		return refusal
	}
	if refusal := p.BackendClient.GetRefusal(); refusal != nil {
		return refusal.Err
	}
	return running.checkReadiness()
}

func (p *process) handleProbes(running service) {
	admin.HandleProbes(p.Endpoint, p.self.Role, p.Transport.ListFailedPeers, func() *admin.NodeReport {
		report := &admin.NodeReport{Name: p.self.Name, Version: p.arguments.Version, UptimeSeconds: p.Endpoint.Runtime.Now().Seconds()}
		report.Versions = p.describeVersions()
		report.Settings = p.settings.ListSettings(p.self)
		if err := p.checkReadiness(running); err != nil {
			report.NotReadyReason = err.Error()
		}
		if gateway, ok := running.(*gatewayService); ok {
			report.Traffic = gateway.traffic.getWindow()
		} else if storage, ok := getStartedService(running).(*storageService); ok {
			report.LostRecordCount = storage.Server.GetStatistics().LostRecordCount
			if loss := storage.Witness.GetLoss(); loss != nil {
				report.LostWritesReason = loss.Error()
			}
		}
		return report
	})
}

func (p *process) startService(ctx context.Context) (service, error) {
	p.fitDataMemory()
	switch p.self.Role {
	case config.RoleGateway:
		return p.startGateway(ctx)
	case config.RoleMetadata:
		return p.startMetadataAfterAdmission(ctx), nil
	case config.RoleStorage:
		return p.startStorage(ctx)
	default:
		return p.startBackendAfterAdmission(ctx), nil
	}
}

func (p *process) serveMonitoring(running service) error {
	if p.self.MonitoringAddress == "" {
		return nil
	}
	listener, err := listen("monitoring_address", p.self.MonitoringAddress)
	if err != nil {
		return err
	}
	// A node serves its clients and peers without this port, so it starts anyway.
	if err := p.checkListener("monitoring_address", p.self.MonitoringAddress, listener); err != nil {
		p.Logger.Warn("other machines cannot reach the monitoring port", "error", err)
	}
	endpoints := telemetry.Endpoints{
		Pprof: p.settings.Monitoring.Pprof, Password: p.settings.Monitoring.Password, StatusPage: p.statusPage,
		CheckReadiness: func() error { return p.checkReadiness(running) },
		RecordPoll:     p.pollers.recordPoll,
		Collect: func(sample *telemetry.Sample) {
			p.collectCommonMetrics(sample)
			p.collectLoopMetrics(sample)
			p.collectVersionMetrics(sample)
			running.collectMetrics(sample)
		},
	}
	server := &http.Server{
		Handler: telemetry.NewHandler(endpoints), ErrorLog: slog.NewLogLogger(p.Logger.Handler(), slog.LevelDebug),
		ReadTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 16 << 10,
	}
	go func() { p.reportFailure(fmt.Errorf("serve monitoring_address: %w", server.Serve(listener))) }()
	return nil
}

func (p *process) reportFailure(err error) {
	select {
	case p.failures <- err:
	default:
	}
}

func listen(key, address string) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if errors.Is(err, syscall.EADDRNOTAVAIL) {
		return nil, fmt.Errorf("%s: %w; this machine lacks that IP address: check --name, or bind another address", key, err)
	} else if err != nil {
		return nil, fmt.Errorf("%s: %w", key, err)
	}
	return listener, nil
}
