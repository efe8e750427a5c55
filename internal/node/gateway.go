package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"tenure/internal/admin"
	"tenure/internal/clustermap"
	metadatawire "tenure/internal/metadata/wire"
	"tenure/internal/role"
	"tenure/internal/s3"
)

const (
	writeProbeTimeout  = time.Second
	writeProbeInterval = 50 * time.Millisecond
)

var errNoMap = errors.New("no cluster map yet: waiting for the backend servers and a metadata server")

type gatewayService struct {
	*process
	*role.Gateway
	server  *s3.Server
	traffic *trafficRecorder
	// probeErr holds the latest failure of probeWritePath, until its first success.
	probeErr atomic.Pointer[error]
}

func (p *process) startGateway(ctx context.Context) (service, error) {
	settings := p.settings.S3
	listener, err := listen("s3_address", p.self.S3Address)
	if err != nil {
		return nil, err
	}
	options := s3.GetDefaultOptions()
	if settings.CertificateFile != "" {
		keyPair, err := tls.LoadX509KeyPair(settings.CertificateFile, settings.KeyFile)
		if err != nil {
			return nil, fmt.Errorf("load s3.certificate_file and s3.key_file: %w", err)
		}
		options.TLS = &tls.Config{Certificates: []tls.Certificate{keyPair}, MinVersion: tls.VersionTLS12}
	}
	options.RootAccessKeyID, options.RootSecretKey, options.ClusterSecret = settings.AccessKey, settings.SecretKey, []byte(p.settings.Cluster.Secret)
	options.Domain, options.Region = settings.Domain, settings.Region
	gateway := &gatewayService{process: p, Gateway: role.StartGateway(ctx, p.Environment, p.Options)}
	gateway.server = s3.NewServer(gateway.Store, p.loops, options, p.Logger)
	gateway.traffic = startTrafficRecorder(ctx, p.Endpoint.Runtime, gateway.server)
	p.statusPage = admin.NewStatusPage(p.newAdminClient(gateway.Follower).ReadStatus)
	go func() {
		if err := gateway.server.Serve(listener); err != nil {
			p.reportFailure(fmt.Errorf("serve s3_address: %w", err))
		}
	}()
	gateway.probeErr.Store(&errNoMap)
	go func() {
		for ; ctx.Err() == nil; time.Sleep(writeProbeInterval) {
			err := gateway.probeWritePath()
			if gateway.probeErr.Store(&err); err == nil {
				p.Logger.Info("gateway is ready", "s3_address", p.self.S3Address)
				return
			}
		}
	}()
	return gateway, nil
}

// probeWritePath succeeds if every shard's owner answers and two storage servers
// sync a byte. The byte is garbage, which collection reclaims.
func (g *gatewayService) probeWritePath() error {
	if g.Watcher.GetMap() == nil {
		return errNoMap
	}
	if _, err := metadatawire.CheckBucket(g.Endpoint, g.Watcher, 0, 0, writeProbeTimeout); err != nil {
		return fmt.Errorf("a shard is not served: %w", err)
	}
	if _, err := g.Data.Write(strings.NewReader("0"), 1, clustermap.ClassStable); err != nil {
		return fmt.Errorf("no pair of storage servers accepts data: %w", err)
	}
	return nil
}

// checkReadiness does not repeat the probe after its first success: the loss of an
// owner affects all gateways alike, and a load balancer must not remove them all.
// A gateway that cannot read the map is isolated, or else the backend is down.
func (g *gatewayService) checkReadiness() error {
	if err := *g.probeErr.Load(); err != nil {
		return err
	}
	return g.Watcher.CheckFreshness()
}

func (g *gatewayService) stop(bool) error {
	ctx, cancel := context.WithTimeout(context.Background(), stopTimeout)
	defer cancel()
	return g.server.Shutdown(ctx)
}
