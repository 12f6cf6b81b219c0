package cli

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/knownbug"
)

// Tracing holds the command at its first instruction.
func TestNoLinkShowsAsACommandStarts(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	link := claim.Link{Block: claim.Address{1}, Secret: claim.Secret{1}}.Host()
	command := exec.Command("wick", "--dir", t.TempDir(), "nickname", "add", "diary", link)
	command.SysProcAttr = &syscall.SysProcAttr{Ptrace: true}
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = command.Process.Kill(), command.Wait() }()
	_, unstopped := syscall.Wait4(command.Process.Pid, nil, 0, nil)
	shown, unread := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", command.Process.Pid))
	if err := errors.Join(unstopped, unread); err != nil {
		t.Fatal(err)
	}
	var breach error
	if strings.Contains(string(shown), link) {
		breach = errors.New("the list of running programs has the link")
	}
	knownbug.Expect(t, "link-shows-as-a-command-starts", breach)
}
