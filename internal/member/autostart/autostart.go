// Package autostart has the system's service manager run a member's router
// whenever they are logged in. It needs no root.
package autostart

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"html"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"unicode"

	"lanternwick.org/wick/internal/member/naming"
	"lanternwick.org/wick/internal/member/store"
)

// A Service is one router's entry with the service manager.
type Service struct {
	File string // where it is described
	Log  string // the command that shows its log
	entry
}

type entry interface {
	// Installed reports whether the service is described.
	Installed() bool
	// Install starts the service, now and at every login. One that is running starts again.
	Install() error
	// Remove stops the service for good.
	Remove() error
}

// A managed entry is a file, which a service manager is told of by commands.
type managed struct {
	file        string
	text        string
	reset       []string // stops an earlier copy, and fails if there is none
	start, stop [][]string
}

// For describes the service that runs program on the router in dir. Both paths are absolute.
func For(goos, program, dir string) (Service, error) {
	if strings.ContainsFunc(program+dir, unicode.IsControl) {
		return Service{}, fmt.Errorf("a service cannot run %q in %q: rename what has a control character", program, dir)
	}
	name := nameFor(dir)
	switch goos {
	case "linux":
		return systemd(name+".service", program, dir)
	case "darwin":
		return launchd("org.lanternwick."+name, program, dir)
	}
	return atLogin(name, program, dir)
}

func nameFor(dir string) string {
	if config, _ := os.UserConfigDir(); dir != filepath.Join(config, "wick") { // a member may run several routers
		return fmt.Sprintf("wick-%.4x", sha256.Sum256([]byte(dir)))
	}
	return "wick"
}

const unit = `# Written by "wick service install", and removed by "wick service remove".
[Unit]
Description=wick router
StartLimitIntervalSec=0

[Service]
Type=exec
ExecStart="%[1]s" --dir "%[2]s" run
ExecReload="%[1]s" --dir "%[2]s" reload
Restart=on-failure
RestartForceExitStatus=SIGHUP SIGPIPE
RestartSec=5
NoNewPrivileges=yes
UMask=0077
LimitCORE=0

[Install]
WantedBy=default.target
`

func systemd(name, program, dir string) (Service, error) {
	config, err := os.UserConfigDir()
	systemctl := func(args ...string) []string { return append([]string{"systemctl", "--user"}, args...) }
	quote := strings.NewReplacer(`\`, `\\`, `"`, `\"`, "%", "%%").Replace
	file := filepath.Join(config, "systemd", "user", name)
	return Service{file, "journalctl --user -u " + name, managed{
		file:  file,
		text:  fmt.Sprintf(unit, quote(program), strings.ReplaceAll(quote(dir), "$", "$$")), // only arguments have variables
		reset: systemctl("stop", name),
		start: [][]string{systemctl("daemon-reload"), systemctl("enable", "--now", name)},
		stop:  [][]string{systemctl("disable", "--now", name)},
	}}, err
}

const agent = `<?xml version="1.0" encoding="UTF-8"?>
<plist version="1.0"><dict>
<key>Label</key><string>%s</string>
<key>ProgramArguments</key><array><string>%s</string><string>--dir</string><string>%s</string><string>run</string></array>
<key>RunAtLoad</key><true/>
<key>KeepAlive</key><dict><key>SuccessfulExit</key><false/></dict>
<key>StandardErrorPath</key><string>%s</string>
</dict></plist>
`

func launchd(label, program, dir string) (Service, error) {
	user, err := os.UserHomeDir()
	file, log := filepath.Join(user, "Library", "LaunchAgents", label+".plist"), filepath.Join(user, "Library", "Logs", label+".log")
	unload := []string{"launchctl", "unload", "-w", file}
	return Service{file, "tail " + naming.Quote(log), managed{
		file:  file,
		text:  fmt.Sprintf(agent, label, html.EscapeString(program), html.EscapeString(dir), html.EscapeString(log)),
		reset: unload,
		start: [][]string{{"launchctl", "load", "-w", file}},
		stop:  [][]string{unload},
	}}, err
}

func (s managed) Installed() bool {
	_, err := os.Stat(s.file)
	return err == nil
}

func (s managed) Install() error {
	if err := os.MkdirAll(filepath.Dir(s.file), 0o700); err != nil {
		return err
	}
	_ = run(s.reset)
	if err := store.WriteFile(s.file, []byte(s.text)); err != nil {
		return err
	}
	return run(s.start...)
}

func (s managed) Remove() error { return errors.Join(run(s.stop...), os.Remove(s.file)) }

func run(commands ...[]string) error {
	for _, command := range commands {
		if out, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
			return fmt.Errorf("%q failed: %w: %s", strings.Join(command, " "), err, strings.TrimSpace(string(out)))
		}
	}
	return nil
}
