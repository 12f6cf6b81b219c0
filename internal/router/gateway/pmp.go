package gateway

import (
	"context"
	"net/netip"
	"time"

	natpmp "github.com/jackpal/go-nat-pmp"
)

// pmpWait allows for two tries.
const pmpWait = 700 * time.Millisecond

// pmp is NAT-PMP, which gateways that know PCP nearly always answer too.
type pmp struct {
	client *natpmp.Client
	port   int
}

func newPMP(g Gateway) pmp {
	return pmp{natpmp.NewClientWithLocalAndTimeout(g.address.AsSlice(), g.local.AsSlice(), pmpWait), int(g.port)}
}

func (p pmp) externalIP(context.Context) (netip.Addr, error) {
	result, err := p.client.GetExternalAddress()
	if err != nil {
		return netip.Addr{}, err
	}
	return netip.AddrFrom4(result.ExternalIPAddress), nil
}

func (p pmp) add(_ context.Context, transport string, wanted uint16) (uint16, time.Duration, error) {
	result, err := p.client.AddPortMappingWithDuration(transport, p.port, int(wanted), Lease)
	if err != nil {
		return 0, 0, err
	}
	return result.MappedExternalPort, time.Duration(result.PortMappingLifetimeInSeconds) * time.Second, nil
}

// release names the inside port, so it cannot touch another computer's.
func (p pmp) release(context.Context, Receipt) {
	for _, transport := range transports {
		_, _ = p.client.AddPortMapping(transport, p.port, 0, 0)
	}
}
