package leak

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"lanternwick.org/wick/lab/record"
)

// Named returns the share of blocks that each analysis names, after that of a blind guess.
func (r *Results) Named() (named []record.Named) {
	value := func(s *Share) *float64 {
		if s == nil {
			return nil
		}
		return &s.Value
	}
	for _, name := range slices.Sorted(maps.Keys(r.Naming)) {
		n := r.Naming[name]
		if n.All == nil {
			return nil
		}
		if named == nil {
			named = append(named, record.Named{Attack: "blind", Share: n.All.Blind, Blocks: n.All.Of})
		}
		named = append(named, record.Named{Attack: name, Share: n.All.Value, Blocks: n.All.Of, Friends: value(n.Friends), Strangers: value(n.Strangers)})
	}
	return named
}

// NamedBusy returns the same shares among the holders whose demand fills a link of their leg, or nil if there are none.
func (r *Results) NamedBusy() map[string]float64 {
	named := map[string]float64{}
	for name, n := range r.Naming {
		if n.Busy == nil {
			return nil
		}
		named[name], named["blind"] = n.Busy.Value, n.Busy.Blind
	}
	return named
}

// ReadersNamed returns the share of trials in which each analysis of readers was right, or nil where it had
// none. Those that begin with "blind-" are guesses without evidence: the most popular block, and any router.
func (r *Results) ReadersNamed() map[string]*float64 {
	named := map[string]*float64{}
	for name, share := range r.Readers {
		if named[name] = nil; share != nil {
			kind, _, _ := strings.Cut(name, "-")
			named[name], named["blind-"+kind] = &share.Value, &share.Blind
		}
	}
	return named
}

// Print writes all results as tables, with their 95% intervals.
func (r *Results) Print(to io.Writer) error {
	w := tabwriter.NewWriter(to, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "holder named\tall\tobservers' friends\tone holder\ttwo holders\tlargest holder\tbusy")
	for i, name := range slices.Sorted(maps.Keys(r.Naming)) {
		n := r.Naming[name]
		row := func(label string, cell func(Share) string) {
			fmt.Fprint(w, label)
			for _, share := range []*Share{n.All, n.Friends, n.OneHolder, n.TwoHolders, n.LargestHolder, n.Busy} {
				fmt.Fprint(w, "\t", orDash(share, cell))
			}
			fmt.Fprintln(w)
		}
		if i == 0 {
			row("blind", blindOf)
		}
		row(name, Share.String)
	}
	shares := func(title string, rows map[string]*Share) {
		fmt.Fprintf(w, "\n%s\tright\tblind\n", title)
		for _, name := range slices.Sorted(maps.Keys(rows)) {
			fmt.Fprintf(w, "%s\t%s\t%s\n", name, orDash(rows[name], Share.String), orDash(rows[name], blindOf))
		}
	}
	shares("blocks linked", r.Linking)
	shares("holders paired", r.Pairing)
	shares("follower named", map[string]*Share{"signpost-absences": r.Signposts})
	shares("readers", r.Readers)
	separations := func(title string, rows map[string]*Separation) {
		fmt.Fprintf(w, "\n%s\tarea under the curve; 0.5 is chance\n", title)
		for _, name := range slices.Sorted(maps.Keys(rows)) {
			fmt.Fprintf(w, "%s\t%s\n", name, orDash(rows[name], Separation.String))
		}
	}
	separations("a friend holds something", r.Owning)
	separations("a message is the holder's", r.Messages)
	return w.Flush()
}

func blindOf(s Share) string { return fmt.Sprintf("%.3f%% of %d", 100*s.Blind, s.Of) }

func orDash[T any](value *T, format func(T) string) string {
	if value == nil {
		return "-"
	}
	return format(*value)
}
