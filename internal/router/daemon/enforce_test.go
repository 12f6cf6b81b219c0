package daemon

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gofrs/flock"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/memnet"
	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/home"
)

var testNetwork = claim.NetworkNamed(config.Default().Network)

// write changes the state as a command does that is stopped before it tells the router.
func (r *router) write(edit func(*home.State)) {
	check(r.t, r.dir.Update(func(s *home.State) error {
		edit(s)
		return nil
	}))
}

// hangDisk keeps the router from writing its state until the function that it returns is called.
func (r *router) hangDisk() func() {
	lock := flock.New(r.dir.Path("edit.lock"))
	check(r.t, lock.Lock())
	release := func() { check(r.t, lock.Unlock()) }
	r.t.Cleanup(release)
	return release
}

// give brings a notice into the mesh, as another copy of the directory would.
func (r *router) give(notice home.Notice) {
	b := notice.Block(testNetwork)
	r.With(func(_ time.Duration, n *node.Node) {
		n.Directory().Offer(&claim.Record{Claim: b.Claim, Beacon: b.Key.Announce(&b.Claim, nil, claim.Salt{}, nil, "")})
	})
}

func (r *router) enforced() *home.State { return siteRouter{r.Daemon}.State() }

func (r *router) onDisk() *home.State {
	state, err := r.dir.State()
	check(r.t, err)
	return state
}

// noticesOf returns what a change would tell the mesh, by making it in a copy of the directory.
func (r *router) noticesOf(edit func(*home.State)) (notices []home.Notice) {
	path := r.t.TempDir()
	for _, name := range []string{"identity.json", "state.json"} {
		data, err := os.ReadFile(r.dir.Path(name))
		check(r.t, errors.Join(err, os.WriteFile(filepath.Join(path, name), data, 0o600)))
	}
	dir, err := home.Open(path)
	check(r.t, err)
	twin := &router{t: r.t, Daemon: &Daemon{dir: dir}}
	twin.write(edit)
	state := twin.onDisk()
	for _, w := range state.Withdrawn {
		notices = append(notices, w.Notice)
	}
	return append(notices, state.Blocks[0].Notices()...)
}

func folderOn(t *testing.T, port uint16) home.Service {
	path := t.TempDir()
	check(t, os.WriteFile(filepath.Join(path, "a.txt"), []byte("text"), 0o600))
	return home.Service{Port: port, Folder: path, Listed: true}
}

// keepOpen fetches a page, and returns a wait for the end of its connection.
func (r *router) keepOpen(host string, port uint16) (awaitReset func()) {
	r.t.Helper()
	conn, err := r.Dial(r.t.Context(), "tcp", host, port)
	check(r.t, err)
	r.t.Cleanup(conn.Abort)
	check(r.t, conn.SetDeadline(time.Now().Add(time.Minute)))
	_, err = io.WriteString(conn, "GET /a.txt HTTP/1.1\r\nHost: site\r\n\r\n")
	check(r.t, err)
	in := bufio.NewReader(conn)
	answer, err := http.ReadResponse(in, nil)
	check(r.t, err)
	defer answer.Body.Close()
	if text, err := io.ReadAll(answer.Body); string(text) != "text" {
		r.t.Fatalf("port %d gave %q, %v", port, text, err)
	}
	return func() {
		r.t.Helper()
		if _, err := in.ReadByte(); !errors.Is(err, control.ErrReset) {
			r.t.Fatalf("the open connection to port %d got %v, not a reset", port, err)
		}
	}
}

func TestAChangeTakesEffectThoughNoCommandSaysSo(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		owner, reader := pair(t, Options{})
		drafts := folderOn(t, 80)
		awaitReset := reader.keepOpen(owner.hold(0, drafts), 80)
		owner.write(func(s *home.State) { s.Blocks[0].Unpublish(drafts) })
		awaitReset()
		eventually(t, "the mesh is told", func() bool { s := owner.status(); return s.Claims == 3 && s.Untold == 0 }) // the block, its notice and a Closing
	})
}

