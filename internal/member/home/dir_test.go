package home

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"reflect"
	"strings"
	"sync"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/store"
)

var network = claim.NetworkNamed("lanternwick")

func own(d *Dir, change func(Owner) error) error { return d.UpdateOwner("lanternwick", change) }

func mint(d *Dir, name string) error {
	return own(d, func(o Owner) error { return o.Mint(name, AsBefore) })
}

func read(d *Dir) Owner { return must(d.Owner("lanternwick")) }

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func copyOf(t *testing.T, path string) *Dir {
	t.Helper()
	to := t.TempDir()
	check(t, os.CopyFS(to, os.DirFS(path)))
	return must(Open(to))
}

func TestStoredSample(t *testing.T) {
	d := must(Open("testdata/v1"))
	owner := read(d)
	check(t, owner.Verify())
	essays := owner.State.Block("essays")
	services := []Service{{Port: 80, Target: "127.0.0.1:8080"}, {Port: 53, UDP: true, Target: "127.0.0.1:5353"}}
	if !reflect.DeepEqual(essays.Services, services) || essays.Legs != 1 || !essays.StayDark || essays.Standing != Held {
		t.Errorf("essays is %+v", essays)
	}
	if key, ok := owner.Ring.Derives(network, &essays.Claim); !ok || key.Key != owner.Ring.Named("essays").Key {
		t.Error("the stored seed no longer gives the stored key")
	}
	if address, err := owner.State.Resolve("WWW.Library.wick."); err != nil || address != essays.Link() {
		t.Errorf("the nickname gives %v, %v", address, err)
	}
	if ada := owner.State.Friend("ada"); len(ada.Addresses) != 3 || ada.Key[31] != 255 || owner.State.Forwards[0].Port != 22 {
		t.Errorf("the state is %+v", owner.State)
	}
}

func TestNewerAndDamagedFilesAreRefusedAndKept(t *testing.T) {
	for _, name := range []string{store.IdentityFile, store.StateFile, store.KeysFile} {
		whole := string(must(os.ReadFile("testdata/v1/" + name)))
		for text, want := range map[string]string{
			`{"version": 99, "secret": 1, "blocks": 1, "keys": 1}`: "upgrade wick",
			whole[:len(whole)/2]: "damaged",
			"":                   "damaged",
			"{}":                 "damaged",
		} {
			d := copyOf(t, "testdata/v1")
			put(t, d, name, text)
			opened, err := Open(d.Path(""))
			if err == nil {
				err = mint(opened, "new")
			}
			wantError(t, err, want)
			if string(must(os.ReadFile(d.Path(name)))) != text {
				t.Errorf("%s was overwritten", name)
			}
		}
	}
	_, err := config.Parse(store.ConfigFile, []byte("version = 3\nnew_setting = 1"))
	wantError(t, err, "upgrade wick")
}

func TestCreateNeverReplacesARouter(t *testing.T) {
	d := newDir(t)
	if _, err := Create(d.Path(""), config.Default()); !errors.Is(err, ErrExists) || must(Open(d.Path(""))).Secret() != d.Secret() {
		t.Errorf("second Create: %v", err)
	}
}

func TestOneRouterAtATime(t *testing.T) {
	d := newDir(t)
	unlock := must(d.LockRouter())
	if _, err := d.LockRouter(); !errors.Is(err, store.ErrRunning) {
		t.Errorf("second lock: %v", err)
	}
	unlock()
	must(d.LockRouter())()
}

func TestRootLeavesAnotherUsersDirectoryAlone(t *testing.T) {
	d := newDir(t)
	if os.Chown(d.Path(""), os.Geteuid()+1, -1) != nil {
		t.Skip("only root can give a directory away")
	}
	wantError(t, mint(d, "essays"), "sudo -u")
}

func TestConcurrentWritersLoseNothing(t *testing.T) {
	long.Test(t)
	const writers = 24
	d := newDir(t)
	var all sync.WaitGroup
	for i := range writers {
		all.Go(func() {
			if err := mint(must(Open(d.Path(""))), fmt.Sprint("block", i)); err != nil {
				t.Error(err)
			}
		})
	}
	all.Wait()
	if owner := read(d); len(owner.State.Blocks) != writers || len(owner.Ring.Keys) != writers || len(owner.Ring.Seeds) != 1 {
		t.Errorf("%d blocks, %d keys, %d seeds", len(owner.State.Blocks), len(owner.Ring.Keys), len(owner.Ring.Seeds))
	}
}

