package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"lanternwick.org/wick/lab/explain"
	"lanternwick.org/wick/lab/record"
)

const (
	// samplePages is how many pages show what is usual, and what the median is made of.
	samplePages    = 1000
	culpritsListed = 15
	worstListed    = 25
)

// Explanation says where the time of fetches went. Package explain infers that.
type Explanation struct {
	Bands    []Band             `json:"bands"`
	Culprits []Culprit          `json:"culprits"`  // of slow and failed pages
	Worst    []*explain.Account `json:"worst"`     // pages
	Efforts  record.Efforts     `json:"efforts"`   // of all routers
	NewDoors int                `json:"new_doors"` // guards and entries drawn after time 0

	slow []*explain.Account // every slow or failed fetch, of any size
}

// Band gives the mean times of some fetches, in milliseconds.
type Band struct {
	Name    string `json:"name"`
	Fetches int    `json:"fetches"`
	// The three phases add up to the wait, and so do the causes.
	Wait      Millis                   `json:"wait"`
	Request   Millis                   `json:"request"`
	FirstByte Millis                   `json:"first_byte"`
	Rest      Millis                   `json:"rest"`
	Causes    map[explain.Cause]Millis `json:"causes"`
	Hops      float64                  `json:"hops"`
	Retried   float64                  `json:"retried"` // the share whose reader's router tried something again
}

// Culprit is a cause at one place, and how many fetches it cost more than any other did.
type Culprit struct {
	explain.Share     // with their mean time
	Fetches       int `json:"fetches"`
}

// recorded lists the scored first fetches that were started, by size and then quickest first.
func (j *judge) recorded() (bySize [][]*outcome) {
	sizes := map[int][]*outcome{}
	for i := range j.outcomes {
		if o := &j.outcomes[i]; o.scored && o.got != nil && !o.Later {
			sizes[o.Bytes] = append(sizes[o.Bytes], o)
		}
	}
	for _, size := range slices.Sorted(maps.Keys(sizes)) {
		slices.SortStableFunc(sizes[size], func(a, b *outcome) int { return cmp.Compare(a.wait, b.wait) })
		bySize = append(bySize, sizes[size])
	}
	return bySize
}

// spaced returns at most so many of the fetches, evenly spread.
func spaced(outcomes []*outcome, most int) (fetches []explain.Fetch) {
	count := min(most, len(outcomes))
	for i := range count {
		o := outcomes[i*len(outcomes)/count]
		fetches = append(fetches, explain.Fetch{Fetch: o.Fetch, Got: o.got})
	}
	return fetches
}

// inParallel calls f for each fetch, on all cores.
func inParallel[T any](fetches []explain.Fetch, f func(explain.Fetch) T) []T {
	results := make([]T, len(fetches))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range fetches {
		group.Go(func() error {
			results[i] = f(fetches[i])
			return nil
		})
	}
	_ = group.Wait() // none fails
	return results
}

func (j *judge) explainCauses() {
	bySize, strains := j.recorded(), gather(j.run, func(r *record.Journal) []record.Strains { return r.Strains })
	if bySize == nil || strains == nil {
		return
	}
	pages, e := bySize[0], new(Explanation)
	j.Explanation, j.explainer = e, explain.New(j.run, j.history, spaced(pages, samplePages))
	for _, s := range strains {
		e.Efforts.Add(s.Efforts)
	}
	e.NewDoors = countNewDoors(gather(j.run, func(r *record.Journal) []record.Doors { return r.Doors }), j.w.Duration)
	accounts := func(outcomes []*outcome, most int) []*explain.Account {
		return inParallel(spaced(outcomes, most), j.explainer.Explain)
	}
	between := func(low, high int) []*explain.Account { // thousandths
		return accounts(pages[len(pages)*low/1000:(len(pages)*high+999)/1000], samplePages)
	}
	e.Bands = []Band{newBand("median", between(450, 550)), newBand("near 99%", between(985, 995))}
	for i, fetches := range bySize {
		failed, _ := slices.BinarySearchFunc(fetches, infinite, func(o *outcome, wait Millis) int { return cmp.Compare(o.wait, wait) })
		slow := accounts(fetches[min(failed, len(fetches)*99/100):], len(fetches))
		slices.Reverse(slow)
		name := fmt.Sprintf("%d kB", fetches[0].Bytes/1000)
		if i == 0 {
			name, e.Culprits, e.Worst = "slowest 1%", culprits(slow), slow[:min(len(slow), worstListed)]
		}
		e.Bands, e.slow = append(e.Bands, newBand(name, slow)), append(e.slow, slow...)
	}
}

