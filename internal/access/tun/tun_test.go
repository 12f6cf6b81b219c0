//go:build linux

package tun

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/conversation"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/stream/relay"
)

var held, unheld = claim.Address{1}, claim.Address{2}

var (
	unlisted     = claim.Link{Block: claim.Address{3}, Secret: claim.Secret{3}}
	onceUnlisted = claim.Link{Block: held, Secret: claim.Secret{1}}
	expand       = strings.NewReplacer("forum.wick", onceUnlisted.Host(), "diary.wick", unlisted.ShortHost(), "notes.wick", held.Host()).Replace
)

const (
	echoPort   = 7
	zerosPort  = 19
	brokenPort = 666
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// oneBlock is a mesh with one block, whose services are listeners on loopback.
type oneBlock map[uint16]string

type tcpStream struct{ *net.TCPConn }

func (s tcpStream) Abort() { relay.Abort(s.TCPConn) }

func (b oneBlock) Dial(ctx context.Context, _, host string, port uint16) (control.Stream, error) {
	if _, err := b.Ping(ctx, host); err != nil {
		return nil, err
	}
	if b[port] == "" {
		return nil, control.ErrRefused
	}
	conn, err := net.Dial("tcp", b[port])
	if err != nil {
		return nil, err
	}
	return tcpStream{conn.(*net.TCPConn)}, nil
}

func (oneBlock) Ping(_ context.Context, host string) (time.Duration, error) {
	if link, _ := claim.ParseLink(host); host != held.IP().String() && link.Block != held && link != unlisted {
		return 0, control.ErrUnknown
	}
	return 0, nil
}

const inNamespace = "WICK_TEST_NAMESPACE"

// TestMain starts again in a network namespace of its own, if it may.
func TestMain(m *testing.M) {
	if os.Getenv(inNamespace) == "" {
		again := exec.Command(os.Args[0], os.Args[1:]...)
		again.Env, again.Stdout, again.Stderr = append(os.Environ(), inNamespace+"=1"), os.Stdout, os.Stderr
		again.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
		if again.Start() == nil {
			_ = again.Wait() // the exit code tells
			os.Exit(again.ProcessState.ExitCode())
		}
	}
	m.Run()
}

// start opens the interface, and returns a function that stops it.
func start(t testing.TB) (stop func()) {
	if _, err := os.Stat(devicePath); err != nil || os.Getenv(inNamespace) == "" {
		t.Skip("needs root, for a network namespace and", devicePath)
	}
	run(t, "ip", "link", "set", "lo", "up")
	block := oneBlock{}
	for port, serve := range map[uint16]func(net.Conn){
		echoPort: func(c net.Conn) { _, _ = io.Copy(c, c) },
		zerosPort: func(c net.Conn) {
			var err error
			for zeros := make([]byte, 1<<20); err == nil; {
				_, err = c.Write(zeros)
			}
		},
		brokenPort: func(c net.Conn) { _, _ = io.CopyN(c, c, 1); relay.Abort(c) },
	} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		block[port] = listener.Addr().String()
		go relay.Accept(t.Context(), listener, func(_ context.Context, c net.Conn) { serve(c) })
	}
	iface, err := Open("wick0", block, expand)
	must(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		if err := iface.Serve(ctx); err != nil {
			t.Error(err)
		}
	}()
	stop = func() { cancel(); <-stopped }
	t.Cleanup(stop)
	return stop
}

func dial(t testing.TB, network string, ip netip.Addr, port uint16) net.Conn {
	t.Helper()
	conn, err := net.DialTimeout(network, netip.AddrPortFrom(ip, port).String(), time.Minute)
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	must(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	return conn
}

func random(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(data)
	return data
}

func TestTCPCarriesBytesBothWaysAndHalfCloses(t *testing.T) {
	start(t)
	sizes := []int{0, 1, 50 << 10, 30<<20 + 1}
	results := make(chan error)
	for _, size := range sizes {
		conn, sent := dial(t, "tcp", held.IP(), echoPort), random(size)
		go func() {
			_, _ = conn.Write(sent)
			_ = conn.(*net.TCPConn).CloseWrite()
		}()
		go func() {
			got, err := io.ReadAll(conn)
			if err == nil && !bytes.Equal(got, sent) {
				err = errors.New("the echo differs at size " + strconv.Itoa(size))
			}
			results <- err
		}()
	}
	for range sizes {
		if err := <-results; err != nil {
			t.Error(err)
		}
	}
}

func TestTCPPassesAFirewallThatLetsNothingIn(t *testing.T) {
	start(t)
	if out := run(t, "nft", `table inet wall { chain in { type filter hook input priority 0; policy drop; iif lo accept; ct state established,related accept; }; }`); out != "" {
		t.Skip("no firewall:", out)
	}
	defer run(t, "nft", "delete table inet wall")
	_, err := io.CopyN(io.Discard, dial(t, "tcp", held.IP(), zerosPort), 30<<20)
	must(t, err)
}

func TestOneSourcePortServesConnectionAfterConnection(t *testing.T) {
	start(t)
	dialer := net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(netip.AddrPortFrom(Local, 4000)), Timeout: time.Minute}
	for range 200 {
		conn, err := dialer.Dial("tcp", netip.AddrPortFrom(held.IP(), zerosPort).String())
		must(t, err)
		_, err = conn.Read(make([]byte, 1))
		must(t, err)
		relay.Abort(conn)
	}
}

