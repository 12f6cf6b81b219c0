package history

import (
	"encoding/json"
	"iter"
	"math"
	"slices"

	"lanternwick.org/wick/internal/access/filelist"
)

// Friends keep an undelivered order for its first holder's old disk, as briefs that each fit a page of the router's sealed copy.
// A brief has no stamps, which that disk would lack. It has no room for the marks of a large folder either. But a follower needs
// marks only for the names whose changes it has missed, so those are shared out among several briefs, of which each holds by itself.

const (
	briefest   = 700
	mostBriefs = 17
)

func (o Order) brief() string {
	text, _ := json.Marshal(o) // it has no value that could fail
	return string(text)
}

// briefs is given what Mark was, and the names whose last change some follower may lack.
func (o Order) briefs(published []FolderID, present iter.Seq[filelist.Entry], unheard []string) (briefs []string) {
	o.Seen, o.Folders = nil, o.Folders[:min(len(o.Folders), 16)]
	if len(o.Marks) < briefest && len(o.brief()) <= briefest {
		return []string{o.brief()}
	}
	if o.Marks = nil; len(o.brief()) > briefest {
		o.Blind = ""
	}
	marks := map[string][]uint64{}
	for _, name := range unheard {
		marks[name] = nil
	}
	for e := range present {
		if had, needed := marks[e.Name]; needed {
			marks[e.Name] = append(had, o.mark(e))
		}
	}
	for len(unheard) > 0 && len(briefs) < mostBriefs {
		part := o
		part.Mark(published, slices.Values([]filelist.Entry{}))
		for ; len(unheard) > 0; unheard = unheard[1:] {
			fuller := part.joined(Order{Marks: marks[unheard[0]], Only: Set{o.nameMark(unheard[0])}})
			if len(fuller.brief()) > briefest {
				break
			}
			part = fuller
		}
		if len(part.Only) == 0 {
			break
		}
		briefs = append(briefs, part.brief())
	}
	if len(briefs) == 0 {
		return []string{o.brief()}
	}
	return briefs
}

func (o Order) joined(part Order) Order {
	o.Marks, o.Only = setOf(o.Marks, part.Marks), setOf(o.Only, part.Only)
	return o
}

// Regained returns a first holder's orders with a brief, if they lack it. Any later rekey cancels that.
func Regained(orders []Order, brief string) []Order {
	var o Order
	if json.Unmarshal([]byte(brief), &o) != nil {
		return orders
	}
	at := slices.IndexFunc(orders, func(had Order) bool { return had.Token == o.Token })
	if at < 0 {
		o.Waits = math.MaxInt64
		return append(orders[max(0, len(orders)+1-MostOrders):], o)
	}
	if len(orders[at].Only) > 0 && len(o.Only) > 0 {
		orders[at] = orders[at].joined(o)
	}
	return orders
}