func TestSettingsWaitForAReloadAndStatusSaysSo(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		r := start(t, newDir(t), Options{})
		check(t, os.WriteFile(r.dir.Path("config.toml"), []byte("listen = '127.0.0.1:0'\nproxy = ''\n"), 0o600))
		r.write(func(s *home.State) { check(t, s.AddFriend("ada", home.Key{1}, nil)) })
		eventually(t, "the state is taken up and the settings are named", func() bool {
			s := r.status()
			return len(s.Friends) == 1 && slices.Contains(s.Problems, errUnreadSettings.Error())
		})
		if r.status().Proxy == "" {
			t.Error("settings were applied unasked")
		}
		check(t, r.Reload(t.Context()))
		if s := r.status(); s.Proxy != "" || len(s.Problems) > 0 {
			t.Errorf("after the reload: proxy %q, problems %q", s.Proxy, s.Problems)
		}
	})
}

func TestAReadingThatFailsIsReportedAndRepeated(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		r := start(t, newDir(t), Options{})
		identity := r.dir.Path("identity.json")
		r.reloading.Lock()
		r.write(func(s *home.State) { check(t, s.AddFriend("ada", home.Key{1}, nil)) })
		err := os.Rename(identity, identity+".away")
		r.reloading.Unlock()
		check(t, err)
		if err := r.takeUp(nil); !errors.Is(err, control.ErrStale) {
			t.Errorf("a change that is not in effect gave %v", err)
		}
		check(t, os.Rename(identity+".away", identity))
		eventually(t, "the state is taken up", func() bool { s := r.status(); return len(s.Friends) == 1 && len(s.Problems) == 0 })
	})
}

func TestADeletedControlSocketHidesNoRouter(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		owner, reader := pair(t, Options{})
		host, program := owner.hold(0), clientOf(t, owner.dir)
		listener, err := program.Listen(t.Context(), "tcp", "library", 7)
		check(t, err)
		defer listener.Close()
		check(t, os.RemoveAll(owner.dir.Path("run")))
		eventually(t, "a command reaches the router", func() bool {
			err := program.Reload(t.Context())
			if errors.Is(err, control.ErrNotRunning) {
				t.Fatal(err)
			}
			return err == nil
		})
		near, err := reader.Dial(t.Context(), "tcp", host, 7)
		check(t, err)
		defer near.Abort()
		far, err := listener.Accept()
		check(t, err)
		far.Abort()
	})
}

func TestAPortIsWithdrawnWithoutTheDiskAndOthersStay(t *testing.T) {
	long.Test(t)
	owner, reader := pair(t, Options{})
	essays, drafts := folderOn(t, 80), folderOn(t, 8000)
	host := owner.hold(0, essays, drafts)
	awaitReset := reader.keepOpen(host, 8000)
	release := owner.hangDisk()
	for _, notice := range owner.noticesOf(func(s *home.State) { s.Blocks[0].Unpublish(drafts) }) {
		reader.give(notice)
	}
	awaitReset()
	reader.keepOpen(host, 80)
	// Reading the directory, which still lists it, does not bring it back.
	check(t, owner.Reload(t.Context()))
	if got := owner.enforced().Blocks[0].Services; !slices.Equal(got, []home.Service{essays}) {
		t.Errorf("after a reload it serves %v", got)
	}
	release()
	eventually(t, "the withdrawal is stored", func() bool { return len(owner.onDisk().Blocks[0].Services) == 1 })
}

func TestEveryRevokedReaderIsShutOutWhileTheDiskHangs(t *testing.T) {
	long.Test(t)
	owner, reader := pair(t, Options{})
	owner.hold(0, folderOn(t, 80))
	hosts := map[string]string{}
	check(t, owner.change(func(s *home.State) {
		b := &s.Blocks[0]
		b.Links.Main = home.Link{Link: claim.BlockKey{1}.MainLink(testNetwork)}
		for _, name := range []string{"ada", "bob"} {
			link, err := b.AddReader(name, home.Mesh{})
			check(t, err)
			hosts[name] = link.Host()
		}
	}))
	awaitReset := map[string]func(){"ada": reader.keepOpen(hosts["ada"], 80), "bob": reader.keepOpen(hosts["bob"], 80)}
	owner.hangDisk()
	for _, name := range []string{"ada", "bob"} {
		reader.give(owner.noticesOf(func(s *home.State) { s.Blocks[0].RemoveReader(name) })[0])
		awaitReset[name]()
	}
}

func TestANoticeCountsBeforeTheRouterHasCaughtUp(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		owner, reader := pair(t, Options{})
		drafts := folderOn(t, 80)
		owner.hold(0, drafts)
		reader.stop()
		eventually(t, "the router is alone", func() bool { return !owner.status().CaughtUp })
		for _, notice := range owner.noticesOf(func(s *home.State) { s.Blocks[0].Unpublish(drafts) }) {
			owner.give(notice)
		}
		eventually(t, "the folder is withdrawn", func() bool { return len(owner.enforced().Blocks[0].Services) == 0 })
	})
}

