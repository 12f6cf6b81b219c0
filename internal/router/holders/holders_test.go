package holders

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/access/folder"
	"lanternwick.org/wick/internal/access/mirror"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
)

var network = claim.NetworkNamed("test")

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// mesh joins the holders of one block with pipes.
type mesh struct {
	*testing.T
	block  claim.Address
	noList bool
	ending home.Link // of the folder
	router byte      // tells one first holder from another
	mu     sync.Mutex
	claim  claim.Claim
	up     []*holder
	floors map[claim.Address]claim.Claim
	raised int
	split  bool // no floor gets from the first holder to a follower
	wary   bool // heralds pass over a holder that ignores hellos
}

type holder struct {
	*Site
	m      *mesh
	folder string
	stock  string
	files  *folder.Handler
	stop   func()
	cutOff func() (back func()) // once for each start
	alive  context.Context
	// further is a second folder, which most have not.
	further *furtherFolder
	// onlyFiles has it serve its folder, and answer no other question.
	onlyFiles atomic.Bool
	noFiles   atomic.Bool
	readOnly  atomic.Bool            // its state cannot be written
	forgetful atomic.Bool            // nor can its editions
	silent    atomic.Bool            // its connections hang, and heralds pass its visitors on
	stuck     atomic.Pointer[string] // the name of a file that it does not send
	visits    atomic.Int64
	slowWalk  atomic.Int64 // how long it takes to find its tag
	// The mesh's lock guards these.
	state  *home.State
	stored Stored
	picked [256]bool
	misled int // so many of its visits lead back to itself
	// knocked has the links of streams that were closed after it had failed. They go on sending hellos.
	knocked []claim.Link
}

func (h *holder) State() *home.State {
	h.m.mu.Lock()
	defer h.m.mu.Unlock()
	return h.state
}

func (h *holder) Update(change func(*home.State) error) error {
	if h.readOnly.Load() {
		return errors.New("the disk is full")
	}
	h.m.mu.Lock()
	defer h.m.mu.Unlock()
	state := &home.State{Follows: append([]home.Following{}, h.state.Follows...)}
	for i := range h.state.Blocks {
		state.Blocks = append(state.Blocks, h.state.Blocks[i].Clone())
	}
	err := change(state)
	if err == nil {
		h.state = state
	}
	return err
}

func (h *holder) Claim(_ context.Context, block claim.Address) (claim.Claim, error) {
	if block == h.m.block {
		return h.m.claim, nil
	}
	h.m.mu.Lock()
	defer h.m.mu.Unlock()
	if h.m.split {
		return claim.Claim{}, nil
	}
	return h.m.floors[block], nil
}

func (h *holder) Version(block claim.Address) uint64 {
	c := must(h.Claim(h.alive, block))
	return c.Version()
}

func (h *holder) Announce(ctx context.Context, b *home.Block) error {
	for h.silent.Load() && ctx.Err() == nil {
		pause(ctx, time.Second, nil)
	}
	h.m.mu.Lock()
	defer h.m.mu.Unlock()
	if had := h.m.floors[b.Address]; ctx.Err() == nil && b.Claim.Beats(&had) {
		h.m.floors[b.Address] = b.Claim
		h.m.raised++
	}
	return ctx.Err()
}

func (m *mesh) setSplit(split bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.split = split
}

func (h *holder) Files(claim.Address, home.Port) Files { return hampered{h.files, h} }

func (h *holder) Sites(claim.Address) []*Site {
	if h.further != nil {
		return []*Site{h.Site, h.further.site}
	}
	return []*Site{h.Site}
}

func (h *holder) AwaitTold(context.Context) {}

func (h *holder) onDisk() Stored {
	h.m.mu.Lock()
	defer h.m.mu.Unlock()
	return h.stored
}

func (h *holder) store(stored Stored) error {
	if h.forgetful.Load() {
		return errors.New("the disk is full")
	}
	h.m.mu.Lock()
	defer h.m.mu.Unlock()
	h.stored = stored
	return nil
}

