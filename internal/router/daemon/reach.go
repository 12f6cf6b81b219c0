package daemon

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strings"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/router/carrier"
	"lanternwick.org/wick/internal/router/engine"
	"lanternwick.org/wick/internal/router/gateway"
)

const (
	// While a friend is down, the gateway may have restarted or be another one.
	// It is asked every reachRetry then, and after news no sooner than askGap.
	reachRetry = 15 * time.Second
	askGap     = 3 * time.Second
	// Giving a port back takes up to four requests. A router that is stopping cannot wait as long for them.
	releaseWait, lastReleaseWait = 12 * time.Second, time.Second
)

// reach is all that keeps friends able to reach the router, beyond its UDP
// socket. It is the tunnels' Host.
type reach struct {
	*carrier.Set
	engine      *engine.Engine
	wake        signal
	findGateway func(netip.AddrPort) (gateway.Gateway, error)

	told          []toldAddresses // as on disk
	takesTCP      bool
	tcpErr        error // nil too if one of the member's own ports has the number
	gatewayStatus string
}

// toldAddresses are those that a friend last called its own. Its card may be long out of date.
// Its last hellos and their dates are kept with them.
type toldAddresses struct {
	Friend    home.Key           `json:"friend"`
	Addresses []netip.AddrPort   `json:"addresses"`
	Hellos    []tunnel.LastHello `json:"hellos,omitempty"`
	Dates     tunnel.Dates       `json:"dates,omitzero"`
}

// Send implements tunnel.Host.
func (r *reach) Send(id tunnel.PeerID, to tunnel.Way, datagram []byte) {
	r.engine.CountSent(datagram)
	r.Set.Send(id, to, datagram)
}

// Moved implements tunnel.Host.
func (r *reach) Moved() { r.wake.raise() }

func (r *reach) close() {
	if r.Set != nil {
		r.Close()
	}
}

func (d *Daemon) prepareReach(options Options) {
	told, err := loadJSON[[]toldAddresses](d.dir.Path(toldFile))
	if err != nil {
		d.log.Warn("friends' latest addresses are lost, so their cards will have to do", "error", err)
	}
	d.engine.Lock()
	defer d.engine.Unlock()
	d.reach = reach{Set: carrier.New(d.sockets, d.engine.Receive), engine: d.engine, wake: newSignal(), findGateway: options.FindGateway, told: told}
	d.node.Tunnels().SetHost(&d.reach)
}

// prepareFriend runs under the lock, once the node knows the friend.
func (d *Daemon) prepareFriend(f home.Friend) {
	if secret, ok := node.TunnelKey(d.dir.Secret()).StreamSecret(tunnel.PublicKey(f.Key)); ok {
		d.reach.SetFriend(f.ID, secret)
	}
	tunnels, told := d.node.Tunnels(), d.reach.recall(f.Key)
	if len(tunnels.Told(f.ID)) == 0 {
		tunnels.Recall(f.ID, told.Addresses)
	}
	if len(tunnels.LastHellos(f.ID)) == 0 {
		tunnels.RecallHellos(f.ID, told.Hellos)
		tunnels.RecallDates(d.engine.Now(), f.ID, told.Dates)
	}
}

func (r *reach) recall(key home.Key) toldAddresses {
	for _, told := range r.told {
		if told.Friend == key {
			return told
		}
	}
	return toldAddresses{}
}

// listenForStreams takes the TCP port that has the UDP port's number. It may only be called while reloading.
func (d *Daemon) listenForStreams() {
	port := d.engine.Addr().Port()
	err := d.reach.Listen(port)
	d.engine.Lock()
	defer d.engine.Unlock()
	d.reach.takesTCP, d.reach.tcpErr = err == nil, err
	for _, running := range d.tasks {
		if strings.HasSuffix(running.address, fmt.Sprint(":", port)) {
			d.reach.tcpErr = nil
		}
	}
}

func (d *Daemon) describeReach(status *control.Status) {
	for _, address := range d.node.Tunnels().OwnAddresses() {
		status.PublicAddresses = append(status.PublicAddresses, address.String())
	}
	status.Gateway = d.reach.gatewayStatus
	if d.reach.tcpErr != nil {
		status.TCPError = d.reach.tcpErr.Error()
	}
}

// keepReachable sleeps without a timer where there is no gateway and nothing has failed.
func (d *Daemon) keepReachable() {
	lease := portLease{path: d.dir.Path(receiptFile)}
	lease.Receipt, _ = loadJSON[gateway.Receipt](lease.path) // without it the router may get another port
	for wait := never; d.reach.wake.pause(d.running, wait); {
		wait = min(retryAfter(d.saveTold()), d.retryListening(), d.renew(&lease))
	}
	d.saveTold()
	lease.release(context.Background(), lastReleaseWait)
}

