package holders

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"iter"
	"net"
	"net/http"
	"slices"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/access/history"
	"lanternwick.org/wick/internal/access/mirror"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/router/replica"
	"lanternwick.org/wick/internal/web/server"
)

// vouchedFor is how long a first holder's message speaks for its folders. No change is published so soon without the follower.
const vouchedFor = 4 * time.Second

// orderScanWait is how long an order waits for a finished scan.
const orderScanWait = 2 * time.Minute

// HistoryOf returns the ID of the history of a first holder's folder.
func (s *Site) HistoryOf(path string) history.FolderID { return history.IDOf(s.Secret, path) }

func (s *Site) vouchings(v *view) (all []replica.Vouching) {
	l := s.share(replica.Serial{})
	if l.block == nil || !v.AsFirst().Vouches() {
		return nil
	}
	for _, f := range l.Offer.Folders() {
		if at := slices.IndexFunc(l.block.Services, func(s home.Service) bool { return s.At() == f.Files }); at >= 0 && v.HasScanned(replica.IDOf(f)) {
			all = append(all, replica.Vouching{FolderID: replica.IDOf(f), Folder: string(s.HistoryOf(l.block.Services[at].Folder))})
		}
	}
	return all
}

// A word is the last that a follower has taken in from its first holder. It is zero if that is overdue.
type word struct {
	meeting *meeting
	heardAt time.Time
	*replica.Position
}

func (s *Site) firstsWord() word {
	v := s.view()
	if m := v.WithFirst(); v.Fresh(m) && m.Merged {
		return word{lineOf(m), m.HeardAt, m.Told}
	}
	return word{Position: &replica.Position{}}
}

// A contact is a time in which a follower has heard of each change of one folder at once.
type contact struct {
	word         // the last
	check uint64 // the answer to which begins it
}

// sight returns the evidence that a view has a folder as it is published, or nil. The view must be later than the word.
// A message may have been long on its way, so a contact begins only with the answer to a question.
func (s *Site) sight(c *folderCopy, theirs word, v *view, last *contact) *history.Sighting {
	at := slices.IndexFunc(theirs.Vouching, func(w replica.Vouching) bool { return w.FolderID == c.id })
	if at < 0 || !v.Edition().Covers(theirs.Seen...) {
		*last = contact{}
		return nil
	} else if last.meeting != theirs.meeting || theirs.heardAt.Sub(last.heardAt) > replica.Overdue {
		last.check = s.askForScan()
	}
	if last.word = theirs; theirs.Check < last.check {
		return nil
	}
	_, signpost := v.Signpost()
	state := sha256.Sum256(frame([]any{v.Vector(), signpost[:], theirs.meeting.Under[:], v.Leader, c.id}))
	return &history.Sighting{
		Folder: history.FolderID(theirs.Vouching[at].Folder), Port: c.id.Port.Port, Contact: last.check, Holds: vouchedFor - time.Since(theirs.heardAt),
		State: hex.EncodeToString(state[:16]), Edition: v.Edition(), Part: replica.FolderAt(c.id.Port),
	}
}

// newKeeper returns that of a follower.
func (s *Site) newKeeper() *history.Keeper {
	return &history.Keeper{
		Site: s.Block.Host(), Folders: s.places, Now: s.agreedTime, Standing: s.standing, Notify: s.Notify,
		Owner: func() (claim.PublicKey, bool) {
			if b := s.block(); b != nil {
				return b.Claim.Owner(), true
			}
			return claim.PublicKey{}, false
		},
	}
}

// History returns a follower's, or nil.
func (s *Site) History() *history.Keeper { return s.keeper }

// places returns where a follower has copies, but for any that its member has published as another site since.
func (s *Site) places() []string {
	folders := (&home.Following{Folder: s.Following.Folder}).Places()
	for _, b := range s.State().Blocks {
		for _, service := range b.AllServices() {
			folders = slices.DeleteFunc(folders, func(place string) bool { return home.Path(place).Covers(service.Folder) && b.Address != s.Block })
		}
	}
	return folders
}

// standing goes by the mesh's claim, since a follower that a rekey has shut off keeps its own.
func (s *Site) standing(ctx context.Context) (now history.Standing) {
	ctx, cancel := context.WithTimeout(ctx, askEvery)
	defer cancel()
	if s.present() == nil {
		return now
	}
	best, err := s.Claim(ctx, s.Block)
	if err != nil {
		return now
	}
	now = history.Standing{Version: best.Version(), Rank: best.Rank()}
	if b := s.block(); b != nil && b.Claim == best {
		invitation := claim.Derive(s.Following.Key, "wick erasure order 1", s.Following.Pass[:])
		now.Invitation = hex.EncodeToString(invitation[:8])
	}
	now.Cancelled = func(token string) bool { return s.Version(home.CancelledErasure(token).Address(s.Network)) != 0 }
	return now
}

// Keepers returns the followers that are there, as sources of the site's history.
func (s *Site) Keepers() (sources []mirror.Source) {
	for _, m := range s.met() {
		sources = append(sources, mirror.Source{Name: s.nameFor(m.Key), Dial: func(ctx context.Context) (net.Conn, error) {
			return s.dial(ctx, m.Key, greeting{History: true})
		}})
	}
	return sources
}