func TestKilledWriterLosesNothingThatItReported(t *testing.T) {
	const childDir = "WICK_TEST_WRITER"
	if path := os.Getenv(childDir); path != "" {
		for i := 0; ; i++ {
			name := fmt.Sprintf("b%d-%d", os.Getpid(), i)
			check(t, mint(must(Open(path)), name))
			fmt.Println(name)
		}
	}
	d := newDir(t)
	for range 10 {
		child := exec.Command(os.Args[0], "-test.run="+t.Name())
		child.Env = append(os.Environ(), childDir+"="+d.Path(""))
		lines := bufio.NewScanner(must(child.StdoutPipe()))
		check(t, child.Start())
		var reported []string
		for lines.Scan() {
			if reported = append(reported, lines.Text()); len(reported) == 2 {
				check(t, child.Process.Kill())
			}
		}
		_ = child.Wait() // it was killed
		owner := read(d)
		for _, name := range reported {
			if owner.State.Block(name) == nil {
				t.Fatalf("%s was reported and is gone", name)
			}
		}
		for _, b := range owner.State.Blocks {
			if key, err := owner.Key(b.Name); err != nil || claim.BlockKey(key.Key).Address(owner.Network) != b.Address { // the last may have to be derived
				t.Fatalf("%s has no key: %v", b.Name, err)
			}
		}
	}
	put(t, d, "."+store.KeysFile+".new1", "keys")
	check(t, mint(d, "last"))
	for _, entry := range must(os.ReadDir(d.Path(""))) {
		if strings.HasPrefix(entry.Name(), ".") {
			t.Errorf("%s was left behind", entry.Name())
		}
	}
}

func TestFriendsKeepTheirIDs(t *testing.T) {
	s := &State{}
	for i := range tunnel.MaxPeers {
		check(t, s.AddFriend(fmt.Sprint("f", i), Key{byte(i)}, nil))
	}
	wantError(t, s.AddFriend("extra", Key{99}, nil), "at most 32")
	wantError(t, s.AddFriend("twin", Key{3}, nil), `already your friend "f3"`)
	wantError(t, s.AddFriend("f3", Key{99}, nil), "another key")
	s.Friends = s.Friends[1:]
	check(t, s.AddFriend("f3", Key{3}, []string{"example.org:1"}))
	check(t, s.AddFriend("new", Key{99}, nil))
	if f3 := s.Friend("f3"); f3.ID != 3 || len(f3.Addresses) != 1 || s.Friend("new").ID != 0 {
		t.Errorf("friends are %+v", s.Friends)
	}
}

func FuzzState(f *testing.F) {
	f.Add(must(os.ReadFile("testdata/v1/state.json")), "library.wick")
	f.Add([]byte(`{"version":1,"blocks":[null],"friends":[{"id":32}]}`), ".wick")
	f.Fuzz(func(t *testing.T, data []byte, host string) {
		state := &State{}
		if store.DecodeJSON("fuzz", data, state, stateVersion) != nil || state.check() != nil {
			return
		}
		if _, err := state.Resolve(host); err == nil && !strings.Contains(strings.ToLower(host), claim.Suffix) {
			t.Errorf("resolved %q", host)
		}
	})
}

func FuzzKeyFiles(f *testing.F) {
	f.Add(must(os.ReadFile("testdata/v1/" + store.IdentityFile)))
	f.Add(must(os.ReadFile("testdata/v1/" + store.KeysFile)))
	f.Fuzz(func(t *testing.T, data []byte) {
		d := &Dir{Dir: store.At(t.TempDir())}
		if err := errors.Join(os.WriteFile(d.Path(store.IdentityFile), data, 0o600), os.WriteFile(d.Path(store.KeysFile), data, 0o600)); err != nil {
			t.Fatal(err)
		}
		if opened, err := Open(d.Path("")); err == nil && opened.Secret() == [32]byte{} {
			t.Error("a router has no secret")
		}
		if ring, err := d.Keyring(); err == nil {
			for _, key := range ring.Keys {
				if key.Verify(claim.Network{}) == nil && key.Address() != claim.BlockKey(key.Key).Address(claim.Network{}) {
					t.Errorf("%q passes for another block's key", key.Name)
				}
			}
		}
	})
}
