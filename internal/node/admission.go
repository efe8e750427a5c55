package node

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"tenure/internal/cluster/identity"
	"tenure/internal/node/config"
	"tenure/internal/node/telemetry"
	"tenure/internal/platform/rpc"
)

// delayWarningAge keeps an ordinary start, whose nodes come up one after another, out of the log.
const delayWarningAge = 2 * time.Second

// admissionService runs a backend server once identity.Admission permits it (R24), and until then reports why not.
type admissionService struct {
	running atomic.Pointer[service]
	delay   atomic.Pointer[error]
}

func (p *process) startBackendAfterAdmission(ctx context.Context) service {
	waiting := &admissionService{}
	waiting.delay.Store(new(errors.New("checking that the disk belongs to this cluster")))
	identity.ServeDisk(p.Endpoint, p.directory)
	startTime, loggedReason := time.Now(), ""
	admission := &identity.Admission{
		Endpoint: p.Endpoint, Store: p.directory, Name: p.self.Name, AcceptLoss: p.arguments.AcceptLoss,
		BackendServers: p.listOtherNodes(config.RoleBackend), StorageServers: p.listOtherNodes(config.RoleStorage),
		StatelessNodes: p.listOtherNodes(config.RoleGateway, config.RoleMetadata),
		ReportDelay: func(reason error) {
			if waiting.delay.Store(&reason); reason.Error() != loggedReason && time.Since(startTime) > delayWarningAge {
				loggedReason = reason.Error()
				p.Logger.Warn("the backend server cannot start yet", "reason", reason)
			}
		},
	}
	go func() {
		if err := admission.Wait(ctx); err != nil {
			p.reportFailure(err)
			return
		}
		waiting.delay.Store(new(errors.New("loading the keys on its disk")))
		if started, err := p.startBackend(ctx); err != nil {
			p.reportFailure(err)
		} else {
			waiting.running.Store(&started)
		}
	}()
	return waiting
}

func (p *process) listOtherNodes(roles ...config.Role) (peers []rpc.Peer) {
	for _, role := range roles {
		for _, other := range p.settings.GetNodes(role) {
			if other.Name != p.self.Name {
				peers = append(peers, other.GetPeer())
			}
		}
	}
	return peers
}

func (a *admissionService) checkReadiness() error {
	if running := a.running.Load(); running != nil {
		return (*running).checkReadiness()
	}
	return *a.delay.Load()
}

func (a *admissionService) collectMetrics(sample *telemetry.Sample) {
	if running := a.running.Load(); running != nil {
		(*running).collectMetrics(sample)
	}
}

func (a *admissionService) stop(handOver bool) error {
	if running := a.running.Load(); running != nil {
		return (*running).stop(handOver)
	}
	return nil
}