func TestFailuresReachTheProgram(t *testing.T) {
	stop := start(t)
	if _, err := net.Dial("tcp", netip.AddrPortFrom(held.IP(), 22).String()); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("an unpublished port: %v", err)
	}
	if _, err := net.Dial("tcp", netip.AddrPortFrom(unheld.IP(), echoPort).String()); !errors.Is(err, syscall.EHOSTUNREACH) {
		t.Errorf("an unclaimed block: %v", err)
	}
	for _, c := range []struct {
		what, network string
		port          uint16
		then          func()
		want          error
	}{
		{"an unpublished UDP port", "udp", 22, func() {}, syscall.ECONNREFUSED},
		{"a broken stream", "tcp", brokenPort, func() {}, syscall.ECONNRESET},
		{"stopping the interface", "tcp", echoPort, stop, syscall.ECONNRESET},
	} {
		conn := dial(t, c.network, held.IP(), c.port)
		_, err := conn.Write([]byte{1})
		must(t, err)
		if _, err = conn.Read(make([]byte, 1)); err == nil {
			c.then()
			_, err = io.ReadAll(conn)
		}
		if !errors.Is(err, c.want) {
			t.Errorf("%s: %v", c.what, err)
		}
	}
}

func TestUDPKeepsDatagramsWholeOverMoreFlowsThanFit(t *testing.T) {
	long.Test(t)
	start(t)
	got := make([]byte, mtu)
	for flow := range conversation.Limit + 10 {
		conn := dial(t, "udp", held.IP(), echoPort)
		for _, size := range []int{flow, 0, maxDatagram - flow} {
			sent := random(size)
			_, err := conn.Write(sent)
			must(t, err)
			if n, err := conn.Read(got); err != nil || !bytes.Equal(got[:n], sent) {
				t.Fatalf("flow %d: %d of %d bytes: %v", flow, n, size, err)
			}
		}
	}
}

func run(t testing.TB, program string, args ...string) string {
	if _, err := exec.LookPath(program); err != nil {
		t.Skip(err)
	}
	command := exec.Command(program, args...)
	command.Env = []string{"LC_ALL=C"}
	out, _ := command.CombinedOutput()
	return string(out)
}

func TestPing(t *testing.T) {
	start(t)
	for block, want := range map[claim.Address]string{held: " 1 received", unheld: "Address unreachable"} {
		if out := run(t, "ping", "-nc1", "-s1001", block.IP().String()); !strings.Contains(out, want) {
			t.Errorf("want %q in\n%s", want, out)
		}
	}
}

