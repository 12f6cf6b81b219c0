// Package packaging holds what builds releases, and its tests.
package packaging

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

// play runs a maintainer script on a make-believe system with one enabled and running router.
const play = `
mount -t tmpfs tmpfs /run
mount -t tmpfs tmpfs /etc
mkdir -p /run/systemd/system /etc/systemd/system/multi-user.target.wants
ln -s nowhere /etc/systemd/system/multi-user.target.wants/wick@ada.service
ln -s nowhere /etc/systemd/system/multi-user.target.wants/other.service
"$@"
cat /run/calls 2>/dev/null || true
ls /etc/systemd/system/multi-user.target.wants`

func TestScriptsStartAndStopOnlyThroughPolicyAndAPurgeLeavesNothing(t *testing.T) {
	bin := t.TempDir()
	for name, text := range map[string]string{
		"systemctl":          `if [ "$1" = list-units ]; then echo 'wick@ada.service loaded active running'; else echo "$2" >>/run/calls; fi`,
		"deb-systemd-invoke": `echo "policy $*" >>/run/calls`,
		"wick":               `echo "$*" >>/run/calls`,
		"deb-systemd-helper": `echo "$*" >>/run/calls`,
	} {
		if err := os.WriteFile(filepath.Join(bin, name), []byte("#!/bin/sh\n"+text), 0o700); err != nil {
			t.Fatal(err)
		}
	}
	const enabled = "other.service wick@ada.service"
	for call, want := range map[string]string{
		"postinst configure 0.1.2": "enable wick-visitors.service daemon-reload policy restart wick-visitors.service policy restart wick@ada.service " + enabled,
		"prerm upgrade":            enabled,
		"prerm remove":             "policy stop wick@ada.service policy stop wick-visitors.service visitors --undo " + enabled,
		"postrm remove":            "daemon-reload " + enabled,
		"postrm purge":             "purge wick-visitors.service daemon-reload other.service",
	} {
		script := exec.Command("sh", append([]string{"-ec", play, "play", "sh"}, strings.Fields("debian/"+call)...)...)
		script.Env = []string{"PATH=" + bin + ":/usr/bin:/bin"}
		script.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
		out, err := script.CombinedOutput()
		if script.Process == nil {
			t.Skip("needs root, for a mount namespace")
		}
		if got := strings.Join(strings.Fields(string(out)), " "); got != want || err != nil {
			t.Errorf("%s: got %q and %v, want %q", call, got, err, want)
		}
	}
}
