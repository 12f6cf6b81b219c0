package history

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/access/mirror"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/web/server"
)

// The requests by which a first holder's member, or a follower's own, reads and erases histories. Nobody else may be answered.
//
//	POST /versions                       takes a question. For each copy it gives a Summary and lines, and then "end"
//	POST /kept                           takes hashes, and gives those whose bytes are kept
//	GET  /.wick/part/NAME?FROM+SIZE+HASH gives some of those bytes
//	GET  /sealed/DAY/RANDOM              gives a sealed version
//	POST /erasures                       takes an Amendment. For its order it gives a Receipt of each copy that this concerns
const (
	versionsPath = "/versions"
	keptPath     = "/kept"
	sealedPath   = "/sealed/"
	erasuresPath = "/erasures"

	summaryMark = "copy "
	versionMark = "version "
	sealedMark  = "sealed "
	endMark     = "end"

	// mostVersions bounds what a follower can make its first holder's machine hold.
	mostVersions = 2 * filelist.MaxEntries
	longestBody  = 64 << 20
	// evidenceWait is longer than any pause between a first holder's words.
	evidenceWait = 7 * time.Second
	// catchUpWait gives a follower that has just started three rounds of its witnesses.
	catchUpWait = 30 * time.Second
)

// A question asks for the versions at a path, and under it.
type question struct {
	Path   string `json:"path"`             // percent-encoded
	At     int64  `json:"at,omitempty"`     // only for those around a time
	Sealed bool   `json:"sealed,omitempty"` // also for the sealed ones of any path
	None   bool   `json:"none,omitempty"`   // only for the summaries
}

// A Summary is what a keeper says of one copy besides its versions.
type Summary struct {
	// Place is where the copy lies. Only the keeper's own member is told.
	Place     []byte    `json:"place,omitempty"`
	Published bool      `json:"published,omitempty"`
	Spans     Spans     `json:"spans,omitempty"`
	Erased    Stretch   `json:"erased,omitzero"`
	Erasures  []Erasure `json:"erasures,omitempty"`
	// Settled are the tokens of the orders that it is done with. Only a question for no versions gets them.
	Settled []string `json:"settled,omitempty"`
	// Sealed counts the sealed versions that the question may concern.
	Sealed int `json:"sealed,omitempty"`
	// Gone counts further ones, which have been deleted without an order.
	Gone int `json:"gone,omitempty"`
}

// An Amendment changes what is to be erased.
type Amendment struct {
	// Order is for the percent-encoded Path. Sealed names the sealed versions of that, for those that have no label.
	Order  *Order   `json:"order,omitempty"`
	Path   string   `json:"path,omitempty"`
	Sealed []string `json:"sealed,omitempty"`
	// Cancel has tokens, and Uphold a signature for each of its own.
	Cancel []string          `json:"cancel,omitempty"`
	Uphold map[string][]byte `json:"uphold,omitempty"`

	// These are for an OrderBook. Waits has, by token, new values for orders.
	Waits    map[string]int64 `json:"waits,omitempty"`
	MakeRoom FolderID         `json:"make_room,omitempty"`
}

// SourceFor returns a source that a handler answers in this process.
func SourceFor(h http.Handler) mirror.Source {
	return mirror.Source{Dial: func(ctx context.Context) (net.Conn, error) {
		ours, theirs := net.Pipe()
		go server.ServeHTTP(context.WithoutCancel(ctx), theirs, h)
		return ours, nil
	}}
}

// Own returns the keeper as a source for its own member, whose orders are carried out at once.
func (k *Keeper) Own() mirror.Source {
	return SourceFor(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { k.serve(w, r, true) }))
}

// ServeHTTP answers the first holder.
func (k *Keeper) ServeHTTP(w http.ResponseWriter, r *http.Request) { k.serve(w, r, false) }

