package holders

import (
	"context"
	"net"
	"time"

	"lanternwick.org/wick/internal/router/replica"
	"lanternwick.org/wick/internal/web/server"
)

// TakesDeliveries reports whether a follower stands in for the block's inbox, which it does only while the
// first holder is away. It waits for nothing, and does not call the Router.
func (s *Site) TakesDeliveries() bool {
	if !s.Loaded() {
		return false
	}
	v := s.view()
	return v.Searched && !v.Fresh(v.WithFirst())
}

// LeavesDeliveries is told whether a follower would refuse a delivery just now, and reports whether another follower should then get the visitor.
func (s *Site) LeavesDeliveries(refusing bool) bool {
	if s.refusing.Swap(refusing) != refusing {
		s.Notify()
	}
	if !refusing || !s.Loaded() {
		return false
	}
	v := s.view()
	return v.Meets(func(m *replica.Meeting) bool { return v.Fresh(m) && m.Told != nil && !m.Told.Refusing })
}

// IsRefusing returns what LeavesDeliveries was last told.
func (s *Site) IsRefusing() bool { return s.refusing.Load() }

// CheckFolder fails if the folder that a follower's member has named is not on its disk just now.
func (s *Site) CheckFolder() error { return s.checkDisk() }

// Spools returns a way to the deliveries of each follower that a first holder is meeting, by its name.
func (s *Site) Spools() map[string]func(context.Context) (net.Conn, error) {
	spools := map[string]func(context.Context) (net.Conn, error){}
	for _, m := range s.met() {
		spools[s.nameFor(m.Key)] = func(ctx context.Context) (net.Conn, error) { return s.dial(ctx, m.Key, greeting{Collect: true}) }
	}
	return spools
}

// serveSpool answers only the first holder, since whoever collects a delivery starts its time running out.
func (s *Site) serveSpool(conn net.Conn, g *greeting) {
	if s.Spool != nil && g.Key == s.view().Leader.Key && s.checkDisk() == nil {
		_ = conn.SetDeadline(time.Time{}) // if that fails, so does the first read
		server.ServeVisitor(conn, s.Spool)
	}
}
