package doctor

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"runtime"
	"slices"
	"syscall"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
)

const (
	routerWait = 5 * time.Second
	targetWait = 2 * time.Second
	probeSize  = 1 << 20 // the free space without which the router soon cannot save claims
)

// Examine checks a router's directory, its ports and its published services, then its status.
// It returns the last step that it could check.
func Examine(ctx context.Context, dir *home.Dir, router control.Router) ([]Finding, Step) {
	config, configErr := dir.Config()
	state, stateErr := dir.State()
	ring, ringErr := dir.Keyring()
	if err := errors.Join(configErr, stateErr, ringErr); err != nil {
		return []Finding{{Files, true, err.Error(), "Correct the file, then run \"wick reload\"."}}, Files
	}
	findings := checkFiles(dir)

	asking, cancel := context.WithTimeout(ctx, routerWait)
	defer cancel()
	status, err := router.Status(asking)
	if errors.Is(err, control.ErrNotRunning) {
		return append(findings, whyNotRunning(config)...), Router
	} else if err != nil {
		return append(findings, Finding{Router, true, fmt.Sprintf("The router does not answer: %v.", err), "Stop it, and start it again with \"wick run\"."}), Router
	}
	return slices.Concat(findings, checkSettings(config, state), warnings(status, state, knockAtSilent(ctx, status, state)),
		checkServices(ctx, state), checkKeys(claim.NetworkNamed(config.Network), state, ring)), Keys
}

func checkFiles(dir *home.Dir) (findings []Finding) {
	probe := dir.Path("doctor-probe")
	if err := home.WriteFile(probe, make([]byte, probeSize)); err != nil {
		findings = append(findings, writeFailure(dir.Path(""), err))
	}
	_ = os.Remove(probe) // absent if the write failed
	if info, err := os.Stat(dir.Path("")); err == nil && info.Mode().Perm()&0o077 != 0 && runtime.GOOS != "windows" {
		findings = append(findings, Finding{Files, false, "Other users of this machine can look into " + dir.Path("") + ".", "Run \"chmod 700\" on it."})
	}
	return findings
}

func writeFailure(path string, err error) Finding {
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return Finding{Files, true, "The disk that holds " + path + " is full, so no claim can be saved.", "Free some space. The router carries on by itself."}
	}
	return Finding{Files, true, fmt.Sprintf("The router cannot write to its directory: %v.", err), "Check who owns it, and that the disk is not read-only."}
}

func whyNotRunning(config home.Config) []Finding {
	findings := []Finding{{Router, true, "The router is not running.", "Start it with \"wick run\"."}}
	if err := CanListen(config.Listen, true); err != nil {
		findings = append(findings, Finding{
			Router, true, fmt.Sprintf("Its port for friends cannot be opened: %v.", err),
			"Stop the program that has it, or run \"wick set listen :PORT\" and give friends your new card.",
		})
	}
	if config.Proxy == "" {
		return findings
	}
	if err := CanListen(config.Proxy, false); err != nil {
		findings = append(findings, Finding{
			Router, true, fmt.Sprintf("Its proxy port cannot be opened: %v.", err),
			"Stop the program that has it, or run \"wick set proxy 127.0.0.1:PORT\".",
		})
	}
	return findings
}

// CanListen checks that a local TCP or UDP port is free.
func CanListen(address string, udp bool) (err error) {
	var socket io.Closer
	if udp {
		socket, err = net.ListenPacket("udp", address)
	} else {
		socket, err = net.Listen("tcp", address)
	}
	if err != nil {
		return err
	}
	return socket.Close()
}

func checkSettings(config home.Config, state *home.State) (findings []Finding) {
	for _, name := range config.FirstHopFriends {
		if state.Friend(name) == nil {
			findings = append(findings, Finding{
				Friends, false, fmt.Sprintf("first_hop_friends names %s, who is not your friend.", name),
				"Add them, or correct it with \"wick set first_hop_friends NAME,NAME\".",
			})
		}
	}
	return findings
}

func checkServices(ctx context.Context, state *home.State) (findings []Finding) {
	checked := map[home.Service]bool{}
	for _, b := range state.Blocks {
		if b.Standing != home.Held {
			continue
		}
		for _, service := range b.Services {
			backend := home.Service{Target: service.Target, Folder: service.Folder}
			if service.UDP || checked[backend] {
				continue
			}
			checked[backend] = true
			if err := reach(ctx, service); err != nil {
				findings = append(findings, Finding{
					Blocks, true, fmt.Sprintf("Port %d of %s leads nowhere: %v.", service.Port, b.Name, err),
					fmt.Sprintf("Start that program or put the folder back, or run \"wick unserve %s %d\".", b.Name, service.Port),
				})
			}
		}
	}
	return findings
}

// reach checks that a TCP service's program answers, or that its folder can be read.
func reach(ctx context.Context, service home.Service) error {
	if service.Folder != "" {
		folder, err := os.OpenRoot(service.Folder)
		if err != nil {
			return err
		}
		return folder.Close()
	}
	conn, err := (&net.Dialer{Timeout: targetWait}).DialContext(ctx, "tcp", service.Target)
	if err != nil {
		return err
	}
	return conn.Close()
}

func checkKeys(network claim.Network, state *home.State, ring *home.Keyring) (findings []Finding) {
	const remedy = "If you changed the network, change it back. Otherwise run \"wick block forget %s\", then \"wick restore FILE\"."
	for _, b := range state.Blocks {
		if err := b.Verify(network); err != nil {
			findings = append(findings, Finding{Keys, true, err.Error(), fmt.Sprintf(remedy, b.Name)})
		}
	}
	var idle []string
	for _, key := range ring.Keys {
		if err := key.Verify(network); err != nil {
			findings = append(findings, Finding{Keys, true, err.Error(), fmt.Sprintf(remedy, key.Name)})
		} else if state.BlockAt(key.Address()) == nil {
			idle = append(idle, key.Name)
		}
	}
	if len(idle) > 0 {
		findings = append(findings, Finding{Keys, false, "This router has the key of " + list(idle) + ", and no claim.", fmt.Sprintf("To serve it here, run \"wick claim %s\".", idle[0])})
	}
	return findings
}

var carrierNAT = netip.MustParsePrefix("100.64.0.0/10")

// Public reports whether a HOST:PORT could be reached from the Internet. A host name is taken to be.
func Public(address string) bool {
	parsed, err := netip.ParseAddrPort(address)
	ip := parsed.Addr()
	return err != nil || ip.IsGlobalUnicast() && !ip.IsPrivate() && !carrierNAT.Contains(ip)
}
