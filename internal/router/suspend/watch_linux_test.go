package suspend

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/godbus/dbus/v5"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestAMachineCanSleepUnlessItsKernelIsSeenNotTo(t *testing.T) {
	sys := t.TempDir()
	want := func(when string, can bool) {
		if canSleep(sys) != can {
			t.Errorf("%s, it can sleep: %v", when, !can)
		}
	}
	want("if nothing is mounted there", true)
	check(t, os.Mkdir(filepath.Join(sys, "kernel"), 0o700))
	want("without power management", false)
	check(t, os.Mkdir(filepath.Join(sys, "power"), 0o700))
	for kinds, can := range map[string]bool{"": false, "\n": false, "freeze mem disk\n": true} {
		check(t, os.WriteFile(filepath.Join(sys, "power/state"), []byte(kinds), 0o600))
		want("with "+kinds, can)
	}
}

// privateBus returns a way to connect to a bus of the test's own.
func privateBus(t *testing.T) func(...dbus.ConnOption) (*dbus.Conn, error) {
	program, err := exec.LookPath("dbus-daemon")
	if err != nil {
		t.Skip("dbus-daemon is missing")
	}
	dir, err := os.MkdirTemp("", "bus") // a socket's path must be short
	check(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	config := filepath.Join(dir, "bus.conf")
	check(t, os.WriteFile(config, []byte(`<busconfig><listen>unix:path=`+dir+`/s</listen><policy context="default">`+
		`<allow send_destination="*"/><allow receive_sender="*"/><allow own="*"/></policy></busconfig>`), 0o600))
	bus := exec.CommandContext(t.Context(), program, "--nofork", "--print-address", "--config-file", config)
	out, err := bus.StdoutPipe()
	check(t, err)
	check(t, bus.Start())
	t.Cleanup(func() { _ = bus.Wait() })
	address, err := bufio.NewReader(out).ReadString('\n')
	check(t, err)
	return func(options ...dbus.ConnOption) (*dbus.Conn, error) {
		return dbus.Connect(strings.TrimSpace(address), options...)
	}
}

// fakeLogind gives out the writing ends of pipes as inhibitors.
type fakeLogind struct{ pipes chan [2]*os.File }

func (l fakeLogind) Inhibit(what, _, _, mode string) (dbus.UnixFD, *dbus.Error) {
	r, w, err := os.Pipe()
	if err != nil || what != "sleep" || mode != "delay" {
		return 0, &dbus.ErrMsgInvalidArg
	}
	inhibitor := dbus.UnixFD(w.Fd())
	l.pipes <- [2]*os.File{r, w}
	return inhibitor, nil
}

func TestASleepWaitsUntilTheWarningHasBeenTaken(t *testing.T) {
	connect, login := privateBus(t), fakeLogind{make(chan [2]*os.File, 2)}
	bus, err := connect()
	check(t, err)
	defer bus.Close()
	check(t, bus.Export(login, logindPath, logindManager))
	_, err = bus.RequestName(logind, 0)
	check(t, err)

	states, taken := make(chan State), make(chan bool)
	go watchBus(t.Context(), func(s State) {
		if states <- s; s == Imminent {
			<-taken
		}
	}, connect)
	want := func(state State) {
		t.Helper()
		select {
		case got := <-states:
			if got != state {
				t.Fatalf("the state is %d, and not %d", got, state)
			}
		case <-time.After(time.Minute):
			t.Fatalf("state %d does not come", state)
		}
	}
	want(Awake)
	for range 2 {
		pipe := <-login.pipes
		check(t, pipe[1].Close())
		inhibits := func(wait time.Duration) bool {
			check(t, pipe[0].SetReadDeadline(time.Now().Add(wait)))
			_, err := pipe[0].Read(make([]byte, 1))
			return os.IsTimeout(err)
		}
		check(t, bus.Emit(logindPath, logindManager+".PrepareForSleep", true))
		if want(Imminent); !inhibits(20 * time.Millisecond) {
			t.Error("the machine may sleep before the keys are gone")
		}
		if taken <- true; inhibits(time.Minute) {
			t.Error("the machine may never sleep")
		}
		check(t, bus.Emit(logindPath, logindManager+".PrepareForSleep", false))
		want(Awake)
	}
	_, err = bus.ReleaseName(logind)
	check(t, err)
	want(Unwarned)
}

func TestWithoutLogindThereIsNoWarning(t *testing.T) {
	states := make(chan State, 8)
	go watchBus(t.Context(), func(s State) { states <- s }, privateBus(t))
	if state := <-states; state != Unwarned {
		t.Errorf("the state is %d", state)
	}
}
