package autostart

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/windows"
	"golang.org/x/sys/windows/registry"

	"lanternwick.org/wick/internal/member/naming"
	"lanternwick.org/wick/internal/member/store"
)

const (
	runKey = `Software\Microsoft\Windows\CurrentVersion\Run`
	// longestCommand is what Windows runs from that key.
	longestCommand = 260
	// stopWait outlasts a router's last changes and goodbyes.
	stopWait = time.Minute
)

// A loginEntry has Windows run "wick service install" at each login. That starts the router without a window, and ends.
// Windows has no service manager for a user without rights, so nothing restarts a router that fails.
type loginEntry struct{ name, program, dir, log string }

func atLogin(name, program, dir string) (Service, error) {
	cache, err := os.UserCacheDir()
	entry := loginEntry{name, program, dir, filepath.Join(cache, name+".log")}
	return Service{File: `HKEY_CURRENT_USER\` + runKey, Log: "type " + naming.Quote(entry.log), entry: entry}, err
}

func (e loginEntry) Installed() bool {
	key, err := registry.OpenKey(registry.CURRENT_USER, runKey, registry.QUERY_VALUE)
	if err != nil {
		return false
	}
	defer key.Close()
	_, _, err = key.GetStringValue(e.name)
	return err == nil
}

func changeRunKey(change func(registry.Key) error) error {
	key, _, err := registry.CreateKey(registry.CURRENT_USER, runKey, registry.SET_VALUE)
	if err != nil {
		return err
	}
	defer key.Close()
	return change(key)
}

func (e loginEntry) Install() error {
	command := windows.ComposeCommandLine([]string{e.program, "--dir", e.dir, "service", "install"})
	if len(windows.StringToUTF16(command)) > longestCommand {
		return fmt.Errorf("the paths of the program and of %s are too long for Windows to run them at login", e.dir)
	}
	if err := errors.Join(changeRunKey(func(key registry.Key) error { return key.SetStringValue(e.name, command) }), e.stop()); err != nil {
		return err
	}
	if running, err := store.Running(e.dir); running || err != nil { // as in "wick open", whose browser must stay
		return err
	}
	log, err := os.Create(e.log)
	if err != nil {
		return err
	}
	defer log.Close()
	router := exec.Command(e.program, "--dir", e.dir, "run")
	router.Dir, router.Stderr = filepath.Dir(e.log), log // Windows lets nobody rename a folder in which a program runs
	// It gets a hidden console of its own, by which Windows tells it of a shutdown.
	router.SysProcAttr = &syscall.SysProcAttr{CreationFlags: windows.CREATE_NO_WINDOW}
	if err := router.Start(); err != nil {
		return err
	}
	return router.Process.Release()
}

func (e loginEntry) Remove() error {
	return errors.Join(changeRunKey(func(key registry.Key) error { return key.DeleteValue(e.name) }), e.stop())
}

// stopEvent stands in for a signal, which Windows cannot send to another console. Only this user's session can set it.
func stopEvent(dir string) *uint16 {
	return windows.StringToUTF16Ptr(`Local\` + nameFor(dir) + "-stop")
}

// stop ends a router that obeys UntilStopped, and waits for that.
func (e loginEntry) stop() error {
	event, err := windows.OpenEvent(windows.EVENT_MODIFY_STATE, false, stopEvent(e.dir))
	if errors.Is(err, windows.ERROR_FILE_NOT_FOUND) {
		return nil
	} else if err != nil {
		return err
	}
	if err := errors.Join(windows.SetEvent(event), windows.CloseHandle(event)); err != nil {
		return err
	}
	for began := time.Now(); time.Since(began) < stopWait; time.Sleep(100 * time.Millisecond) {
		if running, err := store.Running(e.dir); !running {
			return err
		}
	}
	return errors.New("the router that is running does not stop")
}

// UntilStopped returns a context that ends when the service of the router in dir is removed or installed again.
func UntilStopped(ctx context.Context, dir string) (context.Context, func()) {
	ctx, stop := context.WithCancel(ctx)
	dir, _ = filepath.Abs(dir) // the router tells what is wrong with it
	// The event is this process's until it ends. It resets itself, since the router before may not have ended yet.
	if event, _ := windows.CreateEvent(nil, 0, 0, stopEvent(dir)); event != 0 {
		go func() {
			if _, err := windows.WaitForSingleObject(event, windows.INFINITE); err == nil {
				stop()
			}
		}()
	}
	return ctx, stop
}
