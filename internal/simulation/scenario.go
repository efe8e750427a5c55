package simulation

import (
	"fmt"
	"math/rand/v2"
	"time"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/logwitness"
	"tenure/internal/metadata/collector"
	"tenure/internal/node/role"
)

// FaultMode selects how faults are combined, and so what may be required while they last.
type FaultMode string

// The fault modes.
const (
	// ModeOverlapping injects any number of faults at once. Only safety is required until they end.
	ModeOverlapping FaultMode = "overlapping"
	// ModeSingle injects one fault at a time, and also requires the outage bound of P5.
	ModeSingle FaultMode = "single"
)

// maxClockRate bounds how much faster than virtual time a monotonic clock runs.
const maxClockRate = 1.25

// Scenario is the cluster, workload and fault mix of one run.
type Scenario struct {
	Seed uint64
	// BackendModel selects a replicated backend. If it is empty, the fault-injecting backend is used.
	BackendModel backend.Model
	Mode         FaultMode

	GatewayCount, MetadataCount, StorageCount, BackendCount int
	ClientCount, HotKeyCount                                int
	// PipelineClientCount further clients pipeline chains of replaces.
	PipelineClientCount int
	// HostCount, if positive, distributes each role's nodes over that many hosts, as `tenure init --hosts` does.
	// Otherwise each node has its own host.
	HostCount int
	// MovesBackendSlots adds a backend server, and keeps draining servers while the faults last.
	MovesBackendSlots bool
	// ChangesCopyCounts adds a bucket, and keeps changing the copy counts of two buckets while the faults last.
	ChangesCopyCounts bool
	// HasBackup keeps an archive, and checks each of its restore points.
	HasBackup bool
	// UpgradesCluster starts every node with the previous release, and ends with an upgrade that is finalized. See listUpgradeFaultKinds.
	UpgradesCluster bool
	// UpgradesFromOldest makes that release one that supports only clusterversion.Oldest.
	UpgradesFromOldest bool
	// MaxThinkTime bounds the delay between a client's requests.
	MaxThinkTime time.Duration
	// LargeBodyProbability is the share of the bodies that are streamed in several chunks.
	LargeBodyProbability float64
	// LongKeyProbability is the share of the keys that have the maximum size, and headers of the maximum size.
	LongKeyProbability float64
	// UsesOneGateway sends every request to one gateway, which no fault targets.
	// The other gateways then have no traffic with which to detect a failure.
	UsesOneGateway bool
	// ClientTimeout is how long a client waits for one attempt.
	ClientTimeout time.Duration

	// FaultDuration is the time during which faults start.
	FaultDuration time.Duration
	// MeanFaultInterval is the mean time between the starts of overlapping faults.
	MeanFaultInterval time.Duration
	// FaultSelectionProbability is the share of the fault kinds that the run uses.
	// Omitting most kinds lets the others occur often enough to interact.
	FaultSelectionProbability float64
	// FaultNames, if set, limits the run to the fault kinds with these names.
	FaultNames []string
	// faultKinds, if set, replaces the registered kinds.
	faultKinds []faultKind
	// FocusRole, if set, is the target of frequent, brief faults, which hit it while it recovers from the last one.
	FocusRole roleName
	// MaxBackgroundDelay bounds the rare delays of messages, tasks and backend calls in ModeOverlapping.
	MaxBackgroundDelay time.Duration
	// MaxPublicationDelay is as in backendmodel.Faults.
	MaxPublicationDelay time.Duration

	Options role.Options
}

// String summarizes the scenario in one line.
func (s *Scenario) String() string {
	return fmt.Sprintf("seed=%d backend=%q mode=%s hosts=%d gateways=%d metadata=%d storage=%d copies=%d shards=%d clients=%d lease=%v retry_window=%v",
		s.Seed, s.BackendModel, s.Mode, s.HostCount, s.GatewayCount, s.MetadataCount, s.StorageCount,
		max(clustermap.MinReplicaCount, s.Options.Controller.BucketCopyCount),
		s.Options.Controller.ShardCount, s.ClientCount, s.Options.Controller.LeaseDuration, s.Options.Metadata.RetryWindow)
}

