package daemon

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/nettest"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/program"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/memnet"
	"lanternwick.org/wick/internal/harness/standin"
	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/network"
	"lanternwick.org/wick/internal/router/suspend"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for limit := time.Now().Add(time.Minute); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(limit) {
			t.Fatal("never happened: " + what)
		}
	}
}

func TestMain(m *testing.M) {
	program.SpareRoutes = "yes"
	m.Run()
}

// machines has a *memnet.Machine for each test that runs in virtual time.
var machines sync.Map

// inVirtualTime runs a test whose routers and programs have their sockets in memory.
// A test stays outside if it is about the kernel's sockets, or holds a lock for which a router must wait.
func inVirtualTime(t *testing.T, test func(*testing.T)) {
	memnet.InVirtualTime(t, func(t *testing.T) {
		machines.Store(t, memnet.New(5*time.Millisecond))
		test(t)
	})
}

// socketsOf returns the network for one more program of a test.
func socketsOf(t *testing.T) network.Network {
	machine, virtual := machines.Load(t)
	if !virtual {
		return network.Machine
	}
	process := machine.(*memnet.Machine).Process()
	t.Cleanup(process.Kill)
	return process
}

func listen(t *testing.T, address string) net.Listener {
	listener, err := socketsOf(t).Listen(t.Context(), net.ListenConfig{}, "tcp", address)
	check(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

func clientOf(t *testing.T, dir *home.Dir) control.Client {
	return control.NewClient(dir.Path("")).On(socketsOf(t))
}

// router is a daemon in this process.
type router struct {
	*Daemon
	t       *testing.T
	stop    func()
	sockets network.Network
}

func newDir(t *testing.T) *home.Dir {
	settings := config.Default()
	settings.Listen, settings.Proxy = "127.0.0.1:0", "127.0.0.1:0"
	dir, err := home.Create(t.TempDir(), settings)
	check(t, err)
	return dir
}

func start(t *testing.T, dir *home.Dir, options Options) *router {
	ctx, cancel := context.WithCancel(t.Context())
	ready, ended := make(chan *Daemon), make(chan error, 1)
	options.Network = socketsOf(t)
	configure := options.Configure
	options.Configure = func(c *node.Config) {
		if c.Scheme = (standin.Scheme{}); configure != nil {
			configure(c)
		}
	}
	if options.Sleep == nil {
		options.Sleep = suspend.Never
	}
	options.Ready = func(d *Daemon) { ready <- d }
	go func() { ended <- Run(ctx, dir.Path(""), options) }()
	r := &router{t: t, sockets: options.Network, stop: sync.OnceFunc(func() {
		cancel()
		check(t, <-ended)
	})}
	select {
	case r.Daemon = <-ready:
		t.Cleanup(r.stop)
	case err := <-ended:
		t.Fatal(err)
	}
	return r
}

func (r *router) status() control.Status {
	status, _ := r.Status(r.t.Context())
	return status
}

func (r *router) change(edit func(*home.State)) error {
	check(r.t, r.dir.Update(func(s *home.State) error {
		edit(s)
		return nil
	}))
	return r.Reload(r.t.Context())
}

func (r *router) configure(line string) error {
	text := "listen = '127.0.0.1:0'\nproxy = '127.0.0.1:0'\n" + line
	check(r.t, os.WriteFile(r.dir.Path("config.toml"), []byte(text), 0o600))
	return r.Reload(r.t.Context())
}

func (r *router) befriend(other *router, addresses ...string) {
	key := home.Key(node.TunnelKey(other.dir.Secret()).Public())
	check(r.t, r.change(func(s *home.State) { check(r.t, s.AddFriend("friend", key, addresses)) }))
}

// hold claims the block "library" and returns its host name.
func (r *router) hold(legs int, services ...home.Service) string {
	key, serving := claim.BlockKey{1}, claim.ServingKey{2}
	block := home.Block{
		Name: "library", Address: key.Address(testNetwork), Claim: key.Sign(testNetwork, 1, serving), Key: serving,
		Standing: home.Held, Legs: legs, Services: services,
	}
	check(r.t, r.change(func(s *home.State) { s.Blocks = append(s.Blocks, block) }))
	check(r.t, r.WaitSaved(r.t.Context(), block.Name))
	return block.Address.Host()
}

func pair(t *testing.T, ownerOptions Options) (owner, reader *router) {
	if _, virtual := machines.Load(t); !virtual {
		t.Parallel()
	}
	owner, reader = start(t, newDir(t), ownerOptions), start(t, newDir(t), Options{})
	owner.befriend(reader)
	reader.befriend(owner, owner.status().Listen)
	return owner, reader
}

func TestConnIsANetConn(t *testing.T) {
	long.Test(t)
	owner, reader := pair(t, Options{})
	host := owner.hold(0)
	listener, err := owner.Listen(t.Context(), "tcp", "library", 7)
	check(t, err)
	nettest.TestConn(t, func() (net.Conn, net.Conn, func(), error) {
		near, err := reader.Dial(t.Context(), "tcp", host, 7)
		if err != nil {
			return nil, nil, nil, err
		}
		far, err := listener.Accept()
		return near, far, func() { near.Abort(); far.Abort() }, err
	})
}

func TestAProgramsPortLastsAsLongAsItListens(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		owner, reader := pair(t, Options{})
		host := owner.hold(0)
		program := clientOf(t, owner.dir)
		for range 2 {
			if _, err := reader.Dial(t.Context(), "tcp", host, 7); !errors.Is(err, control.ErrRefused) {
				t.Fatalf("with nobody listening: %v", err)
			}
			listener, err := program.Listen(t.Context(), "tcp", "library", 7)
			check(t, err)
			if _, err := program.Listen(t.Context(), "tcp", "library", 7); err == nil {
				t.Fatal("the port was given out twice")
			}
			near, err := reader.Dial(t.Context(), "tcp", host, 7)
			check(t, err)
			far, err := listener.Accept()
			check(t, err)
			_, _ = io.WriteString(far, "hello")
			check(t, errors.Join(far.Close(), listener.Close()))
			if got, err := io.ReadAll(near); string(got) != "hello" || err != nil {
				t.Fatalf("got %q, %v", got, err)
			}
		}
	})
}

