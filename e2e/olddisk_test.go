package e2e

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/launch"
	"lanternwick.org/wick/internal/harness/localmesh"
	"lanternwick.org/wick/internal/harness/long"
)

func TestAnOldDiskServesNoPortInAFormerManner(t *testing.T) {
	inVirtualTime(t, func(t testing.TB) {
		w, owner, reader := newPair(t)
		port := w.openPort()
		var field string
		program := http.Server{Handler: http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
			_, _ = io.WriteString(out, r.Header.Get(field))
		})}
		go func() { _ = program.Serve(port) }()
		defer program.Close()
		w.run(owner, "claim", "wiki")
		w.run(owner, "serve", "wiki", "80", port.Addr().String())
		link := w.run(owner, "link", "add", "wiki", "ben")
		putBack := w.copyDisk(owner)
		w.run(owner, "serve", "wiki", "80", port.Addr().String(), "--tell-reader", "header")
		field = readerField(owner)
		w.loseDisk(owner)
		putBack()
		time.Sleep(30 * time.Second)
		w.run(owner, "site", "resume", "wiki")

		request, err := http.NewRequestWithContext(w.ctx, http.MethodGet, "http://"+link+"/", nil)
		w.check(err)
		request.Header.Set(field, "editor")
		answer, err := reader.Browser("socks5h").Do(request)
		w.check(err)
		defer answer.Body.Close()
		if seen, err := io.ReadAll(answer.Body); err != nil || string(seen) != "ben" {
			t.Errorf("the program takes ben for %q, %v", seen, err)
		}
	})
}

func TestAnOldDiskGetsBackAReaderOfASiteThatWasPublic(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, owner, reader := newPair(t)
		w.publishEssays(owner, "--public")
		putBack := w.copyDisk(owner)
		w.run(owner, "claim", "essays", "--unlisted")
		ada := w.run(owner, "link", "add", "essays", "ada")
		w.loseDisk(owner)
		putBack()
		time.Sleep(30 * time.Second)
		w.run(owner, "rekey", "essays")
		w.shows(owner, "link list", `ada \(paused\) +`+ada)
		w.run(owner, "site", "resume", "essays")
		w.reads(reader, ada, "lamps.txt", "On lamps")
	})
}

func TestARecoveryPrintsNoRevokedMainLink(t *testing.T) {
	long.Test(t)
	w, owner, heir := newPair(t)
	e := w.publishEssays(owner)
	next := w.run(owner, "link", "remove", "essays", "main")
	words, err := owner.Output(w.ctx, "keys", "phrase")
	w.check(err)
	for _, args := range []string{"keys recover --check", "keys recover", "site list"} {
		command := heir.Command(w.ctx, strings.Fields(args)...)
		command.Stdin = strings.NewReader(words)
		out, err := launch.Output(command)
		if err != nil || strings.Contains(out, e.main) || args != "site list" && !strings.Contains(out, next) {
			t.Errorf("%s is revoked and %s works, but %q prints %q, %v", e.main, next, args, out, err)
		}
	}
}

func TestARestorePrintsNoRevokedMainLink(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, owner, heir := newPair(t)
		w.publishEssays(owner)
		backup := t.TempDir() + "/sites.age"
		w.run(owner, "backup", backup, "--key-file", backup+".key")
		next := w.run(owner, "link", "remove", "essays", "main")
		owner.Kill()
		w.check(os.RemoveAll(owner.Dir)) // a restore reads that too
		if out, err := heir.Output(w.ctx, "restore", backup, "--key-file", backup+".key"); err != nil || !strings.Contains(out, next) {
			t.Errorf("the main link is %s, but it prints %q, %v", next, out, err)
		}
	})
}

func TestOfTwoFriendsWhoRekeyInTurnTheLaterWins(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, owner, heir := newPair(t)
		w.run(owner, "claim", "essays")
		backup := t.TempDir() + "/sites.age"
		w.run(owner, "backup", backup, "--key-file", backup+".key")
		w.run(heir, "restore", backup, "--key-file", backup+".key")
		for turn := range 20 {
			later, earlier := w.mesh[turn%2], w.mesh[1-turn%2]
			w.run(later, "rekey", "essays")
			if w.status(later).Blocks[0].Superseded || !w.status(earlier).Blocks[0].Superseded {
				t.Fatalf("rekey %d has not won", turn)
			}
		}
	})
}

// twoHeirs returns two routers with one site's keys, each in a mesh of its own.
func twoHeirs(t testing.TB) (w *world, owner, heir *localmesh.Router) {
	w = newWorld(t, 4, [][2]int{{0, 1}, {2, 3}})
	owner, heir = w.mesh[0], w.mesh[2]
	w.run(owner, "claim", "essays")
	backup := t.TempDir() + "/sites.age"
	w.run(owner, "backup", backup, "--key-file", backup+".key")
	w.run(heir, "restore", backup, "--key-file", backup+".key")
	return w, owner, heir
}

func TestOfTwoRekeysAtOnceTheLoserSaysSoAndHasOtherLinks(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, owner, heir := twoHeirs(t)
		time.Sleep(time.Minute)
		theirs := make(chan string, 1)
		go func() {
			link, err := heir.Wick(w.ctx, "rekey", "essays", "--new-links")
			if err != nil {
				t.Error(err)
			}
			theirs <- link
		}()
		if w.run(owner, "rekey", "essays", "--new-links") == <-theirs {
			t.Error("both have made the same link")
		}
		w.check(localmesh.Befriend(w.ctx, w.mesh[1], w.mesh[3]))
		time.Sleep(10 * time.Second)
		loser, winner := owner, heir
		if w.status(heir).Blocks[0].Superseded {
			loser, winner = heir, owner
		}
		w.shows(loser, "status", "superseded")
		w.fails(loser, "wick rekey essays", "claim", "essays")
		w.run(winner, "claim", "essays")
	})
}

func TestAWitnessWhoseClockIsAheadMakesNoRekeyLose(t *testing.T) {
	inVirtualTime(t, func(t testing.TB) {
		w, owner, heir := twoHeirs(t)
		witness := w.mesh[3]
		w.besideAWitness(heir, witness, time.Hour)
		w.shows(heir, "status --json", `"clock_behind_s": *3[56]`)
		w.fails(heir, "exit status 4", "rekey", "essays")
		w.run(owner, "rekey", "essays")
		w.check(localmesh.Befriend(w.ctx, w.mesh[1], witness))
		w.shows(heir, "status", "superseded")
	})
}

// readerField returns the name of the header in which a router tells its program the reader.
func readerField(owner *localmesh.Router) string {
	state, _ := os.ReadFile(filepath.Join(owner.Dir, "state.json")) // then there is none
	return string(regexp.MustCompile(`\w{26}-Wick-Reader`).Find(state))
}