func TestResolver(t *testing.T) {
	long.Test(t)
	resolvConf = filepath.Join(t.TempDir(), "resolv.conf")
	must(t, os.WriteFile(resolvConf, []byte("nameserver fd77::53\nsearch lan Office.example.\n"), 0o600))
	start(t)
	for _, c := range []struct{ name, kind, want string }{
		{held.Host(), "AAAA", held.IP().String()},
		{"WWW." + strings.ToUpper(held.Host()), "AAAA", held.IP().String()},
		{"7.diary.wick", "AAAA", "fd77::1:"},
		{"7." + unlisted.ShortHost(), "AAAA", "fd77::1:"},
		{"7." + held.Host(), "AAAA", held.IPOf(claim.HostNumber(7)).String()},
		{held.Host(), "A", "ANSWER: 0"},
		{held.Host(), "A", "NOERROR"},
		{"b" + held.Host()[1:], "AAAA", "NXDOMAIN"},
		{held.Host() + ".home.arpa", "AAAA", "NXDOMAIN"},
		{"example.org", "AAAA", "REFUSED"},
		{"www.wick.de", "A", "REFUSED"},
		{"wick.de", "A", "REFUSED"},
		{"a.wick.wick.org.uk", "A", "REFUSED"},
		{"www.wick.de.lan", "A", "REFUSED"},
		{"candlewick", "A", "REFUSED"},
		{"typo.wick.lan", "A", "NXDOMAIN"},
		{"a.wick.typo.wick.office.example", "A", "NXDOMAIN"},
		{unlisted.ShortHost()[1:] + ".elsewhere.example", "A", "NXDOMAIN"},
		{"wick.", "A", "NOERROR"},
		{"-x", held.IP().String(), "NXDOMAIN"},
		{"-x", "fd78::1", "REFUSED"},
		{"1." + ReverseZone + ".lan", "PTR", "NXDOMAIN"},
		{ReverseZone, "SOA", "NOERROR"},
		{held.Host(), "-cCH", "NOERROR"},
		{held.Host(), "+opcode=status", "NOTIMP"},
	} {
		for _, by := range []string{"+notcp", "+tcp"} {
			if out := run(t, "dig", "@"+Resolver.String(), by, c.name, c.kind); !strings.Contains(out, c.want) {
				t.Errorf("want %q in\n%s", c.want, out)
			}
		}
	}
}

func TestAnAddressKeepsItsLinkWhateverElseIsLookedUp(t *testing.T) {
	n, bens, given := names{expand: expand, known: map[netip.Addr]*lookup{}}, unlisted, map[string]netip.Addr{}
	bens.Pass[0]++
	for _, host := range []string{unlisted.Block.Host(), unlisted.ShortHost(), bens.ShortHost(), "diary.wick", "7." + bens.ShortHost(), unlisted.Block.Host()} {
		ip, err := n.lookUp(host)
		must(t, err)
		given[host] = ip
		for name, ip := range given {
			if visit, err := n.visit(ip); visit.Host != expand(name) {
				t.Errorf("after a look-up of %s, %s leads to %s, %v", host, name, visit.Host, err)
			}
		}
	}
}

func TestALookUpLetsProgramsReachAnUnlistedSiteByItsAddress(t *testing.T) {
	start(t)
	// Neither the bare name nor the link may undo what the nickname began.
	alias, address := resolve(t, "diary.wick"), resolve(t, unlisted.ShortHost())
	for _, name := range []string{"diary.wick", unlisted.Block.Host(), unlisted.ShortHost()} {
		if got := resolve(t, name); (got == address) != (name == unlisted.ShortHost()) {
			t.Fatalf("%s has the address %v", name, got)
		}
		if _, err := net.Dial("tcp", netip.AddrPortFrom(unlisted.Block.IP(), echoPort).String()); !errors.Is(err, syscall.EHOSTUNREACH) {
			t.Fatalf("without a link: %v", err)
		}
		const request, preface = "GET / HTTP/1.1\r\nHost: diary.wick\r\n\r\n", "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
		if heard, err := echo(t, alias, request); heard != expand(request) {
			t.Errorf("after a look-up of %s the site heard %q, %v", name, heard, err)
		}
		if heard, err := echo(t, address, preface); heard != preface {
			t.Errorf("after a look-up of %s the link's address passed %q, %v", name, heard, err)
		}
	}
}

// asNobody makes sockets of another user, which are bound to a device if one is named.
func asNobody(t *testing.T, device string) *net.Dialer {
	const nobody = 65534
	return &net.Dialer{Timeout: time.Minute, Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(fd uintptr) {
			must(t, errors.Join(syscall.Fchown(int(fd), nobody, nobody), syscall.BindToDevice(int(fd), device),
				syscall.SetsockoptInt(int(fd), syscall.IPPROTO_IPV6, syscall.IPV6_RECVERR, 1))) // or UDP would not hear of the failure
		})
	}}
}

func TestALookUpLendsAnotherUserNoSecret(t *testing.T) {
	start(t)
	for name, secret := range map[string]bool{unlisted.ShortHost(): true, "diary.wick": true, held.Host(): false, "notes.wick": false, onceUnlisted.ShortHost(): false} {
		for _, way := range []string{"tcp ", "udp ", "tcp wick0", "udp wick0"} {
			network, device, _ := strings.Cut(way, " ")
			conn, err := asNobody(t, device).Dial(network, netip.AddrPortFrom(resolve(t, name), echoPort).String())
			if err == nil {
				must(t, conn.SetDeadline(time.Now().Add(time.Minute)))
				_, _ = conn.Write([]byte("x"))
				_, err = conn.Read(make([]byte, 1))
				conn.Close()
			}
			if secret && !errors.Is(err, syscall.EHOSTUNREACH) || !secret && err != nil {
				t.Errorf("%s by %s: %v", name, way, err)
			}
		}
	}
}

