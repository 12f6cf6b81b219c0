package main

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"lanternwick.org/wick/internal/harness/launch"
)

type link [2]int

// testbed is a network namespace for each router, joined by veth pairs and cut
// off from everything else. In router a, the link to b is the interface "to<b>".
type testbed struct {
	routers int
	links   []link
	dir     string
	cpus    func(router int) string // as taskset takes them

	mu        sync.Mutex
	processes []*process
}

func newTestbed(routers int, links []link, cpus func(int) string) (*testbed, error) {
	dir, err := os.MkdirTemp("", "wick-bench-")
	if err != nil {
		return nil, err
	}
	t := &testbed{routers: routers, links: links, dir: dir, cpus: cpus}
	var commands []string
	for r := range routers {
		commands = append(commands, "netns add "+t.namespace(r))
	}
	for _, l := range links {
		commands = append(commands, fmt.Sprintf("link add to%d netns %s type veth peer name to%d netns %s",
			l[1], t.namespace(l[0]), l[0], t.namespace(l[1])))
	}
	if _, err = output(strings.Join(commands, "\n"), "ip", "-batch", "-"); err == nil {
		err = t.each(t.bringUp)
	}
	if err != nil {
		t.close()
		return nil, err
	}
	return t, nil
}

func (t *testbed) bringUp(r int) error {
	commands := []string{"link set lo up"}
	for _, friend := range t.friends(r) {
		commands = append(commands,
			fmt.Sprintf("link set to%d addrgenmode none up", friend),
			fmt.Sprintf("address add fe80::%x/64 dev to%d nodad", r+1, friend),
			fmt.Sprintf("address add %s/64 dev to%d nodad", linkAddress(r, friend), friend))
	}
	return t.ip(r, commands)
}

// close ends the processes that the testbed started, and removes it.
func (t *testbed) close() {
	for _, p := range t.processes {
		p.Kill()
	}
	for r := range t.routers {
		_, _ = output("", "ip", "netns", "delete", t.namespace(r)) // it may never have been made
	}
	_ = os.RemoveAll(t.dir)
}

func (t *testbed) namespace(r int) string { return fmt.Sprintf("%s-%d", filepath.Base(t.dir), r) }

func (t *testbed) path(r int, suffix string) string {
	return filepath.Join(t.dir, fmt.Sprint(r, suffix))
}

// linkAddress is router r's address on its link to friend.
func linkAddress(r, friend int) netip.Addr {
	return netip.MustParseAddr(fmt.Sprintf("2001:db8:%x:%x::%x", min(r, friend), max(r, friend), r+1))
}

func (t *testbed) friends(r int) (friends []int) {
	for _, l := range t.links {
		if l[0] == r || l[1] == r {
			friends = append(friends, l[0]+l[1]-r)
		}
	}
	return friends
}

func (t *testbed) each(f func(r int) error) error {
	var all errgroup.Group
	all.SetLimit(8)
	for r := range t.routers {
		all.Go(func() error { return f(r) })
	}
	return all.Wait()
}

func output(input string, argv ...string) (string, error) {
	command := exec.Command(argv[0], argv[1:]...)
	command.Stdin = strings.NewReader(input)
	out, err := launch.Output(command)
	return strings.TrimSpace(out), err
}

func (t *testbed) run(r int, input string, argv ...string) (string, error) {
	return output(input, append([]string{"ip", "netns", "exec", t.namespace(r)}, argv...)...)
}

func (t *testbed) ip(r int, commands []string) error {
	_, err := output(strings.Join(commands, "\n"), "ip", "-n", t.namespace(r), "-batch", "-")
	return err
}

// inside calls f in a router's namespace, where the sockets that it opens stay.
func (t *testbed) inside(r int, f func() error) error {
	namespace, err := os.Open("/run/netns/" + t.namespace(r))
	if err != nil {
		return err
	}
	defer namespace.Close()
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // never unlocked, so the thread ends with the goroutine
		err := unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET)
		if err == nil {
			err = f()
		}
		result <- err
	}()
	return <-result
}

// cut silently drops whatever arrives over a link, at both ends.
func (t *testbed) cut(l link) error {
	drop := func(r, from int) error {
		rules := fmt.Sprintf("table inet cut { chain in { type filter hook prerouting priority raw; iifname to%d drop; }; }", from)
		_, err := t.run(r, rules, "nft", "-f", "-")
		return err
	}
	return errors.Join(drop(l[0], l[1]), drop(l[1], l[0]))
}

// isolate lets nothing more out of a router, not even a TCP reset.
func (t *testbed) isolate(r int) error {
	_, err := t.run(r, "table inet dead { chain out { type filter hook postrouting priority raw; policy drop; }; }", "nft", "-f", "-")
	return err
}

// bothEnds runs a command at each end of a link, with "LINK" standing for the interface.
func (t *testbed) bothEnds(l link, command string) error {
	for i, r := range l {
		argv := strings.Fields(strings.ReplaceAll(command, "LINK", fmt.Sprint("to", l[1-i])))
		if _, err := t.run(r, "", argv...); err != nil {
			return err
		}
	}
	return nil
}