func (s *Site) serveHistory(conn net.Conn, g *greeting, under claim.Claim) {
	_ = conn.SetDeadline(time.Time{}) // if that fails, so does the first read
	server.ServeVisitor(conn, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if b := s.block(); s.first() || g.Key != s.view().Leader.Key || b == nil || b.Claim != under {
			panic(http.ErrAbortHandler)
		} else if s.checkDisk() != nil {
			http.Error(w, "its disk is not there", http.StatusServiceUnavailable)
			return
		}
		s.keeper.ServeHTTP(w, r)
	}))
}

func parseOrders(text string) (orders []history.Order) {
	_ = json.Unmarshal([]byte(text), &orders) // there may be none
	return orders
}

// OrderBook returns a first holder's, without Doubted.
func (s *Site) OrderBook() history.OrderBook {
	return history.OrderBook{Change: s.changeOrders, Scan: s.scanForOrder, Present: s.presentUnder, Unheard: s.unheardUnder, MakeRoom: s.makeRoom}
}

// makeRoom lets what a folder has lost so far give way on full disks, if a copy of it is cramped.
func (s *Site) makeRoom(ctx context.Context, id history.FolderID) error {
	reports, agreed := s.reports(), false
	for _, f := range cmp.Or(s.block(), &home.Block{}).Services {
		if s.HistoryOf(f.Folder) == id && slices.ContainsFunc(reports, func(r replica.Report) bool { return r.Port == f.At() && r.Cramped }) {
			agreed = true
			s.change(func(v *view) { v.AcceptLosses(replica.FolderAt(f.At())) })
		}
	}
	if !agreed {
		return errors.New("no second router has asked for room in that folder")
	}
	changes := s.view().Vector()
	s.await(ctx, scanWait, func() bool { return s.last().Saved.Vector().Covers(changes...) }) // or else a restart takes the consent back
	return nil
}

// scanForOrder waits for the hashes of large files. A file that never rests makes it give up.
func (s *Site) scanForOrder(ctx context.Context) bool {
	for began := time.Now(); ctx.Err() == nil && time.Since(began) < orderScanWait; pause(ctx, time.Second, nil) {
		if finished, _ := s.scanAll(ctx); finished {
			return true
		}
	}
	return false
}

// presentUnder gives a file whose content is in doubt without a hash.
func (s *Site) presentUnder(path string) (edition.Vector, []history.FolderID, iter.Seq[filelist.Entry]) {
	now, folders := s.view().Edition(), slices.DeleteFunc(cmp.Or(s.block(), &home.Block{}).AllServices(), func(f home.Service) bool { return f.Folder == "" })
	var ids []history.FolderID
	for _, f := range folders {
		ids = append(ids, s.HistoryOf(f.Folder))
	}
	return now.Vector(), ids, func(yield func(filelist.Entry) bool) {
		for _, f := range folders {
			for name, content := range now.Present(edition.Path{Folder: replica.FolderAt(f.At()), Name: path}) {
				if history.IsUnder(name, path) && !yield(filelist.Entry{Name: name, Size: content.Size, Sum: content.Sum}) {
					return
				}
			}
		}
	}
}

func (s *Site) unheardUnder(path string) (names []string) {
	v := s.view()
	heard := v.Edition().Vector()
	for _, h := range cmp.Or(s.block(), &home.Block{}).Holders {
		if h.Joined() {
			heard = heard.Within(v.AsFirst().Acknowledged(h.Key))
		}
	}
	for p := range v.Edition().ChangedSince(heard) {
		if history.IsUnder(p.Name, path) {
			names = append(names, p.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// regainOrders puts those of the state into a first holder's book, which lacks them after an old disk.
// All parts go in at once, since a follower binds an order when it first hears of it.
func (s *Site) regainOrders() {
	regained := map[home.Erasure]bool{}
	s.onNews(s.running, func() {
		b := s.block()
		due := slices.DeleteFunc(slices.Clone(s.State().Erasures), func(e home.Erasure) bool {
			return regained[e] || e.Block.Block != s.Block || b == nil || e.Claim != b.Claim.Version()
		})
		if len(due) == 0 {
			return
		}
		s.changeOrders(s.running, func(orders []history.Order) []history.Order {
			for _, e := range due {
				regained[e], orders = true, history.Regained(orders, e.Order)
			}
			return orders
		})
	})
}

// changeOrders reports whether it has stored the change. Followers get it even if it has not.
func (s *Site) changeOrders(ctx context.Context, change func([]history.Order) []history.Order) (orders []history.Order, stored bool) {
	v := s.change(func(v *view) {
		var text []byte
		if orders = change(parseOrders(v.Memo(replica.OrdersMemo))); len(orders) > 0 {
			text, _ = json.Marshal(orders) // they have no value that could fail
		}
		v.SetMemo(replica.OrdersMemo, string(text))
	})
	return orders, s.await(ctx, scanWait, func() bool {
		return s.Loaded() && s.last().Saved.Memo(replica.OrdersMemo) == v.Memo(replica.OrdersMemo)
	})
}
