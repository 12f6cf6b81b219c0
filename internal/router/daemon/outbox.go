package daemon

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"

	"lanternwick.org/wick/internal/access/inbox"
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
	d.courier.KeepForwarding(rand.New(rand.NewChaCha8(home.RandomKey())), d.retiredSpools)
}

// retiredSpools returns those of the inboxes that this router has followed until a newer claim came, with their links.
func (d *Daemon) retiredSpools() map[*inbox.Spool]string {
	d.engine.Lock()
	defer d.engine.Unlock()
	spools := map[*inbox.Spool]string{}
	for _, f := range d.state.Follows {
		if _, offered := f.Inbox(); offered && d.awaitsKey(f.Link.Block) {
			spools[d.inboxes.spool(f.Folder)] = d.state.BlockAt(f.Link.Block).Host()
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
