package cli

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/localmesh"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/router/daemon"
)

// oneThread keeps a command on its first thread, since strace counts each thread's calls apart.
const oneThread = "WICK_TEST_ONE_THREAD"

func init() {
	if os.Getenv(oneThread) != "" {
		runtime.LockOSThread()
	}
}

// diskSteps are the calls that end each write: a sync of the new file, its renaming, and a sync of the directory or of a wiped file.
const diskSteps = "fsync,?renameat,?renameat2,linkat"

var (
	tracedCall = regexp.MustCompile(`(?m)^(\w+)\(`)
	meshLink   = regexp.MustCompile(`[a-z0-9.-]+\.wick`)
	// admitsChange matches the errors of a command that has happened, or may have.
	admitsChange = regexp.MustCompile(`(?m)^wick: DIR/(state\.json|allowed\.json|config\.toml) is changed|site is gone from this router|may no longer have them`)
)

// A member has a router's directory to run commands in.
type member struct {
	t   *testing.T
	dir string
}

// run returns a command's errors and exit status. It runs under strace if that is given arguments.
func (m member) run(command string, strace ...string) (said string, status int) {
	args := append([]string{"wick", "--dir", m.dir}, strings.Fields(command)...)
	if len(strace) > 0 {
		args = slices.Concat([]string{"strace", "-qq", "-e", "trace=" + diskSteps, "-o", m.dir + ".trace"}, strace, args)
	}
	var stderr strings.Builder
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Dir, cmd.Stderr, cmd.Env = filepath.Dir(m.dir), &stderr, append(os.Environ(), oneThread+"=1")
	_ = cmd.Run() // the status tells
	return strings.ReplaceAll(stderr.String(), m.dir, "DIR"), cmd.ProcessState.ExitCode()
}

func (m member) check(err error) {
	m.t.Helper()
	if err != nil {
		m.t.Fatal(err)
	}
}

// withRouter returns a copy of the member whose router runs until the test ends. Its friends are off.
func (m member) withRouter(t *testing.T) (member, *daemon.Daemon) {
	copied := member{t, filepath.Join(t.TempDir(), "wick")}
	copied.check(os.CopyFS(copied.dir, os.DirFS(m.dir)))
	ctx, stop := context.WithCancel(t.Context())
	ready, ended := make(chan *daemon.Daemon, 1), make(chan error, 1)
	go func() {
		ended <- daemon.Run(ctx, copied.dir, daemon.Options{Ready: func(d *daemon.Daemon) { ready <- d }})
	}()
	select {
	case router := <-ready:
		t.Cleanup(func() { stop(); copied.check(<-ended) })
		return copied, router
	case err := <-ended:
		stop()
		t.Fatal(err)
		return copied, nil
	}
}

func (m member) owner() (home.Owner, config.Config) {
	dir, err := home.Open(m.dir)
	m.check(err)
	settings, err := dir.Config()
	m.check(err)
	owner, err := dir.Owner(settings.Network)
	m.check(err)
	return owner, settings
}

// decisions sums up all that the member has decided. Links and claims that start lacks are drawn at random, so they only count as new.
func (m member) decisions(start member) string {
	describe := func(o home.Owner, settings config.Config, old *home.State) string {
		s := o.State
		friends := slices.Clone(s.Friends)
		for i := range friends {
			friends[i].Custody = home.Key{} // which the router learns by itself
		}
		text := fmt.Sprintln(settings, friends, s.Forwards, s.Nicknames, o.Names(), "keys:", len(o.Ring.Seeds) > 0)
		for _, b := range s.Blocks {
			text += fmt.Sprintln(b.Name, b.Host(), b.Standing, b.Legs, b.Services, b.Paused, collect(b.Holders, func(h home.Holder) string { return h.Name }),
				collect(b.Links.Readers, func(r home.Reader) string { return r.Name + " " + r.Link.Host() }))
			if was := old.BlockAt(b.Address); was == nil || was.Claim != b.Claim {
				text += "with a new claim\n"
			}
		}
		return text
	}
	first, firstConfig := start.owner()
	now, settings := m.owner()
	known := meshLink.FindAllString(describe(first, firstConfig, first.State), -1)
	dir, err := home.Open(m.dir)
	m.check(err)
	allowed, err := dir.Allowed()
	m.check(err)
	agreed := fmt.Sprint(collect(allowed.Folders, func(a *home.Agreement) string { return fmt.Sprint(a.Folder, a.Always, a.Files) }))
	return meshLink.ReplaceAllStringFunc(describe(now, settings, first.State)+agreed, func(link string) string {
		return either(slices.Contains(known, link), link, "NEW")
	})
}

