package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/gateway/accesslog"
	"tenure/internal/gateway/reapi"
	"tenure/internal/gateway/s3"
	metadataclient "tenure/internal/metadata/client"
	"tenure/internal/node/admin"
	"tenure/internal/node/certificate"
	"tenure/internal/node/role"
	"tenure/internal/object"
	"tenure/internal/platform/rpc"
)

const (
	writeProbeTimeout    = time.Second
	writeProbeInterval   = 50 * time.Millisecond
	minS3DescriptorCount = 64
)

var errNoMap = errors.New("no cluster map yet: waiting for the backend servers and a metadata server")

type gatewayService struct {
	*process
	*role.Gateway
	server  *s3.Server
	traffic *trafficRecorder
	// grpcServer is nil unless grpc_address is set.
	grpcServer *reapi.Server
	// keyPair is nil unless the gateway serves HTTPS.
	keyPair *certificate.KeyPair
	// accessLog is nil unless s3.access_log_directory is set.
	accessLog *accesslog.Log
	// probeErr holds the latest failure of probeWritePath, until its first success.
	probeErr atomic.Pointer[error]
}

func (p *process) startGateway(ctx context.Context) (service, error) {
	settings := p.settings.S3
	listener, err := listen("s3_address", p.self.S3Address)
	if err != nil {
		return nil, err
	}
	if err := p.checkListener("s3_address", p.self.S3Address, listener); err != nil {
		return nil, err
	}
	options := s3.GetDefaultOptions()
	if err := p.fitOpenFileLimit(&options); err != nil {
		return nil, err
	}
	gateway := &gatewayService{process: p}
	if settings.CertificateFile != "" {
		if gateway.keyPair, err = certificate.LoadKeyPair(settings.CertificateFile, settings.KeyFile); err != nil {
			return nil, fmt.Errorf("load s3.certificate_file and s3.key_file: %w", err)
		}
		options.TLS = &tls.Config{GetCertificate: gateway.keyPair.GetCertificate, MinVersion: tls.VersionTLS12}
	}
	p.fitMemoryLimit(&options)
	grpcConnectionCount := p.divideConnections(&options)
	if gateway.accessLog, err = p.openAccessLog(); err != nil {
		return nil, err
	}
	options.Domain, options.Region, options.ProxyTerminatesTLS, options.AccessLog = settings.Domain, settings.Region, settings.ProxyTerminatesTLS, gateway.accessLog
	roleOptions := p.Options
	roleOptions.API.RootAccessKeyID, roleOptions.API.RootSecretKey = settings.AccessKey, settings.SecretKey
	roleOptions.API.ClusterSecret, roleOptions.API.GoOnAnyLoop = []byte(p.settings.Cluster.Secret), p.loops.GoOnAnyLoop
	gateway.Gateway = role.StartGateway(ctx, p.Environment, roleOptions)
	options.RecordRefusal = gateway.Store.RecordOwnRefusal
	gateway.server = s3.NewServer(gateway.API, p.loops, options, p.Logger)
	if grpcConnectionCount > 0 {
		if err := gateway.startGRPC(options, grpcConnectionCount); err != nil {
			return nil, err
		}
	}
	gateway.traffic = startTrafficRecorder(ctx, p.Endpoint.Runtime, gateway.server, gateway.Store)
	p.statusPage = admin.NewStatusPage(p.newAdminClient(gateway.Follower).ReadStatus)
	go func() {
		if err := gateway.server.Serve(listener); err != nil {
			p.reportFailure(fmt.Errorf("serve s3_address: %w", err))
		}
	}()
	gateway.probeErr.Store(&errNoMap)
	go p.checkFirstMap(ctx, gateway.Watcher)
	go func() {
		// Each probe calls every owner, so the pauses grow while a large cluster forms.
		for start := time.Now(); ctx.Err() == nil; time.Sleep(min(max(writeProbeInterval, time.Since(start)/8), 2*writeProbeTimeout)) {
			err := gateway.probeWritePath()
			if gateway.probeErr.Store(&err); err == nil {
				p.Logger.Info("gateway is ready", "s3_address", p.self.S3Address)
				return
			}
		}
	}()
	return gateway, nil
}

