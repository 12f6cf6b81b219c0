package locate

import (
	"net/netip"
	"slices"
	"time"
)

// A router behind a gateway cannot see its own public address. Its friends
// report where they see it, and it tells them all where it can be dialled.
const (
	// MaxTold is the most addresses that a router tells.
	MaxTold = 5
	// ReportSize is that of every report.
	ReportSize = (1+MaxTold)*addressSize + RollSize
	// A report goes out on reportRepeats ticks after a change, and once in reportTicks, to each friend at another.
	reportRepeats = 3
	reportTicks   = 240
)

// whereabouts is what one friend has said about addresses.
type whereabouts struct {
	seesUsAt    netip.AddrPort   // zero unless public
	told        []netip.AddrPort // its own
	toldAt      time.Duration    // when it last moved
	reportsLeft int
}

// ownAddresses is where we can be dialled.
type ownAddresses struct {
	port   uint16         // the main one
	mapped netip.AddrPort // what the gateway passes to it, if anything
	// seen is what most friends last said, for IPv4 and IPv6.
	seen     [2]netip.AddrPort
	disputed [2]bool
	list     []netip.AddrPort
}

// SetPort gives the number of the main port, and the public address that the gateway passes to it, if any.
func (l *Locator) SetPort(now time.Duration, port uint16, mapped netip.AddrPort) {
	l.own.port, l.own.mapped = port, mapped
	l.listOwnAddresses(now)
}

// OwnAddresses returns the public addresses at which friends may reach us, likeliest first.
func (l *Locator) OwnAddresses() []netip.AddrPort { return slices.Clone(l.own.list) }

// Told returns the addresses that the friend has called its own. They are only lent.
func (f *Friend) Told() []netip.AddrPort { return f.told }

// Recall gives back what Told returned in an earlier run.
func (f *Friend) Recall(told []netip.AddrPort) { f.told = slices.Clone(told[:min(len(told), MaxTold)]) }

// MovedAt is when the friend last told of a new address.
func (f *Friend) MovedAt() time.Duration { return f.toldAt }

// ReportSoon follows a change in the tunnel's way, or its coming up.
func (f *Friend) ReportSoon() { f.reportsLeft = reportRepeats }

// Down forgets where the friend sees us.
func (f *Friend) Down() { f.seesUsAt = netip.AddrPort{} }

// ReportOnTick sends a report if one is due. Each friend must count the ticks from another start.
func (f *Friend) ReportOnTick(now time.Duration, tick uint) {
	l := f.locator
	if l.secret == nil || !f.tunnel.Up() || f.reportsLeft == 0 && tick%reportTicks != 0 {
		return
	}
	f.reportsLeft = max(f.reportsLeft-1, 0)
	room := &l.room
	to, _, _ := f.tunnel.Way()
	f.tunnel.Send(now, Report, f.appendRoll(AppendAddresses(AppendAddresses(room[:0], 1, to), MaxTold, l.own.list...)))
	if matches := f.appendMatches(room[:0]); len(matches) > 0 {
		f.tunnel.Send(now, Matches, matches)
	}
}

func (f *Friend) receiveReport(now time.Duration, report []byte) {
	f.seesUsAt = netip.AddrPort{}
	for _, seen := range parseAddresses(report[:addressSize]) {
		f.seesUsAt = seen
		if _, main, _ := f.tunnel.Way(); !main { // that port is of no use to others
			f.seesUsAt = netip.AddrPortFrom(seen.Addr(), f.locator.own.port)
		}
	}
	f.tell(now, parseAddresses(report[addressSize:ReportSize-RollSize]))
	f.receiveRoll(report[ReportSize-RollSize:])
}

// tell takes the friend's own addresses.
func (f *Friend) tell(now time.Duration, told []netip.AddrPort) {
	if slices.Equal(told, f.told) {
		return
	}
	if f.isNews(told) {
		f.toldAt = now
	}
	f.told = told
	f.tunnel.Told()
}

// isNews reports whether the friend has moved, and not just changed its spare port.
func (f *Friend) isNews(told []netip.AddrPort) bool {
	return len(told) > 0 && !slices.Contains(f.told, told[0])
}

// Review believes an address only on the word of most friends. One
// who named a machine of its own would learn where our other friends dial from.
// It reports whether their word has changed, and whether we have moved to another IP address.
func (l *Locator) Review(now time.Duration) (changed, moved bool) {
	for family, before := range l.own.seen {
		seen, witnesses := l.majority(family == 0)
		if witnesses == 0 {
			continue
		}
		disputed := !seen.IsValid()
		if disputed {
			seen = before
		}
		if seen != before || disputed != l.own.disputed[family] {
			l.own.seen[family], l.own.disputed[family] = seen, disputed
			changed, moved = true, moved || before.IsValid() && seen.Addr() != before.Addr()
			l.listOwnAddresses(now)
		}
	}
	return changed, moved
}

// majority returns where more than half of the friends that use an IP version see us, or else zero.
func (l *Locator) majority(ipv4 bool) (seen netip.AddrPort, witnesses int) {
	var room [MaxFriends]netip.AddrPort
	votes := room[:0]
	for _, f := range l.friends {
		if f.tunnel.Up() && f.seesUsAt.IsValid() && f.seesUsAt.Addr().Is4() == ipv4 {
			votes = append(votes, f.seesUsAt)
		}
	}
	for _, candidate := range votes {
		agreeing := 0
		for _, vote := range votes {
			if vote.Addr() == candidate.Addr() {
				agreeing++
			}
		}
		if 2*agreeing > len(votes) {
			return candidate, len(votes)
		}
	}
	return netip.AddrPort{}, len(votes)
}

func (l *Locator) listOwnAddresses(now time.Duration) {
	own := &l.own
	list := AppendNew(nil, own.mapped)
	for family, seen := range own.seen {
		overruled := seen.Addr().Is4() && own.mapped.IsValid() && own.mapped.Addr() != seen.Addr()
		if !own.disputed[family] && !overruled {
			list = AppendNew(list, seen)
			if seen.Addr().Is4() { // a port that is forwarded by hand need not be the one that we leave by
				list = AppendNew(list, netip.AddrPortFrom(seen.Addr(), own.port))
			}
		}
	}
	if !slices.Equal(list, own.list) {
		own.list = list
		for _, f := range l.friends {
			f.reportsLeft, f.noteAt = reportRepeats, now
		}
	}
}
