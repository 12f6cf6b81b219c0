package holders

import (
	"context"
	"encoding/hex"
	"net"
	"net/http"
	"slices"
	"time"

	"lanternwick.org/wick/internal/access/mirror"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/web/server"
)

// remains returns a follower's copies that are no longer offered, but for any that its member has published since.
func (s *Site) remains(ctx context.Context) mirror.Remains {
	f := home.Following{Folder: s.Following.Folder}
	folders := slices.DeleteFunc(f.Places(), func(place string) bool {
		return slices.ContainsFunc(s.replicas(), func(c *replica) bool { return c.Folder == place })
	})
	for _, b := range s.State().Blocks {
		for _, service := range b.AllServices() {
			folders = slices.DeleteFunc(folders, func(place string) bool { return home.Path(place).Covers(service.Folder) && b.Address != s.Block })
		}
	}
	if len(folders) == 0 {
		return mirror.Remains{}
	}
	return mirror.Remains{Site: s.Block.Host(), Folders: folders, Standing: s.standing(ctx)}
}

// SettleRemains carries out the erasures that wait in copies which are no longer offered.
func (s *Site) SettleRemains() {
	s.remaining.Lock()
	defer s.remaining.Unlock()
	s.remains(s.running).Settle(s.running)
}

// Remains returns the followers that are there, as sources of the history of the folders that a first holder has unpublished.
func (s *Site) Remains() (sources []mirror.Source) {
	if p := s.present(); p != nil {
		for _, m := range p.met() {
			sources = append(sources, mirror.Source{Name: s.nameFor(m.key), Dial: func(ctx context.Context) (net.Conn, error) {
				return s.dial(ctx, m.key, greeting{Remains: true})
			}})
		}
	}
	return sources
}

func (s *Site) serveRemains(conn net.Conn, g *greeting, under claim.Claim) {
	_ = conn.SetDeadline(time.Time{}) // if that fails, so does the first read
	server.ServeVisitor(conn, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if b := s.block(); s.first() || g.Key != s.view().Leader.Key || b == nil || b.Claim != under {
			panic(http.ErrAbortHandler)
		} else if s.checkDisk() != nil {
			http.Error(w, "its disk is not there", http.StatusServiceUnavailable)
			return
		}
		remains := s.remains(r.Context())
		s.remaining.Lock()
		defer s.remaining.Unlock()
		remains.ServeHTTP(w, r)
	}))
}

// standing goes by the mesh's claim, since a follower that a rekey has shut off keeps its own. It is zero while the router is out of touch.
func (s *Site) standing(ctx context.Context) (now mirror.Standing) {
	ctx, cancel := context.WithTimeout(ctx, askEvery) // a stalled disk must stop no copy
	defer cancel()
	if s.present() == nil {
		return now
	}
	best, err := s.Claim(ctx, s.Block)
	if err != nil {
		return now
	}
	now = mirror.Standing{Version: best.Version(), Rank: best.Rank()}
	if b := s.block(); b != nil && b.Claim == best {
		invitation := claim.Derive(s.Following.Key, "wick erasure order 1", s.Following.Pass[:])
		now.Invitation = hex.EncodeToString(invitation[:8])
	}
	now.Cancelled = func(token string) bool { return s.Version(home.CancelledErasure(token).Address(s.Network)) != 0 }
	if s.ClockBehind != nil {
		now.Behind, now.Unvouched = s.ClockBehind()
	}
	return now
}
