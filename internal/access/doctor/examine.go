package doctor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"runtime"
	"slices"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/tunnel/locate"
	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/naming"
	"lanternwick.org/wick/internal/member/store"
	"lanternwick.org/wick/internal/network"
	"lanternwick.org/wick/internal/router/daemon"
)

const (
	// routerWait outlasts the slowest start, during which a router does not answer.
	routerWait = 30 * time.Second
	targetWait = 2 * time.Second
	probeSize  = 1 << 20 // the free space without which the router soon cannot save claims
)

var errNoAnswer = errors.New("the router does not answer: if it is paused or stuck, restart it")

// A Report is all that is known about a router now. Its JSON is the output of "wick status --json".
type Report struct {
	Running        bool      `json:"running"`
	control.Status           // of a stopped router, only its friends' and blocks' names
	Warnings       []Finding `json:"warnings"`

	State *home.State `json:"-"` // empty if it cannot be read
	Err   error       `json:"-"` // why the state or the router cannot be consulted
}

// Depth is how far an examination goes.
type Depth bool

const (
	// Look only reads, so it may be repeated at will.
	Look Depth = false
	// Probe also tries the disk, a stopped router's ports and silent friends' ports. It can take seconds.
	Probe Depth = true
)

// Examine is the one source of what "wick status", the home page and "wick doctor" say.
func Examine(ctx context.Context, dir *home.Dir, router control.Router, depth Depth) Report {
	config, configErr := dir.Config()
	state, stateErr := dir.State()
	ring, ringErr := dir.Keyring()
	r := Report{State: cmp.Or(state, &home.State{}), Warnings: []Finding{}}
	unread := errors.Join(configErr, stateErr, ringErr)
	if unread != nil {
		r.Warnings = append(r.Warnings, Finding{Files, true, unread.Error(), "Correct the file, then run \"wick reload\"."})
	}
	r.Warnings = append(r.Warnings, checkFiles(dir, depth)...)

	status, err := ask(ctx, router)
	r.Running, r.Status, r.Err = err == nil, status, cmp.Or(stateErr, err)
	if !r.Running {
		if unread == nil && errors.Is(err, control.ErrNotRunning) {
			r.Warnings = append(r.Warnings, checkStart(dir, config)...)
		}
		r.Status, r.Warnings = stoppedStatus(r.State), append(r.Warnings, whySilent(err, config, depth)...)
		return r
	}
	var knocks map[string]knock
	if depth == Probe {
		knocks = knockAtSilent(ctx, status, r.State)
		r.Warnings = append(r.Warnings, checkViews(status.Blocks)...)
	}
	r.Warnings = append(r.Warnings, checkAddresses(status)...)
	r.Warnings = append(r.Warnings, warnings(status, r.State, knocks)...)
	if unread == nil {
		r.Warnings = slices.Concat(r.Warnings, checkSettings(config, state), checkKeys(claim.NetworkNamed(config.Network), state, ring))
	}
	slices.SortStableFunc(r.Warnings, func(a, b Finding) int { return slices.Index(Steps, a.Step) - slices.Index(Steps, b.Step) })
	return r
}

func ask(ctx context.Context, router control.Router) (control.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, routerWait)
	defer cancel()
	status, err := router.Status(ctx)
	if errors.Is(err, context.DeadlineExceeded) {
		err = errNoAnswer
	}
	return status, err
}

func stoppedStatus(state *home.State) control.Status {
	status := control.Status{Friends: []control.Friend{}, Blocks: []control.Block{}, Problems: []string{}}
	for _, f := range state.Peers() {
		status.Friends = append(status.Friends, control.Friend{Name: f.Name})
	}
	for _, b := range state.Blocks {
		if b.Standing != home.GivenUp {
			status.Blocks = append(status.Blocks, control.Block{Name: b.Name, Host: b.Host(), BareHost: b.Address.Host(), Superseded: b.Standing == home.Superseded})
		}
	}
	return status
}

func checkFiles(dir *home.Dir, depth Depth) (findings []Finding) {
	if depth == Probe {
		probe := dir.Path("doctor-probe")
		if err := store.WriteFile(probe, make([]byte, probeSize)); err != nil {
			findings = append(findings, writeFailure(dir.Path(""), err))
		}
		_ = os.Remove(probe) // absent if the write failed
	}
	if info, err := os.Stat(dir.Path("")); err == nil && info.Mode().Perm()&0o077 != 0 && runtime.GOOS != "windows" {
		findings = append(findings, Finding{Files, false, "Other users of this machine can look into " + dir.Path("") + ".", "Run \"chmod 700\" on it."})
	}
	return findings
}

// checkStart finds the router's own files that would keep it from starting.
func checkStart(dir *home.Dir, settings config.Config) []Finding {
	if err := daemon.CheckFiles(dir, settings.Network); err != nil {
		return []Finding{{Files, true, err.Error(), "The router cannot start until that is mended."}}
	}
	return nil
}

