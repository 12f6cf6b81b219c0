package holders

import (
	"context"
	"errors"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/mirror"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/router/replica"
)

// This file has what members do, and what they and their readers see.

// newFirst returns a first holder whose a.txt is "one".
func newFirst(t *testing.T) *holder {
	o := home.Owner{Network: network, State: &home.State{}, Ring: &home.Keyring{}}
	h := &holder{state: o.State, folder: t.TempDir()}
	must(0, o.Mint("essays", home.AsBefore))
	b := o.State.Block("essays")
	b.Publish(home.Service{Port: mainPort.Port, Folder: h.folder})
	h.m = &mesh{T: t, block: b.Address, ring: o.Ring, claim: b.Claim, posts: map[claim.Address]claim.Claim{}}
	h.put("one")
	return h.start()
}

func (h *holder) invite() *holder { return h.inviteTo(h.m.TempDir()) }

func (h *holder) invitation() (invitation claim.Link) {
	must(0, h.Update(func(s *home.State) (err error) {
		_, invitation, err = s.Blocks[0].Invite("")
		return err
	}))
	return invitation
}

func (h *holder) inviteTo(folder string) *holder {
	second := &holder{m: h.m, state: &home.State{}, folder: folder}
	must(home.Owner{Network: network, State: second.state, Ring: &home.Keyring{}}.Join(h.invitation(), "copy", second.folder))
	return second.start()
}

// threeWithOneAway returns a first holder and two followers, of which the last has a whole copy and is stopped.
func threeWithOneAway(t *testing.T) (first, second, third *holder) {
	first = newFirst(t)
	second, third = first.invite(), first.invite()
	third.serves("one")
	third.stop()
	return first, second, third
}

// withAndWithoutSignposts runs a test of what followers find out from each other, which a signpost could hide.
func withAndWithoutSignposts(t *testing.T, test func(t *testing.T, split bool)) {
	for _, split := range []bool{false, true} {
		play(t, func(t *testing.T) { test(t, split) })
	}
}

// rekey signs a claim as a retirement does, and restarts the first holder and some followers.
func (h *holder) rekey(up ...*holder) {
	up = append(up, h)
	for _, other := range up {
		other.stop()
	}
	must(0, h.Update(func(s *home.State) error {
		b := s.Block("essays")
		kept, tagKey := slices.Clone(b.Holders), b.TagKey()
		err := home.Owner{Network: network, State: s, Ring: h.m.ring}.Reclaim("essays", &h.m.claim, home.AsBefore)
		b.Holders, b.Links.KeptTagKey, h.m.claim = kept, tagKey, b.Claim
		return err
	}))
	for _, other := range slices.Backward(up) {
		other.start()
	}
	time.Sleep(time.Minute)
}

func (h *holder) addReader(name string) {
	must(0, h.Update(func(s *home.State) error {
		_, err := s.Blocks[0].AddReader(name, home.Mesh{})
		return err
	}))
}

func (h *holder) put(text string) { h.write("a.txt", text) }

func (h *holder) write(name, text string) {
	synctest.Wait() // or a scan may see the file half written
	must(0, os.WriteFile(filepath.Join(h.folder, name), []byte(text), 0o600))
}

func (h *holder) remove(name string) { must(0, os.Remove(filepath.Join(h.folder, name))) }

// read returns what the holder's disk has.
func (h *holder) read(name string) string {
	text, _ := os.ReadFile(filepath.Join(h.folder, name))
	return string(text)
}

// putBack gives a stopped holder an old directory, which it knows to be a copy. To set h.stored is an unnoticed snapshot.
func (h *holder) putBack(old stored) *holder {
	h.stored, h.stored.putBack = old, true
	return h
}

// confirm is "wick confirm", and reports whether that has changed anything.
func (h *holder) confirm() (changed bool) {
	if h.first() {
		changed = must(h.files.Confirm(h.alive))
	}
	return must(h.Confirm(mainPort)) || changed
}

// takesVisitors reports whether a reader's hello would be answered here. The first may only have a new signpost read.
func (h *holder) takesVisitors() bool {
	b := h.block()
	if b == nil || b.Standing != home.Held {
		return false
	}
	h.Serves(b, mainPort, h.Version)
	synctest.Wait()
	return h.Serves(b, mainPort, h.Version) && h.files.Check() == nil
}

// get asks as a visitor whom the holder has taken.
func (h *holder) get(path string) (reply *httptest.ResponseRecorder) {
	reply = httptest.NewRecorder()
	defer func() {
		cause := recover()
		if err, _ := cause.(error); errors.Is(err, http.ErrAbortHandler) {
			reply.Code = http.StatusBadGateway
		} else if cause != nil {
			panic(cause)
		}
	}()
	h.files.ServeHTTP(reply, httptest.NewRequestWithContext(h.alive, http.MethodGet, path, nil))
	return reply
}

// denied is what a reader gets of a file that a holder says does not exist.
const denied = "(not found)"

