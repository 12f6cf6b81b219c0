package observe

import (
	"time"

	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/route"
)

// link is what it takes to read one tunnel's payloads.
type link struct {
	friend int32
	names  map[uint32]int32     // by the friend's ID; only followed blocks
	flows  map[flow.Label]*Flow // by our label
}

func (r *Recorder) follows(name *route.Name) bool {
	return name.Door || r.Follow == nil || r.Follow(name.Address)
}

func (r *Recorder) readMessages(at time.Duration, l *link, batch []byte) {
	decoder := route.Decoder{Network: r.network, Rest: batch}
	var m route.Message
	for place := uint16(0); len(decoder.Rest) > 0; place++ {
		before := len(decoder.Rest)
		if decoder.Next(&m) != nil || m.Kind != route.Update {
			continue
		}
		if m.Named {
			r.bind(l, m.ID, &m.Name)
		}
		if name, followed := l.names[m.ID]; followed {
			r.part.Updates = append(r.part.Updates, Update{
				At: at, Friend: l.friend, Name: name, Metric: m.Metric, Form: formOf(&m),
				Size: uint16(before - len(decoder.Rest)), Place: place,
			})
		}
	}
}

func (r *Recorder) bind(l *link, id uint32, name *route.Name) {
	if !r.follows(name) {
		delete(l.names, id)
		return
	}
	index, known := r.names[*name]
	if !known {
		index = int32(len(r.names))
		r.names[*name], r.part.Names = index, append(r.part.Names, *name)
	}
	if name.Door {
		r.doors[name.Address] = true
	}
	if l.names == nil {
		l.names = map[uint32]int32{}
	}
	l.names[id] = index
}

func formOf(m *route.Message) (form Form) {
	for bit, set := range [...]bool{m.Routed, m.Named, m.Record != nil, m.HasToken, m.Saved, m.Repairing, m.Ask, m.Answer, m.Waiting} {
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
			if r.follows(&route.Name{Address: frame.Address, Door: r.doors[frame.Address]}) {
				r.startFlow(l, frame.Label, &Flow{Parent: NoParent, Inbound: fromFriend, Address: frame.Address, Start: at})
			}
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
