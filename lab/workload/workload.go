package workload

import (
	"encoding/json"
	"fmt"
	"time"

	"lanternwick.org/wick/internal/core/tunnel"
)

// Version is the only format that this package reads and writes.
const Version = 1

// Millis is a time since the start of a run, or a duration, in milliseconds.
type Millis int

// Duration converts m.
func (m Millis) Duration() time.Duration { return time.Duration(m) * time.Millisecond }

// ToMillis rounds d towards zero.
func ToMillis(d time.Duration) Millis { return Millis(d.Milliseconds()) }

// Workload is one file. Routers, links and blocks are numbered by position.
type Workload struct {
	Format    int     `json:"format"`
	Name      string  `json:"name"`
	Duration  Millis  `json:"duration_ms"`
	Routers   []int   `json:"routers"` // the member who runs each router
	Observers []int   `json:"observers"`
	Links     []Link  `json:"links"`
	Blocks    []Block `json:"blocks"`
	Loads     []Load  `json:"loads"`
	Events    []Event `json:"events"`
	Spikes    *Spikes `json:"spikes,omitempty"`
	Notices   int     `json:"notices,omitempty"` // records that every router has at time 0, and that none serves
	Hours     []Hours `json:"hours,omitempty"`   // of the routers that are not always on, in ascending order
	// SharedUplinks has all of a router's links share the rate of its fastest, where each would have its own.
	SharedUplinks bool `json:"shared_uplinks,omitempty"`
	// UnknownUplinks leaves the routers' uplink_mbit at its default. Otherwise each is set to the truth.
	UnknownUplinks bool `json:"unknown_uplinks,omitempty"`
	// Advised has the owners of BusyBlocks do what wick status advises for a crowded site, before the load begins.
	Advised bool `json:"advised,omitempty"`
}

// Link joins routers A < B.
type Link struct {
	A, B       int
	AToB, BToA Direction
}

// Direction is one way of a link.
type Direction struct{ DelayUS, JitterUS, LossPPM, RateKbit int }

// Block is an address block. With no Holders it is unclaimed until a Claim event.
type Block struct {
	Services int
	Holders  []int
}

// Load is a stream of fetches.
type Load struct {
	Name     string     `json:"name"`
	Start    Millis     `json:"start_ms"`
	End      Millis     `json:"end_ms"`
	PerS     int        `json:"per_s"`
	Blocks   BlockRange `json:"blocks"`
	Zipf     float64    `json:"zipf"`
	Sizes    []Size     `json:"sizes"`
	Deadline Millis     `json:"deadline_ms"`
	Seed     uint64     `json:"seed"`
	// Lead is how long the load runs after Start, unscored. Without it, the first fetches find an empty mesh.
	Lead Millis `json:"lead_ms,omitempty"`
	// Tail is how long the load goes on after End, unscored. Without it, a backlog drains before its deadline.
	Tail Millis `json:"tail_ms,omitempty"`
	Reading
}

// Counts reports whether a fetch that begins at some time lies between the lead and the tail.
func (l Load) Counts(at Millis) bool { return l.Start+l.Lead <= at && at < l.End }

// Stop is when the load's last fetch has begun.
func (l Load) Stop() Millis { return l.End + l.Tail }

// Reading holds the fields of a load that may be left out. With none, each fetch is a reader's
// first, and has a body of its own that does not compress.
type Reading struct {
	Documents     int     `json:"documents,omitempty"` // of each size, at each service
	DocumentZipf  float64 `json:"document_zipf,omitempty"`
	UniquePercent int     `json:"unique_percent,omitempty"` // of fetches, which still get a body of their own
	TextPercent   int     `json:"text_percent,omitempty"`   // of bodies
	Ramp          Millis  `json:"ramp_ms,omitempty"`
	LaterPercent  int     `json:"later_percent,omitempty"` // the chance that a reader goes on to another page
	LaterAfter    Millis  `json:"later_after_ms,omitempty"`
}

// LaterName is the name under which the load's later pages are reported.
func (l Load) LaterName() string { return l.Name + "/later" }

// BlockRange is Count blocks from First on, most popular first.
type BlockRange struct{ First, Count int }

// Size is a document size and how often it is drawn.
type Size struct{ Bytes, Weight int }

// End is one router's view of a link.
type End struct {
	Link    int
	Friend  int
	Out, In Direction
}