func writeFailure(path string, err error) Finding {
	if disk.Full(err) {
		return Finding{Files, true, "The disk that holds " + path + " is full, so no claim can be saved.", "Free some space. The router carries on by itself."}
	}
	return Finding{Files, true, fmt.Sprintf("The router cannot write to its directory: %v.", err), "Check who owns it, and that the disk is not read-only."}
}

func whySilent(err error, settings config.Config, depth Depth) []Finding {
	switch {
	case errors.Is(err, errNoAnswer):
		return []Finding{{Router, true, "The router is running, but does not answer.", "It may be paused or stuck. Stop it, and start it again."}}
	case errors.Is(err, control.ErrNoSocket):
		return []Finding{{Router, true, "The router is running, but commands cannot reach it.", "Its log may tell why. Stop it, and start it again on this machine."}}
	case !errors.Is(err, control.ErrNotRunning):
		return []Finding{{Router, true, fmt.Sprintf("The router cannot be asked: %v.", err), "Run this command as the router's user, with the same release of wick."}}
	}
	findings := []Finding{{Router, true, "The router is not running.", "Start it with \"wick run\", or for good with \"wick service install\"."}}
	if depth == Look { // trying its ports could take them from a router that is just starting
		return findings
	}
	if err := CanListen(network.Machine, settings.Listen, true); err != nil {
		findings = append(findings, Finding{
			Router, true, fmt.Sprintf("Its port for friends cannot be opened: %v.", err),
			"The cause is that " + config.WhyCannotListen(settings.Listen, err, "wick set listen %s") + ". After a change, give friends your new card.",
		})
	}
	if settings.Proxy == "" {
		return findings
	}
	if err := CanListen(network.Machine, settings.Proxy, false); err != nil {
		findings = append(findings, Finding{
			Router, true, fmt.Sprintf("Its proxy port cannot be opened: %v.", err),
			"The cause is that " + config.WhyCannotListen(settings.Proxy, err, "wick set proxy %s") + ".",
		})
	}
	return findings
}

// checkAddresses notices that the machine has lost an address since the router began to listen there.
func checkAddresses(status control.Status) (findings []Finding) {
	for _, port := range []struct{ setting, address string }{{"listen", status.Listen}, {"proxy", status.Proxy}} {
		if port.address != "" && !config.CanBindHost(port.address) {
			findings = append(findings, Finding{
				Router, true, fmt.Sprintf("Nothing can reach the router at %s.", port.address),
				"The cause is that " + config.WhyCannotListen(port.address, nil, "wick set "+port.setting+" %s") + ".",
			})
		}
	}
	return findings
}

// CanListen checks that a local TCP or UDP port is free.
func CanListen(sockets network.Network, address string, udp bool) (err error) {
	var socket io.Closer
	if udp {
		socket, err = sockets.ListenUDP(address)
	} else {
		socket, err = sockets.Listen(context.Background(), net.ListenConfig{}, "tcp", address)
	}
	if err != nil {
		return err
	}
	return socket.Close()
}

func checkSettings(settings config.Config, state *home.State) (findings []Finding) {
	for _, name := range settings.FirstHopFriends {
		if state.Friend(name) == nil {
			findings = append(findings, Finding{
				Friends, false, fmt.Sprintf("first_hop_friends names %s, who is not your friend.", name),
				"Add them, or correct it with \"wick set first_hop_friends NAME,NAME\".",
			})
		}
	}
	return findings
}

func checkKeys(network claim.Network, state *home.State, ring *home.Keyring) (findings []Finding) {
	const remedy = "If you changed the network, change it back. Otherwise run \"wick site forget %s\", then \"wick restore FILE\"."
	for _, b := range state.Blocks {
		if err := b.Verify(network); err != nil {
			findings = append(findings, Finding{Keys, true, err.Error(), fmt.Sprintf(remedy, naming.Quote(b.Name))})
		}
	}
	if unowned := ring.Unowned(network, state.Blocks); len(ring.Seeds) > 0 && len(ring.Keys) == 0 && len(unowned) > 0 && len(unowned) == len(state.Blocks) {
		findings = append(findings, Finding{
			Keys, false, "The recovery phrase on this router does not own " + list(unowned) + ".",
			"Keep the phrase of the router that made the first claim, and test your paper with \"wick keys recover --check\".",
		})
	}
	var idle []string
	for _, key := range ring.Keys {
		if err := key.Verify(network); err != nil {
			findings = append(findings, Finding{Keys, true, err.Error(), fmt.Sprintf(remedy, naming.Quote(key.Name))})
		} else if state.BlockAt(key.Address()) == nil {
			idle = append(idle, key.Name)
		}
	}
	if len(idle) > 0 {
		findings = append(findings, Finding{Keys, false, "This router has the key of " + list(idle) + ", and no claim.", fmt.Sprintf("To serve it here, run \"wick rekey %s\".", naming.Quote(idle[0]))})
	}
	return findings
}

// Public reports whether a HOST:PORT could be reached from the Internet. A host name is taken to be.
func Public(address string) bool {
	parsed, err := netip.ParseAddrPort(address)
	return err != nil || locate.Public(parsed.Addr())
}
