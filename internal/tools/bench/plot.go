package bench

import (
	"bytes"
	"cmp"
	"errors"
	"image/color"
	"maps"
	"math"
	"slices"
	"strconv"
	"time"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgsvg"
)

const (
	panelWidth  = 720
	panelHeight = 260
	// minimumPlottedLatency, in milliseconds, keeps values within a logarithmic axis.
	minimumPlottedLatency = 0.01
	// maximumEventLabelCount is the number of events above which their lines have no text.
	maximumEventLabelCount = 40
)

func newPanel(title, horizontalLabel, verticalLabel string) *plot.Plot {
	panel := plot.New()
	panel.Title.Text, panel.X.Label.Text, panel.Y.Label.Text = title, horizontalLabel, verticalLabel
	for _, style := range []*draw.TextStyle{
		&panel.Title.TextStyle, &panel.Legend.TextStyle, &panel.X.Label.TextStyle, &panel.Y.Label.TextStyle, &panel.X.Tick.Label, &panel.Y.Tick.Label,
	} {
		style.Font.Variant = "Sans"
	}
	panel.Legend.Top, panel.Legend.Left, panel.Legend.XOffs, panel.Legend.Padding = true, true, 8, 2
	grid := plotter.NewGrid()
	grid.Horizontal.Color, grid.Vertical.Color = color.Gray{Y: 225}, color.Gray{Y: 225}
	panel.Add(grid)
	return panel
}

// addLine draws points, unless there are none.
func addLine(panel *plot.Plot, name string, colorIndex, dashIndex int, points plotter.XYs) {
	if len(points) > 0 {
		line := &plotter.Line{XYs: points, LineStyle: draw.LineStyle{Color: plotutil.DarkColors[(colorIndex+2)%len(plotutil.DarkColors)], Width: 1.5, Dashes: plotutil.Dashes(dashIndex)}}
		panel.Add(line)
		panel.Legend.Add(name, line)
	}
}

// setLogarithmicAxis extends the vertical axis to whole powers of ten, with room for the legend.
func setLogarithmicAxis(panel *plot.Plot) {
	lowest, highest := math.Floor(math.Log10(min(panel.Y.Min, 1))), math.Ceil(math.Log10(2*max(panel.Y.Max, 1)))
	var ticks plot.ConstantTicks
	for exponent := lowest; exponent <= highest; exponent++ {
		value := math.Pow10(int(exponent))
		ticks = append(ticks, plot.Tick{Value: value, Label: strconv.FormatFloat(value, 'f', -1, 64)}, plot.Tick{Value: 2 * value}, plot.Tick{Value: 5 * value})
	}
	panel.Y.Scale, panel.Y.Tick.Marker, panel.Y.Min, panel.Y.Max = plot.LogScale{}, ticks, math.Pow(10, lowest), math.Pow(10, highest)
}

// renderPanels stacks panels in one SVG document.
func renderPanels(height vg.Length, panels ...*plot.Plot) ([]byte, error) {
	canvas := vgsvg.New(panelWidth, height*vg.Length(len(panels)))
	area := draw.New(canvas)
	area.SetColor(color.White)
	area.Fill(area.Path())
	rows := slices.Collect(slices.Chunk(panels, 1))
	for index, row := range plot.Align(rows, draw.Tiles{Rows: len(panels), Cols: 1, PadY: 8, PadTop: 6, PadBottom: 6, PadLeft: 6, PadRight: 16}, area) {
		panels[index].Draw(row[0])
	}
	var document bytes.Buffer
	_, err := canvas.WriteTo(&document)
	// The layout assumes the metrics of Liberation Sans, which Arial and Helvetica share.
	return bytes.ReplaceAll(document.Bytes(), []byte("font-family:Liberation Sans"), []byte("font-family:Liberation Sans,Arial,Helvetica,sans-serif")), err
}

