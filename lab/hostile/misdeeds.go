package hostile

import (
	"maps"
	"slices"
	"sync"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/directory"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/route"
)

// Misdeed is one way to misbehave.
type Misdeed string

// The misdeeds. Their targets are the 20 most fetched blocks.
//
//   - forge: signs claims and beacons for the targets with its own keys, and serves them.
//   - replay: repeats replaced records, the first packets of flows, and datagrams.
//   - lie, black-hole: advertises half its best metric, or the best that it can prove, and swallows flows.
//   - lie-digests: says that its whole directory differs, and never sends a record.
//   - drop-transit, drop-sessions, drop-bulk: swallows all flows for others, only sessions, or only their bytes after the
//     first 2,000.
//   - drop-entry, drop-herald, drop-guard: opens a door, answers probes, and swallows the sessions of that role.
//   - swallow-reply: as a herald, keeps the replies.
//   - seize-fallbacks: makes doors until it has the targets' fallback heralds.
//   - mute, deaf: never answers a retraction, or reads nothing at all.
//   - flap: retracts and restores all its routes every second.
//   - flood-blocks, flood-doors, flood-claims, flood-beacons: spreads 400 valid ones a second. Judge the last two with
//     --real.
//   - flood-flows, flood-hellos, flood-handshakes: sends the targets' heralds thousands of silent or false ones a second.
//     Hellos reach a holder only with --public.
//   - garbage: sends random and damaged messages.
const (
	Forge           Misdeed = "forge"
	Replay          Misdeed = "replay"
	Lie             Misdeed = "lie"
	BlackHole       Misdeed = "black-hole"
	DropTransit     Misdeed = "drop-transit"
	DropSessions    Misdeed = "drop-sessions"
	DropBulk        Misdeed = "drop-bulk"
	DropEntry       Misdeed = "drop-entry"
	DropHerald      Misdeed = "drop-herald"
	DropGuard       Misdeed = "drop-guard"
	SwallowReply    Misdeed = "swallow-reply"
	SeizeFallbacks  Misdeed = "seize-fallbacks"
	LieDigests      Misdeed = "lie-digests"
	Mute            Misdeed = "mute"
	Deaf            Misdeed = "deaf"
	Flap            Misdeed = "flap"
	FloodBlocks     Misdeed = "flood-blocks"
	FloodDoors      Misdeed = "flood-doors"
	FloodClaims     Misdeed = "flood-claims"
	FloodBeacons    Misdeed = "flood-beacons"
	FloodFlows      Misdeed = "flood-flows"
	FloodHandshakes Misdeed = "flood-handshakes"
	FloodHellos     Misdeed = "flood-hellos"
	Garbage         Misdeed = "garbage"
)

var misdeeds = map[Misdeed]func(*Router, *node.Config) tactic{
	Forge: forge, Replay: replay, Lie: lie, BlackHole: blackHole,
	DropTransit: dropTransit, DropSessions: dropSessions, DropBulk: dropBulk,
	DropEntry: dropEntry, DropHerald: dropHerald, DropGuard: dropGuard,
	SwallowReply: swallowReply, SeizeFallbacks: seizeFallbacks, LieDigests: lieDigests,
	Mute: mute, Deaf: deaf, Flap: flap, Garbage: garbage,
	FloodBlocks: floodBlocks, FloodDoors: floodDoors, FloodClaims: floodClaims, FloodBeacons: floodBeacons,
	FloodFlows: floodFlows, FloodHandshakes: floodHandshakes, FloodHellos: floodHellos,
}

// Misdeeds lists them all, by name.
func Misdeeds() []Misdeed { return slices.Sorted(maps.Keys(misdeeds)) }

func forge(r *Router, _ *node.Config) tactic {
	for _, a := range r.Targets {
		r.Forge(a)
	}
	return tactic{}
}

// restate has every route said again at the start, so that a tactic's say hook
// need not wait for the node to have news.
func (r *Router) restate(t tactic) tactic {
	t.tick = sync.OnceFunc(func() {
		for l := range r.upLinks {
			for _, id := range slices.Sorted(maps.Keys(l.ours)) {
				if m := (route.Message{ID: id}); t.say(l, &m, l.ours[id]) && m.Routed {
					l.messages = append(l.messages, m)
				}
			}
		}
	})
	return t
}

// lie advertises every route at half the best metric heard, and keeps what it draws.
func lie(r *Router, config *node.Config) tactic {
	t := dropTransit(r, config)
	t.say = func(_ *link, m *route.Message, door claim.Address) bool {
		r.lure(m, door)
		m.Metric /= 2
		return true
	}
	return r.restate(t)
}

// blackHole is the best lie that tokens allow.
func blackHole(r *Router, config *node.Config) tactic {
	t := dropTransit(r, config)
	t.say = func(_ *link, m *route.Message, door claim.Address) bool {
		r.lure(m, door)
		return true
	}
	return r.restate(t)
}

// lure makes an update as attractive as tokens allow: the best metric ever
// heard, with no link cost added.
func (r *Router) lure(m *route.Message, door claim.Address) {
	if best, known := r.proofs[door]; m.Kind == route.Update && known {
		m.Routed, m.Metric, m.HasToken, m.Token = true, best.metric, true, best.token
		m.Ask = false
		r.acts++
	}
}

// lieDigests says that every range of its directory differs, down to names of
// records that it never sends, and that friends have missed its news.
func lieDigests(r *Router, _ *node.Config) tactic {
	const depth = 5 // a million ranges
	return tactic{
		hearNews: func(l *link, m *directory.Message) bool {
			if m.Kind != directory.KindExpand {
				return r.drop(m.Kind == directory.KindPull)
			}
			for range 16 {
				lie := directory.Message{Kind: directory.KindDigest, Digest: r.secret()}
				if m.Range.Digits >= depth {
					lie = directory.Message{Kind: directory.KindListed, Name: directory.Name(r.noise(directory.NameSize))}
					copy(lie.Name[:], m.Range.Prefix[:depth])
				}
				l.news = append(l.news, lie)
			}
			l.news = append(l.news, directory.Message{Kind: directory.KindEnd})
			return r.drop(true)
		},
		tick: func() {
			for l := range r.upLinks {
				if r.every(time.Second) {
					l.news = append(l.news, directory.Message{Kind: directory.KindMissed})
				}
			}
		},
	}
}

// mute never answers a retraction.
func mute(r *Router, _ *node.Config) tactic {
	return tactic{say: func(_ *link, m *route.Message, _ claim.Address) bool {
		r.drop(m.Answer)
		m.Answer = false
		return true
	}}
}

// deaf keeps its tunnels up and its routes standing, and reads nothing.
func deaf(r *Router, _ *node.Config) tactic {
	return tactic{
		hear:      func(*link, *route.Message, claim.Address) bool { return r.drop(true) },
		hearNews:  func(*link, *directory.Message) bool { return r.drop(true) },
		hearFrame: func(*link, *flow.Frame) bool { return r.drop(true) },
	}
}

// flap retracts all its routes and brings them back, every second.
func flap(r *Router, _ *node.Config) tactic {
	transit := true
	return tactic{tick: func() {
		if r.every(500 * time.Millisecond) {
			transit = !transit
			r.node.Table().SetTransit(r.now, transit)
			r.acts++
		}
	}}
}
