//go:build linux

package homenet

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/harness/long"
)

func TestUnmodifiedProgramsThroughTheInterface(t *testing.T) {
	long.Test(t)
	for _, program := range []string{"curl", "ping", "bash"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip("needs", program)
		}
	}
	s := twoGateways(newInternet(t))
	for _, r := range []*router{s.owner, s.reader} {
		r.replaceFile("/etc/resolv.conf", "nameserver fd77::53\n")
		r.replaceFile("/etc/nsswitch.conf", "hosts: files dns\n")
		r.background("tun")
		r.wick("nickname", "add", "library", s.host)
		eventually(t, "interface", func(context.Context) error { return r.do(exec.Command("getent", "ahostsv6", "library.wick").Run) })
	}

	// The owner runs a UDP service that it publishes, and a TCP service on every address that it does not.
	var echo net.PacketConn
	var private net.Listener
	must(t, s.owner.do(func() (err error) {
		if echo, err = net.ListenPacket("udp", "127.0.0.1:7"); err == nil {
			private, err = net.Listen("tcp", ":8080")
		}
		return err
	}))
	defer echo.Close()
	defer private.Close()
	go func() {
		datagram := make([]byte, 100)
		if n, from, err := echo.ReadFrom(datagram); err == nil {
			_, _ = echo.WriteTo(fmt.Appendf(nil, "%s from %s\n", datagram[:n], from), from)
		}
	}()
	s.owner.wick("serve", "site", "7/udp", "127.0.0.1:7")

	const curl = "curl --noproxy '*' -sS -m 120"
	for script, want := range map[string]string{
		curl + " http://www.library.wick/":                                                     page,
		curl + " http://library.wick/archive | sha256sum":                                      fmt.Sprintf("%x", sha256.Sum256(archive())),
		curl + " -v http://library.wick:8080/ 2>&1 || true":                                    "Connection refused",
		"ping -nc2 -i0.2 -w30 library.wick && echo two answers or more":                        "two answers or more",
		"timeout 30 bash -c 'exec 3<>/dev/udp/library.wick/7; printf hello >&3; head -n1 <&3'": "hello from 203.0.113.193",
	} {
		if out := s.reader.sh("export LC_ALL=C; %s", script); !strings.Contains(out, want) {
			t.Errorf("%s: want %q in\n%s", script, want, out)
		}
	}
}

func TestTheInterfaceGivesUpRoot(t *testing.T) {
	long.Test(t)
	const member = 4242
	r := &router{home: &home{machine: newMachine(t)}, dir: filepath.Join(t.TempDir(), "wick")}
	r.wick("init")
	must(t, os.Chown(r.dir, member, member))
	process := r.background("tun")
	eventually(t, "every thread is the member's", func(context.Context) error {
		threads, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", process.PID()))
		must(t, err)
		for _, path := range threads {
			status, _ := os.ReadFile(path)
			words := strings.Join(strings.Fields(string(status)), " ")
			ids := strings.Repeat(fmt.Sprint(" ", member), 4)
			for _, want := range []string{"Uid:" + ids, "Gid:" + ids, "Groups: NStgid:", "CapPrm: 0000000000000000"} {
				if !strings.Contains(words, want) {
					return fmt.Errorf("no %q in %s", want, words)
				}
			}
		}
		return r.do(exec.Command("ip", "link", "show", "wick0").Run) // so it has not just ended
	})
}
