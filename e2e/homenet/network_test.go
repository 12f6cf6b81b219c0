//go:build linux

package homenet

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"syscall"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/launch"
)

// machine is a network and mount namespace. It has no name, and lives as long as the thread that is in it,
// so not even a killed test leaves it behind.
type machine struct {
	t      *testing.T
	thread int
	calls  chan func()
	hosts  string // what it sees as /etc/hosts
}

// The main thread stands for the whole process in /proc, so it must never become a machine.
func init() { runtime.LockOSThread() }

func newMachine(t *testing.T) *machine {
	t.Helper()
	for _, program := range []string{"ip", "nft", "conntrack"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip("needs", program)
		}
	}
	m := &machine{t: t, calls: make(chan func())}
	go func() {
		runtime.LockOSThread() // for good, so that the thread ends with this goroutine
		for call := range m.calls {
			call()
		}
	}()
	t.Cleanup(func() { close(m.calls) })
	if err := m.do(func() error {
		m.thread = syscall.Gettid()
		return syscall.Unshare(syscall.CLONE_NEWNET | syscall.CLONE_NEWNS)
	}); err != nil {
		t.Skip("needs root, to make namespaces:", err)
	}
	must(t, m.do(func() error { return syscall.Mount("", "/", "", syscall.MS_REC|syscall.MS_PRIVATE, "") }))
	m.hosts = m.replaceFile("/etc/hosts", "127.0.0.1 localhost\n")
	m.sh("ip link set lo up; cd /proc/sys/net; echo 0 > ipv6/conf/default/accept_dad; echo 1 > ipv4/ip_forward; echo 1 > ipv6/conf/all/forwarding")
	return m
}

// do calls f on the machine: the sockets and programs that it starts belong there.
func (m *machine) do(f func() error) error {
	result := make(chan error)
	m.calls <- func() { result <- f() }
	return <-result
}

func (m *machine) sh(format string, args ...any) string {
	m.t.Helper()
	return m.output(exec.Command("sh", "-ec", fmt.Sprintf(format, args...)))
}

func (m *machine) output(command *exec.Cmd) (out string) {
	m.t.Helper()
	if err := m.do(func() (err error) {
		out, err = launch.Output(command)
		return err
	}); err != nil {
		m.t.Fatalf("%v\n%s", err, out)
	}
	return out
}

// start runs a program on the machine until the test ends, and shows its log if the test fails.
func (m *machine) start(command *exec.Cmd) (p *launch.Process) {
	log := filepath.Join(m.t.TempDir(), "log")
	must(m.t, m.do(func() (err error) {
		p, err = launch.Start(command, log)
		return err
	}))
	m.t.Cleanup(func() {
		if m.t.Failed() && p.Signal(syscall.SIGQUIT) == nil {
			time.Sleep(time.Second) // for a router to log its goroutines
		}
		p.Kill()
		if m.t.Failed() {
			m.t.Logf("%s %s (%v):\n%s", command.Env, command, p.Wait(), p.Log())
		}
	})
	return p
}

// replaceFile shows the machine other text at path, and returns the file that holds it.
func (m *machine) replaceFile(path, text string) string {
	file := filepath.Join(m.t.TempDir(), "file")
	must(m.t, os.WriteFile(file, []byte(text), 0o644))
	must(m.t, m.do(func() error { return syscall.Mount(file, path, "", syscall.MS_BIND, "") }))
	return file
}

// plug joins child's interface "wan" to a new interface of m. Each prefix gets host 1 at m, and host 2 at the child.
func (m *machine) plug(child *machine, name, prefix4, prefix6 string) {
	m.sh("ip link add %[1]s up type veth peer name wan netns %[2]d; ip addr add %[3]s1/24 dev %[1]s; ip addr add %[4]s1/64 dev %[1]s", name, child.thread, prefix4, prefix6)
	// With segmentation offload, a batch of datagrams would cross the link as one large packet.
	child.sh("ip link set wan up gso_max_segs 1; ip addr add %[1]s2/24 dev wan; ip addr add %[2]s2/64 dev wan; ip route add default via %[1]s1; ip route add default via %[2]s1", prefix4, prefix6)
}

// internet is one machine that forwards between homes.
type internet struct {
	*machine
	homes  int
	prefix string // of their public IPv4 addresses
}

func newInternet(t *testing.T) *internet {
	t.Parallel()
	return &internet{machine: newMachine(t), prefix: "198.18"}
}

// home is a computer behind a gateway that masquerades IPv4, and lets nothing in unasked on IPv4 or IPv6.
type home struct {
	*machine
	gateway *machine
	line    string // the internet's interface to it
	prefix4 string // of its public address
	public4 string
	public6 string

	portService *launch.Process // on the gateway, if it offers ports
}

const (
	private4   = "192.168.1.2"
	tunnelPort = "7465"
	// masquerade keeps a socket's port where it can, as most home gateways do.
	masquerade = "masquerade"
	// symmetric gives each destination a port of its own, as carriers' gateways do.
	symmetric = "masquerade fully-random"
)

func (i *internet) addHome(translation string) *home {
	i.homes++
	h := &home{machine: newMachine(i.t), gateway: newMachine(i.t), line: fmt.Sprint("line", i.homes), prefix4: fmt.Sprintf("%s.%d.", i.prefix, i.homes)}
	wan6, lan6 := fmt.Sprintf("2001:db8:%d::", i.homes), fmt.Sprintf("2001:db8:%d:1::", i.homes)
	h.public4, h.public6 = h.prefix4+"2", lan6+"2"
	i.plug(h.gateway, h.line, h.prefix4, wan6)
	h.gateway.plug(h.machine, "lan", "192.168.1.", lan6)
	i.sh("ip route add %s/64 via %s2", lan6, wan6)
	h.gateway.sh(`nft 'table inet gateway {
		chain leaving { type nat hook postrouting priority srcnat; meta nfproto ipv4 oifname wan %s; }
		chain arriving { type nat hook prerouting priority dstnat; }
		chain through { type filter hook forward priority 0; policy drop; iifname lan accept; ct state established,related accept; ct status dnat accept; }
		chain own { type filter hook input priority 0; iifname wan meta l4proto udp drop; }
	}'`, translation)
	return h
}

func (h *home) forwardPort() *home {
	h.gateway.sh("nft add rule inet gateway arriving iifname wan udp dport %s dnat ip to %s", tunnelPort, private4)
	return h
}

// renumber gives the home a new public IPv4 address. Its gateway forgets every translation.
func (h *home) renumber(host string) {
	h.gateway.sh("ip addr del %s/24 dev wan; ip addr add %s/24 dev wan; ip route replace default via %s1", h.public4, h.prefix4+host, h.prefix4)
	h.gateway.sh("nft insert rule inet gateway arriving ip daddr %s drop; conntrack -F", h.public4)
	h.public4 = h.prefix4 + host
}

// narrow makes the line to a home drop larger packets without a word.
func (i *internet) narrow(h *home, mtu int) {
	i.sh(`nft 'table inet narrow { chain through { type filter hook forward priority 0; iifname %[1]s meta length > %[2]d counter drop; oifname %[1]s meta length > %[2]d counter drop; }; }'`, h.line, mtu)
}

// narrowed tells whether a narrow line has dropped anything.
func (i *internet) narrowed() bool {
	return regexp.MustCompile(`packets [1-9]`).MatchString(i.sh("nft list table inet narrow"))
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
