package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"tenure/internal/backend/diskstore"
	"tenure/internal/backend/replication"
	"tenure/internal/node/role"
	"tenure/internal/storage/filedisk"
)

// manifestTimeout limits a stopping storage server's wait for its manifests, which only speed up its next start.
const manifestTimeout = 3 * time.Second

type metadataService struct {
	*process
	*role.Metadata
}

func (p *process) startMetadata(ctx context.Context) service {
	// The first loop has the commits as well as its share of the requests.
	p.Environment.GetBusyTime = p.loops.GetLoopAt(0).GetBusyTime
	p.MayCreateMap = p.isCreatedEmpty
	p.ArchiveAccess = newArchiveAccess(p.settings)
	started := role.StartMetadata(ctx, p.Environment, p.Options)
	go p.checkFirstMap(ctx, started.Watcher)
	return &metadataService{p, started}
}

func (m *metadataService) checkReadiness() error {
	current := m.Watcher.GetMap()
	if current == nil {
		return explainMissingMap(m.Watcher)
	}
	if current.FindMember(m.Server.GetReport().Incarnation) == nil {
		return errors.New("this incarnation has not joined the cluster yet")
	}
	return nil
}

func (m *metadataService) stop(handOver bool) error {
	if !handOver {
		return nil
	}
	return m.Stop(stopTimeout)
}

type storageService struct {
	*process
	*role.Storage
}

func (p *process) startStorage(ctx context.Context) (service, error) {
	if err := p.fitFileCache(&p.Options.Storage.MaxOpenFiles); err != nil {
		return nil, err
	}
	disk, err := filedisk.Open(p.loops, p.startDiskQueue(), p.directory.ContentPath)
	if err != nil {
		return nil, err
	}
	p.WitnessStore = p.directory
	started := role.StartStorage(ctx, p.Environment, disk, p.directory, p.Options)
	go p.checkFirstMap(ctx, started.Watcher)
	return &storageService{p, started}, nil
}

func (s *storageService) checkReadiness() error {
	if s.Watcher.GetMap() == nil {
		return explainMissingMap(s.Watcher)
	}
	if status := s.Server.GetStatus(false); status.DiskError != "" {
		return fmt.Errorf("the disk has failed: %s", status.DiskError)
	} else if !status.Ready {
		return cmp.Or(s.Registration.GetError(), errors.New("the server has not joined the cluster yet"))
	}
	if count := s.Server.GetStatistics().CatchingUpVolumes; count > 0 {
		return fmt.Errorf("%d volumes are catching up with their other copies", count)
	}
	return nil
}

func (s *storageService) stop(handOver bool) error {
	if handOver {
		s.Stop(manifestTimeout)
	} else {
		s.Server.Shutdown(manifestTimeout)
	}
	return nil
}

type backendService struct{ server *replication.Server }

// startBackend takes the plan that 'tenure recover' has left in the directory, or nil.
func (p *process) startBackend(ctx context.Context, recovery *replication.Recovery) (service, error) {
	storeOptions := diskstore.GetDefaultOptions()
	storeOptions.MaxUsedBytes = p.self.DiskQuota.GetValue()
	if err := p.fitFileCache(&storeOptions.MaxOpenFiles); err != nil {
		return nil, err
	}
	store, err := diskstore.Open(p.directory.ContentPath, diskstore.Dependencies{Runtime: p.loops, Queue: p.startDiskQueue(), Logger: p.Logger}, storeOptions)
	if err != nil {
		return nil, err
	}
	options := replication.GetDefaultOptions()
	options.FetchBytesPerSecond = p.settings.Cluster.RepairRate.GetValue()
	options.ScrubPeriod, options.RepairDelay = p.settings.Cluster.ScrubPeriod.GetValue(), p.settings.Cluster.RepairDelay.GetValue()
	server, err := replication.Start(ctx, replication.Dependencies{
		Endpoint: p.Endpoint, Topology: buildTopology(p.settings), Name: p.self.Name, Store: store, Logger: p.Logger, Exit: p.reportFailure,
		Recovery: recovery, ListWitnessed: p.newWitnessCheck().ListObservations,
	}, options)
	if err == nil && recovery != nil {
		err = p.directory.RemoveRecovery()
	}
	return &backendService{server}, err
}

func (b *backendService) checkReadiness() error {
	if status := b.server.GetStatus(); status.DiskError != "" {
		return fmt.Errorf("the disk has failed: %s", status.DiskError)
	} else if !status.IsCaughtUp() {
		return errors.New(status.DescribeCatchUp())
	} else if status.SwitchRefusal != "" {
		return fmt.Errorf("the slots that are leaving it wait until its disk is confirmed: %s", status.SwitchRefusal)
	}
	return nil
}

// stop has nothing to do: every acknowledged write is synced, and the other two replicas form a quorum.
func (*backendService) stop(bool) error { return nil }