// hosts is a mesh that tells which hosts it is asked for, and never answers.
type hosts struct {
	oneBlock
	asked chan string
}

func (h hosts) Dial(ctx context.Context, _, host string, _ uint16) (control.Stream, error) {
	h.asked <- host
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestNoDatagramOfAnotherUsersGoesByASecretLink(t *testing.T) {
	start(t)()
	mesh := hosts{asked: make(chan string, 3)}
	iface, err := Open("wick0", mesh, expand)
	must(t, err)
	ip, err := iface.names.lookUp(unlisted.ShortHost())
	must(t, err)
	send := func(dialer *net.Dialer) net.Conn {
		conn, err := dialer.Dial("udp", netip.AddrPortFrom(ip, echoPort).String())
		must(t, err)
		_, err = conn.Write([]byte("x"))
		must(t, err)
		return conn
	}
	expect := func(what, want string) {
		select {
		case got := <-mesh.asked:
			if got != want {
				t.Errorf("%s went to %s", what, got)
			}
		case <-time.After(20 * time.Second):
			t.Errorf("%s began no conversation of its own", what)
		}
	}
	must(t, send(asNobody(t, "")).Close())
	stopped := make(chan error)
	go func() { stopped <- iface.Serve(t.Context()) }()
	t.Cleanup(func() { must(t, <-stopped) })
	expect("one from a closed socket", unlisted.Block.Host())
	own, heir := send(new(net.Dialer)), asNobody(t, "")
	expect("the member's own", unlisted.ShortHost())
	heir.LocalAddr = own.LocalAddr()
	must(t, own.Close())
	defer send(heir).Close()
	expect("one from the member's last port", unlisted.Block.Host())
}

func TestANicknameSpellsOutNoSecretForAnotherUser(t *testing.T) {
	start(t)
	conn, err := asNobody(t, "").Dial("tcp", netip.AddrPortFrom(resolve(t, "forum.wick"), echoPort).String())
	must(t, err)
	defer conn.Close()
	const request = "GET / HTTP/1.1\r\nHost: forum.wick\r\nX-Site: forum.wick\r\n\r\n"
	_, _ = io.WriteString(conn, request)
	must(t, errors.Join(relay.CloseWrite(conn), conn.SetDeadline(time.Now().Add(time.Minute))))
	if heard, err := io.ReadAll(conn); string(heard) != strings.ReplaceAll(request, "forum.wick", held.Host()) {
		t.Errorf("the site heard %q, %v", heard, err)
	}
}

func TestALookUpLendsAnotherNameNoSubdomain(t *testing.T) {
	n := names{expand: expand, known: map[netip.Addr]*lookup{}}
	for _, host := range []string{"forum.notes.wick", "notes.wick", "www.notes.wick"} {
		ip, err := n.lookUp(host)
		must(t, err)
		if visit, err := n.visit(ip); visit.Host != expand(host) {
			t.Errorf("%s leads to %s, %v", host, visit.Host, err)
		}
	}
}

func resolve(t *testing.T, name string) netip.Addr {
	ip, err := netip.ParseAddr(strings.TrimSpace(run(t, "dig", "+short", "@"+Resolver.String(), name, "AAAA")))
	must(t, err)
	return ip
}

func echo(t *testing.T, ip netip.Addr, text string) (string, error) {
	conn := dial(t, "tcp", ip, echoPort)
	_, _ = io.WriteString(conn, text)
	_ = relay.CloseWrite(conn) // the read tells of a failure
	heard, err := io.ReadAll(conn)
	return string(heard), err
}

func TestANicknamesAddressLeadsNowhereAfterARestart(t *testing.T) {
	stop := start(t)
	alias := resolve(t, "notes.wick")
	stop()
	start(t)
	if _, err := net.Dial("tcp", netip.AddrPortFrom(alias, echoPort).String()); !errors.Is(err, syscall.EHOSTUNREACH) {
		t.Errorf("a program that would tell the site its nickname gets %v", err)
	}
}

func TestTheNextRunResetsTheConnectionsOfOneThatWasKilled(t *testing.T) { killAndStart(t, 1) }

func TestTheNextRunResetsMoreConnectionsThanAnOrdinaryQueueHolds(t *testing.T) {
	long.Test(t)
	killAndStart(t, 700)
}

func killAndStart(t *testing.T, connections int) {
	start(t)()
	listener, err := net.Listen("tcp", "127.0.0.1:0") // it never says a word
	must(t, err)
	defer listener.Close()
	killed, err := Open("wick0", oneBlock{echoPort: listener.Addr().String()}, expand)
	must(t, err)
	ended := make(chan error)
	go func() { ended <- killed.Serve(t.Context()) }()
	conns := make([]net.Conn, connections)
	for n := range conns {
		conns[n] = dial(t, "tcp", held.IP(), echoPort)
		must(t, conns[n].(*net.TCPConn).SetKeepAlive(false))
	}
	must(t, killed.device.Close())
	if <-ended == nil {
		t.Error("it has not missed its device")
	}
	start(t)
	for n, conn := range conns {
		must(t, conn.SetReadDeadline(time.Now().Add(10*time.Second)))
		if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
			t.Fatalf("connection %d: %v", n, err)
		}
	}
}