// localProgram returns a service, and the connections that it gets.
func localProgram(t *testing.T) (home.Service, func() net.Conn) {
	listener := listen(t, "127.0.0.1:0")
	return home.Service{Port: 80, Target: listener.Addr().String()}, func() net.Conn {
		conn, err := listener.Accept()
		check(t, err)
		t.Cleanup(func() { conn.Close() })
		return conn
	}
}

func TestRequestTravelsWithTheHello(t *testing.T) {
	long.Test(t)
	const request = "GET / HTTP/1.0\r\n\r\n"
	// As a stream is announced, we note what has arrived although its reader has said only hello.
	type arrival struct {
		stamp int64
		early string
	}
	arrivals := make(chan arrival, 1)
	var spying atomic.Bool
	owner, reader := pair(t, Options{Configure: func(config *node.Config) {
		accept := config.Accept
		config.Accept = func(s *session.Stream) {
			early, n := make([]byte, 100), 0
			if spying.Load() && !s.Established() {
				n, _ = s.Read(early)
			}
			arrivals <- arrival{s.EarlyStamp(), string(early[:n])}
			accept(s)
		}
	}})
	service, visitor := localProgram(t)
	host := owner.hold(0, service)
	send := func(text string) arrival {
		conn, err := reader.Open(t.Context(), host, 80)
		check(t, err)
		_, err = io.WriteString(conn, text)
		check(t, err)
		visitor()
		return <-arrivals
	}

	spying.Store(true)
	var got arrival
	eventually(t, "early data, a few seconds after the start", func() bool {
		time.Sleep(200 * time.Millisecond)
		got = send(request + "POST / HTTP/1.0\r\n\r\n")
		return got.stamp != 0
	})
	if got.early != request {
		t.Errorf("the hello carried %q", got.early)
	}
	if got = send("POST / HTTP/1.0\r\n\r\n"); got.early != "" {
		t.Errorf("the hello carried %q", got.early)
	}

	owner.stop()
	var floor int64
	start(t, owner.dir, Options{Configure: func(config *node.Config) { floor = config.EarlyFloor }})
	if floor < got.stamp {
		t.Errorf("the floor is %d after a stamp of %d", floor, got.stamp)
	}
}

func TestVisitorThatVanishesAfterItsHalfCloseIsLetGo(t *testing.T) {
	long.Test(t)
	owner, reader := pair(t, Options{})
	service, visitor := localProgram(t)
	near, err := reader.Dial(t.Context(), "tcp", owner.hold(0, service), 80)
	check(t, err)
	check(t, near.CloseWrite())
	_, err = io.ReadAll(visitor())
	check(t, err)
	near.Abort()
	eventually(t, "the relay's end", func() bool {
		stacks := make([]byte, 4<<20)
		return !strings.Contains(string(stacks[:runtime.Stack(stacks, true)]), fmt.Sprintf("passOn(%p", owner.Daemon))
	})
}