func (h *holder) Visit(_ context.Context, link claim.Link, pick byte, question []byte) (net.Conn, error) {
	h.m.mu.Lock()
	defer h.m.mu.Unlock()
	// As at a herald, a hello goes on to the next holder if one does not know its pass.
	at := int(pick) % len(h.m.up)
	ring := slices.Concat(h.m.up[at:], h.m.up[:at])
	at = slices.IndexFunc(ring, func(other *holder) bool {
		if h.m.wary && slices.ContainsFunc(other.knocked, func(l claim.Link) bool { return !other.state.Blocks[0].AdmitsHolder(l) }) {
			return false
		}
		return (other == h || !other.silent.Load() && !h.silent.Load()) && len(other.state.Blocks) > 0 && other.state.Blocks[0].AdmitsHolder(link)
	})
	if at < 0 {
		return nil, errors.New("no holder answers")
	}
	other := ring[at]
	h.visits.Add(1)
	h.picked[pick] = true
	if h.misled > 0 {
		other = h
		h.misled--
	}
	ours, theirs := net.Pipe()
	context.AfterFunc(other.alive, func() { theirs.Close() })
	go Answer(other.alive, other, opened{theirs, io.MultiReader(bytes.NewReader(question), theirs), other.alive.Done(), func() bool {
		if bytes.Contains(question, []byte(`"files"`)) {
			return other.silent.Load() || other.noFiles.Load()
		}
		return other.silent.Load() || other.onlyFiles.Load()
	}}, link)
	alive := other.alive
	return &stream{Conn: ours, linger: func() {
		h.m.mu.Lock()
		defer h.m.mu.Unlock()
		if alive.Err() != nil {
			other.knocked = append(other.knocked, link)
		}
	}}, nil
}

// A stream lingers if it is closed before it is aborted.
type stream struct {
	net.Conn
	ended  sync.Once
	linger func()
}

func (s *stream) Abort() { s.ended.Do(func() {}) }

func (s *stream) Close() error {
	s.ended.Do(s.linger)
	return s.Conn.Close()
}

func (h *holder) fallSilent() { h.silent.Store(true) }

// opened is a connection whose first bytes came with its hello.
type opened struct {
	net.Conn
	io.Reader
	over  <-chan struct{}
	stuck func() bool
}

func (c opened) Read(p []byte) (int, error) {
	n, err := c.Reader.Read(p)
	if c.stuck() {
		<-c.over
	}
	select {
	case <-time.After(250 * time.Millisecond): // the way through the mesh
	case <-c.over:
	}
	return n, err
}

func (h *holder) start() *holder {
	ctx, cancel := context.WithCancel(h.m.Context())
	following := h.state.Following(h.m.block)
	config := Config{Router: h, Network: network, Block: h.m.block, Folder: home.Folder{Files: home.Port{Port: 80}, Ending: h.m.ending}, Source: h.folder, Following: following, Keep: h.store}
	if following == nil {
		config.Seal = home.Key{1, h.m.router}
	} else if following.Pending { // a router makes its site anew when it hears of the folder
		config.Following = &home.Following{Link: following.Link, Pass: following.Pass, Key: following.Key, Folder: following.Folder, Offer: home.Offer{Folder: config.Folder}}
	}
	h.Site, h.alive = New(config, h.onDisk()), ctx
	h.files = &folder.Handler{Path: h.folder, Stop: ctx.Done(), Editions: h.Site, Listed: !h.m.noList, Stock: h.stock}
	if h.further != nil {
		h.further.start(ctx, config)
	}
	h.m.mu.Lock()
	h.m.up = append(h.m.up, h)
	h.m.mu.Unlock()
	if following != nil {
		h.files.Copy = h.Copy()
	}
	inTouch, lapse := context.WithCancel(ctx)
	go h.Run(inTouch)
	h.cutOff = func() (back func()) {
		lapse()
		h.Lapse()
		return func() { go h.Run(ctx) }
	}
	h.stop = func() {
		cancel()
		synctest.Wait()
		h.m.mu.Lock()
		defer h.m.mu.Unlock()
		for i, other := range h.m.up {
			if other == h {
				h.m.up = append(h.m.up[:i:i], h.m.up[i+1:]...)
			}
		}
	}
	return h
}