// Ends lists each router's links in file order.
func (w *Workload) Ends() [][]End {
	ends := make([][]End, len(w.Routers))
	for i, l := range w.Links {
		ends[l.A] = append(ends[l.A], End{Link: i, Friend: l.B, Out: l.AToB, In: l.BToA})
		ends[l.B] = append(ends[l.B], End{Link: i, Friend: l.A, Out: l.BToA, In: l.AToB})
	}
	return ends
}

// Line returns one direction of a link. Its number is twice the link's, plus 1 from B to A.
func (w *Workload) Line(line int) (from, to int, d Direction) {
	l := &w.Links[line/2]
	if line%2 == 1 {
		return l.B, l.A, l.BToA
	}
	return l.A, l.B, l.AToB
}

// LineFrom returns the number of the line on which a router sends over one of its links.
func (w *Workload) LineFrom(link, from int) int {
	if from == w.Links[link].B {
		return 2*link + 1
	}
	return 2 * link
}

// ConfiguredKbit is the uplink that the router with these links is told of, or 0 for none.
func (w *Workload) ConfiguredKbit(ends []End) int {
	if w.UnknownUplinks {
		return 0
	}
	return UplinkKbit(ends)
}

// KnownKbit is the uplink that such a router goes by: the one that it is told of, or else what it should measure.
func (w *Workload) KnownKbit(ends []End) int {
	if w.UnknownUplinks {
		return tunnel.Graded(float64(UplinkKbit(ends)))
	}
	return UplinkKbit(ends)
}

// UplinkKbit is a router's uplink: its fastest outgoing rate.
func UplinkKbit(ends []End) int {
	fastest := 0
	for _, e := range ends {
		fastest = max(fastest, e.Out.RateKbit)
	}
	return fastest
}

// The file stores small structures as arrays. Each type names its fields once, for both directions.

func (l *Link) fields() []any       { return []any{&l.A, &l.B, &l.AToB, &l.BToA} }
func (d *Direction) fields() []any  { return []any{&d.DelayUS, &d.JitterUS, &d.LossPPM, &d.RateKbit} }
func (b *Block) fields() []any      { return []any{&b.Services, &b.Holders} }
func (r *BlockRange) fields() []any { return []any{&r.First, &r.Count} }
func (s *Size) fields() []any       { return []any{&s.Bytes, &s.Weight} }

// UnmarshalJSON reads [a, b, a_to_b, b_to_a].
func (l *Link) UnmarshalJSON(data []byte) error { return unmarshalTuple(data, l.fields()) }

// UnmarshalJSON reads [delay_us, jitter_us, loss_ppm, rate_kbit].
func (d *Direction) UnmarshalJSON(data []byte) error { return unmarshalTuple(data, d.fields()) }

// UnmarshalJSON reads [services, holders].
func (b *Block) UnmarshalJSON(data []byte) error { return unmarshalTuple(data, b.fields()) }

// UnmarshalJSON reads [first, count].
func (r *BlockRange) UnmarshalJSON(data []byte) error { return unmarshalTuple(data, r.fields()) }

// UnmarshalJSON reads [bytes, weight].
func (s *Size) UnmarshalJSON(data []byte) error { return unmarshalTuple(data, s.fields()) }

// MarshalJSON is the inverse of UnmarshalJSON.
func (l *Link) MarshalJSON() ([]byte, error) { return json.Marshal(l.fields()) }

// MarshalJSON is the inverse of UnmarshalJSON.
func (d *Direction) MarshalJSON() ([]byte, error) { return json.Marshal(d.fields()) }

// MarshalJSON is the inverse of UnmarshalJSON.
func (b *Block) MarshalJSON() ([]byte, error) {
	return json.Marshal([]any{b.Services, orEmpty(b.Holders)})
}

// MarshalJSON is the inverse of UnmarshalJSON.
func (r *BlockRange) MarshalJSON() ([]byte, error) { return json.Marshal(r.fields()) }

// MarshalJSON is the inverse of UnmarshalJSON.
func (s *Size) MarshalJSON() ([]byte, error) { return json.Marshal(s.fields()) }

func orEmpty[T any](list []T) []T {
	if list == nil {
		return []T{}
	}
	return list
}

func unmarshalTuple(data []byte, fields []any) error {
	var items []json.RawMessage
	if err := json.Unmarshal(data, &items); err != nil || len(items) != len(fields) {
		return fmt.Errorf("%.60s is not a list of %d items", data, len(fields))
	}
	for i, item := range items {
		if string(item) == "null" {
			return fmt.Errorf("%.60s contains null", data)
		}
		if err := json.Unmarshal(item, fields[i]); err != nil {
			return err
		}
	}
	return nil
}
