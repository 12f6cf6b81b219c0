package cli

import (
	"fmt"
	"io"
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

// newTerminal returns the two ends of one, and what tells whether it shows what is typed.
func (m member) newTerminal(t *testing.T) (keyboard, terminal *os.File, echoes func() bool) {
	keyboard, err := os.OpenFile("/dev/ptmx", os.O_RDWR|syscall.O_NOCTTY, 0)
	m.check(err)
	t.Cleanup(func() { keyboard.Close() })
	m.check(unix.IoctlSetPointerInt(int(keyboard.Fd()), unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetInt(int(keyboard.Fd()), unix.TIOCGPTN)
	m.check(err)
	terminal, err = os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|syscall.O_NOCTTY, 0)
	m.check(err)
	t.Cleanup(func() { terminal.Close() })
	return keyboard, terminal, func() bool {
		modes, err := unix.IoctlGetTermios(int(terminal.Fd()), unix.TCGETS)
		m.check(err)
		return modes.Lflag&unix.ECHO != 0
	}
}

func awaitUnseen(t *testing.T, echoes func() bool) {
	for began := time.Now(); echoes(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > 2*time.Minute {
			t.Fatal("no passphrase is asked for")
		}
	}
}

func TestCtrlCAtAPassphraseLeavesTheTerminalAsItWas(t *testing.T) {
	m := member{t, filepath.Join(t.TempDir(), "wick")}
	m.run("init --listen 127.0.0.1:0 --proxy 127.0.0.1:0")
	keyboard, terminal, echoes := m.newTerminal(t)
	cmd := exec.CommandContext(t.Context(), "wick", "--dir", m.dir, "backup", filepath.Join(t.TempDir(), "blocks.age"))
	cmd.Stdin, cmd.Env, cmd.SysProcAttr = terminal, append(os.Environ(), "WICK_PASSPHRASE="), &syscall.SysProcAttr{Setsid: true, Setctty: true}
	m.check(cmd.Start())
	awaitUnseen(t, echoes)
	_, err := keyboard.WriteString("half\x03")
	m.check(err)
	if err := cmd.Wait(); err == nil || !echoes() {
		t.Errorf("the command ends with %v, and the terminal shows what is typed: %v", err, echoes())
	}
}

func TestAPassphraseAfterAQuestionIsTakenAtOnce(t *testing.T) {
	long.Test(t)
	t.Setenv("WICK_PASSPHRASE", "")
	for keys, want := range map[string]string{"seven lämpx\x7fs\r": "seven lämps", "half\x03": ""} {
		m := member{t, ""}
		keyboard, terminal, echoes := m.newTerminal(t)
		a := &app{in: terminal, out: io.Discard, progress: io.Discard}
		_, err := keyboard.WriteString("y\r")
		if m.check(err); !a.agrees("Really?") {
			t.Fatal("the answer is lost")
		}
		got := make(chan string, 1)
		go func() {
			passphrase, _ := (&secret{app: a}).passphrase(false)
			got <- passphrase
		}()
		awaitUnseen(t, echoes)
		_, err = keyboard.WriteString(keys)
		m.check(err)
		select {
		case passphrase := <-got:
			if passphrase != want || !echoes() {
				t.Errorf("%q gives %q, and the terminal shows what is typed: %v", keys, passphrase, echoes())
			}
		case <-time.After(time.Minute):
			t.Fatalf("%q is not taken", keys)
		}
	}
}

func TestOfRoutersThatWriteOneBackupToAStickOnlyOneSucceeds(t *testing.T) {
	long.Test(t)
	if isolate.Test(t) {
		writeSideBySide(t, foreigndisk.ExFAT(t))
	}
}
