package tunnel

import (
	"testing"
	"time"
)

// With seeds below told, the router has been told its uplink. With the others it measures it.
const told, draws = 12, 18

// pagesBesideDownloads has a router of 10 Mbit/s send endless downloads to five friends, and a page every 300 ms to a sixth,
// who has the given downlink, if any. It returns how long pages waited to leave, and the share of the uplink that arrived.
func pagesBesideDownloads(t *testing.T, seed uint64, downlink *line) (waits []time.Duration, used float64) {
	const friends, page, every, pages = 6, 64 << 10, 300 * ms, 100
	n := newNetwork(t, seed)
	hub := n.addRouter(line{mbit: 10, delay: 5 * ms, jitter: 2 * ms}, 10)
	if seed >= told {
		hub.config.UplinkKbit, hub.config.Measure = 0, true
		hub.restart()
	}
	for id := range PeerID(friends) {
		r := n.addRouter(line{mbit: 10, delay: time.Duration(5+id*5) * ms}, 10)
		r.dial(0, hub)
		hub.await(id, r)
		hub.friends[id].backlog = 1 << 30
	}
	readerID := PeerID(seed % friends)
	hub.friends[readerID].backlog, n.routers[1+readerID].downlink = 0, downlink
	if seed >= told { // a tunnel that has never been full starts above the uplink
		hub.friends[readerID].backlog = 1 << 30
	}
	n.run(10 * time.Second)
	hub.friends[readerID].backlog = 0
	for _, r := range n.routers {
		r.friends[0].received = 0
	}
	if downlink != nil {
		downlink.bytes = 0
	}
	reader, start := &hub.friends[readerID], n.now
	for asked := 0; n.now < start+pages*every; n.run(10 * ms) {
		if n.now >= start+time.Duration(asked)*every {
			asked, reader.urgent, reader.backlog = asked+1, reader.urgent+page, reader.backlog+page
			hub.Wake(readerID)
		}
		for (asked-len(waits)-1)*page >= reader.urgent {
			waits = append(waits, n.now-start-time.Duration(len(waits))*every)
		}
	}
	for len(waits) < pages { // these still wait
		waits = append(waits, n.now-start-time.Duration(len(waits))*every)
	}
	for _, r := range n.routers[1:] {
		used += float64(r.friends[0].received) * 8 / (pages * every).Seconds() / (hub.line.mbit * 1e6 * payloadShare)
	}
	return waits, used
}

func TestPagesPassOtherFriendsDownloadsOnASharedUplink(t *testing.T) {
	t.Parallel()
	for seed := range uint64(draws) {
		waits, used := pagesBesideDownloads(t, seed, nil)
		t.Logf("seed %d: median %v, 90%% %v; %.2f of the uplink", seed, quantile(waits, 0.5).Round(ms), quantile(waits, 0.9).Round(ms), used)
		if quantile(waits, 0.9) > time.Second || used < 0.85 {
			t.Errorf("seed %d: pages waited, or the line stood idle", seed)
		}
	}
}

func TestAFriendWhosePagesNeverLeaveTakesNothingFromOthers(t *testing.T) {
	t.Parallel()
	for seed := range uint64(draws) {
		downlink := &line{mbit: 0.5, queue: 100 * ms}
		_, used := pagesBesideDownloads(t, seed, downlink)
		offered := float64(downlink.bytes) * 8 / 30 / 1e6 / downlink.mbit
		t.Logf("seed %d: %.2f of the uplink; the slow line was sent %.2f times its rate", seed, used, offered)
		if used < 0.85 || offered > 1.2 {
			t.Errorf("seed %d: the uplink stood idle, or the slow line was flooded", seed)
		}
	}
}
