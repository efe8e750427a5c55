package bench

import (
	"bytes"
	"compress/flate"
	"encoding/xml"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// buildOutageReport has 100 creates each second for 10 s. In second 4, a quarter of them take 1.5 s.
func buildOutageReport() *Report {
	report := newReport(GetDefaultOptions())
	report.StartTime = time.Unix(1000, 0)
	report.EndTime = report.StartTime.Add(10 * time.Second)
	for index := -100; index < 1000; index++ {
		s := sample{operation: operationCreate, scheduledTime: report.StartTime.Add(time.Duration(index) * 10 * time.Millisecond)}
		s.sendTime, s.endTime = s.scheduledTime.Add(time.Millisecond), s.scheduledTime.Add(2*time.Millisecond)
		if index/100 == 4 && index%4 == 0 {
			s.endTime, s.isAffected = s.sendTime.Add(1500*time.Millisecond), true
		}
		report.addSample(&s)
	}
	report.Usage["gateway"] = ProcessUsage{ProcessCount: 1, Cores: 0.02}
	report.computeSummary()
	return report
}

func TestSummaryDescribesOutage(t *testing.T) {
	summary := buildOutageReport().Summary
	require.Subset(t, summary, Summary{
		"writes_per_s": 100, "longest_outage_ms": 1500, "waited_percent": 2.5, "peak_waited_percent": 25, "backlog_s": 1,
		"cpu_us_per_write": 200, "gateway_cpu_us_per_write": 200, "writes_per_core_s": 5000, "last_to_first_tenth": 1,
	})
	require.InEpsilon(t, 2, summary["p50_ms"], 0.01)
	require.InEpsilon(t, 1501, summary["p99_ms"], 0.01)
	require.InEpsilon(t, 2, summary["worst_interval_p99_ms"], 0.01)
}

func TestMergeAddsRatesAndUsage(t *testing.T) {
	first, second, usage := buildOutageReport(), buildOutageReport(), newReport(Options{})
	second.Options.ClientIndex = 1
	usage.StartTime, usage.EndTime = first.StartTime, first.EndTime
	usage.Usage["storage"] = ProcessUsage{ProcessCount: 1, Cores: 0.01}
	merged, err := Merge([]*Report{reloadReport(t, usage), reloadReport(t, first), reloadReport(t, second)})
	require.NoError(t, err)
	require.Subset(t, merged.Summary, Summary{"writes_per_s": 200, "p99_ms": first.Summary["p99_ms"], "peak_waited_percent": 25, "cpu_us_per_write": 250})

	usage.EndTime = usage.EndTime.Add(5 * time.Second)
	_, err = Merge([]*Report{usage, first})
	require.Error(t, err)
}

func TestPlotsAreWellFormed(t *testing.T) {
	report := buildOutageReport()
	path := filepath.Join(t.TempDir(), "events")
	require.NoError(t, os.WriteFile(path, []byte("1004.5 kill <metadata-1>\n\n1970-01-01T00:16:47Z restart\n"), 0o600))
	events, err := ReadEvents(path)
	require.NoError(t, err)
	require.Equal(t, 2500*time.Millisecond, events[1].Time.Sub(events[0].Time))
	timeline, err := PlotTimeline("title", report.StartTime, time.Second, report.Timeline, events)
	require.NoError(t, err)
	require.Contains(t, string(timeline), "kill &lt;metadata-1&gt;")
	latency, err := PlotLatency("title", map[string][]*Report{"store": {report}})
	require.NoError(t, err)
	empty, err := PlotTimeline("", report.StartTime, time.Second, make([]Interval, 1), nil)
	require.NoError(t, err)
	for _, document := range [][]byte{timeline, latency, empty} {
		require.NoError(t, xml.Unmarshal(document, new(struct{})))
	}
}

// A change of these values makes earlier reports unverifiable, and requires a new reportVersion.
func TestContentIsStable(t *testing.T) {
	source := newArtifactSource(ArtifactSet{Seed: 1, ClientIndex: 2, Sizes: Sizes{MeanBytes: 8192}})
	require.Equal(t, "cas/7ff6402185eae257943836177d0fd622e488b13b2414a5441e74ea1b", source.getKey(3))
	require.Equal(t, "b04626dc429a3846a06731320ef25ac1", computeETag(source.fillBody(nil, 3, 0)))
}

func TestBodiesAreIncompressibleWithRequestedMean(t *testing.T) {
	source := newArtifactSource(ArtifactSet{Sizes: Sizes{MeanBytes: 8192}})
	var totalSize int
	for number := range uint64(200_000) {
		totalSize += source.getSize(number)
	}
	require.InEpsilon(t, 8192, totalSize/200_000, 0.01)
	bodies := append(source.fillBody(nil, 1, 0), source.fillBody(nil, 1, 1)...)
	var compressed bytes.Buffer
	writer, err := flate.NewWriter(&compressed, flate.BestCompression)
	require.NoError(t, err)
	_, err = writer.Write(bodies)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	require.GreaterOrEqual(t, compressed.Len(), len(bodies))
}

func FuzzParseKey(f *testing.F) {
	f.Add(uint64(1), uint64(2), "cas/00")
	f.Fuzz(func(t *testing.T, seed, position uint64, key string) {
		generator := newGenerator()
		id := artifactID{seed: seed, clientIndex: position % maximumClientCount, number: position / maximumClientCount}
		parsed, isValid := generator.parseKey(generator.formatKey(artifactPrefix, id))
		require.True(t, isValid)
		require.Equal(t, id, parsed)
		if parsed, isValid = generator.parseKey(key); isValid {
			require.Equal(t, key, generator.formatKey(artifactPrefix, parsed))
		}
	})
}
