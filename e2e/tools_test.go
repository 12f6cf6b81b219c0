//go:build unix

package e2e

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/harness/localmesh"
	"lanternwick.org/wick/internal/harness/long"
)

var rsyncMiB = flag.Int("rsync-mib", 32, "the size of the file that rsync copies")

func need(t *testing.T, programs ...string) {
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			t.Skipf("%s is not installed", program)
		}
	}
}

// inetd publishes a program that talks on its standard input and output, and
// returns the reader's forward to it.
func (w *world) inetd(owner, reader *localmesh.Router, program string, args ...string) string {
	host := w.publish(owner).host
	w.run(owner, "serve", "library", "1000", w.serveTCP(func(conn tcpConn) {
		if socket, err := conn.(*net.TCPConn).File(); err == nil {
			defer socket.Close()
			command := exec.CommandContext(w.ctx, program, args...)
			command.Stdin, command.Stdout = socket, socket
			_ = command.Run() // the client reports a failure
		}
	}))
	return w.forward(reader, host, "1000", "--ssh="+strconv.FormatBool(filepath.Base(program) == "sshd"))
}

func TestCurl(t *testing.T) {
	long.Test(t)
	need(t, "curl")
	w, owner, reader := newRing(t, 6)
	s := w.publish(owner)
	for _, way := range [][]string{{"-x", "socks5h://" + reader.Proxy}, {"-x", reader.Proxy}, {"--proxytunnel", "-x", reader.Proxy}} {
		if got := w.tool("curl", append(way, "--fail", "--noproxy", "", "http://"+s.host+"/")...); !bytes.Equal(got, s.document) {
			t.Errorf("curl %s got %d bytes that are not the document", way, len(got))
		}
	}
}

func TestGitClone(t *testing.T) {
	long.Test(t)
	need(t, "git")
	w, owner, reader := newRing(t, 6)
	dir := t.TempDir()
	origin, clone := filepath.Join(dir, "origin"), filepath.Join(dir, "clone")
	w.tool("git", "init", origin)
	w.tool("git", "-C", origin, "-c", "user.name=Test", "-c", "user.email=test@example.org", "commit", "--allow-empty", "-m", "First draft")
	address := w.inetd(owner, reader, "git", "daemon", "--inetd", "--log-destination=none", "--export-all", "--base-path="+dir)
	w.tool("git", "clone", "git://"+address+"/origin", clone)
	if log := w.tool("git", "-C", clone, "log"); !bytes.Contains(log, []byte("First draft")) {
		t.Errorf("the clone's log is %q", log)
	}
}

func TestSSH(t *testing.T) {
	need(t, "ssh", "ssh-keygen", "/usr/sbin/sshd")
	w, owner, reader := newRing(t, 6)
	key := filepath.Join(t.TempDir(), "key")
	w.tool("ssh-keygen", "-t", "ed25519", "-N", "", "-f", key)
	server := []string{"-i", "-f", os.DevNull, "-h", key,
		"-o", "AuthorizedKeysFile=" + key + ".pub", "-o", "StrictModes=no", "-o", "PasswordAuthentication=no"}
	client := []string{"-F", os.DevNull, "-i", key, "-o", "IdentitiesOnly=yes", "-o", "BatchMode=yes",
		"-o", "UserKnownHostsFile=" + key + ".hosts", "-o", "StrictHostKeyChecking=accept-new"}
	// A locked account cannot log in, and neither can root without /run/sshd.
	direct := []string{"-o", "ProxyCommand=/usr/sbin/sshd " + strings.Join(server, " "), "direct", "true"}
	if out, err := exec.CommandContext(w.ctx, "ssh", slices.Concat(client, direct)...).CombinedOutput(); err != nil {
		t.Skipf("ssh does not work here even without the mesh: %v\n%s", err, out)
	}
	address := w.inetd(owner, reader, "/usr/sbin/sshd", server...)
	got := w.tool("ssh", append(client, "ssh://"+address, "echo hello")...)
	if !strings.HasSuffix(string(got), "hello\n") {
		t.Errorf("ssh printed %q", got)
	}
}

func TestRsyncSurvivesARoutersDeath(t *testing.T) {
	long.Test(t)
	need(t, "rsync")
	w, owner, reader := newRing(t, 10)
	dir, size := t.TempDir(), *rsyncMiB<<20
	original, err := os.Create(filepath.Join(dir, "archive"))
	w.check(err)
	_, err = io.CopyN(original, rand.NewChaCha8([32]byte{}), int64(size))
	w.check(errors.Join(err, original.Close()))
	config := filepath.Join(dir, "rsyncd.conf")
	settings := fmt.Sprintf("log file = %s\nuse chroot = no\n[all]\npath = %s\n", os.DevNull, dir)
	if os.Geteuid() == 0 {
		settings += "uid = 0\n"
	}
	w.check(os.WriteFile(config, []byte(settings), 0o600))
	address := w.inetd(owner, reader, "rsync", "--daemon", "--config="+config)

	// The limit makes even a small file take two seconds, so the death comes midway.
	var complaint bytes.Buffer
	rsync := exec.CommandContext(w.ctx, "rsync", fmt.Sprintf("--bwlimit=%d", size/2>>10), "rsync://"+address+"/all/archive", filepath.Join(dir, "copy"))
	rsync.Stderr = &complaint
	begun := time.Now()
	path, err := w.mesh.Carriers(w.ctx, size/16, func() error {
		if err := rsync.Start(); err != nil {
			return err
		}
		return reader.Await(w.ctx, func(s control.Status) bool { return s.Counters.ReceivedBytes > uint64(size/4) })
	})
	w.check(err)
	victim := path[slices.IndexFunc(path, func(r *localmesh.Router) bool { return r != owner && r != reader })]
	victim.Kill()
	if _, err := os.Stat(filepath.Join(dir, "copy")); err == nil {
		t.Fatal("the copy was complete before the death")
	}
	if err := rsync.Wait(); err != nil {
		t.Fatalf("rsync: %v\n%s", err, &complaint)
	}
	t.Logf("%d MiB took %v", *rsyncMiB, time.Since(begun))
	if w.digest(original.Name()) != w.digest(filepath.Join(dir, "copy")) {
		t.Error("the copy differs")
	}
}

func (w *world) digest(path string) string {
	file, err := os.Open(path)
	w.check(err)
	defer file.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, file)
	w.check(err)
	return string(hash.Sum(nil))
}

func TestTheManualsCloneRemembersTheProxy(t *testing.T) {
	need(t, "git")
	manual, err := os.ReadFile("../docs/reading.md")
	if err != nil {
		t.Fatal(err)
	}
	clone := regexp.MustCompile(`(?m)^    (git .*http\.proxy.*) http://\S+$`).FindSubmatch(manual)
	if clone == nil {
		t.Fatal("the manual has no such command")
	}
	shell := exec.Command("sh", "-ec", "git init -q --bare site.git; "+string(clone[1])+" -q site.git notes; git -C notes config --local http.proxy")
	if shell.Dir = t.TempDir(); shell.Run() != nil {
		t.Error("a later git pull would ask the provider for the site's name")
	}
}
