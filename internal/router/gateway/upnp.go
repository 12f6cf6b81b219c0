package gateway

import (
	"context"
	"encoding/xml"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/huin/goupnp"
	"github.com/huin/goupnp/httpu"
	"github.com/huin/goupnp/soap"
	"github.com/huin/goupnp/ssdp"
)

const (
	searchWait  = 1300 * time.Millisecond
	requestWait = 3 * time.Second
	forGood     = 100 * 365 * 24 * time.Hour
)

// upnp is a gateway's connection service. Its three kinds have the same actions.
type upnp struct {
	Gateway
	client  *soap.SOAPClient
	service string
}

var services = []string{
	"urn:schemas-upnp-org:service:WANIPConnection:2",
	"urn:schemas-upnp-org:service:WANIPConnection:1",
	"urn:schemas-upnp-org:service:WANPPPConnection:1",
}

func findUPnP(ctx context.Context, g Gateway) (mapper, error) {
	searcher, err := httpu.NewHTTPUClientAddr(g.local.String())
	if err != nil {
		return nil, err
	}
	defer searcher.Close()
	search, cancel := context.WithTimeout(ctx, searchWait)
	defer cancel()
	answers, _ := ssdp.RawSearch(search, searcher, ssdp.UPNPRootDevice, 2) //nolint:bodyclose // these were datagrams; on an error there are none
	for _, answer := range answers {
		if location, err := answer.Location(); err == nil {
			if found := g.serviceAt(ctx, location); found != nil {
				return found, nil
			}
		}
	}
	return nil, ErrSilent
}

// web reaches the gateway alone, whatever its answers and redirections name.
func (g Gateway) web() http.Client {
	return http.Client{Timeout: requestWait, Transport: tidyTransport{&http.Transport{
		DisableKeepAlives: true,
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			if to, _ := netip.ParseAddrPort(address); to.Addr() != g.address {
				return nil, errors.New("that is not the gateway")
			}
			return new(net.Dialer).DialContext(ctx, network, address)
		},
	}}}
}

// serviceAt returns the first connected service in a device's description, or nil.
func (g Gateway) serviceAt(ctx context.Context, location *url.URL) mapper {
	web := g.web()
	request := (&http.Request{URL: location, Header: http.Header{}}).WithContext(ctx)
	reply, err := web.Do(request)
	if err != nil {
		return nil
	}
	defer reply.Body.Close()
	var root goupnp.RootDevice
	if xml.NewDecoder(reply.Body).Decode(&root) != nil {
		return nil
	}
	if base, err := url.Parse(root.URLBaseStr); err == nil && base.Host != "" {
		location = base
	}
	root.SetURLBase(location)
	for _, kind := range services {
		for _, service := range root.Device.FindService(kind) {
			u := upnp{g, service.NewSOAPClient(), kind}
			u.client.HTTPClient = web
			if ip, err := u.externalIP(ctx); err == nil && !ip.IsUnspecified() {
				return u
			}
		}
	}
	return nil
}

func (u upnp) externalIP(ctx context.Context) (netip.Addr, error) {
	var reply struct{ NewExternalIPAddress string }
	if err := u.client.PerformActionCtx(ctx, u.service, "GetExternalIPAddress", nil, &reply); err != nil {
		return netip.Addr{}, err
	}
	return netip.ParseAddr(reply.NewExternalIPAddress)
}

// add pays no heed to a refusal's code, since gateways use the codes as they please.
func (u upnp) add(ctx context.Context, transport string, wanted uint16) (outside uint16, lease time.Duration, err error) {
	// Some gateways will not renew a port, and say that it is taken.
	if lease, err = u.addAnyLease(ctx, transport, wanted); refused(err) && u.isOurs(ctx, transport, wanted) {
		u.remove(ctx, transport, wanted)
		lease, err = u.addAnyLease(ctx, transport, wanted)
	}
	return wanted, lease, err
}

// refused tells an answer that says no from none at all.
func refused(err error) bool {
	_, fault := errors.AsType[*soap.SOAPFaultError](err)
	return fault
}

// addAnyLease knows that some gateways give only leases that never end.
func (u upnp) addAnyLease(ctx context.Context, transport string, outside uint16) (time.Duration, error) {
	if err := u.addExactly(ctx, transport, outside, Lease); !refused(err) {
		return Lease, err
	}
	return forGood, u.addExactly(ctx, transport, outside, 0)
}

// isOurs goes by the last mapping if the gateway does not say where a port leads.
func (u upnp) isOurs(ctx context.Context, transport string, outside uint16) bool {
	var entry struct{ NewInternalClient, NewInternalPort string }
	_ = u.client.PerformActionCtx(ctx, u.service, "GetSpecificPortMappingEntry", portName(transport, outside), &entry)
	client, err := netip.ParseAddr(strings.TrimSpace(entry.NewInternalClient))
	if err != nil {
		return u.held.covers(transport, outside)
	}
	return client == u.local && strings.TrimSpace(entry.NewInternalPort) == number(u.port)
}

func (u upnp) addExactly(ctx context.Context, transport string, outside uint16, lease time.Duration) error {
	return u.client.PerformActionCtx(ctx, u.service, "AddPortMapping", &struct {
		NewRemoteHost, NewExternalPort, NewProtocol, NewInternalPort, NewInternalClient string
		NewEnabled, NewPortMappingDescription, NewLeaseDuration                         string
	}{
		"", number(outside), strings.ToUpper(transport), number(u.port), u.local.String(),
		"1", "tunnel", number(uint16(lease.Seconds())), // the gateway's page need not name wick
	}, nil)
}

// release asks first, since many gateways delete any computer's port for whoever names it.
func (u upnp) release(ctx context.Context, r Receipt) {
	u.Gateway = u.holding(r)
	for _, transport := range transports {
		if u.isOurs(ctx, transport, r.Outside) {
			u.remove(ctx, transport, r.Outside)
		}
	}
}

func (u upnp) remove(ctx context.Context, transport string, outside uint16) {
	_ = u.client.PerformActionCtx(ctx, u.service, "DeletePortMapping", portName(transport, outside), nil)
}

func portName(transport string, outside uint16) any {
	return &struct{ NewRemoteHost, NewExternalPort, NewProtocol string }{"", number(outside), strings.ToUpper(transport)}
}

func number(n uint16) string { return strconv.Itoa(int(n)) }
