package observe

import (
	"encoding/gob"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/door"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/leg"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/tunnel"
)

// Config places a Recorder in a run.
type Config struct {
	Router  int
	Friends []int         // router numbers by tunnel.PeerID
	Offset  time.Duration // added to the node's time to give the workload's
	// Follow, if set, picks the blocks to record. Doors are always recorded.
	Follow func(claim.Address) bool
	Out    io.Writer
}

// Recorder logs one start of one router. It changes nothing that the router
// does. Flush and Close may be called from any goroutine.
type Recorder struct {
	Config
	network claim.Network

	mu      sync.Mutex
	encoder *gob.Encoder
	part    Log // not yet written
	links   []link
	names   map[nameKey]nameEntry
	named   int32
	flows   int32
	changed map[int32]*Flow
}

// New returns a recorder. Attach it before the node is made.
func New(config Config) *Recorder {
	return &Recorder{
		Config: config, encoder: gob.NewEncoder(config.Out), links: make([]link, len(config.Friends)),
		names: map[nameKey]nameEntry{}, changed: map[int32]*Flow{},
	}
}

// Attach sets the node's hooks. An Intercept that is already there ends up
// between the recorder and the node.
func (r *Recorder) Attach(config *node.Config) {
	r.network = claim.NetworkNamed(config.Network)
	config.Hiding.Learn = r.duty
	inner := config.Intercept
	config.Intercept = func(h tunnel.Handler) tunnel.Handler {
		if inner != nil {
			h = inner(h)
		}
		return &tap{r, h}
	}
}

// Flush writes what has happened since the last call.
func (r *Recorder) Flush() error {
	r.mu.Lock()
	part := r.part
	for _, id := range slices.Sorted(maps.Keys(r.changed)) {
		part.Flows = append(part.Flows, *r.changed[id])
	}
	r.part, r.changed = Log{Until: part.Until}, map[int32]*Flow{}
	r.mu.Unlock()
	part.Version, part.Router = Version, r.Router
	return r.encoder.Encode(&part)
}

// Close is Flush with the byte counts of the flows that are still open.
func (r *Recorder) Close() error {
	r.mu.Lock()
	for _, l := range r.links {
		for _, f := range l.flows {
			r.changed[f.ID] = f
		}
	}
	r.mu.Unlock()
	return r.Flush()
}

// with runs record under the lock, in the workload's time.
func (r *Recorder) with(now time.Duration, p tunnel.PeerID, record func(at time.Duration, l *link)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.part.Until = now + r.Offset
	r.links[p].friend = int32(r.Friends[p])
	record(now+r.Offset, &r.links[p])
}

// duty may be told of a flow of our own before its first frame is sent.
func (r *Recorder) duty(now time.Duration, fact door.Fact) {
	r.with(now, tunnel.PeerID(fact.Friend), func(at time.Duration, l *link) {
		d := Duty{At: at, Kind: fact.Kind, Herald: fact.Herald, Block: fact.Block, Name: fact.Name, ToGuard: fact.Role == leg.Guard}
		if f := l.flows[fact.Label]; f != nil {
			r.addDuty(d, f)
		} else if fact.Kind == door.OwnVisit {
			l.unsent[fact.Label] = d
		}
	})
}

func (r *Recorder) addDuty(d Duty, f *Flow) {
	d.Flow = f.ID
	r.part.Duties = append(r.part.Duties, d)
}

// tap sits between the tunnels and the node.
type tap struct {
	r    *Recorder
	next tunnel.Handler
}

func (t *tap) Fill(now time.Duration, p tunnel.PeerID, buf []byte) int {
	n := t.next.Fill(now, p, buf)
	if sent, err := node.SplitPayload(buf[:n]); err == nil && len(sent.Frames) > 0 {
		t.r.with(now, p, func(at time.Duration, l *link) { t.r.readFrames(at, l, sent.Frames, false) })
	}
	return n
}

func (t *tap) Deliver(now time.Duration, p tunnel.PeerID, payload []byte) {
	if got, err := node.SplitPayload(payload); err == nil {
		t.r.with(now, p, func(at time.Duration, l *link) {
			t.r.readRouting(at, l, got.Routing)
			t.r.readDirectory(at, l, got.Directory)
			t.r.readFrames(at, l, got.Frames, true)
		})
	}
	t.next.Deliver(now, p, payload)
}

func (t *tap) Up(now time.Duration, p tunnel.PeerID, fresh bool) {
	t.r.with(now, p, func(at time.Duration, l *link) {
		t.r.part.Tunnels = append(t.r.part.Tunnels, Tunnel{At: at, Friend: l.friend, Up: true, Fresh: fresh})
		l.unsent = map[flow.Label]Duty{}
		if fresh || l.doors == nil {
			l.doors = map[uint32]int32{}
		}
	})
	t.next.Up(now, p, fresh)
}

func (t *tap) Down(now time.Duration, p tunnel.PeerID) {
	t.r.with(now, p, func(at time.Duration, l *link) {
		t.r.part.Tunnels = append(t.r.part.Tunnels, Tunnel{At: at, Friend: l.friend})
		for label := range l.flows {
			t.r.endFlow(at, l, label)
		}
	})
	t.next.Down(now, p)
}