// countNewDoors stops at the end, since the machines of a real run then leave one by one.
func countNewDoors(stored []record.Doors, end Millis) (count int) {
	had := map[[2]int]bool{}
	for _, d := range stored {
		for _, leg := range slices.Concat(d.Guards, d.Entries) {
			pair := [2]int{d.Router, leg.Door()}
			if !had[pair] && d.At > 0 && d.At <= end {
				count++
			}
			had[pair] = true
		}
	}
	return count
}

func newBand(name string, accounts []*explain.Account) Band {
	b := Band{Name: name, Fetches: len(accounts), Causes: map[explain.Cause]Millis{}}
	for _, a := range accounts {
		asked, first := a.Asked, a.FirstByte
		if first == record.Never {
			first = a.End
		}
		if asked == record.Never || asked > first {
			asked = first
		}
		b.Wait, b.Request, b.FirstByte, b.Rest = b.Wait+a.End, b.Request+asked, b.FirstByte+first-asked, b.Rest+a.End-first
		b.Hops += ratio(a.Hops, len(accounts))
		if a.Retries > 0 || a.Attempts > 1 {
			b.Retried += ratio(1, len(accounts))
		}
		for _, s := range a.Shares {
			b.Causes[s.Cause] += s.Time
		}
	}
	count := Millis(max(len(accounts), 1))
	b.Wait, b.Request, b.FirstByte, b.Rest = b.Wait/count, b.Request/count, b.FirstByte/count, b.Rest/count
	for cause := range b.Causes {
		b.Causes[cause] /= count
	}
	return b
}

func culprits(accounts []*explain.Account) (list []Culprit) {
	places := map[explain.Share]int{}
	for _, a := range accounts {
		s := a.Culprit()
		place := explain.Share{Cause: s.Cause, Where: s.Where}
		if _, seen := places[place]; !seen {
			places[place], list = len(list), append(list, Culprit{Share: place})
		}
		list[places[place]].Time += s.Time
		list[places[place]].Fetches++
	}
	slices.SortStableFunc(list, func(a, b Culprit) int { return b.Fetches - a.Fetches })
	for i := range list {
		list[i].Time /= Millis(list[i].Fetches)
	}
	return list[:min(len(list), culpritsListed)]
}

// Table has a column for each band, and a row for each phase and each cause that took any time.
func (e *Explanation) Table() (rows [][]string) {
	row := func(name string, figure func(Band) any) {
		cells := []string{name}
		for _, b := range e.Bands {
			cells = append(cells, show(figure(b)))
		}
		rows = append(rows, cells)
	}
	row("mean ms of", func(b Band) any { return b.Name })
	row("fetches", func(b Band) any { return b.Fetches })
	row("hops of the answer", func(b Band) any { return b.Hops })
	row("share with retries", func(b Band) any { return b.Retried })
	row("wait", func(b Band) any { return b.Wait })
	row("  until the holder is asked", func(b Band) any { return b.Request })
	row("  then until the first byte", func(b Band) any { return b.FirstByte })
	row("  then until the last", func(b Band) any { return b.Rest })
	for _, cause := range explain.Causes {
		if slices.ContainsFunc(e.Bands, func(b Band) bool { return b.Causes[cause] > 0 }) {
			row(string(cause), func(b Band) any { return b.Causes[cause] })
		}
	}
	return rows
}

func (e *Explanation) print(table io.Writer) {
	for _, row := range e.Table() {
		fmt.Fprintln(table, strings.Join(row, "\t"))
	}
	fmt.Fprintln(table, "\nslow pages\tmean ms\tlargest cause")
	for _, c := range e.Culprits[:min(len(e.Culprits), 8)] {
		fmt.Fprintf(table, "%d\t%d\t%s\n", c.Fetches, c.Time, describeShare(c.Share))
	}
	fmt.Fprintln(table)
}

func describeShare(s explain.Share) string {
	if s.Where == "" {
		return string(s.Cause)
	}
	return fmt.Sprintf("%s: %s", s.Cause, s.Where)
}
