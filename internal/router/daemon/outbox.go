package daemon

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"

	"lanternwick.org/wick/internal/access/inbox"
	"lanternwick.org/wick/internal/access/outbox"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
)

// Deliver implements control.Postman.
func (d *Daemon) Deliver(ctx context.Context, text string) error {
	id, ok := inbox.ParseID(text)
	if !ok {
		return errors.New("that is not the ID of a delivery")
	}
	return d.courier.Deliver(ctx, id)
}

func (d *Daemon) keepDelivering() {
	d.courier.Run(rand.New(rand.NewChaCha8(home.RandomKey())), func(err error) { d.problems.keep("outbox", err) })
}

func (d *Daemon) keepForwarding() {
	d.courier.KeepForwarding(rand.New(rand.NewChaCha8(home.RandomKey())), d.retiredSpools, func(err error) { d.problems.keep("forwarding", err) })
}

// retiredSpools returns those of the sites that this router has followed until a newer claim came.
// What they offer by now is no matter, since a delivery outlives the offer under which it was taken.
func (d *Daemon) retiredSpools() map[*inbox.Spool]outbox.Retired {
	d.engine.Lock()
	defer d.engine.Unlock()
	spools := map[*inbox.Spool]outbox.Retired{}
	for _, f := range d.state.Follows {
		if b := d.state.BlockAt(f.Link.Block); d.awaitsKey(f.Link.Block) {
			unlisted := *b
			unlisted.Links.Public = false // as the newer claim may have made it
			spools[d.inboxes.spool(f.Folder)] = outbox.Retired{Keeper: inbox.Keeper{Claim: b.Claim, Key: b.Key}, Name: b.Name, Host: unlisted.Host()}
		}
	}
	return spools
}

// courierMesh is the daemon as an outbox.Mesh.
type courierMesh struct{ d *Daemon }

func (m courierMesh) Online() bool {
	m.d.engine.Lock()
	defer m.d.engine.Unlock()
	return m.d.node.CaughtUp() && m.d.node.Status().Reading
}

func (m courierMesh) Claim(ctx context.Context, host string) (claim.Claim, error) {
	link, err := m.d.find(ctx, host)
	if err != nil {
		return claim.Claim{}, err
	}
	return siteRouter(m).Claim(ctx, link.Block)
}

func (m courierMesh) Dial(ctx context.Context, host string) (net.Conn, error) {
	return m.d.Dial(ctx, "tcp", host, home.InboxPort)
}

func (m courierMesh) Cancelled(ctx context.Context, id inbox.ID) (cancelled bool, _ error) {
	m.d.engine.Lock()
	network := m.d.mesh().Network
	m.d.engine.Unlock()
	at := outbox.Cancellation(m.d.dir.Secret(), id).Address(network)
	err := m.d.engine.Await(ctx, func() bool {
		cancelled = m.d.node.Directory().Has(at)
		return cancelled || m.d.node.CaughtUp()
	})
	return cancelled, err
}
