package gateway

import (
	"cmp"
	"context"
	"errors"
	"time"
)

// Another computer in the home may have the port, so a few are tried.
const portsTried = 4

var errNoPair = errors.New("no port is free for both UDP and TCP")

// A grant is an outside port that the gateway passes for UDP.
type grant struct {
	outside uint16
	tcp     bool // it passes that too
	lease   time.Duration
}

// findPort gets one number for both transports, since an address names only one. It keeps nothing else that the gateway gives.
func (g Gateway) findPort(ctx context.Context, by mapper, tcp bool) (got grant, err error) {
	wanted := cmp.Or(g.held.Outside, g.port)
	for try := 0; try < portsTried && wanted != 0; try++ { // to UPnP, port 0 means all
		got.outside, got.lease, err = by.add(ctx, "udp", wanted)
		got.tcp = g.held.covers("tcp", got.outside)
		switch {
		case refused(err):
			wanted++
		case err != nil || !tcp:
			return got, err
		default:
			// A renewal keeps its number in any case, since friends have that.
			if wanted = got.addTCP(ctx, by); wanted == got.outside || g.held.covers("udp", got.outside) {
				return got, nil
			}
			by.remove(ctx, "udp", got.outside)
		}
	}
	if tcp {
		err = errNoPair
	}
	return grant{}, err
}

// addTCP asks for the same number for TCP. It returns the number to try next, or the same if there is no reason to try another.
func (got *grant) addTCP(ctx context.Context, by mapper) (next uint16) {
	outside, lease, err := by.add(ctx, "tcp", got.outside)
	switch {
	case refused(err):
		got.tcp = false
		return got.outside + 1
	case err != nil:
		return got.outside
	case outside != got.outside:
		by.remove(ctx, "tcp", outside)
		got.tcp = false
	default:
		got.tcp, got.lease = true, min(got.lease, lease)
	}
	return outside
}
