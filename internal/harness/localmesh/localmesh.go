// Package localmesh runs routers on loopback, set up with the same
// commands that members type. The demo and the end-to-end tests share it.
package localmesh

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"lanternwick.org/wick/internal/access/control"
)

// Network is the name of every local mesh.
const Network = "local"

// Mesh is a set of routers.
type Mesh []*Router

// New makes routers under dir, makes friends of the linked ones, and starts all.
func New(ctx context.Context, host Host, dir string, routers int, links [][2]int) (Mesh, error) {
	m := make(Mesh, routers)
	for i := range m {
		name := fmt.Sprintf("r%d", i)
		path := filepath.Join(dir, name)
		m[i] = &Router{Client: control.NewClient(path).On(host.Network()), Name: name, Dir: path, host: host}
	}
	err := m.Each(func(r *Router) error {
		if _, err := r.Wick(ctx, "init", "--network", Network, "--listen", host.Address(), "--proxy", "127.0.0.1:0"); err != nil {
			return err
		}
		return r.Start(ctx)
	})
	if err == nil {
		var all errgroup.Group
		for _, link := range links {
			all.Go(func() error { return Befriend(ctx, m[link[0]], m[link[1]]) })
		}
		err = all.Wait()
	}
	if err != nil {
		m.Kill()
		return nil, err
	}
	return m, nil
}

// OwnLoopback returns an address for one program, so that no other takes its
// port while it is not running. Only Linux answers on all of 127.0.0.0/8.
func OwnLoopback() string {
	if runtime.GOOS != "linux" {
		return "127.0.0.1"
	}
	return fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(60), rand.IntN(256), 1+rand.IntN(254))
}

var portsTaken atomic.Int32

// FreeAddress returns a host and port that stay free until the caller opens them, and after it has closed them.
// The system hands out only higher ports, and on Linux each process has a loopback address of its own.
// Opening port 0 and closing it would not do: another program, or a child that is being started, may then hold it.
func FreeAddress() string {
	const firstPort = 23000
	ip, pid := [4]byte{127, 0, 0, 1}, os.Getpid()
	port := firstPort + uint16(portsTaken.Add(1))
	if runtime.GOOS == "linux" {
		ip = [4]byte{127, 64 + byte(pid>>16), byte(pid >> 8), byte(pid)}
	} else {
		port += uint16(pid % 32 * 256)
	}
	return netip.AddrPortFrom(netip.AddrFrom4(ip), port).String()
}

// Ring links each of n routers to those that are some steps further round.
func Ring(n int, steps ...int) (links [][2]int) {
	for i := range n {
		for _, step := range steps {
			links = append(links, [2]int{i, (i + step) % n})
		}
	}
	return links
}

// Befriend gives two routers each other's card.
func Befriend(ctx context.Context, a, b *Router) error {
	return errors.Join(a.add(ctx, b), b.add(ctx, a))
}

// Each runs f on all routers at once, and returns the first error.
func (m Mesh) Each(f func(*Router) error) error {
	var all errgroup.Group
	for _, r := range m {
		all.Go(func() error { return f(r) })
	}
	return all.Wait()
}

// Kill kills every router.
func (m Mesh) Kill() {
	for _, r := range m {
		r.Kill()
	}
}

// AwaitFriends waits until every tunnel of every router is up.
func (m Mesh) AwaitFriends(ctx context.Context) error {
	return m.Each(func(r *Router) error {
		return r.Await(ctx, func(s control.Status) bool {
			return !slices.ContainsFunc(s.Friends, func(f control.Friend) bool { return !f.Up })
		})
	})
}

// Carriers runs transfer, and returns the routers that both received and sent
// at least size bytes meanwhile. Only someone who owns the whole mesh can see
// a path this way.
func (m Mesh) Carriers(ctx context.Context, size int, transfer func() error) (Mesh, error) {
	count := func() []control.Counters {
		counters := make([]control.Counters, len(m))
		for i, r := range m {
			status, _ := r.Status(ctx) // a dead router carries nothing
			counters[i] = status.Counters
		}
		return counters
	}
	before := count()
	if err := transfer(); err != nil {
		return nil, err
	}
	var carriers Mesh
	for i, after := range count() {
		if after.ReceivedBytes >= before[i].ReceivedBytes+uint64(size) && after.SentBytes >= before[i].SentBytes+uint64(size) {
			carriers = append(carriers, m[i])
		}
	}
	return carriers, nil
}
