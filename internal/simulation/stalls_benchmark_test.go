package simulation

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/node/role"
	"tenure/internal/object"
	"tenure/internal/simulation/simulator"
)

// These values are fitted to the machines of journal/where-the-time-goes.md, whose bare round trip had a p99 of 50 ms.
const (
	// Every machine is stalled for commonStallShare of the time. The durations of stalls are exponentially distributed.
	commonStallShare, meanCommonStall = 0.03, 25 * time.Millisecond
	// One in serversPerSlowServer is stalled for another 30 to 60% of the time.
	serversPerSlowServer, meanSlowStall = 10, 10 * time.Millisecond
	stalledLoadDuration                 = 15 * time.Second
	createsPerGatewaySecond             = 3000
	createsPerRead                      = 4
)

// stallMeasurement accumulates the results of several seeds.
type stallMeasurement struct {
	createLatencies, readLatencies []time.Duration
	// counts is indexed by the unit of a metric.
	counts map[string]uint64
}

// BenchmarkLatencyUnderStalls reports latencies in virtual time, while the machines of some roles stall. Each iteration is one seed,
// so -benchtime=6x selects six. See journal/stalled-machines.md.
func BenchmarkLatencyUnderStalls(b *testing.B) {
	for _, roles := range [][]roleName{
		{}, {roleGateway}, {roleMetadata}, {roleStorage}, {roleBackend}, {roleStorage, roleBackend}, {roleGateway, roleMetadata},
		{roleGateway, roleMetadata, roleStorage, roleBackend},
	} {
		b.Run(fmt.Sprint(roles), func(b *testing.B) {
			measurement := stallMeasurement{counts: map[string]uint64{}}
			for seed := *firstSeed; b.Loop(); seed++ {
				measurement.runSeed(b, seed, roles)
			}
			for name, latencies := range map[string][]time.Duration{"create": measurement.createLatencies, "read": measurement.readLatencies} {
				slices.Sort(latencies)
				for _, percentile := range []int{50, 90, 99} {
					b.ReportMetric(latencies[len(latencies)*percentile/100].Seconds()*1000, fmt.Sprintf("%s-p%d-ms", name, percentile))
				}
			}
			for unit, count := range measurement.counts {
				b.ReportMetric(float64(count)/float64(b.N)/stalledLoadDuration.Seconds(), unit)
			}
		})
	}
}

func (m *stallMeasurement) runSeed(b *testing.B, seed uint64, stalledRoles []roleName) {
	scenario, options := newPlacementScenario(10, 2, 40), simulator.GetDefaultOptions()
	scenario.StorageCount, scenario.BackendModel, scenario.BackendCount, scenario.Options.Extent.CacheBytes = 30, backend.ModelWideColumn, 10, 0
	options.Conditions = simulator.Conditions{MinLatency: 500 * time.Microsecond, MaxLatency: 2500 * time.Microsecond}
	require.NoError(b, simulator.Run(seed, options, func(s *simulator.Simulator) {
		w := &workload{cluster: startCluster(s, scenario, slog.New(slog.DiscardHandler))}
		require.NoError(b, w.waitForFormation())
		s.Sleep(3 * time.Second)
		for _, stalledRole := range stalledRoles {
			nodes, random := w.listNodes(stalledRole), rand.New(rand.NewPCG(seed, uint64(stalledRole[0])))
			for index, nodeIndex := range random.Perm(len(nodes)) {
				slowShare := 0.3 + 0.3*random.Float64()
				if index >= len(nodes)/serversPerSlowServer {
					slowShare = 0
				}
				startStalls(s, nodes[nodeIndex].process, slowShare, rand.New(rand.NewPCG(random.Uint64(), 0)))
			}
		}
		m.offerLoad(w)
		require.True(b, s.WaitUntil(recoveryTimeout, func() bool { return w.runningCount == 0 }))
		m.addCounts(w.cluster)
	}), "seed=%d", seed)
}

// startStalls pauses process repeatedly. random is its own generator, so that two builds get the same stalls.
func startStalls(s *simulator.Simulator, process *simulator.Process, slowShare float64, random *rand.Rand) {
	stallCount := 0
	repeatStalls := func(share float64, mean time.Duration) {
		for {
			s.Sleep(time.Duration(random.ExpFloat64() * float64(mean) * (1 - share) / share))
			stallCount++
			process.Pause()
			s.Sleep(time.Duration(random.ExpFloat64() * float64(mean)))
			if stallCount--; stallCount == 0 {
				process.Resume()
			}
		}
	}
	s.Go(func() { repeatStalls(commonStallShare, meanCommonStall) })
	if slowShare > 0 {
		s.Go(func() { s.Sleep(time.Millisecond); repeatStalls(slowShare, meanSlowStall) })
	}
}

// offerLoad runs an open loop of creates, and reads some of the objects a second later.
func (m *stallMeasurement) offerLoad(w *workload) {
	gateways := w.listNodes(roleGateway)
	timeCall := func(latencies *[]time.Duration, call func(*role.Gateway) error) {
		startTime := w.Now()
		if err := w.callGateway(chooseOne(w.GetRandom(), gateways...), time.Minute, call); err != nil {
			w.Fail(err)
		}
		*latencies = append(*latencies, w.Now()-startTime)
	}
	for index, endTime := 0, w.Now()+stalledLoadDuration; w.Now() < endTime; index++ {
		w.startTask(func() {
			body, write := w.newPayloadOfSize(64), object.Write{Name: getName(fmt.Sprint("key-", index)), Conditions: object.Conditions{IfNoneMatch: "*"}}
			timeCall(&m.createLatencies, func(gateway *role.Gateway) error {
				_, err := gateway.Store.PutObject(body.newInput(write))
				return err
			})
			if index%createsPerRead == 0 {
				w.Sleep(time.Second)
				timeCall(&m.readLatencies, func(gateway *role.Gateway) error { return checkContent(gateway, write.Name, body.data) })
			}
		})
		w.Sleep(time.Duration(w.GetRandom().ExpFloat64() * float64(time.Second) / float64(createsPerGatewaySecond*len(gateways))))
	}
}

func checkContent(gateway *role.Gateway, name object.Name, expected []byte) error {
	version, err := gateway.Store.HeadObject(name)
	if err != nil {
		return err
	}
	reader, err := gateway.Store.OpenObject(name, version, 0, version.Size)
	if err != nil {
		return err
	}
	defer reader.Close()
	if actual, err := io.ReadAll(reader); err != nil || !bytes.Equal(actual, expected) {
		return fmt.Errorf("key=%q has the content %x, expected %x: %v", name.Key, actual, expected, err) //nolint:errorlint // err may be nil.
	}
	return nil
}

func (m *stallMeasurement) addCounts(c *cluster) {
	for _, n := range c.listNodes(roleGateway) {
		statistics := n.gateway.Data.GetStatistics()
		m.counts["appends/s"] += statistics.AppendCount
		m.counts["append-hedges/s"] += statistics.AppendRetryCount
		m.counts["read-hedges/s"] += statistics.ReadRetryCount
	}
	for _, n := range c.listNodes(roleMetadata) {
		statistics := n.metadata.Server.GetStatistics()
		m.counts["batches/s"] += statistics.BatchCount
		m.counts["rounds/s"] += statistics.WitnessRoundCount
		m.counts["backend-hedges/s"] += uint64(n.backendClient.GetStatistics().HedgeCount)
	}
}