// fitOpenFileLimit keeps S3 clients from using the descriptors that the connections to other nodes need.
func (p *process) fitOpenFileLimit(options *s3.Options) error {
	fileLimit, err := readOpenFileLimit()
	if err != nil {
		return err
	}
	loopCount := getMaxLoopCount(p.self.Role)
	// The eighth is for nodes that join later. Each event loop has four descriptors, and its own connections.
	reservedCount := fileLimit/8 + baseDescriptorCount + 4*loopCount + min(fileLimit/2, loopCount*int(rpc.LaneCount)*len(p.settings.Nodes))
	if fileLimit-reservedCount < minS3DescriptorCount {
		return fmt.Errorf("the limit of %d open files is too low for a gateway; raise it with `ulimit -n` or LimitNOFILE", fileLimit)
	}
	defaultCount := options.MaxConnections
	if options.FitConnections(fileLimit - reservedCount); options.MaxConnections < defaultCount {
		p.Logger.Info("the limit of open files lowers the limit of S3 connections", "open_file_limit", fileLimit, "max_connections", options.MaxConnections)
	}
	return nil
}

// probeWritePath succeeds if every shard's owner answers and two storage servers
// sync a byte. The byte is garbage, which collection reclaims.
func (g *gatewayService) probeWritePath() error {
	if g.Watcher.GetMap() == nil {
		return explainMissingMap(g.Watcher)
	}
	if g.Watcher.GetMap().CountUnrestoredShards() > 0 {
		return errors.New("it awaits the end of the restore from an archive")
	}
	if err := metadataclient.WaitForOwners(g.Endpoint, g.Watcher, 0, writeProbeTimeout); err != nil {
		return fmt.Errorf("a shard is not served: %w", err)
	}
	if _, err := g.Data.Write(strings.NewReader("0"), 1, clustermap.ClassStable); err != nil && !isReadOnly(g.Watcher.GetMap(), err) {
		return fmt.Errorf("no pair of storage servers accepts data: %w", err)
	}
	return nil
}

// isReadOnly reports whether a write failed with err because the cluster has data and no room for more. That holds
// for every gateway, and reads and deletes still work, so a load balancer must not remove a gateway for it.
func isReadOnly(current *clustermap.Map, err error) bool {
	return errors.Is(err, object.ErrInsufficientStorage) || current.Volumes.CountVolumes() > 0 && current.Volumes.CountVolumes(clustermap.VolumeOpen) == 0
}

// checkReadiness does not repeat the probe after its first success: the loss of an
// owner affects all gateways alike, and a load balancer must not remove them all.
// A gateway that cannot read the map is isolated, or else the backend is down.
func (g *gatewayService) checkReadiness() error {
	if err := *g.probeErr.Load(); err != nil {
		return err
	}
	return cmp.Or(g.Watcher.CheckFreshness(), g.Reachability.CheckOwners())
}

// stop, with handOver, first keeps serving until load balancers have noticed that the gateway is not ready.
func (g *gatewayService) stop(handOver bool) error {
	ctx, cancel := context.WithTimeout(context.Background(), stopTimeout)
	defer cancel()
	if g.server.Drain(); handOver {
		g.pollers.waitUntilNotified()
	}
	var servers errgroup.Group
	if servers.Go(func() error { return g.server.Shutdown(ctx) }); g.grpcServer != nil {
		servers.Go(func() error { return g.grpcServer.Shutdown(ctx) })
	}
	err := servers.Wait()
	if g.accessLog != nil {
		err = errors.Join(err, g.accessLog.Close(ctx))
	}
	return err
}