func (d *Daemon) retryListening() time.Duration {
	d.reloading.Lock()
	defer d.reloading.Unlock()
	if d.reach.tcpErr == nil {
		return never
	}
	d.listenForStreams()
	return reachRetry
}

// saveTold reports whether the disk is up to date. What notes say is kept only
// once the tunnel is up, as it names spare ports that soon change.
func (d *Daemon) saveTold() bool {
	var list []toldAddresses
	d.engine.Lock()
	for _, f := range d.state.Peers() {
		addresses, hellos := d.reach.recall(f.Key).Addresses, d.node.Tunnels().LastHellos(f.ID)
		if d.node.Tunnels().Info(d.engine.Now(), f.ID).Up {
			addresses = d.node.Tunnels().Told(f.ID)
		}
		if len(addresses)+len(hellos) > 0 {
			list = append(list, toldAddresses{f.Key, addresses, hellos, d.node.Tunnels().Dates(d.engine.Now(), f.ID)})
		}
	}
	d.engine.Unlock()
	if slices.EqualFunc(list, d.reach.told, func(a, b toldAddresses) bool {
		return a.Friend == b.Friend && slices.Equal(a.Addresses, b.Addresses) && slices.Equal(a.Hellos, b.Hellos) && a.Dates.Same(b.Dates)
	}) {
		return true
	}
	if d.problems.note("addresses", storeJSON(d.dir.Path(toldFile), list)) != nil {
		return false
	}
	d.engine.Lock()
	defer d.engine.Unlock()
	d.reach.told = list
	return true
}

// portRequest is what the gateway should pass. The zero value is nothing.
type portRequest struct {
	listen netip.AddrPort
	tcp    bool // never while the port is another program's
}

type portLease struct {
	gateway.Mapping
	request portRequest
	asked   time.Time
	path    string // of the stored receipt
}

// release leaves alone a receipt from before a crash, until the gateway has been asked again.
// If ctx ends meanwhile, the port is left for another call.
func (l *portLease) release(ctx context.Context, wait time.Duration) {
	if !l.Address.IsValid() {
		return
	}
	_ = os.Remove(l.path) // first, since the port may go to another computer at once
	waiting, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	l.Release(waiting)
	if ctx.Err() == nil {
		l.Mapping = gateway.Mapping{}
	}
}

// renew asks the gateway for the port, and returns when to do so again.
func (d *Daemon) renew(lease *portLease) time.Duration {
	request, anyDown := d.wantedPort()
	if request != lease.request {
		lease.release(d.running, releaseWait)
		lease.request, lease.asked = request, time.Time{}
		d.showMapping(netip.AddrPort{}, "")
	}
	if request == (portRequest{}) {
		return never
	}
	if early := askGap - time.Since(lease.asked); early > 0 {
		return early
	}
	found, err := d.reach.findGateway(request.listen)
	var mapping gateway.Mapping
	if err == nil {
		mapping, err = found.Map(d.running, request.tcp, lease.Receipt)
	}
	if d.running.Err() != nil {
		return never
	}
	lease.asked = time.Now()
	wait := gateway.Lease / 2
	switch {
	case err == nil:
		lease.Mapping, wait = mapping, mapping.Lease/2
		_ = d.problems.note(receiptFile, storeJSON(lease.path, lease.Receipt))
		d.showMapping(lease.Address, fmt.Sprintf("the gateway passes %s to this router", lease.Address))
	case errors.Is(err, gateway.ErrNone):
		d.showMapping(netip.AddrPort{}, "")
	default:
		d.showMapping(netip.AddrPort{}, err.Error())
	}
	if anyDown {
		wait = min(wait, reachRetry)
	}
	return wait
}

func (d *Daemon) wantedPort() (request portRequest, anyDown bool) {
	d.engine.Lock()
	defer d.engine.Unlock()
	// A member who gives the address has arranged for it, or wants no port opened.
	if listen := d.engine.Addr(); d.reach.findGateway != nil && len(d.config.PublicAddresses) == 0 && !listen.Addr().IsLoopback() {
		request = portRequest{listen, d.reach.takesTCP}
	}
	for _, f := range d.friends {
		anyDown = anyDown || !f.up
	}
	return request, anyDown
}

func (d *Daemon) showMapping(mapped netip.AddrPort, status string) {
	changed := false
	d.With(func(now time.Duration, n *node.Node) {
		n.Tunnels().SetPort(now, d.engine.Addr().Port(), mapped)
		changed, d.reach.gatewayStatus = status != d.reach.gatewayStatus, status
	})
	if changed && status != "" {
		d.log.Info(status)
	}
}