func (k *Keeper) serve(w http.ResponseWriter, r *http.Request, own bool) {
	var err error
	switch name, isSealed := strings.CutPrefix(r.URL.Path, sealedPath); {
	case strings.HasPrefix(r.URL.Path, filelist.PartPrefix):
		servePart(w, r, k.placeOf)
	case isSealed:
		k.serveSealed(w, r, name)
	case r.URL.Path == versionsPath:
		err = answer(r, func(q question) error { return k.writeVersions(r.Context(), w, q, own) })
	case r.URL.Path == keptPath:
		err = answer(r, func(sums []filelist.Sum) error { return k.writeKept(r.Context(), w, sums) })
	case r.URL.Path == erasuresPath:
		err = answer(r, func(a Amendment) error { return k.amend(r.Context(), w, a, own) })
	default:
		http.NotFound(w, r)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	}
}

func answer[T any](r *http.Request, do func(T) error) error {
	var asked T
	if err := json.NewDecoder(io.LimitReader(r.Body, longestBody)).Decode(&asked); err != nil {
		return err
	}
	return do(asked)
}

func servePart(w http.ResponseWriter, r *http.Request, open func(filelist.Sum) (*os.File, error)) {
	part, _ := filelist.ParsePart(r.URL.RawQuery) // without a hash it finds nothing
	file, err := open(part.Sum)
	if err != nil {
		w.WriteHeader(http.StatusNotFound)
		return
	}
	defer file.Close()
	w.Header().Set("Content-Length", strconv.FormatInt(part.Size, 10))
	_, _ = io.Copy(w, io.NewSectionReader(file, part.From, part.Size)) // a reply that is too short closes its connection
}

// placeOf opens a content that writeKept has found. One that was current then may have gone to the bin since.
func (k *Keeper) placeOf(sum filelist.Sum) (*os.File, error) {
	k.mu.Lock()
	at, found := k.listed[sum]
	k.listedAt = time.Now()
	k.mu.Unlock()
	if !found {
		return nil, fs.ErrNotExist
	} else if file, err := at.copy.Open("", sum); err == nil || at.binned == "" {
		return file, err
	}
	return os.OpenInRoot(at.copy.Folder, at.binned)
}

// A finding is where some content lies.
type finding struct {
	copy   *mirror.Copy
	binned string // is empty if the content is current
}

func (k *Keeper) writeKept(ctx context.Context, w io.Writer, sums []filelist.Sum) error {
	wanted, found := map[filelist.Sum]bool{}, map[filelist.Sum]finding{}
	for _, sum := range sums {
		wanted[sum] = true
	}
	for _, b := range k.all() {
		c := b.copy()
		_, all, err := b.versions(ctx, c)
		if err != nil {
			return err
		}
		for v := range all {
			if !wanted[v.Sum] || v.Place == "" || found[v.Sum].binned != "" {
				continue
			} else if info, err := os.Lstat(filepath.Join(b.folder, v.Place)); err != nil || !disk.IsFile(info) || info.Size() != v.Size {
				continue
			}
			if found[v.Sum] = (finding{c, v.Place}); v.End == mirror.Current {
				found[v.Sum] = finding{copy: c}
			}
		}
	}
	k.mu.Lock()
	if k.listedAt = time.Now(); k.listed == nil {
		k.listed = map[filelist.Sum]finding{}
	}
	maps.Copy(k.listed, found) // another restore may still be running
	k.mu.Unlock()
	return json.NewEncoder(w).Encode(slices.Collect(maps.Keys(found)))
}

func (k *Keeper) serveSealed(w http.ResponseWriter, r *http.Request, name string) {
	for _, b := range k.all() {
		for _, place := range b.copy().Places() {
			if file, err := os.OpenInRoot(b.folder, b.sealedFolder(place)+"/"+name); err == nil {
				defer file.Close()
				if sealedName.MatchString(name) {
					_, _ = io.Copy(w, file) // the asker finds it cut short
					return
				}
			}
		}
	}
	http.NotFound(w, r)
}

func (k *Keeper) writeVersions(ctx context.Context, w io.Writer, q question, own bool) error {
	lines, deadline, standing := bufio.NewWriter(w), time.Now().Add(evidenceWait), k.ask(ctx)
	for _, b := range k.all() {
		b.awaitEvidence(ctx, q.At, deadline)
		if err := b.write(ctx, lines, q, standing, own); err != nil {
			return err
		}
	}
	fmt.Fprintln(lines, endMark)
	return lines.Flush()
}