// awaitEnforced fails unless the router comes to have just the friends, blocks and ports that the directory lists.
func (m member) awaitEnforced(router *daemon.Daemon) {
	owner, _ := m.owner()
	listed := collect(owner.State.Friends, func(f home.Friend) string { return f.Name })
	for _, b := range owner.State.Blocks {
		if b.Standing == home.Held {
			listed = append(listed, b.Name+" "+b.Host())
			listed = append(listed, collect(b.Services, func(s home.Service) string { return fmt.Sprint(s.Port) })...)
		}
	}
	for giveUp := time.Now().Add(30 * time.Second); ; time.Sleep(startInterval) {
		status, err := router.Status(m.t.Context())
		m.check(err)
		var served []string
		for _, f := range status.Friends {
			served = append(served, f.Name)
		}
		for _, b := range status.Blocks {
			served = append(served, b.Name+" "+b.Host)
			for _, s := range b.Services {
				served = append(served, fmt.Sprint(s.Port))
			}
		}
		if slices.Equal(served, listed) {
			return
		} else if time.Now().After(giveUp) {
			m.t.Fatalf("the router has %q, and the directory lists %q", served, listed)
		}
	}
}

func TestACommandHappensWhollyOrNotAtAllWhereverItFails(t *testing.T) {
	long.Test(t)
	if out, err := exec.Command("strace", "-o", os.DevNull, "true").CombinedOutput(); err != nil || long.SkipHeavy() {
		t.Skipf("takes a while, and needs strace: %v %s", err, out)
	}
	t.Parallel()
	top := t.TempDir()
	start, cards := member{t, filepath.Join(top, "wick")}, map[string]string{}
	for _, name := range []string{"wick", "ada", "ben"} {
		card, err := exec.Command("wick", "init", "--dir", filepath.Join(top, name), "--listen", localmesh.FreeAddress(), "--proxy", "127.0.0.1:0").Output()
		start.check(err)
		cards[name] = strings.TrimSpace(string(card))
		start.check(os.Mkdir(filepath.Join(top, name+"-files"), 0o700))
	}
	essays, drafts := filepath.Join(top, "ada-files"), filepath.Join(top, "ben-files")
	ada := member{t, filepath.Join(top, "ada")}
	ada.run("set listen 127.0.0.1:0")
	start.run("claim essays poems") // no friend can save that
	owner, _ := start.owner()
	site := owner.Link("poems").Host()
	for _, command := range []string{
		"set listen 127.0.0.1:0", "friend add ada " + cards["ada"], "serve essays 80 " + essays, "link add essays ada",
		"holder invite essays attic", "nickname add verse " + site, "allow --always " + essays,
	} {
		if said, status := start.run(command); status != 0 {
			t.Fatal(command, said)
		}
	}
	const wait = " --wait 1ms"
	for name, command := range map[string]string{
		"friend add": "friend add ben " + cards["ben"], "friend remove": "friend remove ada",
		"claim": "claim novel" + wait, "public": "claim essays --public" + wait, "legs": "claim essays --legs 1" + wait,
		"rekey": "rekey essays", "new links": "rekey essays --new-links",
		"publish": "publish " + drafts + wait, "unpublish": "unpublish " + essays,
		"serve": "serve essays 8000 " + drafts, "unserve": "unserve essays 80",
		"link add": "link add essays ben", "link remove": "link remove essays ada",
		"holder invite": "holder invite essays cellar", "holder remove": "holder remove essays attic",
		"rename": "block rename poems verse", "give up": "block give-up poems", "forget": "block forget poems",
		"nickname add": "nickname add rhymes " + site, "nickname remove": "nickname remove verse",
		"undo": "allow --undo " + essays, "set": "set monthly_gb 5",
	} {
		t.Run(name, func(t *testing.T) {
			failAtEachStep(member{t, start.dir}, command, func(t *testing.T) (member, *daemon.Daemon) {
				m, router := start.withRouter(t)
				if strings.HasPrefix(command, "rekey") { // which signs nothing without a friend
					friend, _ := ada.withRouter(t)
					status, _ := router.Status(t.Context())
					friend.run("friend add member " + cards["wick"] + " --at " + status.Listen)
					m.check(router.WaitCaughtUp(t.Context()))
				}
				return m, router
			})
		})
	}
}

