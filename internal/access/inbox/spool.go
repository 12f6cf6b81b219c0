package inbox

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/disk"
)

const (
	spoolPlace = ".wick-deliveries"
	// siteFile lies beside the spool, and has the address of the inbox that last had a delivery taken there.
	siteFile = spoolPlace + ".site"
	// clockFile lies there too: see disk.BelievedTime.
	clockFile = spoolPlace + ".clock"
	// Kept is how long a spool keeps what has been collected, in case the first router's disk is lost.
	Kept = 30 * 24 * time.Hour
	// closedFor outlasts a retirement's last collection, and the spreading of the claim that follows it.
	closedFor = 15 * time.Minute
	// handedSuffix ends the name of a delivery that may have reached a folder. Once it is known to have, that goes.
	handedSuffix = "-handed"
)

var errClosed = errors.New("this router is being retired")

// A Spool is where a follower keeps sealed deliveries. Each is a file named by its ID, and once it is collected also by the time of that.
type Spool struct {
	space
	closedUntil atomic.Int64 // in Unix seconds
	waiting     atomic.Int64
	leaving     atomic.Pointer[ID] // see Forward
}

// NewSpool returns the one in a follower's folder, and does not touch the disk. A folder must have only one at a time.
func NewSpool(on Disk, folder string) *Spool {
	path := filepath.Join(folder, spoolPlace)
	return &Spool{space: space{disk: on, arriving: path, counted: path, margin: rand.Float64()}}
}

// Check makes the spool if need be, but never the folder that it lies in.
func (s *Spool) Check() error {
	if err := os.Mkdir(s.counted, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return disk.CheckInPlace(s.counted)
}

// A Spooled is one delivery in a Spool.
type Spooled struct {
	ID        ID
	Size      int64
	Taken     time.Time
	Collected time.Time // zero until it is
	path      string
}

func (d Spooled) past() past {
	switch {
	case strings.HasSuffix(d.path, handedSuffix):
		return perhapsSeen
	case d.Collected.IsZero():
		return unseen
	}
	return seen
}

// List returns all that the spool has.
func (s *Spool) List() ([]Spooled, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.list("")
}

// Uncollected returns what the inbox's owner may lack.
func (s *Spool) Uncollected() ([]Spooled, error) {
	all, err := s.List()
	return slices.DeleteFunc(all, func(d Spooled) bool { return !d.Collected.IsZero() }), err
}

// Waiting returns how many were uncollected when the spool was last read or changed. It never waits for the disk.
func (s *Spool) Waiting() int { return int(s.waiting.Load()) }

// IsForAnother reports whether the spool is known to have deliveries for another inbox than a block's. That one could not open them, and would let them expire.
func (s *Spool) IsForAnother(block claim.Address) bool {
	site, _ := os.ReadFile(s.sitePath()) // then it is not known
	return len(site) == len(block) && !bytes.Equal(site, block[:])
}

func (s *Spool) sitePath() string { return filepath.Join(filepath.Dir(s.counted), siteFile) }

// noteSite runs under the lock, and is followed by a sync of the folder.
func (s *Spool) noteSite(block claim.Address) error {
	if site, _ := os.ReadFile(s.sitePath()); bytes.Equal(site, block[:]) {
		return nil
	}
	return s.disk.Write(s.sitePath(), bytes.NewReader(block[:]))
}

func (s *Spool) list(prefix string) (all []Spooled, _ error) {
	entries, err := os.ReadDir(s.counted)
	if errors.Is(err, fs.ErrNotExist) {
		_, err = os.Stat(filepath.Dir(s.counted))
	}
	var waiting int64
	for _, entry := range entries {
		text, collected, _ := strings.Cut(strings.TrimSuffix(entry.Name(), handedSuffix), "-")
		id, ok := ParseID(text)
		if !ok || !strings.HasPrefix(text, prefix) {
			continue
		}
		info, err := entry.Info()
		if err != nil {
			return nil, err
		}
		found := Spooled{ID: id, Size: info.Size(), Taken: info.ModTime(), path: filepath.Join(s.counted, entry.Name())}
		if unix, err := strconv.ParseInt(collected, 10, 64); err == nil {
			found.Collected = time.Unix(unix, 0)
		} else {
			waiting++
		}
		all = append(all, found)
	}
	if prefix == "" && err == nil {
		s.waiting.Store(waiting)
	}
	return all, err
}

func (s *Spool) has(id ID) (bool, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.durablyHas(id)
}

func (s *Spool) durablyHas(id ID) (bool, error) {
	if found, err := s.list(id.String()); len(found) == 0 {
		return false, err
	}
	err := s.disk.SyncDir(s.counted) // whoever stored it may have been killed before that
	return err == nil, err
}

// take seals what has come by the form, so that it is no more open to a thief than the rest.
func (s *Spool) take(d Delivery, terms Terms) error {
	d.Content = atMost(d.Content, terms.Largest)
	d, id := d.Hashed()
	sealed, err := d.seal(terms.Public)
	if err != nil {
		return err
	}
	return s.keep(id, sealed, terms)
}

func (s *Spool) takeSealed(id ID, sealed io.Reader, terms Terms) error {
	return s.keep(func() ID { return id }, sealed, terms)
}

func (s *Spool) keep(id func() ID, sealed io.Reader, terms Terms) error {
	return s.receive(sealed, terms.mostSealed(), terms.InboxLimits, func(draft Draft) error {
		if leaving := s.leaving.Load(); time.Now().Unix() < s.closedUntil.Load() || leaving != nil && *leaving == id() {
			return errClosed
		}
		if err := cmp.Or(s.noteSite(terms.Block), s.disk.SyncDir(filepath.Dir(s.counted))); err != nil { // for the spool's own name too
			return err
		}
		if repeat, err := s.durablyHas(id()); repeat || err != nil {
			return err
		}
		name := id().String()
		if terms.past != unseen {
			name += handedSuffix
		}
		err := draft.Install(name)
		if err == nil {
			s.waiting.Add(1)
		}
		return err
	})
}

// Expire removes what was collected longer ago than Kept. Nothing else is ever removed.
func (s *Spool) Expire() {
	s.mu.Lock()
	defer s.mu.Unlock()
	all, _ := s.list("")                          // the next call tries again
	if _, err := os.Stat(s.counted); err != nil { // nothing is written into a folder that has no spool
		return
	}
	now := s.believedTime()
	for _, d := range all {
		if !d.Collected.IsZero() && now.Sub(d.Collected) > Kept {
			_ = s.disk.Remove(d.path) // likewise
		}
	}
}

// believedTime runs under the lock.
func (s *Spool) believedTime() time.Time {
	return disk.BelievedTime(filepath.Dir(s.counted), clockFile, func() (dates []time.Time) {
		all, _ := s.list("") // then nothing is erased either
		for _, d := range all {
			if !d.Collected.IsZero() {
				dates = append(dates, d.Collected)
			}
		}
		return dates
	})
}

// ForCollector returns what answers the first holder's Collector. Nobody else may reach it.
func (s *Spool) ForCollector() http.Handler {
	mux := http.NewServeMux()
	for pattern, answer := range map[string]func(http.ResponseWriter, *http.Request) error{
		"GET /{$}": s.serveList, "GET /{id}": s.serveSealed, "POST /{id}/collected": s.markCollected, "POST /close": s.close,
		"POST /open": func(http.ResponseWriter, *http.Request) error { s.Reopen(); return nil },
	} {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			if answer(w, r) != nil { // its text may name this machine's folders
				w.WriteHeader(http.StatusServiceUnavailable)
			}
		})
	}
	return mux
}

