package daemon

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/internal/member/card"
	"lanternwick.org/wick/internal/member/home"
)

// While a friend is down its host names are looked up again, ever less often,
// but so that a name which works again is found within the 30 s that healing may take.
const (
	firstLookupGap = 2 * time.Second
	lastLookupGap  = 15 * time.Second
	lookupWait     = 10 * time.Second
)

type friend struct {
	home.Friend
	up          bool          // as last logged
	changedAt   time.Duration // of up
	backAt      time.Duration // from its last long absence
	dialled     []netip.AddrPort
	lookupError string
	leavesAt    time.Duration // if it lingers
	wentDown    signal
	forget      context.CancelFunc
}

// applyFriends runs under the lock.
func (d *Daemon) applyFriends(now time.Duration, state *home.State) {
	d.dropInvitations(now, state)
	for name, f := range d.friends {
		next := state.Friend(name)
		same := next != nil && !next.Paused && next.ID == f.ID && next.Key == f.Key
		if same && f.leavesAt == 0 && slices.Equal(next.Addresses, f.Addresses) || d.lingers(now, f, state) {
			continue
		}
		f.forget()
		delete(d.friends, name)
		if !same {
			d.node.RemoveFriend(now, f.ID)
			d.reach.RemoveFriend(f.ID)
		}
	}
	for _, stored := range state.Peers() {
		if d.friends[stored.Name] == nil {
			d.addFriend(now, stored)
		}
	}
	d.addInvitations(now, state)
	d.applyUnconfirmed(state)
}

func (d *Daemon) addFriend(now time.Duration, stored home.Friend) {
	ctx, forget := context.WithCancel(d.running)
	f := &friend{Friend: stored, wentDown: newSignal(), forget: forget}
	d.friends[f.Name], d.friendsChanged = f, now
	var fixed []netip.AddrPort
	var named []string
	for _, address := range f.Addresses {
		if parsed, err := netip.ParseAddrPort(address); err == nil {
			fixed = append(fixed, parsed)
		} else {
			named = append(named, address)
		}
	}
	d.dialAt(now, f, fixed)
	d.prepareFriend(stored)
	if len(named) > 0 || slices.ContainsFunc(fixed, mayNeedTranslation) {
		d.workers.Go(func() { d.followNames(ctx, f, fixed, named) })
	}
}

// followNames keeps a friend's addresses current. A tunnel that works needs no
// look-up. One that went down, also because this machine slept, gets one at once.
func (d *Daemon) followNames(ctx context.Context, f *friend, fixed []netip.AddrPort, named []string) {
	found := make([][]netip.AddrPort, len(named))
	last := fixed
	for gap := firstLookupGap; ; {
		lookupError := ""
		for i, address := range named {
			if addresses, err := d.lookUp(ctx, address); err == nil {
				found[i] = addresses
			} else { // what it last resolved to is still the best guess
				d.log.Debug("cannot look up a friend", "name", f.Name, "error", err)
				lookupError = cmp.Or(lookupError, err.Error())
			}
		}
		all := slices.Concat(fixed, slices.Concat(found...))
		all = append(all, d.translated(ctx, all)...)
		d.With(func(now time.Duration, _ *node.Node) {
			if ctx.Err() == nil && !slices.Equal(all, last) {
				d.dialAt(now, f, all)
			}
			f.lookupError, last = lookupError, all
		})
		for wait := gap; f.wentDown.pause(ctx, wait) && d.isUp(f); {
			wait, gap = never, firstLookupGap/2
		}
		if ctx.Err() != nil {
			return
		}
		gap = min(2*gap, lastLookupGap)
	}
}

func (d *Daemon) isUp(f *friend) bool {
	d.engine.Lock()
	defer d.engine.Unlock()
	return f.up
}

func (d *Daemon) lookUp(ctx context.Context, address string) ([]netip.AddrPort, error) {
	host, port, err := card.SplitAddress(address)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, lookupWait)
	defer cancel()
	ips, err := d.lookUpHost(ctx, "ip", host)
	addresses := make([]netip.AddrPort, len(ips))
	for i, ip := range ips {
		addresses[i] = netip.AddrPortFrom(ip.Unmap(), port)
	}
	slices.SortFunc(addresses, netip.AddrPort.Compare)
	return addresses, err
}

