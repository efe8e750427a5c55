package bench

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"tenure/internal/tools/chart"
)

const (
	panelHeight = 260
	// minimumPlottedLatency, in milliseconds, keeps values within a logarithmic axis.
	minimumPlottedLatency = 0.01
	// maximumEventLabelCount is the number of events above which their lines have no text.
	maximumEventLabelCount = 40
)

// PlotLatency returns an SVG plot of latency against achieved throughput, with one point for each report of each named series.
func PlotLatency(title string, series map[string][]*Report) ([]byte, error) {
	panel := chart.Panel{Title: title, Height: panelHeight * 3 / 2, X: chart.Axis{Label: "successful operations per second"}, Y: chart.Axis{Label: "latency (ms)", IsLogarithmic: true}}
	for index, name := range slices.Sorted(maps.Keys(series)) {
		reports := slices.SortedFunc(slices.Values(series[name]), func(a, b *Report) int {
			return cmp.Or(cmp.Compare(a.Options.Rate, b.Options.Rate), cmp.Compare(a.Options.Concurrency, b.Options.Concurrency))
		})
		for _, percentile := range []string{"p99", "p50"} {
			line := chart.Line{Name: name + " " + percentile, Color: chart.GetColor(index), IsDashed: percentile == "p50", HasDots: true}
			for _, report := range reports {
				line.AddPoint(report.Summary["operations_per_s"], max(minimumPlottedLatency, report.Summary[percentile+"_ms"]))
			}
			panel.Lines = append(panel.Lines, line)
		}
	}
	return chart.RenderSVG(panel)
}

// PlotTimeline returns an SVG plot of the throughput and latency of timeline, whose intervals of
// length step begin at startTime. Each event is a vertical line.
func PlotTimeline(title string, startTime time.Time, step time.Duration, timeline []Interval, events []Event) ([]byte, error) {
	if len(timeline) == 0 {
		return nil, errors.New("the timeline has no interval to plot")
	}
	succeeded, failed := chart.Line{Name: "successful", Color: chart.Blue}, chart.Line{Name: "failed or unsent", Color: chart.Red}
	written := chart.Line{Name: "successful writes", Color: chart.Orange, IsDashed: true}
	affected := chart.Line{Name: "maximum, affected keys", Color: chart.Purple, IsDashed: true}
	percentiles := []float64{100, 99, 50}
	latencies := []chart.Line{{Name: "maximum", Color: chart.Red}, {Name: "p99", Color: chart.Orange}, {Name: "p50", Color: chart.Blue}}
	for index, interval := range timeline {
		seconds := (float64(index) + 0.5) * step.Seconds()
		succeeded.AddPoint(seconds, float64(interval.Succeeded)/step.Seconds())
		written.AddPoint(seconds, float64(interval.Written)/step.Seconds())
		failed.AddPoint(seconds, float64(interval.Failed+interval.Unsent)/step.Seconds())
		if value := interval.AffectedLatency.GetMilliseconds(100); value > 0 {
			affected.AddPoint(seconds, value)
		}
		if interval.Latency.GetMilliseconds(100) == 0 {
			continue
		}
		for lineIndex, percentile := range percentiles {
			latencies[lineIndex].AddPoint(seconds, max(minimumPlottedLatency, interval.Latency.GetMilliseconds(percentile)))
		}
	}
	if len(affected.Points) > 0 {
		for index := range latencies {
			latencies[index].Name += ", other keys"
		}
	}
	duration := float64(len(timeline)) * step.Seconds()
	throughput := chart.Panel{
		Title: title, Height: panelHeight, X: chart.Axis{Max: duration}, Y: chart.Axis{Label: "requests per second"}, Lines: []chart.Line{succeeded, written, failed},
	}
	latency := chart.Panel{
		Height: panelHeight, X: chart.Axis{Label: "time (s)", Max: duration}, Y: chart.Axis{Label: "latency (ms)", IsLogarithmic: true}, Lines: append(latencies, affected),
	}
	for _, event := range events {
		marker := chart.Marker{X: event.Time.Sub(startTime).Seconds()}
		if throughput.Markers = append(throughput.Markers, marker); len(events) <= maximumEventLabelCount {
			marker.Label = event.Description
		}
		latency.Markers = append(latency.Markers, marker)
	}
	return chart.RenderSVG(throughput, latency)
}

// PlotGrowth returns an SVG plot with logarithmic axes. Each named series has one positive value for each of sizes, which ascend.
func PlotGrowth(title, sizeLabel string, sizes []float64, series map[string][]float64) ([]byte, error) {
	panel := chart.Panel{Title: title, Height: panelHeight * 5 / 4, X: chart.Axis{Label: sizeLabel, IsLogarithmic: true, Ticks: sizes}, Y: chart.Axis{IsLogarithmic: true}}
	for index, name := range slices.Sorted(maps.Keys(series)) {
		line := chart.Line{Name: name, Color: chart.GetColor(index), IsDashed: index%2 == 1, HasDots: true}
		for sizeIndex, size := range sizes {
			line.AddPoint(size, series[name][sizeIndex])
		}
		panel.Lines = append(panel.Lines, line)
	}
	return chart.RenderSVG(panel)
}
