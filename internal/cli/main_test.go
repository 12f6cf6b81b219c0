package cli

import (
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/program"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/router/gateway"

	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/harness/localmesh"
)

func TestMain(m *testing.M) {
	findGateway = func(netip.AddrPort) (gateway.Gateway, error) { return gateway.Gateway{}, gateway.ErrNone }
	program.SpareRoutes = "yes"
	testscript.Main(m, map[string]func(){"wick": Main, "visit": visit})
}

// visit stands for a browser: it prints the page at an address, as the proxy at a port of this machine gives it.
func visit() {
	client := http.Client{Transport: &http.Transport{Proxy: http.ProxyURL(&url.URL{Host: "127.0.0.1:" + os.Args[1]})}}
	request, err := http.NewRequest(http.MethodGet, os.Args[2], nil)
	if err != nil {
		log.Fatal(err)
	}
	request.Header.Set("Upgrade-Insecure-Requests", "1")
	answer, err := client.Do(request)
	if err != nil {
		log.Fatal(err)
	}
	defer answer.Body.Close()
	_, _ = io.Copy(os.Stdout, answer.Body)
}

func TestScripts(t *testing.T) {
	long.Test(t)
	t.Parallel()
	testscript.Run(t, testscript.Params{
		Dir: "testdata",
		Setup: func(env *testscript.Env) error {
			env.Setenv("FREE", localmesh.FreeAddress())
			env.Setenv("FREE2", localmesh.FreeAddress())
			return nil
		},
		Condition: func(name string) (bool, error) {
			holds, known := map[string]bool{"lasting": !disk.Volatile(os.TempDir()), "memory": disk.Volatile("/dev/shm"), "births": tellsBirths()}[name]
			if !known {
				return false, fmt.Errorf("unknown condition %q", name)
			}
			return holds, nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"capture": capture, "await": await, "router": makeRouters, "befriend": befriend, "samples": copySamples, "made-by": madeBy,
			"duplicate": duplicate, "vanishes": vanishes, "unsaved": unsaved,
		},
	})
}

// tellsBirths reports whether the system says when a temporary file was made. A directory from a disk image may have no such time.
func tellsBirths() bool {
	file, err := os.CreateTemp("", "birth")
	if err != nil {
		return false
	}
	defer func() { _ = os.Remove(file.Name()) }() // it is empty
	defer file.Close()
	footing, _ := disk.FootingOf(file)
	return footing.Born != 0
}

// capture VAR keeps the last line of standard output.
func capture(ts *testscript.TestScript, _ bool, args []string) {
	lines := strings.Split(strings.TrimSpace(ts.ReadFile("stdout")), "\n")
	ts.Setenv(args[0], lines[len(lines)-1])
}

// await PATTERN ARGS... runs wick until its output matches, for as long as a repair may take.
func await(ts *testscript.TestScript, _ bool, args []string) {
	pattern, deadline := regexp.MustCompile(args[0]), time.Now().Add(30*time.Second)
	for ; time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		_ = ts.Exec("wick", args[1:]...) // only the output counts
		if pattern.MatchString(ts.ReadFile("stdout")) {
			return
		}
	}
	ts.Fatalf("wick %v never printed %q", args[1:], args[0])
}

// unsaved wick ARGS... runs a command whose change holds, and whose status says that no friend has stored it.
func unsaved(ts *testscript.TestScript, _ bool, args []string) {
	var exit *exec.ExitError
	if err := ts.Exec(args[0], args[1:]...); !errors.As(err, &exit) || exit.ExitCode() != exitUnsaved {
		ts.Fatalf("the command ended with %v", err)
	}
}

// vanishes TEXT FILE waits until a router has taken a text out of a file.
func vanishes(ts *testscript.TestScript, _ bool, args []string) {
	for deadline := time.Now().Add(30 * time.Second); strings.Contains(ts.ReadFile(args[1]), args[0]); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			ts.Fatalf("%s still has %q", args[1], args[0])
		}
	}
}

// router DIR... makes routers on loopback, and keeps each card in the variable DIR.
func makeRouters(ts *testscript.TestScript, _ bool, dirs []string) {
	for _, dir := range dirs {
		ts.Check(ts.Exec("wick", "init", "--dir", dir, "--listen", localmesh.FreeAddress(), "--proxy", "127.0.0.1:0"))
		capture(ts, false, []string{dir})
	}
}

// duplicate DIR COPY copies a router's files, as a member's own backup program would.
func duplicate(ts *testscript.TestScript, _ bool, dirs []string) {
	time.Sleep(disk.FineTick) // so that the copy has a stamp of its own
	ts.Check(os.Mkdir(ts.MkAbs(dirs[1]), 0o700))
	entries, err := os.ReadDir(ts.MkAbs(dirs[0]))
	ts.Check(err)
	for _, entry := range entries {
		if name := entry.Name(); entry.Type().IsRegular() && name[0] != '.' {
			ts.Check(os.WriteFile(ts.MkAbs(dirs[1]+"/"+name), []byte(ts.ReadFile(dirs[0]+"/"+name)), 0o600))
		}
	}
}

// befriend DIR OTHER... swaps cards between the first router and each other.
func befriend(ts *testscript.TestScript, _ bool, dirs []string) {
	for _, other := range dirs[1:] {
		ts.Check(ts.Exec("wick", "--dir", dirs[0], "friend", "add", other, ts.Getenv(other)))
		ts.Check(ts.Exec("wick", "--dir", other, "friend", "add", dirs[0], ts.Getenv(dirs[0])))
	}
}

func TestTheVersionIsTheChangelogsNewest(t *testing.T) {
	changelog, err := os.ReadFile("../../CHANGELOG.md")
	released := strings.Replace(string(changelog), "\n## Unreleased\n", "", 1)
	if _, newest, _ := strings.Cut(released, "\n## "); err != nil || !strings.HasPrefix(newest, control.Release+" - ") {
		t.Errorf("the program is %s, and the changelog starts with %.20q, %v", control.Release, newest, err)
	}
}

func TestEveryCommandIsExplained(t *testing.T) {
	page, err := os.ReadFile("../../docs/commands.md")
	if err != nil {
		t.Fatal(err)
	}
	var visit func(*cobra.Command)
	visit = func(cmd *cobra.Command) {
		text := help(cmd)
		if strings.Count(text, "\n") > 24 || regexp.MustCompile(`.{101}`).MatchString(text) || !strings.Contains(text, "\nExample:\n") {
			t.Errorf("this help does not fit a screen or has no example:\n%s", text)
		}
		if cmd.Name() == "completion" {
			return
		}
		for _, sub := range cmd.Commands() {
			name := strings.TrimPrefix(sub.CommandPath(), "wick ")
			if !strings.Contains(fullHelp(cmd), sub.Name()) || !strings.Contains(string(page), "`"+name) {
				t.Errorf("%s is missing from the help or from docs/commands.md", name)
			}
			visit(sub)
		}
	}
	visit(rootCommand(&app{}))
}