func TestFriendsHostNameIsLookedUpAgain(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		var ip atomic.Pointer[netip.Addr]
		caller := start(t, newDir(t), Options{LookUpHost: func(context.Context, string, string) ([]netip.Addr, error) {
			if ip.Load() == nil {
				return nil, errors.New("no such host")
			}
			return []netip.Addr{*ip.Load()}, nil
		}})
		called := start(t, newDir(t), Options{})
		at := netip.MustParseAddrPort(called.status().Listen)
		called.befriend(caller)
		caller.befriend(called, net.JoinHostPort("friend.example", strconv.Itoa(int(at.Port()))))

		eventually(t, "a look-up error", func() bool { return caller.status().Friends[0].LookupError != "" })
		ip.Store(new(at.Addr()))
		eventually(t, "the tunnel", func() bool {
			f := caller.status().Friends[0]
			return f.Up && f.LookupError == ""
		})
	})
}

func TestReloadAppliesWhatItCan(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		owner, reader := pair(t, Options{})
		host := owner.hold(0)
		taken := listen(t, "127.0.0.1:0")
		if err := reader.change(func(s *home.State) {
			s.Forwards = []home.Forward{{Listen: taken.Addr().String(), Host: host, Port: 80}}
		}); err == nil || len(reader.status().Problems) != 1 {
			t.Fatalf("with the forward's port taken: %v, %q", err, reader.status().Problems)
		}
		taken.Close()
		if err := reader.Reload(t.Context()); err != nil || len(reader.status().Problems) != 0 {
			t.Fatalf("with the port free: %v, %q", err, reader.status().Problems)
		}

		for _, mistake := range []string{"network = 'other'", "nonsense"} {
			if reader.configure(mistake) == nil {
				t.Errorf("%q was accepted", mistake)
			}
			_, err := reader.Ping(t.Context(), host)
			check(t, err)
		}
		if err := reader.change(func(s *home.State) { s.Friends = nil }); err == nil || len(reader.status().Friends) != 0 {
			t.Errorf("removing a friend while the settings are broken: %v, %v", err, reader.status().Friends)
		}
	})
}

func TestClaimsDoNotFollowARouterToAnotherNetwork(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		owner, reader := pair(t, Options{})
		owner.hold(0)
		for _, r := range []*router{owner, reader} {
			_ = r.configure("network = 'other'") // it says that this needs a restart
			r.stop()
		}
		if claims := start(t, reader.dir, Options{}).status().Claims; claims != 0 {
			t.Errorf("it knows %d claims", claims)
		}
		err := Run(t.Context(), owner.dir.Path(""), Options{Network: socketsOf(t), Ready: func(*Daemon) { t.Fatal("the owner started") }})
		if _, missing := os.Stat(owner.dir.Path(archiveFile)); missing != nil || !strings.Contains(fmt.Sprint(err), "wick set network lanternwick") {
			t.Error(err, missing)
		}
	})
}

func TestANewUplinkNeedsNoRestart(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		owner, reader := pair(t, Options{})
		owner.hold(0)
		check(t, owner.configure("uplink_mbit = 7"))
		eventually(t, "the friend learns it", func() (learned bool) {
			reader.With(func(now time.Duration, n *node.Node) { learned = n.Tunnels().Info(now, 0).PeerUplinkKbit == 7000 })
			return learned
		})
	})
}

func TestFirstHopsAreNeverWidened(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		owner, reader := pair(t, Options{})
		host := owner.hold(2)
		_, err := reader.Ping(t.Context(), host)
		check(t, err)
		if owner.configure("first_hop_friends = ['gone']") == nil {
			t.Error("the member was not told")
		}
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		if _, err := reader.Ping(ctx, host); err == nil {
			t.Error("the block answered through a friend that is not allowed")
		}
	})
}

func TestCommandDuringTheStartIsNotLost(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		dir, reloaded := newDir(t), make(chan error, 1)
		start(t, dir, Options{Configure: func(*node.Config) {
			go func() { reloaded <- clientOf(t, dir).Reload(t.Context()) }()
			time.Sleep(200 * time.Millisecond) // as with a large archive
		}})
		check(t, <-reloaded)
	})
}

func TestAWatchedRouterKeepsReporting(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		_, a := pair(t, Options{})
		enough, pulses := errors.New("enough"), 0
		for err := error(nil); !errors.Is(err, enough); { // a slow machine may miss a pulse
			pulses = 0
			err = clientOf(t, a.dir).Watch(t.Context(), func(pulse control.Status) error {
				if len(pulse.Friends) != 1 || pulse.Counters.SentDatagrams == 0 {
					t.Errorf("the pulse is %+v", pulse)
				}
				if pulses++; pulses == 3 {
					return enough
				}
				return nil
			})
			if pulses == 0 {
				t.Fatal(err)
			}
		}
	})
}
