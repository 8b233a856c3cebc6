package report

import (
	"bytes"
	"cmp"
	_ "embed" // For the page template.
	"fmt"
	"html/template"
	"maps"
	"math"
	"os"
	"slices"
	"strings"

	"github.com/cobalt-relay/colonnade/internal/base/units"
)

//go:embed page.html
var pageTemplate string

// The plot area of a chart, in the units of its SVG view box.
const (
	plotWidth  = 480
	plotHeight = 180
	tickCount  = 5
)

type point struct{ x, y float64 }

func (p point) isInfinite() bool { return Seconds(p.y).IsInfinite() }

type series struct {
	Name   string
	points []point
}

type tick struct {
	Offset float64
	Label  string
}

type chart struct {
	Title, XLabel, YLabel string
	Series                []series
	// IsBars draws each point as a bar from the x axis.
	IsBars bool

	XTicks, YTicks []tick
	// Paths has the SVG path of each series.
	Paths []string
	// InfiniteOffsets has the x offsets at which a series is infinite.
	InfiniteOffsets []float64
}

// axis maps values to offsets in [0, length].
type axis struct{ lowest, highest, step, length float64 }

// newAxis returns an axis with round tick values that covers lowest to highest.
func newAxis(lowest, highest, minStep, length float64) axis {
	rawStep := max(highest-lowest, 1e-9) / tickCount
	magnitude := math.Pow(10, math.Floor(math.Log10(rawStep)))
	step := 10 * magnitude
	for _, factor := range []float64{5, 2, 1} {
		if factor*magnitude >= rawStep {
			step = factor * magnitude
		}
	}
	step = max(step, minStep)
	lowest = math.Floor(lowest/step) * step
	return axis{lowest, max(lowest+step, math.Ceil(highest/step)*step), step, length}
}

func (a axis) getOffset(value float64) float64 {
	return a.length * (value - a.lowest) / (a.highest - a.lowest)
}

func (a axis) listTicks() (ticks []tick) {
	for index := 0.0; a.lowest+index*a.step < a.highest+a.step/1000; index++ {
		value := a.lowest + index*a.step
		ticks = append(ticks, tick{a.getOffset(value), fmt.Sprintf("%.6g", value)})
	}
	return ticks
}

// layOut computes the ticks and paths. A path has a gap at each infinite value.
func (c chart) layOut() chart {
	lowestX, highestX, highestY := math.Inf(1), 0.0, 0.0
	for _, line := range c.Series {
		for _, p := range line.points {
			lowestX, highestX = min(lowestX, p.x), max(highestX, p.x)
			if !p.isInfinite() {
				highestY = max(highestY, p.y)
			}
		}
	}
	xAxis, yAxis := newAxis(min(lowestX, highestX), highestX, 1, plotWidth), newAxis(0, highestY, 0.001, plotHeight)
	xAxis.highest = max(highestX, xAxis.lowest+1)
	c.XTicks, c.YTicks = xAxis.listTicks(), yAxis.listTicks()
	for _, line := range c.Series {
		var path strings.Builder
		for index, p := range line.points {
			x, y := xAxis.getOffset(p.x), -yAxis.getOffset(p.y)
			switch {
			case p.isInfinite():
				c.InfiniteOffsets = append(c.InfiniteOffsets, x)
			case c.IsBars:
				fmt.Fprintf(&path, "M%.1f 0V%.1f", x, y)
			case index == 0 || line.points[index-1].isInfinite():
				fmt.Fprintf(&path, "M%.1f %.1fh0", x, y)
			default:
				fmt.Fprintf(&path, "L%.1f %.1f", x, y)
			}
		}
		c.Paths = append(c.Paths, path.String())
	}
	slices.Sort(c.InfiniteOffsets)
	c.InfiniteOffsets = slices.Compact(c.InfiniteOffsets)
	return c
}

func newSeries[T any](name string, values []T, getPoint func(index int, value T) point) series {
	line := series{Name: name}
	for index, value := range values {
		line.points = append(line.points, getPoint(index, value))
	}
	return line
}

func (r *Report) listCharts() []chart {
	plotRounds := func(name string, getWait func(Distribution) Seconds) series {
		return newSeries(name, r.Rounds, func(_ int, summary Round) point {
			// The wait of a member that failed later is finite although it never accepted.
			if summary.NotAcceptedCount == summary.AcceptSeconds.Count {
				return point{float64(summary.Number), math.Inf(1)}
			}
			return point{float64(summary.Number), float64(getWait(summary.AcceptSeconds))}
		})
	}
	plotCount := func(column, count int) point { return point{float64(column), float64(count)} }
	charts := []chart{
		{Title: "Latency distribution", XLabel: "percentile", YLabel: "seconds", Series: []series{
			newSeries("release to accepted", r.Percentiles, func(percent int, wait Seconds) point { return point{float64(percent), float64(wait)} }),
		}},
		{Title: "Latency per round", XLabel: "round", YLabel: "seconds", Series: []series{
			plotRounds("max", func(d Distribution) Seconds { return d.Max }),
			plotRounds("p99", func(d Distribution) Seconds { return d.P99 }),
			plotRounds("p50", func(d Distribution) Seconds { return d.P50 }),
		}},
		{Title: "Member custodians per column", XLabel: "column", YLabel: "custodians", IsBars: true, Series: []series{
			newSeries("in the scenario", r.Custodians, plotCount), newSeries("up at the last release", r.LiveCustodians, plotCount),
		}},
	}
	if len(r.Usage) > 0 {
		charts = append(charts, chart{Title: "Member resources", XLabel: "seconds after the first release", YLabel: "highest of any member", Series: []series{
			newSeries("goroutines", r.Usage, func(_ int, u Usage) point { return point{u.Seconds, float64(u.MaxGoroutineCount)} }),
			newSeries("resident MB", r.Usage, func(_ int, u Usage) point { return point{u.Seconds, float64(u.MaxResidentBytes) / 1e6} }),
			newSeries("descriptors", r.Usage, func(_ int, u Usage) point { return point{u.Seconds, float64(u.MaxDescriptorCount)} }),
		}})
	}
	for index := range charts {
		charts[index] = charts[index].layOut()
	}
	return charts
}

type typeShare struct {
	Name, Size string
	Percent    float64
}

func (r *Report) listTypeShares() (shares []typeShare) {
	names := slices.Sorted(maps.Keys(r.BytesByType))
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(r.BytesByType[b], r.BytesByType[a]) })
	totalBytes := 0.0
	for _, name := range names {
		totalBytes += r.BytesByType[name]
	}
	for _, name := range names {
		shares = append(shares, typeShare{name, units.FormatBytes(int64(r.BytesByType[name])), 100 * divide(r.BytesByType[name], totalBytes)})
	}
	return shares
}

// SavePage writes the report as one HTML page without scripts or outside assets.
func (r *Report) SavePage(path string) error {
	page, err := template.New("page").Funcs(template.FuncMap{"describeViolation": describeViolation}).Parse(pageTemplate)
	if err != nil {
		return err
	}
	var text bytes.Buffer
	err = page.Execute(&text, map[string]any{"Report": r, "Figures": r.listFigures(), "Charts": r.listCharts(), "Types": r.listTypeShares()})
	if err != nil {
		return fmt.Errorf("render report: %w", err)
	}
	return os.WriteFile(path, text.Bytes(), 0o644)
}