// PlotLatency returns an SVG plot of latency against achieved throughput, with one point for each report of each named series.
func PlotLatency(title string, series map[string][]*Report) ([]byte, error) {
	panel := newPanel(title, "successful operations per second", "latency (ms)")
	for index, name := range slices.Sorted(maps.Keys(series)) {
		reports := slices.SortedFunc(slices.Values(series[name]), func(a, b *Report) int {
			return cmp.Or(cmp.Compare(a.Options.Rate, b.Options.Rate), cmp.Compare(a.Options.Concurrency, b.Options.Concurrency))
		})
		for dashIndex, percentile := range []string{"p99", "p50"} {
			var points plotter.XYs
			for _, report := range reports {
				points = append(points, plotter.XY{X: report.Summary["operations_per_s"], Y: max(minimumPlottedLatency, report.Summary[percentile+"_ms"])})
			}
			addLine(panel, name+" "+percentile, index, dashIndex, points)
			panel.Add(&plotter.Scatter{XYs: points, GlyphStyle: draw.GlyphStyle{Color: color.Gray{Y: 60}, Radius: 2, Shape: draw.CircleGlyph{}}})
		}
	}
	panel.X.Min, panel.X.Max = 0, 1.05*panel.X.Max
	setLogarithmicAxis(panel)
	return renderPanels(1.5*panelHeight, panel)
}

// PlotTimeline returns an SVG plot of the throughput and latency of timeline, whose intervals of
// length step begin at startTime. Each event is a vertical line.
func PlotTimeline(title string, startTime time.Time, step time.Duration, timeline []Interval, events []Event) ([]byte, error) {
	if len(timeline) == 0 {
		return nil, errors.New("the timeline has no interval to plot")
	}
	var succeeded, written, failed, median, tail, maximum, affected plotter.XYs
	for index, interval := range timeline {
		seconds := (float64(index) + 0.5) * step.Seconds()
		succeeded = append(succeeded, plotter.XY{X: seconds, Y: float64(interval.Succeeded) / step.Seconds()})
		written = append(written, plotter.XY{X: seconds, Y: float64(interval.Written) / step.Seconds()})
		failed = append(failed, plotter.XY{X: seconds, Y: float64(interval.Failed+interval.Unsent) / step.Seconds()})
		if value := interval.AffectedLatency.GetMilliseconds(100); value > 0 {
			affected = append(affected, plotter.XY{X: seconds, Y: value})
		}
		if interval.Latency.GetMilliseconds(100) > 0 {
			median = append(median, plotter.XY{X: seconds, Y: max(minimumPlottedLatency, interval.Latency.GetMilliseconds(50))})
			tail = append(tail, plotter.XY{X: seconds, Y: max(minimumPlottedLatency, interval.Latency.GetMilliseconds(99))})
			maximum = append(maximum, plotter.XY{X: seconds, Y: max(minimumPlottedLatency, interval.Latency.GetMilliseconds(100))})
		}
	}
	throughput, latency := newPanel(title, "", "requests per second"), newPanel("", "time (s)", "latency (ms)")
	addLine(throughput, "successful", 0, 0, succeeded)
	addLine(throughput, "successful writes", 1, 1, written)
	addLine(throughput, "failed or unsent", 5, 0, failed)
	var scope string
	if len(affected) > 0 {
		scope = ", other keys"
	}
	addLine(latency, "maximum, affected keys", 2, 1, affected)
	addLine(latency, "maximum"+scope, 5, 0, maximum)
	addLine(latency, "p99"+scope, 1, 0, tail)
	addLine(latency, "p50"+scope, 0, 0, median)
	throughput.Y.Min, throughput.Y.Max = 0, 1.3*throughput.Y.Max
	setLogarithmicAxis(latency)
	for _, panel := range []*plot.Plot{throughput, latency} {
		panel.X.Min, panel.X.Max = 0, float64(len(timeline))*step.Seconds()
		panel.Add(eventMarkers{startTime: startTime, events: events, hasLabels: panel == latency && len(events) <= maximumEventLabelCount})
	}
	return renderPanels(panelHeight, throughput, latency)
}

// eventMarkers draws the events that fall within a panel's time range.
type eventMarkers struct {
	startTime time.Time
	events    []Event
	hasLabels bool
}

// Plot implements plot.Plotter.
func (m eventMarkers) Plot(canvas draw.Canvas, panel *plot.Plot) {
	transformX, _ := panel.Transforms(&canvas)
	style := panel.X.Tick.Label
	style.Rotation, style.XAlign, style.YAlign = math.Pi/2, draw.XRight, draw.YBottom
	for _, event := range m.events {
		x := transformX(event.Time.Sub(m.startTime).Seconds())
		if !canvas.ContainsX(x) {
			continue
		}
		canvas.StrokeLine2(draw.LineStyle{Color: color.Gray{Y: 80}, Width: 0.7, Dashes: plotutil.Dashes(2)}, x, canvas.Min.Y, x, canvas.Max.Y)
		if m.hasLabels {
			canvas.FillText(style, vg.Point{X: x - 2, Y: canvas.Max.Y}, event.Description)
		}
	}
}
