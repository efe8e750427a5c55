package telemetry

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

const metricPrefix = "tenure_"

// Sample receives the metrics of one scrape. Names get the prefix "tenure_", and labels alternate names and values.
type Sample struct {
	// IsAuthenticated is set if the scrape carries the monitoring password. Only then may a label name a bucket.
	IsAuthenticated bool
	metrics         chan<- prometheus.Metric
}

// AddCounter adds a value that only increases while the process runs.
func (s *Sample) AddCounter(name, help string, value float64, labels ...string) {
	s.metrics <- prometheus.MustNewConstMetric(newDescription(name, help, labels), prometheus.CounterValue, value)
}

// AddGauge adds a current value.
func (s *Sample) AddGauge(name, help string, value float64, labels ...string) {
	s.metrics <- prometheus.MustNewConstMetric(newDescription(name, help, labels), prometheus.GaugeValue, value)
}

// AddFlag adds a gauge that is 1 for true and 0 for false.
func (s *Sample) AddFlag(name, help string, value bool, labels ...string) {
	number := 0.0
	if value {
		number = 1
	}
	s.AddGauge(name, help, number, labels...)
}

// AddHistogram adds a distribution of durations. counts is not cumulative, and has one more element than bounds.
func (s *Sample) AddHistogram(name, help string, bounds []time.Duration, counts []uint64, sum time.Duration, labels ...string) {
	buckets, total := make(map[float64]uint64, len(bounds)), uint64(0)
	for index, count := range counts {
		total += count
		if index < len(bounds) {
			buckets[bounds[index].Seconds()] = total
		}
	}
	s.metrics <- prometheus.MustNewConstHistogram(newDescription(name, help, labels), total, sum.Seconds(), buckets)
}

func newDescription(name, help string, labels []string) *prometheus.Desc {
	pairs := prometheus.Labels{}
	for index := 0; index < len(labels); index += 2 {
		pairs[labels[index]] = labels[index+1]
	}
	return prometheus.NewDesc(metricPrefix+name, help, nil, pairs)
}

// collectFunc is an unchecked prometheus.Collector: its set of metrics may change between scrapes.
type collectFunc func(*Sample)

func (collectFunc) Describe(chan<- *prometheus.Desc) {}

func (f collectFunc) Collect(metrics chan<- prometheus.Metric) { f(&Sample{metrics: metrics}) }
