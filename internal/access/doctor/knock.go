package doctor

import (
	"context"
	"errors"
	"net"
	"os"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/member/home"
)

// A knock is what came of sending to a friend's address. A router never answers one, but a machine
// on which none listens does, with ICMP. The more hopeful outcomes are the greater.
type knock int

const (
	untried     knock = iota
	unreachable       // something on the way, or this machine, knows no way there
	refused           // the machine is there, and the port is closed
	swallowed         // a router that has not added us, a firewall, or a machine that is off
)

// Linux sends one machine an ICMP error a second at most, and our router's own calls use them up.
// So it takes quick knocks, over more than a second, to be sure of drawing one.
const (
	knocks   = 40
	knockGap = 50 * time.Millisecond
)

// knockAtSilent returns the most hopeful outcome for each friend that does not answer.
func knockAtSilent(ctx context.Context, status control.Status, state *home.State) map[string]knock {
	outcomes := map[string]knock{}
	var mu sync.Mutex
	var all sync.WaitGroup
	for _, friend := range status.Friends {
		if friend.Problem != control.NoAnswer || runtime.GOOS == "windows" { // where Go hides ICMP errors
			continue
		}
		addresses := addressesOf(state, friend.Name)
		if friend.Address != "" && !slices.Contains(addresses, friend.Address) {
			addresses = append(slices.Clip(addresses), friend.Address)
		}
		for _, address := range addresses {
			all.Go(func() {
				outcome := knockAt(ctx, address)
				mu.Lock()
				defer mu.Unlock()
				outcomes[friend.Name] = max(outcomes[friend.Name], outcome)
			})
		}
	}
	all.Wait()
	return outcomes
}

func knockAt(ctx context.Context, address string) knock {
	conn, err := (&net.Dialer{Timeout: targetWait}).DialContext(ctx, "udp", address)
	if err != nil {
		return outcomeOf(err)
	}
	defer conn.Close()
	for range knocks {
		datagram := []byte{0} // no datagram of the protocol starts so
		_ = conn.SetDeadline(time.Now().Add(knockGap))
		if _, err = conn.Write(datagram); err == nil {
			_, err = conn.Read(datagram)
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return outcomeOf(err)
		}
	}
	return swallowed
}

func outcomeOf(err error) knock {
	switch {
	case errors.Is(err, syscall.ECONNREFUSED):
		return refused
	case errors.Is(err, syscall.EHOSTUNREACH), errors.Is(err, syscall.ENETUNREACH):
		return unreachable
	}
	return untried
}
