package suspend

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/godbus/dbus/v5"
	"golang.org/x/sys/unix"
)

const (
	logind        = "org.freedesktop.login1"
	logindPath    = "/org/freedesktop/login1"
	logindManager = logind + ".Manager"

	// A router may start before logind, so it asks again after firstRetry, and then ever less often.
	firstRetry, lastRetry = 2 * time.Second, 10 * time.Minute
	callWait              = 5 * time.Second
)

// Watch is this machine's Watcher. The warning comes from logind.
func Watch(ctx context.Context, tell func(State)) {
	if !canSleep("/sys") {
		Never(ctx, tell)
		return
	}
	watchBus(ctx, tell, dbus.ConnectSystemBus)
}

// canSleep is true unless the kernel is seen to offer no kind of sleep.
func canSleep(sys string) bool {
	kinds, err := os.ReadFile(filepath.Join(sys, "power/state"))
	if errors.Is(err, fs.ErrNotExist) {
		_, err = os.Stat(filepath.Join(sys, "kernel"))
	}
	return err != nil || len(bytes.TrimSpace(kinds)) > 0
}

func watchBus(ctx context.Context, tell func(State), connect func(...dbus.ConnOption) (*dbus.Conn, error)) {
	for wait := firstRetry; ; wait = min(2*wait, lastRetry) {
		if bus, err := connect(dbus.WithContext(ctx)); err == nil {
			_ = follow(ctx, bus, tell) // whatever has failed, there will be no warning
			_ = bus.Close()
		}
		if ctx.Err() != nil {
			return
		}
		tell(Unwarned)
		select {
		case <-ctx.Done():
			return
		case <-time.After(wait):
		}
	}
}

// follow holds an inhibitor while the machine is awake, for which logind puts each sleep off.
func follow(ctx context.Context, bus *dbus.Conn, tell func(State)) error {
	signals := make(chan *dbus.Signal, 8)
	bus.Signal(signals)
	call := func(object dbus.BusObject, method string, result any, arguments ...any) error {
		ctx, cancel := context.WithTimeout(ctx, callWait)
		defer cancel()
		return object.CallWithContext(ctx, method, 0, arguments...).Store(result)
	}
	err := errors.Join(
		bus.AddMatchSignal(dbus.WithMatchSender(logind), dbus.WithMatchInterface(logindManager), dbus.WithMatchMember("PrepareForSleep")),
		bus.AddMatchSignal(dbus.WithMatchMember("NameOwnerChanged"), dbus.WithMatchArg(0, logind), dbus.WithMatchArg(2, "")))
	for err == nil {
		var inhibitor dbus.UnixFD
		var sender string
		if err := call(bus.Object(logind, logindPath), logindManager+".Inhibit", &inhibitor, "sleep", "wick", "It forgets its keys first", "delay"); err != nil {
			return err
		}
		unix.CloseOnExec(int(inhibitor))
		if err = call(bus.BusObject(), "org.freedesktop.DBus.GetNameOwner", &sender, logind); err == nil {
			tell(Awake)
			if err = await(signals, sender, true); err == nil {
				tell(Imminent)
			}
		}
		if err = errors.Join(err, unix.Close(int(inhibitor))); err == nil {
			err = await(signals, sender, false)
		}
	}
	return err
}

// await returns when logind says that a sleep begins, or that it has ended. Any program can send a signal, so the sender counts.
func await(signals <-chan *dbus.Signal, sender string, begins bool) error {
	for s := range signals {
		if s.Sender == "org.freedesktop.DBus" && s.Name == "org.freedesktop.DBus.NameOwnerChanged" {
			break
		}
		if s.Sender == sender && s.Name == logindManager+".PrepareForSleep" && len(s.Body) == 1 && s.Body[0] == begins {
			return nil
		}
	}
	return errors.New("logind has gone")
}