func chooseOne[Value any](random *rand.Rand, values ...Value) Value {
	return values[random.IntN(len(values))]
}

// NewScenario derives a scenario from seed.
func NewScenario(seed uint64) Scenario {
	random := rand.New(rand.NewPCG(seed, 1))
	scenario := Scenario{
		Seed:          seed,
		BackendModel:  chooseOne(random, "", "", "", "", "", "", backend.ModelOrdered, backend.ModelWideColumn),
		Mode:          chooseOne(random, ModeOverlapping, ModeOverlapping, ModeOverlapping, ModeOverlapping, ModeSingle),
		GatewayCount:  chooseOne(random, 2, 2, 3),
		MetadataCount: chooseOne(random, 2, 3, 3, 4),
		StorageCount:  chooseOne(random, 3, 3, 4),
		ClientCount:   chooseOne(random, 3, 4, 6),
		HotKeyCount:   chooseOne(random, 2, 4, 8),
		MaxThinkTime:  chooseOne(random, time.Second, 2*time.Second, 4*time.Second),
		ClientTimeout: chooseOne(random, 300*time.Millisecond, time.Second, 3*time.Second),

		LargeBodyProbability:      chooseOne(random, 0, 0, 0, 0.01),
		LongKeyProbability:        chooseOne(random, 0, 0, 0, 0, 0, 0, 0.3, 1),
		FaultDuration:             chooseOne(random, 8*time.Second, 12*time.Second, 20*time.Second),
		MeanFaultInterval:         chooseOne(random, 500*time.Millisecond, time.Second, 2*time.Second),
		FaultSelectionProbability: chooseOne(random, 0.15, 0.3, 0.6),
		MaxBackgroundDelay:        chooseOne(random, 100*time.Millisecond, 500*time.Millisecond, 3*time.Second),
		Options:                   drawOptions(random),
	}
	if scenario.BackendModel != "" {
		scenario.BackendCount = chooseOne(random, 3, 4, 6)
	}
	if scenario.Mode == ModeOverlapping && random.IntN(3) == 0 {
		scenario.FocusRole = chooseOne(random, roleMetadata, roleMetadata, roleStorage)
		if scenario.BackendModel != "" {
			scenario.FocusRole = roleBackend
		}
		scenario.FaultDuration, scenario.MeanFaultInterval = 8*time.Second, 150*time.Millisecond
	}
	scenario.UsesOneGateway = scenario.Mode == ModeSingle && random.IntN(2) == 0
	scenario.MaxPublicationDelay = chooseOne(random, 0, 0, 0, 1500*time.Millisecond)
	if random.IntN(2) == 0 {
		drawCollectionOptions(random, &scenario.Options.Collector, scenario.Mode)
		scenario.Options.Controller.DayLength = 2 * time.Second
	}
	if hostCount := chooseOne(random, 0, 0, 0, 3, 3, 4); hostCount > 0 {
		scenario.setHostCount(hostCount)
	}
	// With three hosts, or after a failure, such a run also has volumes of two replicas.
	if random.IntN(3) == 0 {
		scenario.Options.Controller.BucketCopyCount = clustermap.MaxReplicaCount
		if scenario.HostCount == 0 {
			scenario.StorageCount += random.IntN(2)
		}
	}
	// A conversion takes several rounds of collection, so it needs the short ones.
	scenario.ChangesCopyCounts = scenario.Options.Controller.DayLength != 0 && random.IntN(3) == 0
	return scenario
}

// setHostCount gives each of count hosts one node of every role.
func (s *Scenario) setHostCount(count int) {
	s.HostCount, s.GatewayCount, s.MetadataCount, s.StorageCount = count, count, count, count
	if s.BackendModel != "" {
		s.BackendCount = count
	}
}

