package cli

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lanternwick.org/wick/internal/harness/long"
)

// A sitting is one command at a real terminal.
type sitting struct {
	member
	cmd                *exec.Cmd
	keyboard, terminal *os.File
	shown              string
}

func (m member) sitDown(t *testing.T, typedAhead string, args ...string) *sitting {
	s := &sitting{member: m, cmd: exec.CommandContext(t.Context(), "wick", append([]string{"--dir", m.dir}, args...)...)}
	s.keyboard, s.terminal, _ = m.newTerminal(t)
	s.cmd.Stdin, s.cmd.Stdout, s.cmd.Stderr, s.cmd.Env = s.terminal, s.terminal, s.terminal, append(os.Environ(), "TERM=xterm")
	s.cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Setctty: true}
	s.press(typedAhead)
	m.check(s.cmd.Start())
	return s
}

func (s *sitting) press(keys string) {
	_, err := s.keyboard.WriteString(keys)
	s.check(err)
}

func (s *sitting) await(t *testing.T, text string) {
	t.Helper()
	for began, part := time.Now(), make([]byte, 4096); !strings.Contains(s.shown, text); {
		if ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(s.keyboard.Fd()), Events: unix.POLLIN}}, 100); ready > 0 {
			n, _ := s.keyboard.Read(part)
			s.shown += string(part[:n])
		} else if time.Since(began) > 2*time.Minute {
			t.Fatalf("it does not show %q, but %q", text, s.shown)
		}
	}
}

func TestNoPhraseStaysInTheTerminal(t *testing.T) {
	long.Test(t)
	m := member{t, filepath.Join(t.TempDir(), "wick")}
	m.run("init --listen 127.0.0.1:0 --proxy 127.0.0.1:0")
	var words []string
	for _, c := range []struct{ command, prompt, keys string }{
		{"keys phrase", "Press Enter", "\n"},
		{"keys remove", "Type the 16", "\x03"},
		{"keys remove", "Type the 16", "WORDS\n"},
		{"claim essays --phrase", "Type the 16", "WORDS\n"},
		{"claim poems --phrase", "Type the 16", "\x03"},
	} {
		s := m.sitDown(t, "", strings.Fields(c.command)...)
		s.await(t, c.prompt)
		for _, found := range regexp.MustCompile(`\d\. ([a-z]+)`).FindAllStringSubmatch(s.shown, 16-len(words)) {
			words = append(words, found[1])
		}
		s.press(strings.Replace(c.keys, "WORDS", strings.Join(words, " "), 1))
		_ = s.cmd.Wait() // there is no router
		s.await(t, leaveSecondScreen)
		before, rest, _ := strings.Cut(s.shown, enterSecondScreen)
		during, after, _ := strings.Cut(rest, leaveSecondScreen)
		if strings.Contains(during, "\x1b[2J") || strings.Count(during, "\x1b[2K") < 24 {
			t.Errorf("%q does not erase each line by itself, as GNU screen needs", c.command)
		}
		if stays := before + after; len(words) != 16 || strings.Contains(stays, "16. "+words[15]) || strings.Contains(stays, strings.Join(words[:3], " ")) {
			t.Errorf("%q leaves %q on the screen", c.command, stays)
		}
	}
}

func TestAPhraseThatIsTypedTooSoonDoesNotReachTheShell(t *testing.T) {
	long.Test(t)
	m := member{t, filepath.Join(t.TempDir(), "wick")}
	m.run("init --listen 127.0.0.1:0 --proxy 127.0.0.1:0")
	s := m.sitDown(t, "lamp wick oil\nflame soot", "keys", "recover")
	if s.cmd.Wait() == nil {
		t.Fatal("it succeeds without a router")
	}
	s.press("ls\n")
	line := make([]byte, 100)
	if n, _ := s.terminal.Read(line); string(line[:n]) != "ls\n" {
		t.Errorf("the shell reads %q", line[:n])
	}
}
