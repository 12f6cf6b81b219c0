package holders

import (
	"context"
	"crypto/subtle"
	"errors"
	"net"
	"net/http"
	"slices"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/router/replica"
	"lanternwick.org/wick/internal/web/server"
)

// usedUp is the only refusal. Whoever has no invitation at all gets no answer.
const usedUp = "used"

var (
	errUsedUp   = errors.New("another router has already used this invitation: ask for a new one")
	errNoHolder = errors.New("no holder of the current claim")
	errStranger = errors.New("the other holder follows another router, or leads others")
)

// Answer serves a visitor to Port who came with a holder's pass, and closes conn.
func (s *Site) Answer(conn net.Conn, link claim.Link) {
	defer conn.Close()
	var g greeting
	if receive(patient{conn}, maxGreeting, &g) != nil || !s.await(s.running, answerWait, func() bool { return s.present() != nil }) {
		return
	}
	p := s.last().period
	defer context.AfterFunc(p, func() { abrupt{conn}.Close() })()
	if g.Seal != s.Seal {
		s.conceal(p)
	}
	under, err := s.recognise(p, link, &g)
	if errors.Is(err, errUsedUp) {
		_ = send(conn, welcome{Refusal: usedUp}) // nothing follows either way
	}
	v := s.current()
	if err != nil || send(conn, welcome{Key: s.key(v), Period: p.name, Leader: v.Leader, Features: knownFeatures}) != nil || g.Key == s.key(v) {
		return
	}
	switch {
	case g.Files != home.Port{}:
		s.serveFiles(conn, &g, under)
	case g.History:
		s.serveHistory(conn, &g, under)
	case g.Collect:
		s.serveSpool(conn, &g)
	case g.Call:
		if !s.isMeeting(g.Key, g.Period) {
			raise(s.called)
		}
	default:
		s.meet(p, newMeeting(conn, replica.Peer{Key: g.Key, Period: g.Period, Under: under, Older: g.Features&asksArbiters == 0}))
	}
}

// conceal runs before a first holder takes its first follower, which must learn no name that the site has ceased to have.
func (s *Site) conceal(ctx context.Context) {
	alone := func() bool { return s.first() && len(s.last().Followers()) == 0 }
	if !alone() {
		return
	}
	scanning, cancel := context.WithTimeout(ctx, answerWait/2)
	defer cancel()
	s.scan(scanning) // for the latest deletions
	if b := s.block(); b != nil && alone() {
		s.Change(func(h *edition.Holder) {
			h.Conceal(func(f edition.Folder) bool {
				return slices.ContainsFunc(b.AllServices(), func(s home.Service) bool { return s.Folder != "" && replica.FolderAt(s.At()) == f })
			})
		})
	}
}

// recognise checks that a greeting comes from the router which first used its invitation, and returns the claim that it proves.
// One that comes without must have the serving key, and the same first holder.
func (s *Site) recognise(ctx context.Context, link claim.Link, g *greeting) (under claim.Claim, _ error) {
	b, seal := s.block(), s.view().Leader.Seal
	if b == nil || b.Standing != home.Held || !g.proves(&b.Claim) {
		return under, errNoHolder
	}
	akin := seal != home.Key{} && subtle.ConstantTimeCompare(g.Seal[:], seal[:]) == 1
	if !akin && (b.IsHoldersPass(link) || !s.first() && g.Seal != home.Key{}) {
		return under, errStranger
	} else if b.IsHoldersPass(link) {
		return b.Claim, nil
	}
	holderIn := func(b *home.Block) (*home.Holder, error) {
		if b == nil || b.HolderWith(link) == nil || !g.proves(&b.Claim) {
			return nil, errNoHolder
		}
		h := b.HolderWith(link)
		if h.Joined() && h.Key != g.Key {
			return nil, errUsedUp
		}
		return h, nil
	}
	if h, err := holderIn(b); err != nil || h.Joined() {
		return b.Claim, err
	}
	if !akin {
		s.change(func(v *view) { v.Know(g.Key) })
	}
	defer s.AwaitTold(ctx) // so that no copy of this disk takes the invitation for unused
	return b.Claim, s.Update(func(state *home.State) error {
		h, err := holderIn(state.BlockAt(s.Block))
		if err == nil {
			h.Key = g.Key
		}
		return err
	})
}

// serveFiles looks the folder up for each request, since the member may take it down at any time.
func (s *Site) serveFiles(conn net.Conn, g *greeting, under claim.Claim) {
	_ = conn.SetDeadline(time.Time{}) // if that fails, so does the first read
	server.ServeVisitor(conn, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		files := s.Files(s.Block)[g.Files]
		switch b := s.block(); {
		case b == nil || b.Claim != under:
			panic(http.ErrAbortHandler)
		case files != nil:
			files.ServeHolder(announcing(w, r, conn), r)
		default:
			http.Error(w, "No folder is published.", http.StatusServiceUnavailable)
		}
	}))
}

// longTransfer is a size from which transfers share a link with longer ones. Each shorter one goes before them.
const longTransfer = 3 << 20

type expecter interface{ Expect(n uint64) }

// firstPieces is how much of a file is sent without that. An edit's readers wait for its copy, which must not wait for theirs.
const firstPieces = 4 * filelist.PieceSize

// announcing has each later piece of a large file sent as part of a long transfer. A run of short ones would starve readers' downloads.
func announcing(w http.ResponseWriter, r *http.Request, conn net.Conn) http.ResponseWriter {
	part, _ := filelist.ParsePart(r.URL.RawQuery)
	if stream, ok := conn.(expecter); ok && part.From >= firstPieces && part.Size == filelist.PieceSize {
		return &pieceWriter{w, stream}
	}
	return w
}

type pieceWriter struct {
	http.ResponseWriter
	stream expecter // nil once it has been told
}

func (w *pieceWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *pieceWriter) Write(p []byte) (int, error) {
	if w.stream != nil {
		_ = http.NewResponseController(w.ResponseWriter).Flush() // the head announces its own length, and the write tells of a failure
		w.stream.Expect(longTransfer)
		w.stream = nil
	}
	return w.ResponseWriter.Write(p)
}
