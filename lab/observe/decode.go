package observe

import (
	"encoding/binary"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/directory"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/leg"
	"lanternwick.org/wick/internal/core/route"
)

// link is what it takes to read one tunnel's payloads.
type link struct {
	friend int32
	doors  map[uint32]int32     // indexes of names, by the friend's ID
	flows  map[flow.Label]*Flow // by our label
	unsent map[flow.Label]Duty  // about flows that have not begun
}

func (r *Recorder) readRouting(at time.Duration, l *link, batch []byte) {
	decoder := route.Decoder{Rest: batch}
	var m route.Message
	for place := uint16(0); len(decoder.Rest) > 0; place++ {
		before := len(decoder.Rest)
		if decoder.Next(&m) != nil || m.Kind != route.Update {
			continue
		}
		if m.Record != nil {
			l.doors[m.ID] = r.index(nameKey{address: m.Record.Claim.Address(r.network), door: true}, nil)
		} else if m.Named {
			l.doors[m.ID] = r.index(nameKey{address: m.Name.Address, door: true}, nil)
		}
		if name, bound := l.doors[m.ID]; bound {
			r.part.Updates = append(r.part.Updates, Update{
				At: at, Friend: l.friend, Name: name, Metric: m.Metric, Size: uint16(before - len(decoder.Rest)), Place: place,
				Form: formOf(m.Routed, m.Named, m.Record != nil, m.HasToken, false, false, m.Ask, m.Answer),
			})
		}
	}
}

func (r *Recorder) readDirectory(at time.Duration, l *link, batch []byte) {
	var m directory.Message
	for place := uint16(0); len(batch) > 0; place++ {
		rest, err := m.Cut(batch)
		if err != nil {
			return
		}
		name, size := m.Name, len(batch)-len(rest)
		if batch = rest; m.Record != nil {
			name = directory.NameOf(r.network, m.Record)
		}
		block, asked := name.Block(), m.Kind == directory.KindListed || m.Kind == directory.KindAnswer
		if block == (claim.Address{}) || r.Follow != nil && !r.Follow(block) {
			continue
		}
		index := r.index(nameKey{address: block, edition: editionOf(&name)}, m.Record)
		r.part.Updates = append(r.part.Updates, Update{
			At: at, Friend: l.friend, Name: index, Size: uint16(size), Place: place,
			Form: formOf(false, true, m.Record != nil, false, m.Stored || name.Stored(), false, false, asked),
		})
	}
}

// NameOf returns the name of a block's record.
func NameOf(network claim.Network, r *claim.Record) Name {
	name := directory.NameOf(network, r)
	return Name{Address: name.Block(), Edition: editionOf(&name), Heralds: r.Beacon.Heralds(), Open: leg.OpenName(&r.Claim)}
}

func editionOf(name *directory.Name) Edition {
	const hash = len(claim.Hash{})
	ofClaim := name[claim.AddressSize:]
	ofBeacon := ofClaim[8+hash:]
	return Edition{
		Version: binary.BigEndian.Uint64(ofClaim), ClaimHash: binary.BigEndian.Uint64(ofClaim[8:]),
		Sequence: binary.BigEndian.Uint32(ofBeacon), BeaconHash: binary.BigEndian.Uint32(ofBeacon[4:]),
	}
}

type nameKey struct {
	address claim.Address
	door    bool
	edition Edition
}

type nameEntry struct {
	index   int32
	heralds bool // they are logged
}

// index returns the place of a name in the log. A name is logged once more when its record first comes.
func (r *Recorder) index(key nameKey, record *claim.Record) int32 {
	entry, known := r.names[key]
	if !known || record != nil && !entry.heralds {
		name := Name{Address: key.address, Door: key.door, Edition: key.edition}
		if record != nil {
			name = NameOf(r.network, record)
		}
		entry = nameEntry{r.named, record != nil}
		r.names[key], r.part.Names = entry, append(r.part.Names, name)
		r.named++
	}
	return entry.index
}

// formOf takes the bits of a Form, lowest first.
func formOf(bits ...bool) (form Form) {
	for bit, set := range bits {
		if set {
			form |= 1 << bit
		}
	}
	return form
}

func (r *Recorder) readFrames(at time.Duration, l *link, frames []byte, fromFriend bool) {
	var frame flow.Frame
	for len(frames) > 0 {
		var err error
		if frames, err = frame.Parse(frames); err != nil {
			return
		}
		if fromFriend {
			frame.Label, frame.Parent = frame.Label^1, frame.Parent^1
		}
		switch frame.Kind {
		case flow.KindOpen:
			r.startFlow(l, frame.Label, &Flow{Parent: NoParent, Inbound: fromFriend, Address: frame.Address, Start: at})
		case flow.KindBranch:
			if parent := l.flows[frame.Parent]; parent != nil {
				r.startFlow(l, frame.Label, &Flow{Parent: parent.ID, Inbound: fromFriend, Address: parent.Address, Start: at})
			}
		case flow.KindData:
			if f := l.flows[frame.Label]; f != nil && f.count(at, len(frame.Data), fromFriend == f.Inbound) {
				r.changed[f.ID] = f
			}
		case flow.KindClose:
			r.endFlow(at, l, frame.Label)
		case flow.KindCredit:
		}
	}
}

func (r *Recorder) startFlow(l *link, label flow.Label, f *Flow) {
	if l.flows == nil {
		l.flows = map[flow.Label]*Flow{}
	}
	f.ID, f.Friend = r.flows, l.friend
	r.flows++
	l.flows[label], r.changed[f.ID] = f, f
	if d, waits := l.unsent[label]; waits {
		r.addDuty(d, f)
		delete(l.unsent, label)
	}
}

func (r *Recorder) endFlow(at time.Duration, l *link, label flow.Label) {
	if f := l.flows[label]; f != nil {
		f.Lasted = max(at-f.Start, 1)
		r.changed[f.ID] = f
		delete(l.flows, label)
	}
}

// count adds bytes, and reports whether they set one of the flow's times.
func (f *Flow) count(at time.Duration, bytes int, onward bool) (timed bool) {
	if onward {
		f.Onward += int64(bytes)
	} else {
		f.Back += int64(bytes)
	}
	switch {
	case !onward && f.Reply == 0:
		f.Reply = max(at-f.Start, 1)
	case onward && f.Reply != 0 && f.Turn == 0:
		f.Turn = max(at-f.Start-f.Reply, 1)
	default:
		return false
	}
	return true
}