// drawCollectionOptions makes volumes be condemned while pointers into them are still being committed.
func drawCollectionOptions(random *rand.Rand, options *collector.Options, mode FaultMode) {
	options.Interval = chooseOne(random, 200*time.Millisecond, 500*time.Millisecond)
	options.CallTimeout, options.MinScanYieldBytes, options.MinOpenGarbageBytes = time.Second, 0, 1
	options.GracePeriod = 4 * options.Interval
	if mode == ModeOverlapping {
		options.GracePeriod = chooseOne(random, 0, options.GracePeriod)
	}
	options.MinAgeMargin = 0
}

// drawOptions makes thresholds so small that a few hundred requests reach every path.
func drawOptions(random *rand.Rand) role.Options {
	options := role.GetDefaultOptions()
	options.SetLeaseDuration(chooseOne(random, time.Second, 2*time.Second, 2*time.Second))
	options.Controller.ClusterTimeStep = chooseOne(random, 500*time.Millisecond, 2*time.Second)
	options.Controller.MaintenanceInterval = chooseOne(random, 200*time.Millisecond, 2*time.Second)
	options.Controller.MaxConcurrentMoves = chooseOne(random, 1, 8)
	options.Metadata.RequestAgeLimit = chooseOne(random, 6*options.Controller.ClusterTimeStep, time.Hour)
	options.Controller.StampMargin = options.Metadata.RequestAgeLimit
	options.SetRetryWindow(chooseOne(random, 4*time.Second, 8*time.Second, time.Hour))

	options.Controller.ShardCount = chooseOne(random, 1, 2, 4, 6)
	options.Controller.VolumeCapacityBytes = chooseOne[int64](random, 64<<10, 256<<10, 4<<20)
	options.Controller.RepairDelay = chooseOne(random, time.Second, 4*time.Second, time.Hour)

	options.Metadata.FlushBytes = chooseOne[uint64](random, 1<<10, 4<<10, 1<<20)
	options.Metadata.FlushBatches = chooseOne[uint64](random, 8, 32, 4000)
	options.Metadata.MaintenanceInterval = chooseOne(random, 50*time.Millisecond, 100*time.Millisecond, 200*time.Millisecond)
	options.Metadata.Log.MaxConcurrentPuts = chooseOne(random, 1, options.Metadata.Log.MaxConcurrentPuts, 4)
	options.Metadata.Log.OverlapDelay = chooseOne(random, 0, options.Metadata.Log.OverlapDelay)

	options.Gateway.ListSkipLimit = 2
	index := &options.Metadata.Index
	index.CacheBytes = chooseOne(random, 16<<10, 1<<20)
	index.BlockBytes = chooseOne(random, 128, 1024)
	index.ChunkBytes = index.BlockBytes * chooseOne(random, 2, 16)
	index.SegmentEntryCount = chooseOne(random, 8, 1024)
	index.MergeRatio = chooseOne(random, 2, 3)
	index.MinRunBytes = chooseOne[int64](random, 256, 16<<10)
	index.OrphanScanInterval = chooseOne(random, time.Second, 10*time.Second)

	options.LogWitness = logwitness.Options{SegmentBytes: 16 << 10, MaxSegmentCount: 16}
	options.Storage.ReserveBytes = 0
	options.Storage.SealDelay = chooseOne(random, 0, 2*time.Second)
	options.Storage.MaxOpenFiles = chooseOne(random, 2, 4096)
	options.Storage.ScrubDelay = chooseOne(random, 5*time.Second, time.Hour)
	options.Extent.CacheBytes = chooseOne[int64](random, 0, 0, 1<<20)
	options.Extent.StreamDepth = chooseOne(random, 1, 6)
	options.Extent.MaxPieceBytes = chooseOne[int64](random, 1<<20, 64<<20)

	options.ControllerClient.PingInterval = chooseOne(random, 250*time.Millisecond, 500*time.Millisecond)
	options.Controller.LoadInterval = chooseOne(random, 500*time.Millisecond, 2*time.Second)
	options.Controller.MinHotShardRate = chooseOne(random, 1.0, 500)
	return options
}
