// Package chart draws line charts as SVG, and leaves the fonts to the viewer.
// Plotting libraries link their fonts and other output formats into the server's binary.
package chart

import (
	"bytes"
	"fmt"
	"html"
	"strings"
	"unicode/utf8"
)

// Lengths are in pixels.
const (
	documentWidth    = 720
	leftMargin       = 76
	rightMargin      = 28
	bottomMargin     = 42
	rowHeight        = 18
	legendGlyphWidth = 28
	// characterWidth is an upper estimate of the mean width of a character.
	characterWidth = 7
)

// Color is an SVG color.
type Color string

// The colors of lines.
const (
	Blue   Color = "#1f6fb4"
	Orange Color = "#e8790c"
	Purple Color = "#7b3fa0"
	Green  Color = "#2a8a3c"
	Brown  Color = "#8c564b"
	Red    Color = "#d62728"
)

// GetColor returns the color of the series with the given index.
func GetColor(index int) Color {
	colors := [...]Color{Blue, Orange, Purple, Green, Brown, Red}
	return colors[index%len(colors)]
}

// Point is in the units of the axes.
type Point struct{ X, Y float64 }

// Line is one series. A Line without points is not drawn.
type Line struct {
	Name              string
	Color             Color
	IsDashed, HasDots bool
	Points            []Point
}

// AddPoint appends a point.
func (l *Line) AddPoint(x, y float64) { l.Points = append(l.Points, Point{x, y}) }

// Marker is a vertical line. It is not drawn if X is outside the axis.
type Marker struct {
	X     float64
	Label string
}

// Panel is one chart.
type Panel struct {
	Title string
	// Height excludes the title and the legend.
	Height  int
	X, Y    Axis
	Lines   []Line
	Markers []Marker
}

// canvas holds the elements of a document. top is the lower edge of what is drawn so far.
type canvas struct {
	elements bytes.Buffer
	top      float64
}

// RenderSVG stacks panels in one document. It fails if a value does not fit its axis.
func RenderSVG(panels ...Panel) ([]byte, error) {
	var c canvas
	for _, panel := range panels {
		if err := c.drawPanel(panel); err != nil {
			return nil, err
		}
	}
	return fmt.Appendf(nil, `<svg xmlns="http://www.w3.org/2000/svg" width="%[1]d" height="%.0[2]f" viewBox="0 0 %[1]d %.0[2]f" font-family="Arial,Helvetica,sans-serif" font-size="12">`+
		"\n"+`<rect width="100%%" height="100%%" fill="white"/>`+"\n%[3]s</svg>\n", documentWidth, c.top, c.elements.Bytes()), nil
}

func (c *canvas) drawPanel(panel Panel) error {
	if panel.Title != "" {
		c.top += rowHeight
		c.drawText(documentWidth/2, c.top, `text-anchor="middle" font-size="14"`, panel.Title)
	}
	c.drawLegend(panel.Lines)
	var xValues, yValues []float64
	for _, line := range panel.Lines {
		for _, point := range line.Points {
			xValues, yValues = append(xValues, point.X), append(yValues, point.Y)
		}
	}
	left, right, top, bottom := float64(leftMargin), float64(documentWidth-rightMargin), c.top+rowHeight/2, c.top+float64(panel.Height-bottomMargin)
	x, err := newScale(panel.X, xValues, left, right)
	if err != nil {
		return err
	}
	y, err := newScale(panel.Y, yValues, bottom, top)
	if err != nil {
		return err
	}
	const gridStyle = `stroke="#e1e1e1"`
	for _, tick := range x.ticks {
		c.drawPath(gridStyle, Point{x.project(tick), top}, Point{x.project(tick), bottom})
		c.drawText(x.project(tick), bottom+16, `text-anchor="middle"`, formatTick(tick))
	}
	for _, tick := range y.ticks {
		c.drawPath(gridStyle, Point{left, y.project(tick)}, Point{right, y.project(tick)})
		c.drawText(left-6, y.project(tick)+4, `text-anchor="end"`, formatTick(tick))
	}
	c.drawPath(`stroke="black"`, Point{left, top}, Point{left, bottom}, Point{right, bottom})
	c.drawText((left+right)/2, bottom+34, `text-anchor="middle"`, panel.X.Label)
	c.drawVerticalText(14, (top+bottom)/2, "middle", panel.Y.Label)
	for _, line := range panel.Lines {
		c.drawLine(line, x, y)
	}
	for _, marker := range panel.Markers {
		if position := x.project(marker.X); position >= left && position <= right {
			c.drawPath(`stroke="#505050" stroke-width="0.7" stroke-dasharray="2 2"`, Point{position, top}, Point{position, bottom})
			c.drawVerticalText(position-3, top, "end", marker.Label)
		}
	}
	c.top += float64(panel.Height)
	return nil
}

// drawLegend draws rows above the plotting area, where they cover no data.
func (c *canvas) drawLegend(lines []Line) {
	x := float64(leftMargin)
	c.top += rowHeight
	for _, line := range lines {
		if len(line.Points) == 0 {
			continue
		}
		width := float64(legendGlyphWidth + characterWidth*(1+utf8.RuneCountInString(line.Name)))
		if x > leftMargin && x+width > documentWidth {
			x, c.top = leftMargin, c.top+rowHeight
		}
		c.drawPath(line.formatStyle(), Point{x, c.top - 4}, Point{x + legendGlyphWidth - 6, c.top - 4})
		c.drawText(x+legendGlyphWidth, c.top, "", line.Name)
		x += width
	}
}

func (l *Line) formatStyle() string {
	style := fmt.Sprintf(`stroke="%s" stroke-width="1.5"`, l.Color)
	if l.IsDashed {
		style += ` stroke-dasharray="6 3"`
	}
	return style
}

func (c *canvas) drawLine(line Line, x, y scale) {
	positions := make([]Point, len(line.Points))
	for index, point := range line.Points {
		positions[index] = Point{x.project(point.X), y.project(point.Y)}
		if line.HasDots {
			fmt.Fprintf(&c.elements, `<circle cx="%.1f" cy="%.1f" r="2.5" fill="%s"/>`+"\n", positions[index].X, positions[index].Y, line.Color)
		}
	}
	c.drawPath(line.formatStyle(), positions...)
}

func (c *canvas) drawPath(style string, positions ...Point) {
	coordinates := make([]string, len(positions))
	for index, position := range positions {
		coordinates[index] = fmt.Sprintf("%.1f,%.1f", position.X, position.Y)
	}
	fmt.Fprintf(&c.elements, `<polyline fill="none" %s points="%s"/>`+"\n", style, strings.Join(coordinates, " "))
}

func (c *canvas) drawText(x, y float64, style, text string) {
	// XML allows no control character, even escaped. Map also replaces invalid UTF-8.
	text = strings.Map(func(character rune) rune { return max(character, ' ') }, text)
	fmt.Fprintf(&c.elements, `<text x="%.1f" y="%.1f" %s>%s</text>`+"\n", x, y, style, html.EscapeString(text))
}

func (c *canvas) drawVerticalText(x, y float64, anchor, text string) {
	c.drawText(x, y, fmt.Sprintf(`text-anchor="%s" transform="rotate(-90 %.1f %.1f)"`, anchor, x, y), text)
}
