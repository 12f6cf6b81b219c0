package daemon

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/slotkey"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/router/suspend"
)

// tripsTo returns how many round trips a page takes that is not the front page.
func (r *router) tripsTo(host string) int {
	r.t.Helper()
	time.Sleep(time.Minute)
	before := r.status().Efforts.SecondTrips
	conn, err := r.Open(r.t.Context(), host, 80)
	check(r.t, err)
	defer conn.Abort()
	// A new user, so that the request joins no visit.
	_, err = io.WriteString(conn, "GET /essay HTTP/1.0\r\nHost: "+host+"\r\nSec-Fetch-Site: cross-site\r\n\r\n")
	check(r.t, err)
	if got, _ := io.ReadAll(conn); !strings.HasPrefix(string(got), "HTTP/") {
		r.t.Fatalf("the answer is %q", got)
	}
	return 1 + int(r.status().Efforts.SecondTrips-before)
}

func (r *router) wantTrips(want int, host, when string) {
	r.t.Helper()
	if got := r.tripsTo(host); got != want {
		r.t.Errorf("%s, a first page takes %d trips", when, got)
	}
}

// spiedPairings notes each secret and key that a router has had.
type spiedPairings struct {
	slotkey.Pairings
	mu   sync.Mutex
	seen [][]byte
}

func (p *spiedPairings) Derive(to []byte, s *slotkey.Secret, from claim.Slot, count int) []byte {
	keys := p.Pairings.Derive(nil, s, from, count)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.seen = slices.AppendSeq(append(p.seen, slices.Clone(s[:])), slices.Chunk(keys, p.KeySize()))
	return append(to, keys...)
}

func TestNoDiskHasASlotKeyAndAFriendGivesThemBack(t *testing.T) {
	long.Heavy(t)
	inVirtualTime(t, func(t *testing.T) {
		scheme := new(spiedPairings)
		options := Options{Configure: func(c *node.Config) { c.Scheme = scheme }}
		owner, reader := start(t, newDir(t), options), start(t, newDir(t), options)
		reader.befriend(owner)
		owner.befriend(reader, reader.status().Listen)
		ada, _ := owner.holdUnlisted(folderOn(t, 80))
		reader.wantTrips(1, ada, "at first")
		time.Sleep(time.Minute)
		owner.stop()
		stored := 0
		check(t, filepath.WalkDir(filepath.Dir(owner.dir.Path(slotKeysFolder)), func(path string, entry fs.DirEntry, err error) error {
			content, _ := os.ReadFile(path)
			if strings.Contains(path, slotKeysFolder) && isOfKeys(path) {
				stored += len(content)
			}
			if slices.ContainsFunc(scheme.seen, func(key []byte) bool { return bytes.Contains(content, key) }) {
				t.Errorf("%s has a key", path)
			}
			return err
		}))
		if stored < claim.DaySlots*scheme.KeySize() {
			t.Fatalf("only %d bytes of keys are stored", stored)
		}
		time.Sleep(time.Hour)
		start(t, owner.dir, options)
		reader.wantTrips(1, ada, "after a restart")
	})
}

func TestOnlyAMachineThatWillBeWarnedOfSleepKeepsSlotKeys(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		states := make(chan suspend.State)
		owner, reader := pair(t, Options{Sleep: func(ctx context.Context, tell func(suspend.State)) {
			for state := suspend.Awake; ctx.Err() == nil; {
				tell(state)
				select {
				case state = <-states:
				case <-ctx.Done():
				}
			}
		}})
		ada, _ := owner.holdUnlisted(folderOn(t, 80))
		time.Sleep(2 * time.Minute)
		for _, state := range []suspend.State{suspend.Imminent, suspend.Unwarned} {
			states <- state
			reader.wantTrips(2, ada, "while it could sleep")
			states <- suspend.Awake
			reader.wantTrips(1, ada, "afterwards")
		}
	})
}

// isOfKeys is false for the files with friends' locks.
func isOfKeys(path string) bool { return !strings.HasPrefix(filepath.Base(path), "friends-") }

func TestASiteThatOptsOutHasNoSlotKeys(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		owner, reader := pair(t, Options{})
		ada, _ := owner.holdUnlisted(folderOn(t, 80))
		reader.wantTrips(1, ada, "at first")
		check(t, owner.change(func(s *home.State) { s.Blocks[0].NoSlotKeys = true }))
		reader.wantTrips(2, ada, "then")
		if left, err := filepath.Glob(owner.dir.Path(slotKeysFolder) + "/*"); slices.ContainsFunc(left, isOfKeys) || err != nil {
			t.Errorf("%v are left, and %v", left, err)
		}
	})
}

func TestAnOldDiskDoesNotUndoOptingOut(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		owner, reader := start(t, newDir(t), Options{}), start(t, newDir(t), Options{})
		reader.befriend(owner)
		owner.befriend(reader, reader.status().Listen)
		owner.holdUnlisted(folderOn(t, 80))
		old, err := os.ReadFile(owner.dir.Path("state.json"))
		check(t, errors.Join(err, owner.change(func(s *home.State) { s.Blocks[0].NoSlotKeys = true })))
		time.Sleep(time.Minute)
		owner.stop()
		check(t, os.WriteFile(owner.dir.Path("state.json"), old, 0o600))
		start(t, owner.dir, Options{})
		time.Sleep(time.Minute)
		state, err := owner.dir.State()
		if check(t, err); !state.Blocks[0].NoSlotKeys {
			t.Error("the site keeps slot keys again")
		}
	})
}

func TestAnEarlierReleasesDayKeysAreWipedAndDamagedKeysStopNoRouter(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		dir := newDir(t)
		paths := []string{dir.Path(dayKeysFile), filepath.Join(dir.Path(slotKeysFolder), "00")}
		check(t, os.Mkdir(dir.Path(slotKeysFolder), 0o700))
		for _, path := range paths {
			check(t, os.WriteFile(path, []byte("wick day keys\n\x00\x01seeds"), 0o600))
		}
		r := start(t, dir, Options{})
		time.Sleep(time.Second)
		r.stop()
		for _, path := range paths {
			if _, err := os.Stat(path); err == nil {
				t.Errorf("%s is still there", path)
			}
		}
	})
}