func (b *bin) write(ctx context.Context, w io.Writer, q question, standing Standing, own bool) error {
	c := b.copy()
	now, all, err := b.versions(ctx, c)
	if err != nil {
		return err
	}
	near := Stretch{q.At - blurredMargin, q.At + blurredMargin}
	sealed, _ := b.sealed(c) // the count tells of any that are missing
	since := time.UnixMilli(near.From).UTC().Format(time.DateOnly)
	maps.DeleteFunc(sealed, func(name, _ string) bool { return q.At != 0 && name < since })
	summary := Summary{Published: b.runs(), Spans: now.Spans, Erased: now.Erased, Erasures: standing.inForce(now.Erasures), Sealed: len(sealed), Gone: now.countGone(since, sealed)}
	for i := range summary.Erasures {
		if summary.Erasures[i].Marks = nil; q.None || q.At != 0 {
			summary.Erasures[i].Takes = nil
		}
	}
	if q.None {
		summary.Settled = now.Settled
	}
	if own {
		summary.Place = []byte(b.folder)
	}
	text, _ := json.Marshal(summary) // it has no value that could fail
	fmt.Fprintf(w, "%s%s\n", summaryMark, text)
	if q.None {
		return nil
	}
	for v := range all {
		if v.Place = ""; concerns(v, q.Path) && (q.At == 0 || near.meets(v)) {
			fmt.Fprintln(w, versionMark+v.String())
		}
	}
	for name, path := range sealed {
		if !q.Sealed {
			break
		}
		head, _, _ := readHead(path) // the asker finds it damaged
		fmt.Fprintln(w, sealedMark+name, head)
	}
	return nil
}

func (k *Keeper) amend(ctx context.Context, w io.Writer, a Amendment, own bool) (err error) {
	receipts, deadline := []Receipt{}, time.Now().Add(catchUpWait)
	for _, b := range k.all() {
		if failed := b.open(); failed != nil {
			err = failed
			continue
		}
		if a.Order != nil && a.Order.Concerns(b.read().Spans) {
			receipt, failed := b.order(ctx, a, own, deadline)
			receipts, err = append(receipts, receipt), cmp.Or(err, failed)
		}
		if len(a.Cancel)+len(a.Uphold) > 0 {
			upheld := k.upheld(a.Uphold)
			err = cmp.Or(err, b.change(func(now *book) bool {
				for i, e := range now.Erasures {
					now.Erasures[i].Upheld = e.Upheld || upheld[e.Token]
				}
				return now.settle(a.Cancel...) || len(upheld) > 0
			}))
		}
	}
	if err != nil {
		return err
	}
	return json.NewEncoder(w).Encode(receipts)
}

// order gives the copy until a deadline to get ready for it.
func (b *bin) order(ctx context.Context, a Amendment, own bool, deadline time.Time) (Receipt, error) {
	e, k := Erasure{Order: *a.Order, Path: a.Path}, b.keeper
	if e.Token == "" || e.Path == unknownPath {
		return Receipt{}, errors.New("the order has no token or no path")
	}
	standing := k.ask(ctx)
	for ; (b.checkReady(e, own) != nil || !own && !k.canCount(standing)) && time.Now().Before(deadline) && ctx.Err() == nil; standing = k.ask(ctx) {
		time.Sleep(briefDoubt / 5)
	}
	if own {
		return b.eraseNow(ctx, e, a.Sealed)
	}
	r, err := b.receive(ctx, e, a.Sealed, standing)
	failing := slices.IndexFunc(r.Stays, func(s Stay) bool { return s.Why != Former && s.Why != Unlabelled })
	if readsNoReceipt := a.Order.At == 0; err == nil && readsNoReceipt && failing >= 0 { // a first holder of release 0.7.0
		err = fmt.Errorf("it has taken the order, but some files stay (%s): upgrade this router to learn more", r.Stays[failing].Why)
	}
	return r, err
}

// upheld returns the tokens whose signatures are the block key's.
func (k *Keeper) upheld(signatures map[string][]byte) map[string]bool {
	valid := map[string]bool{}
	for token, signature := range signatures {
		if k.Owner == nil || len(signature) != len(claim.Signature{}) {
			continue
		} else if owner, known := k.Owner(); known && owner.Signed(claim.Signature(signature), standingLabel, []byte(token)) {
			valid[token] = true
		}
	}
	return valid
}