func newFirst(t *testing.T) *holder {
	o := home.Owner{Network: network, State: &home.State{}, Ring: &home.Keyring{}}
	h := &holder{state: o.State, folder: t.TempDir(), stock: filepath.Join(t.TempDir(), "stock")}
	must(0, o.Mint("essays", home.AsBefore))
	b := o.State.Block("essays")
	b.Publish(home.Service{Port: 80, Folder: h.folder})
	h.m = &mesh{T: t, block: b.Address, claim: b.Claim, floors: map[claim.Address]claim.Claim{}}
	h.m.ending.Block[0] = 1
	h.put("one")
	return h.start()
}

func (h *holder) invite() *holder { return h.inviteTo(h.m.TempDir()) }

func (h *holder) inviteTo(folder string) *holder {
	var invitation claim.Link
	must(0, h.Update(func(s *home.State) (err error) {
		_, invitation, err = s.Blocks[0].Invite("")
		return err
	}))
	second := &holder{m: h.m, state: &home.State{}, folder: folder}
	must(home.Owner{Network: network, State: second.state, Ring: &home.Keyring{}}.Join(invitation, "copy", second.folder))
	return second.start()
}

func (h *holder) put(text string) {
	must(0, os.WriteFile(filepath.Join(h.folder, "a.txt"), []byte(text), 0o600))
}

// serves expects a follower to be ready with a text once the promised time has passed.
func (h *holder) serves(want string) {
	h.m.Helper()
	time.Sleep(15 * time.Second)
	synctest.Wait()
	if got, err := os.ReadFile(filepath.Join(h.folder, "a.txt")); string(got) != want || !h.Ready() {
		h.m.Fatalf("it has %q, %v, and is %+v; want %q", got, err, h.describe(), want)
	}
}

// withAndWithoutFloors runs a test of what followers find out from each other, which a floor could hide.
func withAndWithoutFloors(t *testing.T, test func(t *testing.T, split bool)) {
	for _, split := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) { test(t, split) })
	}
}

// threeWithOneAway returns a first holder and two followers, of which the last has a whole copy and is stopped.
func threeWithOneAway(t *testing.T) (first, second, third *holder) {
	first = newFirst(t)
	second, third = first.invite(), first.invite()
	third.serves("one")
	third.stop()
	return first, second, third
}

func TestNoFollowerGoesBackToAnOlderEdition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second, third := threeWithOneAway(t)
		oldDisk := first.onDisk()
		for _, text := range []string{"second", "the third"} {
			first.put(text)
			second.serves(text)
		}
		first.stop()
		third.start().serves("the third")
		second.serves("the third")

		// The first holder has lost count, and one follower misses its return.
		third.stop()
		first.stored = oldDisk
		first.put("after the restore")
		first.start()
		second.serves("the third")
		first.Confirm()
		second.serves("after the restore")
		first.stop()
		third.start().serves("after the restore")
		second.serves("after the restore")
	})
}

// The first holder fails at every moment of a change in turn. Whatever one follower has by then, the other gets.
func TestFollowersAgreeWheneverTheFirstHolderFails(t *testing.T) {
	for after := time.Duration(0); after < 7*time.Second; after += 250 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			first, second, third := threeWithOneAway(t)
			first.put("later")
			time.Sleep(after)
			synctest.Wait()
			first.stop()
			has := string(must(os.ReadFile(filepath.Join(second.folder, "a.txt"))))
			third.start().serves(has)
			second.serves(has)
		})
	}
}

func TestFilesArePassedOnEvenIfTheirNumberNeverCame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second, third := threeWithOneAway(t)
		first.onlyFiles.Store(true)
		time.Sleep(time.Second)
		first.put("later")
		second.serves("later")
		first.stop()
		third.start().serves("later")
	})
}