// A router stays on if it has gone for a wholeDay without a long absence.
const wholeDay = 24 * time.Hour

func (f *friend) isLongAway(now time.Duration) bool { return !f.up && now-f.changedAt >= time.Hour }

func (f *friend) staysOn(now time.Duration) bool {
	return now-f.backAt >= wholeDay && !f.isLongAway(now)
}

func (f *friend) setUp(now time.Duration, up bool) {
	if f.isLongAway(now) {
		f.backAt = now
	}
	f.up, f.changedAt = up, now
}

// noticeFriends logs the tunnels that came up or went down.
func (d *Daemon) noticeFriends() {
	changes := map[string]bool{}
	d.engine.Lock()
	for name, f := range d.friends {
		if up := d.node.Tunnels().Info(d.engine.Now(), f.ID).Up; up != f.up {
			changes[name], d.friendsChanged = up, d.engine.Now()
			f.setUp(d.friendsChanged, up)
			d.reach.wake.raise()
			if !up {
				f.wentDown.raise()
			}
		}
	}
	d.engine.Unlock()
	for name, up := range changes { // outside the lock: a log can block
		if up {
			d.log.Info("friend is up", "name", name)
		} else {
			d.log.Info("friend is down", "name", name)
		}
	}
}

var tunnelProblems = map[tunnel.Problem]control.Problem{
	tunnel.NoAddress:    control.NoAddress,
	tunnel.NoAnswer:     control.NoAnswer,
	tunnel.OneWay:       control.OneWay,
	tunnel.OtherNetwork: control.OtherNetwork,
	tunnel.OtherVersion: control.OtherVersion,
	tunnel.Flapping:     control.Flapping,
}

var carriers = map[tunnel.Carrier]control.Carrier{
	tunnel.SparePort: control.SparePort,
	tunnel.Dialled:   control.TCP,
	tunnel.Accepted:  control.TCP,
}

// routesWait is the time that a new friend has to open its door and send its routes.
const routesWait = 10 * time.Second

func (d *Daemon) friendStatus(now time.Duration, f *friend) control.Friend {
	info, waits := d.node.Tunnels().Info(now, f.ID), d.node.Waits(f.ID)
	if i := d.invitations[f.Name]; i != nil && !info.Heard { // an inviter of another release answers only the invitation
		introduction := d.node.Tunnels().Info(now, i.ID)
		info.Problem, info.PeerVersion = introduction.Problem, introduction.PeerVersion
	}
	status := control.Friend{
		Name:          f.Name,
		Up:            info.Up,
		Suspect:       info.Suspect,
		RTTMillis:     float64(info.RTT.Microseconds()) / 1e3,
		MinRTTMillis:  float64(info.MinRTT.Microseconds()) / 1e3,
		Rate:          info.Rate,
		SentBytes:     info.SentBytes,
		ReceivedBytes: info.ReceivedBytes,
		SentPackets:   info.SentPackets,
		LostPackets:   info.LostPackets,
		Outages:       d.node.Outages(f.ID),
		Queue:         control.Queue{Requests: control.Wait(waits.Requests), Pages: control.Wait(waits.Pages), Downloads: control.Wait(waits.Downloads)},
		LookupError:   f.lookupError,
		Problem:       tunnelProblems[info.Problem],
		PeerVersion:   info.PeerVersion,
		Heard:         info.Heard,
		SinceSeconds:  int64((now - info.Since) / time.Second),
		StaysOn:       f.staysOn(now),
		InCommon:      info.InCommon,
		Duplicate:     info.Duplicate,
		Copied:        info.Copied,
		Carrier:       carriers[info.Carrier],
		Routeless:     info.Up && now-info.Since > routesWait && d.node.Routeless(f.ID),
		Drops:         d.node.Drops(f.ID),
		DeadEnd:       d.node.DeadEnd(f.ID),
		Apart:         info.Up && d.node.Apart(f.ID),
	}
	if info.Address.IsValid() {
		status.Address = info.Address.String()
	}
	return status
}
