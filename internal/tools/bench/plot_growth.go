package bench

import (
	"maps"
	"slices"
	"strconv"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
)

// PlotGrowth returns an SVG plot with logarithmic axes. Each named series has one positive value for each of sizes, which ascend.
func PlotGrowth(title, sizeLabel string, sizes []float64, series map[string][]float64) ([]byte, error) {
	panel := newPanel(title, sizeLabel, "")
	for index, name := range slices.Sorted(maps.Keys(series)) {
		points := make(plotter.XYs, len(sizes))
		for sizeIndex, size := range sizes {
			points[sizeIndex] = plotter.XY{X: size, Y: series[name][sizeIndex]}
		}
		addLine(panel, name, index, index, points)
	}
	var ticks plot.ConstantTicks
	for _, size := range sizes {
		ticks = append(ticks, plot.Tick{Value: size, Label: strconv.FormatFloat(size, 'f', -1, 64)})
	}
	// The space on the left holds the legend.
	panel.X.Scale, panel.X.Tick.Marker, panel.X.Min = plot.LogScale{}, ticks, sizes[0]/3
	setLogarithmicAxis(panel)
	return renderPanels(1.25*panelHeight, panel)
}
