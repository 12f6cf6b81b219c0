package report

import (
	_ "embed" // the page's template
	"fmt"
	"html/template"
	"io"
	"math"
	"slices"
	"strings"
)

//go:embed page.html
var pageText string

var pageTemplate = template.Must(template.New("page").Funcs(template.FuncMap{"show": show, "describe": describeShare}).Parse(pageText))

// The drawing area of a plot, in the units of its viewBox.
const (
	plotWidth  = 1000
	plotHeight = 150
	// plotWaits is how many fetches a point of the wait plot should stand for, at least.
	plotWaits = 20
)

type plot struct {
	Title string
	Top   float64
	Lines []plotLine
}

type plotLine struct {
	Name   string
	values []float64 // by second; NaN where not measured
	Path   string
}

type mark struct {
	X     float64
	Label string
	Fault bool
}

func (r *Report) writePage(out io.Writer) error {
	x := func(at Millis) float64 { return math.Round(float64(at)/float64(r.w.Duration)*plotWidth*10) / 10 }
	var events, ticks []mark
	for _, e := range r.w.Events {
		events = append(events, mark{x(e.At), fmt.Sprintf("%v: %v", e.At.Duration(), e), e.IsFailure()})
	}
	step := max(r.w.Duration/12/10_000*10_000, 1000)
	for at := Millis(0); at <= r.w.Duration; at += step {
		ticks = append(ticks, mark{X: x(at), Label: fmt.Sprint(int(at / 1000))})
	}
	return pageTemplate.Execute(out, map[string]any{"R": r, "Figures": r.figures(), "Plots": r.plots(), "Events": events, "Ticks": ticks})
}

func (r *Report) plots() []plot {
	plots := []plot{
		r.waitPlot(),
		{Title: "Failed fetches of that size, by second of their start", Lines: []plotLine{r.line(func(s second) float64 {
			return float64(summarize(s.waits).Failed)
		})}},
		{Title: "Routing updates a second", Lines: []plotLine{r.line(func(s second) float64 { return number(s.updates) })}},
		{Title: "Unreachable blocks", Lines: []plotLine{r.line(func(s second) float64 { return number(s.unreachable) })}},
		{Title: "Delivered Mbit/s", Lines: []plotLine{r.line(func(s second) float64 { return number(s.delivered) * 8 / 1e6 })}},
		{Title: "CPU share of the busiest machine, %", Lines: []plotLine{r.line(func(s second) float64 { return number(s.cpu) * 100 })}},
	}
	for i := range plots {
		plots[i].draw()
	}
	return slices.DeleteFunc(plots, func(p plot) bool { return len(p.Lines) == 0 })
}

func number[T int | int64 | float64 | Millis](figure *T) float64 {
	if figure == nil {
		return math.NaN()
	}
	return float64(*figure)
}

func (r *Report) line(value func(second) float64) (l plotLine) {
	for _, s := range r.timeline {
		l.values = append(l.values, value(s))
	}
	return l
}

// waitPlot pools seconds when fetches are few. Failures have their own plot.
func (r *Report) waitPlot() plot {
	if r.Slow == nil {
		return plot{}
	}
	median, tail := plotLine{Name: "median"}, plotLine{Name: "99th percentile"}
	pooled := min(max(1, plotWaits*len(r.timeline)/max(r.Slow.FirstByte.Scored, 1)), 10)
	for seconds := range slices.Chunk(r.timeline, pooled) {
		var waits []Millis
		for _, s := range seconds {
			waits = append(waits, s.waits...)
		}
		summary := summarize(slices.DeleteFunc(waits, func(w Millis) bool { return w == infinite }))
		for range seconds {
			median.values, tail.values = append(median.values, number(summary.P50)), append(tail.values, number(summary.P99))
		}
	}
	return plot{Title: fmt.Sprintf("Wait of completed %d-byte fetches, ms", r.Slow.Bytes), Lines: []plotLine{median, tail}}
}

// draw scales the lines into paths, and drops those with nothing measured.
func (p *plot) draw() {
	highest := 1.0
	for _, l := range p.Lines {
		for _, v := range l.values {
			if v > highest {
				highest = v
			}
		}
	}
	unit := math.Pow(10, math.Floor(math.Log10(highest)))
	p.Top = math.Ceil(highest/unit) * unit
	for i, l := range p.Lines {
		var path strings.Builder
		pen := "M"
		for second, v := range l.values {
			if math.IsNaN(v) {
				pen = "M"
				continue
			}
			width := plotWidth / float64(len(l.values))
			fmt.Fprintf(&path, "%s%.1f %.1fh%.1f", pen, float64(second)*width, plotHeight*(1-v/p.Top), width)
			pen = "L"
		}
		p.Lines[i].Path = path.String()
	}
	p.Lines = slices.DeleteFunc(p.Lines, func(l plotLine) bool { return l.Path == "" })
}
