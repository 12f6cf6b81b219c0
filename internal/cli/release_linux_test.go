package cli

import (
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/home"
)

// offerCommand returns the arguments that offer a release of one file, and the router's directory.
func offerCommand(t *testing.T) (args []string, path string) {
	dir, err := home.Create(t.TempDir(), config.Default())
	if err != nil {
		t.Fatal(err)
	}
	const name = "wick-9.0.0-linux-amd64"
	folder := t.TempDir()
	for file, content := range map[string]string{name: "new", "SHA256SUMS": fmt.Sprintf("%x  %s\n", sha256.Sum256([]byte("new")), name)} {
		if err := os.WriteFile(filepath.Join(folder, file), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return []string{"wick", "--dir", dir.Path(""), "release", "offer", folder}, dir.Path("")
}

func TestAnOfferedReleaseIsOnTheDisk(t *testing.T) {
	long.Test(t)
	if _, err := exec.LookPath("strace"); err != nil {
		t.Skip("needs strace")
	}
	args, path := offerCommand(t)
	out, err := exec.Command("strace", append([]string{"-f", "-y", "-e", "trace=fsync"}, args...)...).CombinedOutput()
	if err != nil || strings.Count(string(out), "/release.new/") != 2 || !strings.Contains(string(out), "<"+path+">") {
		t.Errorf("%v:\n%s", err, out)
	}
}

func TestRootOffersNoReleaseInAMembersDirectory(t *testing.T) {
	args, path := offerCommand(t)
	if os.Geteuid() != 0 || os.Chown(path, 65534, 65534) != nil {
		t.Skip("needs root")
	}
	if out, err := exec.Command(args[0], args[1:]...).CombinedOutput(); err == nil || !strings.Contains(string(out), "belongs to another user") {
		t.Errorf("%v: %s", err, out)
	}
}