func TestAReturningFollowerDoesNotTrustOneLook(t *testing.T) {
	withAndWithoutFloors(t, func(t *testing.T, split bool) {
		first, second, third := threeWithOneAway(t)
		first.m.setSplit(split)
		first.put("later")
		second.serves("later")
		first.stop()
		third.misled = 2 * int(third.picks())
		for third.start(); !third.Ready(); {
			time.Sleep(100 * time.Millisecond)
		}
		if got := must(os.ReadFile(filepath.Join(third.folder, "a.txt"))); string(got) != "later" {
			t.Errorf("it serves %q", got)
		}
	})
}

func TestALongAbsenceIsCheapAndEndsPromptly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		first.stop()
		time.Sleep(3 * time.Hour)
		second.visits.Store(0)
		time.Sleep(time.Hour)
		if visits := second.visits.Load(); visits > 2*60 {
			t.Errorf("it made %d visits in an hour", visits)
		}
		first.put("back again")
		first.start()
		second.serves("back again")
	})
}

func TestAnEmptiedCopyIsNotServedUntilItIsWholeAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first := newFirst(t)
		second, third := first.invite(), first.invite()
		third.serves("one")
		first.stop()
		second.stop()
		third.stop()
		must(0, errors.Join(os.RemoveAll(second.folder), os.Mkdir(second.folder, 0o700)))
		second.start()
		if time.Sleep(time.Minute); second.Ready() {
			t.Error("it serves an empty folder")
		}
		third.start().serves("one")
		second.serves("one")
	})
}

func TestOnlyTheRouterThatJoinedGetsTheServingKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		invitation := second.Following.Invitation()
		ask := func(link claim.Link, secret home.Key, signed claim.Claim) *home.Shared {
			ours, theirs := net.Pipe()
			defer ours.Close()
			go Answer(t.Context(), first, theirs, link)
			var q question
			var a answer
			q.Key, q.Proof = prove(secret, &signed)
			_ = errors.Join(send(ours, q), receive(ours, maxAnswer, &a)) // a failure leaves nothing shared
			return a.Shared
		}
		if ask(invitation, second.Following.Key, first.m.claim) == nil {
			t.Fatal("the follower itself gets nothing")
		}
		if ask(invitation, home.Key{1}, first.m.claim) != nil || ask(invitation, second.Following.Key, claim.Claim{1}) != nil ||
			ask(first.State().Blocks[0].Link(), second.Following.Key, first.m.claim) != nil {
			t.Error("a used invitation, a proof for another claim or the main link gets the key")
		}
	})
}

func FuzzReceive(f *testing.F) {
	for _, message := range []any{question{Proof: []byte{1}}, answer{Shared: &home.Shared{}}} {
		var text bytes.Buffer
		must(0, send(&text, message))
		f.Add(text.Bytes())
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		var q question
		if receive(bytes.NewReader(text), maxQuestion, &q) == nil && q.proves(&claim.Claim{}) {
			t.Error("a question proves what nobody signed")
		}
		var a answer
		if receive(bytes.NewReader(text), maxAnswer, &a) == nil {
			must(0, send(new(bytes.Buffer), a))
		}
	})
}

// mirror copies the site from one holder, as a reader's command does.
func (h *holder) mirror(folder string) (mirror.Result, error) {
	m := &mirror.Mirror{Folder: folder, Site: "essays", Delete: true, Dial: func(context.Context) (net.Conn, error) {
		ours, theirs := net.Pipe()
		go h.files.Serve(theirs)
		return ours, nil
	}}
	return m.Sync(h.m.Context())
}

func (h *holder) mirrorGets(folder, want string, ahead bool) {
	h.m.Helper()
	result, err := h.mirror(folder)
	if got, _ := os.ReadFile(filepath.Join(folder, "a.txt")); err != nil || string(got) != want || result.Ahead != ahead {
		h.m.Fatalf("the mirror has %q, %+v, %v; want %q", got, result, err, want)
	}
}

