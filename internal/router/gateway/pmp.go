package gateway

import (
	"context"
	"errors"
	"net/netip"
	"time"

	natpmp "github.com/jackpal/go-nat-pmp"
)

// pmpWait allows for two tries.
const pmpWait = 700 * time.Millisecond

// pmpClient is what tests replace, since the library always asks port 5351.
type pmpClient interface {
	GetExternalAddress() (*natpmp.GetExternalAddressResult, error)
	AddPortMapping(transport string, inside, outside, seconds int) (*natpmp.AddPortMappingResult, error)
}

// pmp is NAT-PMP, which gateways that know PCP nearly always answer too.
type pmp struct {
	client pmpClient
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
	result, err := p.client.AddPortMapping(transport, p.port, int(wanted), int(Lease.Seconds()))
	if err != nil {
		return 0, 0, err
	}
	if int(result.InternalPort) != p.port || result.MappedExternalPort == 0 || result.PortMappingLifetimeInSeconds == 0 {
		return 0, 0, errors.New("its answer passes nothing to that port")
	}
	return result.MappedExternalPort, time.Duration(result.PortMappingLifetimeInSeconds) * time.Second, nil
}

// remove names the inside port, so it cannot touch another computer's.
func (p pmp) remove(_ context.Context, transport string, _ uint16) {
	_, _ = p.client.AddPortMapping(transport, p.port, 0, 0)
}

func (p pmp) release(ctx context.Context, r Receipt) {
	for _, transport := range transports {
		p.remove(ctx, transport, r.Outside)
	}
}