// failAtEachStep runs a command with a kill, a disk that is full for a moment, and one that stays so, at each of its steps.
func failAtEachStep(start member, command string, fresh func(*testing.T) (member, *daemon.Daemon)) {
	clean, _ := fresh(start.t)
	usualWords, usualStatus := clean.run(command, "--")
	before, done := start.decisions(start), clean.decisions(start)
	usual, _ := clean.owner()
	trace, err := os.ReadFile(clean.dir + ".trace")
	if err != nil || before == done || !tracedCall.Match(trace) {
		start.t.Fatalf("with no fault it changed nothing: %s %v", usualWords, err)
	}
	try := func(t *testing.T, fault string) {
		m, router := fresh(t)
		said, status := m.run(command, "-e", "inject="+fault)
		killed := strings.Contains(fault, "KILL")
		if owner, _ := m.owner(); command == "block forget poems" && owner.State.Block("poems") == nil && owner.Ring.Named("poems") != nil && status != 0 {
			m.run(command) // a key is erased last, and only by a command that is told to
		}
		after := m.decisions(start)
		saysDone := status == 0 || status == usualStatus && !strings.Contains(said, "no space left") || admitsChange.MatchString(said)
		switch {
		case killed && status != -1:
			t.Fatalf("it was not killed: %s", said)
		case after != before && after != done:
			t.Fatalf("it said %q, and left\n%s\nwhich is neither\n%s\nnor\n%s", said, after, before, done)
		case !killed && saysDone != (after == done):
			t.Fatalf("it said %q and exited %d, but has happened: %t", said, status, after == done)
		}
		if owner, _ := m.owner(); after == done && len(owner.State.Withdrawn) < len(usual.State.Withdrawn) {
			t.Error("it has happened, and the mesh will not be told")
		}
		m.awaitEnforced(router)
		if after == before && strings.HasPrefix(command, "rekey") {
			if m.run("rekey essays"); !slices.Equal(meshLink.FindAllString(m.decisions(start), -1), meshLink.FindAllString(before, -1)) {
				t.Errorf("a plain rekey then left\n%s\nin place of\n%s", m.decisions(start), before)
			}
		}
	}
	var tries sync.WaitGroup // they mostly wait
	counts, turns := map[string]int{}, make(chan struct{}, 8)
	for _, call := range tracedCall.FindAllStringSubmatch(string(trace), -1) {
		counts[call[1]]++
		for _, fault := range []string{"signal=KILL:when=%d", "error=ENOSPC:when=%d", "error=ENOSPC:when=%d+"} {
			fault = call[1] + ":" + fmt.Sprintf(fault, counts[call[1]])
			turns <- struct{}{}
			tries.Go(func() {
				start.t.Run(fault, func(t *testing.T) { try(t, fault) })
				<-turns
			})
		}
	}
	tries.Wait()
}
