package cli

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lanternwick.org/wick/internal/harness/foreigndisk"
	"lanternwick.org/wick/internal/harness/isolate"
	"lanternwick.org/wick/internal/harness/long"
)

func TestCtrlCAtAPassphraseLeavesTheTerminalAsItWas(t *testing.T) {
	m := member{t, filepath.Join(t.TempDir(), "wick")}
	m.run("init --listen 127.0.0.1:0 --proxy 127.0.0.1:0")
	keyboard, err := os.OpenFile("/dev/ptmx", os.O_RDWR|syscall.O_NOCTTY, 0)
	m.check(err)
	defer keyboard.Close()
	m.check(unix.IoctlSetPointerInt(int(keyboard.Fd()), unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetInt(int(keyboard.Fd()), unix.TIOCGPTN)
	m.check(err)
	terminal, err := os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|syscall.O_NOCTTY, 0)
	m.check(err)
	defer terminal.Close()
	echoes := func() bool {
		modes, err := unix.IoctlGetTermios(int(terminal.Fd()), unix.TCGETS)
		m.check(err)
		return modes.Lflag&unix.ECHO != 0
	}
	cmd := exec.CommandContext(t.Context(), "wick", "--dir", m.dir, "backup", filepath.Join(t.TempDir(), "blocks.age"))
	cmd.Stdin, cmd.Env, cmd.SysProcAttr = terminal, append(os.Environ(), "WICK_PASSPHRASE="), &syscall.SysProcAttr{Setsid: true, Setctty: true}
	m.check(cmd.Start())
	for began := time.Now(); echoes(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > 2*time.Minute {
			t.Fatal("no passphrase is asked for")
		}
	}
	_, err = keyboard.WriteString("half\x03")
	m.check(err)
	if err := cmd.Wait(); err == nil || !echoes() {
		t.Errorf("the command ends with %v, and the terminal shows what is typed: %v", err, echoes())
	}
}

func TestOfRoutersThatWriteOneBackupToAStickOnlyOneSucceeds(t *testing.T) {
	long.Test(t)
	if isolate.Test(t) {
		writeSideBySide(t, foreigndisk.ExFAT(t))
	}
}