func (s *Spool) serveList(w http.ResponseWriter, r *http.Request) error {
	all, err := s.List()
	if err != nil {
		return err
	}
	var list []byte
	for _, d := range all {
		list = fmt.Appendf(list, "%s %d %d\n", d.ID, d.Size, d.past())
	}
	w.Header().Set("Etag", fmt.Sprintf(`"%x"`, sha256.Sum256(list)))
	http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(list))
	return nil
}

// with calls do, under the lock, for the delivery that a request names.
func (s *Spool) with(r *http.Request, do func(Spooled) error) error {
	id, _ := ParseID(r.PathValue("id")) // a bad one matches nothing
	s.mu.Lock()
	defer s.mu.Unlock()
	found, _ := s.list(id.String()) // the collector is told no reason
	if len(found) == 0 {
		return fs.ErrNotExist
	}
	return do(found[0])
}

func (s *Spool) serveSealed(w http.ResponseWriter, r *http.Request) error {
	var file *os.File
	if err := s.with(r, func(d Spooled) (err error) { file, err = os.Open(s.hand(d)); return err }); err != nil {
		return err
	}
	defer file.Close()
	http.ServeContent(w, r, "", time.Time{}, file)
	return nil
}

// hand runs under the lock before a delivery is given out, and returns its path. If the disk cannot note that, it is all the more urgent to give it.
func (s *Spool) hand(d Spooled) string {
	if d.past() != unseen || s.disk.Rename(d.path, d.path+handedSuffix) != nil {
		return d.path
	}
	_ = s.disk.SyncDir(s.counted)
	return d.path + handedSuffix
}

func (s *Spool) markCollected(_ http.ResponseWriter, r *http.Request) error {
	return s.with(r, func(d Spooled) error { return s.mark(d, "") })
}

// mark runs under the lock.
func (s *Spool) mark(d Spooled, suffix string) error {
	s.believedTime()
	err := s.disk.Rename(d.path, filepath.Join(s.counted, fmt.Sprintf("%s-%d%s", d.ID, time.Now().Unix(), suffix)))
	if err == nil && d.Collected.IsZero() {
		s.waiting.Store(max(s.waiting.Load()-1, 0))
	}
	return err
}

// Reopen is for a follower that has joined anew, perhaps just after its retirement, or whose inbox has been opened again.
func (s *Spool) Reopen() { s.closedUntil.Store(0) }

func (s *Spool) close(http.ResponseWriter, *http.Request) error {
	s.closedUntil.Store(time.Now().Add(closedFor).Unix())
	return nil
}