// catchingUp returns both ends of a connection to a router that has just begun to catch up, and a check that it has had the time to finish.
func catchingUp(t *testing.T) (near, far control.Stream, awaitMark func() bool, checkWaited func(what string)) {
	var stream *session.Stream
	owner, reader := pair(t, Options{Configure: func(config *node.Config) {
		accept := config.Accept
		config.Accept = func(s *session.Stream) {
			stream = s
			accept(s)
		}
	}})
	host := owner.hold(0)
	listener, err := owner.Listen(t.Context(), "tcp", "library", 7)
	check(t, err)
	near, err = reader.Dial(t.Context(), "tcp", host, 7)
	check(t, err)
	accepted, err := listener.Accept()
	check(t, err)
	t.Cleanup(near.Abort)
	check(t, owner.change(func(s *home.State) { check(t, s.AddFriend("off", home.Key{9}, nil)) }))
	began := time.Now()
	owner.With(func(_ time.Duration, n *node.Node) { n.Directory().Resync() })
	return near, accepted, func() bool { return owner.awaitEarlyMark(stream) }, func(what string) {
		t.Helper()
		if took := time.Since(began); took < 5*time.Second { // a friend that is off is awaited for 6 s
			t.Errorf("%s after %v, while the router was catching up", what, took)
		}
	}
}

func TestOpenConnectionsRestWhileTheRouterCatchesUp(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		near, far, _, checkWaited := catchingUp(t)
		_, err := io.WriteString(near, "ask")
		check(t, errors.Join(err, far.SetDeadline(time.Now().Add(time.Minute))))
		var asked strings.Builder
		if _, err := io.CopyN(&asked, far, 3); asked.String() != "ask" {
			t.Fatalf("the connection did not resume: %q, %v", asked.String(), err)
		}
		checkWaited("a request arrived")
	})
}

func TestAVisitorWhoWaitedIsNotServedByARouterThatIsOutOfTouch(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		_, _, awaitMark, checkWaited := catchingUp(t)
		if !awaitMark() {
			t.Fatal("the visitor was dropped")
		}
		checkWaited("a visitor was passed on")
	})
}

// A line that has stalled before keeps its tunnel through a longer silence.
func TestAVisitorWhoWaitedIsNotServedWhileNoFriendIsHeard(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		const stall = 1300 * time.Millisecond
		var waiting func() // as for room in a crowd
		owner, reader := pair(t, Options{Configure: func(config *node.Config) {
			accept := config.Accept
			config.Accept = func(s *session.Stream) { waiting = func() { accept(s) } }
		}})
		program, line := listen(t, "127.0.0.1:0"), owner.sockets.(*memnet.Process)
		host := owner.hold(0, home.Service{Port: 7, Target: program.Addr().String(), Insist: true})
		for range 3 {
			line.CutOff(true)
			time.Sleep(stall)
			line.CutOff(false)
			time.Sleep(10 * time.Second)
		}
		near, err := reader.Dial(t.Context(), "tcp", host, 7)
		check(t, err)
		defer near.Abort()
		_, err = io.WriteString(near, "\x00ask")
		check(t, err)
		time.Sleep(time.Second)

		line.CutOff(true)
		mended := time.Now().Add(stall)
		time.AfterFunc(time.Until(mended), func() { line.CutOff(false) })
		time.Sleep(time.Second)
		owner.With(func(_ time.Duration, n *node.Node) {
			if waiting(); !n.CaughtUp() {
				t.Error("the tunnel has earned no patience")
			}
		})
		for got := make([]byte, 4); string(got) != "\x00ask"; { // the router's own probes come too
			visit, err := program.Accept()
			check(t, err)
			_, _ = io.ReadFull(visit, got)
			visit.Close()
		}
		if time.Now().Before(mended) {
			t.Error("the visitor reached the program after a second of silence")
		}
	})
}

func TestAnEmptyHidingStateIsDamaged(t *testing.T) {
	t.Parallel()
	dir := newDir(t)
	check(t, os.WriteFile(dir.Path(hidingFile), nil, 0o600))
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	if err := Run(ctx, dir.Path(""), Options{Ready: func(*Daemon) { stop() }}); !errors.Is(err, node.ErrDamagedState) {
		t.Errorf("the start gave %v", err)
	}
}