// shows returns the text that a reader gets from this holder, or "" if it is sent on or told to come back.
func (h *holder) shows(name string) string {
	if !h.takesVisitors() {
		return ""
	}
	reply := h.get("/" + name)
	return map[int]string{http.StatusOK: reply.Body.String(), http.StatusNotFound: denied}[reply.Code]
}

func (h *holder) describe() control.Following { return h.Progress(h.alive) }

// inStep is what a first holder says of its first follower.
func (h *holder) inStep() bool { return h.Followers(h.alive)[0].InStep }

// isSetBack reports whether a first holder's status asks its member to mend or confirm.
func (h *holder) isSetBack() bool {
	_ = h.files.Scan(h.alive) // a folder that cannot be scanned is as it was last seen
	return len(slices.Collect(h.Holder().Unsettled(replica.FolderAt(mainPort)))) > 0 || h.LacksChanges()
}

// serves expects a follower to have a text, and to give it to readers, once the promised time has passed.
func (h *holder) serves(want string) {
	h.m.Helper()
	time.Sleep(longestLag)
	synctest.Wait()
	if has, shows := h.read("a.txt"), h.shows("a.txt"); has != want || shows != want {
		h.m.Fatalf("it has %q, shows %q, and is %+v; want %q", has, shows, h.describe(), want)
	}
}

// servesOnly expects that for a minute a holder answers with one of some texts, or not at all.
func (h *holder) servesOnly(want ...string) {
	h.m.Helper()
	for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(100 * time.Millisecond) {
		if got := h.shows("a.txt"); got != "" && !slices.Contains(want, got) {
			h.m.Fatalf("after %v it serves %q", time.Since(began), got)
		}
	}
}

// waits expects that a follower leaves readers waiting for a minute, and says why.
func (h *holder) waits() {
	h.m.Helper()
	for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(100 * time.Millisecond) {
		if h.takesVisitors() {
			h.m.Fatalf("after %v it serves %q", time.Since(began), h.shows("a.txt"))
		}
	}
	if h.describe().Problem == "" {
		h.m.Fatal("it names no problem")
	}
}

// miss has a follower miss a change, so that the mesh has a signpost.
func (h *holder) miss(first *holder, text string) {
	h.stop()
	first.put(text)
	time.Sleep(time.Minute)
}

func (h *holder) keepUp(first *holder, changes int) (last string) {
	for change := range changes {
		last = strings.Repeat("v", change+10)
		first.put(last)
		h.serves(last)
	}
	return last
}

// isShutOutByAChange expects that a follower which is off learns of the next change from the mesh.
func (h *holder) isShutOutByAChange(first *holder, others ...*holder) {
	h.m.Helper()
	time.Sleep(20 * time.Second)
	first.put("corrected at long last")
	time.Sleep(time.Minute)
	for _, other := range append(others, first) {
		other.stop()
	}
	h.start().waits()
}

// mirror copies the site from one holder, as a reader's command does.
func (h *holder) mirror(folder string) (mirror.Result, error) {
	m := &mirror.Mirror{Dial: func(context.Context) (net.Conn, error) {
		ours, theirs := net.Pipe()
		go h.files.Serve(theirs)
		return ours, nil
	}}
	m.Folder, m.Site, m.Delete = folder, "essays", true
	return m.Sync(h.m.Context())
}

func (h *holder) mirrorGets(folder, want string, ahead bool) {
	h.m.Helper()
	result, err := h.mirror(folder)
	if got, _ := os.ReadFile(filepath.Join(folder, "a.txt")); err != nil || string(got) != want || result.Ahead != ahead {
		h.m.Fatalf("the mirror has %q, %+v, %v; want %q", got, result, err, want)
	}
}

// republish is "wick unserve" and then "wick publish" of the holder's folder, which gives that a new grant.
func (h *holder) republish() {
	dir := must(home.Create(h.m.TempDir(), config.Default()))
	must(0, dir.Update(func(s *home.State) error {
		s.Blocks = []home.Block{h.block().Clone()}
		s.Blocks[0].Publish(home.Service{Port: mainPort.Port, Folder: h.folder})
		return nil
	}))
	h.state = must(dir.State())
}

// lacks expects that for a minute a follower neither gives a file nor denies it, and says why.
func (h *holder) lacks(name string) {
	h.m.Helper()
	for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(time.Second) {
		if !h.takesVisitors() {
			continue
		} else if reply := h.get("/" + name); reply.Code != http.StatusServiceUnavailable {
			h.m.Fatalf("after %v it gives %d %.40q", time.Since(began), reply.Code, reply.Body)
		}
	}
	if h.describe().Problem == "" {
		h.m.Fatal("it names no problem")
	}
}

// keeps reports whether a follower has a text in its copy or its bin.
func (h *holder) keeps(text string) bool {
	site, kept := textsIn(h.folder)
	return slices.Contains(slices.AppendSeq(slices.Collect(maps.Values(site)), maps.Values(kept)), text)
}
