package history

import (
	"context"
	"encoding/json"
	"io"
	"iter"
	"net/http"
	"net/url"
	"slices"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/access/mirror"
	"lanternwick.org/wick/internal/core/edition"
)

const (
	// MostOrders bounds those that a first holder repeats, and that wait in one copy.
	MostOrders = 1000
	// mostMarks bounds those of all its orders, which must fit one message.
	mostMarks = 500_000
)

// An OrderBook is where a first holder keeps the orders that it repeats. It answers Place, Amend and Orders.
type OrderBook struct {
	// Change keeps what change returns, and returns that. It holds even if it could not be stored, but only until a restart.
	Change func(ctx context.Context, change func([]Order) []Order) (_ []Order, stored bool)
	// MakeRoom lets what a folder has lost so far give way on full disks. It fails unless a copy has asked for that.
	MakeRoom func(context.Context, FolderID) error
	// Scan brings all of the site's folders into its edition, and reports whether it has finished.
	Scan func(context.Context) (finished bool)
	// Doubted returns, by a folder's ID, the percent-encoded files that the site takes for present, though the folder lacks them or has others.
	Doubted func() map[FolderID][]string
	// Present returns what one edition has: its changes, the published folders, and their entries under a path. One whose content is unknown has no hash.
	Present func(path string) (edition.Vector, []FolderID, iter.Seq[filelist.Entry])
	// Unheard returns the names under a path whose last change some follower may lack.
	Unheard func(path string) []string
}

// A Placing is what an OrderBook answers.
type Placing struct {
	// Orders are all that it has, without their marks. A new one is the last, and has them.
	Orders []Order `json:"orders,omitempty"`
	// Briefs are the parts of the new order that friends are to keep, if it is not delivered at once.
	Briefs []string `json:"briefs,omitempty"`
	// Unfinished says that the new order may spare files which the folder no longer has. Doubted names such files.
	Unfinished bool                  `json:"unfinished,omitempty"`
	Doubted    map[FolderID][]string `json:"doubted,omitempty"`
	// Unstored says that a restart would lose the change.
	Unstored bool `json:"unstored,omitempty"`
	// Dropped is the Day of the order that has given way to it, if any has.
	Dropped string `json:"dropped,omitempty"`
}

func (book OrderBook) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if err := answer(r, func(a Amendment) error {
		placing, err := book.amend(r.Context(), a)
		if err != nil {
			return err
		}
		return json.NewEncoder(w).Encode(placing)
	}); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	}
}

func (book OrderBook) amend(ctx context.Context, a Amendment) (p Placing, _ error) {
	if a.MakeRoom != "" {
		return p, book.MakeRoom(ctx, a.MakeRoom)
	} else if a.Order != nil {
		path, err := url.PathUnescape(a.Path)
		if err != nil {
			return p, err
		} else if !a.Order.Last {
			p.Unfinished = !book.Scan(ctx)
			p.Doubted = book.Doubted()
		}
		seen, published, present := book.Present(path)
		a.Order.Seen = seen
		if a.Order.Mark(published, present); len(a.Order.Marks) > mostMarks {
			a.Order.Marks = nil
		}
		p.Briefs = a.Order.briefs(published, present, book.Unheard(path))
	}
	if ctx.Err() != nil { // the member has given up, and would not learn of the order
		return p, ctx.Err()
	}
	orders, stored := book.Change(ctx, func(orders []Order) []Order {
		orders = slices.DeleteFunc(orders, func(o Order) bool { return slices.Contains(a.Cancel, o.Token) })
		for i, o := range orders {
			orders[i].Waits = max(o.Waits, a.Waits[o.Token])
		}
		if a.Order == nil {
			return orders
		} else if len(orders) >= MostOrders {
			p.Dropped, orders = orders[0].Day, orders[len(orders)+1-MostOrders:]
		}
		return withinMostMarks(append(orders, *a.Order))
	})
	p.Orders, p.Unstored = orders, !stored
	for i, o := range p.Orders {
		if a.Order == nil || o.Token != a.Order.Token {
			p.Orders[i].Marks = nil
		}
	}
	return p, nil
}

// withinMostMarks takes the marks from the oldest orders. Those then spare more.
func withinMostMarks(orders []Order) []Order {
	count := 0
	for i, o := range slices.Backward(orders) {
		if count += len(o.Marks); count > mostMarks {
			orders[i].Marks, orders[i].Only = nil, nil
		}
	}
	return orders
}

// Place has a first holder's OrderBook complete an order for a path, and keep it.
func Place(ctx context.Context, source mirror.Source, o *Order, path string) (Placing, error) {
	p, err := askBook(ctx, source, Amendment{Order: o, Path: filelist.Escape(path)})
	if n := len(p.Orders); err == nil && n > 0 {
		*o = p.Orders[n-1]
	}
	return p, err
}

// Orders returns those in a first holder's OrderBook.
func Orders(ctx context.Context, source mirror.Source) ([]Order, error) {
	p, err := askBook(ctx, source, Amendment{})
	return p.Orders, err
}

func askBook(ctx context.Context, source mirror.Source, a Amendment) (p Placing, _ error) {
	c := clientOf(source)
	defer c.CloseIdleConnections()
	err := c.ask(ctx, erasuresPath, a, func(body io.Reader) error { return json.NewDecoder(body).Decode(&p) })
	return p, err
}
