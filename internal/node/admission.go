package node

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"tenure/internal/cluster/identity"
	"tenure/internal/cluster/witness"
	"tenure/internal/node/admin"
	"tenure/internal/node/config"
	"tenure/internal/node/recovery"
	"tenure/internal/node/role"
	"tenure/internal/node/telemetry"
	"tenure/internal/platform/rpc"
)

// delayWarningAge keeps an ordinary start, whose nodes come up one after another, out of the log.
const delayWarningAge = 2 * time.Second

// admissionService runs a role once package identity permits it (R24), and until then reports why not.
type admissionService struct {
	running atomic.Pointer[service]
	delay   atomic.Pointer[error]
}

// startAfterAdmission calls start once wait has succeeded, both in the background.
func (p *process) startAfterAdmission(wait func(reportDelay func(error)) error, start func() (service, error)) service {
	waiting, startTime, loggedReason := &admissionService{}, time.Now(), ""
	waiting.delay.Store(new(errors.New("checking that the disks belong to this cluster")))
	go func() {
		err := wait(func(reason error) {
			if waiting.delay.Store(&reason); reason.Error() != loggedReason && time.Since(startTime) > delayWarningAge {
				loggedReason = reason.Error()
				p.Logger.Warn("the node cannot start yet", "reason", reason)
			}
		})
		var started service
		if err == nil {
			waiting.delay.Store(new(errors.New("loading its state")))
			started, err = start()
		}
		if err != nil {
			p.reportFailure(err)
			return
		}
		waiting.running.Store(&started)
	}()
	return waiting
}

func (p *process) startBackendAfterAdmission(ctx context.Context) service {
	identity.ServeDisk(p.Endpoint, p.directory)
	pending, loadErr := recovery.LoadPending(p.directory)
	return p.startAfterAdmission(func(reportDelay func(error)) error {
		if loadErr != nil {
			return loadErr
		}
		admission := &identity.Admission{
			Endpoint: p.Endpoint, Store: p.directory, Name: p.self.Name, IsRecovered: pending != nil, ReportDelay: reportDelay,
			BackendServers: p.listOtherNodes(config.RoleBackend), StorageServers: p.listOtherNodes(config.RoleStorage),
			StatelessNodes: p.listOtherNodes(config.RoleGateway, config.RoleMetadata), Roster: p.Roster, MayCreate: p.directory.HasCreationPermit(),
		}
		if err := admission.Wait(ctx); err != nil {
			return err
		}
		return p.directory.RemoveCreationPermit()
	}, func() (service, error) { return p.startBackend(ctx, pending) })
}

// startMetadataAfterAdmission serves the status page from the start, since that shows why the server waits.
func (p *process) startMetadataAfterAdmission(ctx context.Context) service {
	getClient := sync.OnceValue(func() *admin.Client { return p.newAdminClient(role.StartFollower(ctx, p.Environment, p.Options)) })
	p.statusPage = admin.NewStatusPage(func() *admin.Status { return getClient().ReadStatus() })
	return p.startAfterAdmission(func(reportDelay func(error)) error {
		return role.WaitForCurrentBackend(ctx, p.Environment, p.Options, reportDelay)
	}, func() (service, error) { return p.startMetadata(ctx), nil })
}

func (c *Connection) newWitnessCheck() *witness.Check {
	return role.NewHistoryCheck(c.Environment, c.Options)
}

func (c *Connection) listOtherNodes(roles ...config.Role) (peers []rpc.Peer) {
	for _, role := range roles {
		for _, other := range c.settings.GetNodes(role) {
			if other.Name != c.Node.Name {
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
