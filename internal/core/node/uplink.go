package node

import (
	"cmp"
	"time"
)

// uplink is what a router knows of its line, in kbit/s. Its member's setting counts before its own measure.
type uplink struct {
	configured, measured int
	measuring            bool // for the first time
}

// SetUplink changes Config.UplinkKbit. Link costs follow within costsEvery.
func (n *Node) SetUplink(kbit int) {
	if u := n.uplink; kbit != u.configured {
		u.configured = kbit
		n.setUplink(u)
		n.reviewSoon()
		if tunnels := n.Tunnels(); tunnels != nil {
			tunnels.SetUplink(kbit)
		}
	}
}

// UplinkKbit returns the uplink that routes and doors go by, or 0 if it is unknown.
func (n *Node) UplinkKbit() int { return cmp.Or(n.uplink.configured, n.uplink.measured) }

func (n *Node) reviewUplink(now time.Duration) {
	u := n.uplink
	if u.measured, u.measuring = n.links.Measured(now); u != n.uplink {
		if u.measured != n.uplink.measured {
			n.saveSoon()
		}
		n.setUplink(u)
		n.reviewCosts(now)
		n.reviewSoon()
	}
}

func (n *Node) setUplink(u uplink) {
	n.uplink = u
	n.door.UplinkKbit, n.door.Untold, n.door.Measuring = n.UplinkKbit(), u.configured == 0, u.measuring
	n.flows.SetUplink(orAssumed(n.UplinkKbit()) / 1000)
}