func TestMeshAddressesNeverFollowTheDefaultRoute(t *testing.T) {
	stop := start(t)
	run(t, "ip", "link", "add", "uplink", "up", "type", "veth", "peer", "name", "provider")
	defer run(t, "ip", "link", "delete", "uplink")
	run(t, "ip", "link", "set", "provider", "up")
	run(t, "ip", "-6", "route", "add", "default", "dev", "uplink")
	stop()
	for ip, leaves := range map[string]bool{"2001:db8::1": true, held.IP().String(): false} {
		if out, _ := exec.Command("ip", "route", "get", ip).CombinedOutput(); strings.Contains(string(out), "uplink") != leaves {
			t.Errorf("the route to %s: %s", ip, out)
		}
	}
}

func TestOnlyTheInterfacesOwnAddressMaySend(t *testing.T) {
	start(t)
	other := netip.MustParseAddr("fd00::2")
	run(t, "ip", "address", "add", other.String(), "dev", "wick0", "nodad")
	dialer := net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(netip.AddrPortFrom(other, 0)), Timeout: 300 * time.Millisecond}
	var failure net.Error
	if _, err := dialer.Dial("tcp", netip.AddrPortFrom(held.IP(), echoPort).String()); !errors.As(err, &failure) || !failure.Timeout() {
		t.Fatalf("got %v", err)
	}
}

func TestOpenSaysWhatIsWrong(t *testing.T) {
	start(t)
	for name, want := range map[string]string{"wick0": "exists already", "a-name-that-is-far-too-long": "1 to 15", "wick%d": "letters and digits"} {
		if _, err := Open(name, oneBlock{}, expand); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func FuzzPacket(f *testing.F) {
	f.Add([]byte(newPacket(protocolUDP, make([]byte, udpHeaderSize), []byte("odd"))))
	f.Add([]byte(newPacket(protocolTCP, make([]byte, tcpHeaderSize), nil)))
	f.Fuzz(func(t *testing.T, raw []byte) {
		p, ok := parse(raw)
		if !ok {
			return
		}
		replies := []packet{p.echoReply(), p.unreachable(codeNoPort), p.udpReply(p.datagram())}
		if p.protocol() == protocolTCP {
			replies = append(replies, p.reset(), p.synACK(p))
		}
		for _, made := range replies {
			if _, ok := parse(made); !ok || made.destination().Addr() != p.source().Addr() {
				t.Fatalf("the reply %x is malformed", made)
			}
		}
	})
}

func FuzzResolver(f *testing.F) {
	seed, err := (&dnsmessage.Message{Questions: []dnsmessage.Question{
		{Name: dnsmessage.MustNewName(held.Host() + "."), Type: dnsmessage.TypeAAAA, Class: dnsmessage.ClassINET},
	}}).Pack()
	must(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, query []byte) {
		n := names{expand: expand, known: map[netip.Addr]*lookup{}}
		reply := n.answer(query)
		if reply == nil {
			return
		}
		must(t, new(dnsmessage.Message).Unpack(reply))
		if n.answer(reply) != nil {
			t.Fatal("a reply was answered")
		}
	})
}

func BenchmarkDownload(b *testing.B) {
	start(b)
	conn, megabyte := dial(b, "tcp", held.IP(), zerosPort), make([]byte, 1<<20)
	b.SetBytes(1 << 20)
	for b.Loop() {
		_, err := io.ReadFull(conn, megabyte)
		must(b, err)
	}
}