func TestAFollowerThatIsBehindSetsNoMirrorBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second, third := threeWithOneAway(t)
		copied, added := t.TempDir(), "b.txt"
		first.m.setSplit(true)
		first.put("later")
		must(0, os.WriteFile(filepath.Join(first.folder, added), nil, 0o600))
		second.serves("later")
		second.mirrorGets(copied, "later", false)
		first.stop()
		second.stop()
		third.start().serves("one")
		third.mirrorGets(copied, "later", true)
		must(os.Stat(filepath.Join(copied, added)))

		// What the copy lacks is not made up of older files either.
		must(0, os.Remove(filepath.Join(copied, "a.txt")))
		if _, err := third.mirror(copied); !errors.Is(err, mirror.ErrOlder) {
			t.Errorf("got %v", err)
		}
		first.put("one") // the member's own way back is a later edition
		must(0, os.Remove(filepath.Join(first.folder, added)))
		first.start().mirrorGets(copied, "one", false)
	})
}

func TestAFollowerThatWasKilledWhileItCopiedPassesOnWhatItHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first := newFirst(t)
		second, copied := first.invite(), t.TempDir()
		second.serves("one")
		stored := second.onDisk()
		first.put("later")
		second.serves("later")
		first.stop()
		second.stop()
		second.stored = stored
		second.start().serves("later")
		second.mirrorGets(copied, "later", false)

		// A file that its member has removed was not dropped by the site.
		second.stop()
		must(0, os.Remove(filepath.Join(second.folder, "a.txt")))
		second.start().serves("")
		if _, err := second.mirror(copied); err == nil || string(must(os.ReadFile(filepath.Join(copied, "a.txt")))) != "later" {
			t.Errorf("got %v", err)
		}
	})
}

func TestAFirstHolderOnAnOldDiskSetsNobodyBack(t *testing.T) {
	for _, before := range []string{"the invitation", "the change"} {
		synctest.Test(t, func(t *testing.T) {
			first, copied := newFirst(t), t.TempDir()
			first.mirrorGets(copied, "one", false)
			state, stored := first.state, first.onDisk()
			second := first.invite()
			if second.serves("one"); before == "the change" {
				state, stored = first.state, first.onDisk()
			}
			first.put("later")
			second.serves("later")
			first.mirrorGets(copied, "later", false)
			first.stop()
			first.state, first.stored = state, stored
			first.put("one")
			first.start()
			leads := func() bool { return first.Leads(&first.State().Blocks[0]) }
			for range 100 {
				if time.Sleep(200 * time.Millisecond); before == "the change" && leads() {
					t.Fatal("it serves its old files")
				}
			}
			second.serves("later")
			if first.mirrorGets(copied, "later", true); leads() || !first.SetBack(t.Context()) {
				t.Error("it has not noticed")
			}
			first.put("written anew")
			second.serves("later")
			first.Confirm()
			second.serves("written anew")
			if first.mirrorGets(copied, "written anew", false); !leads() {
				t.Error("it does not serve")
			}
		})
	}
}

func TestAFollowerThatIsBehindSoonStepsIn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		first.stuck.Store(new("a.txt"))
		first.put("later")
		if time.Sleep(longestLag); second.Ready() {
			t.Fatal("it serves files that are too old")
		}
		first.fallSilent()
		if time.Sleep(6 * time.Second); !second.Ready() {
			t.Error("it leaves readers to a holder that is gone")
		}
	})
}

func TestFollowingResumesWhenASplitHeals(t *testing.T) {
	for _, smallerSide := range []string{"first", "second"} {
		synctest.Test(t, func(t *testing.T) {
			first := newFirst(t)
			second := first.invite()
			second.serves("one")
			first.fallSilent()
			time.Sleep(3 * time.Hour)
			first.put("later")
			first.silent.Store(false)
			map[string]*holder{"first": first, "second": second}[smallerSide].Rejoined()
			second.serves("later")
		})
	}
}

func FuzzUnseal(f *testing.F) {
	genuine := span{2, 4, "tag"}
	f.Add(genuine.seal(home.Key{1}))
	f.Add(genuine.seal(home.Key{2}))
	f.Fuzz(func(t *testing.T, text string) {
		if got, ok := unseal(home.Key{1}, text); ok && got != genuine {
			t.Errorf("%q gives %v", text, got)
		}
	})
}
