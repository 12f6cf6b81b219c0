package check

import (
	"slices"
	"strings"
	"time"

	"lanternwick.org/wick/audit/record"
)

// A parcel is all that the record has on one file that was sent.
type parcel struct {
	record.Sending // the first
	told           map[record.Outcome]record.Sending
	waits          bool // in the outbox, at the end
	copies         int  // at its inbox, at the end
}

func (h *history) parcels() (all []*parcel, byID map[string]*parcel) {
	byID = map[string]*parcel{}
	for _, s := range h.Sendings { // those of one parcel are in order
		if byID[s.ID] == nil {
			byID[s.ID] = &parcel{Sending: s, told: map[record.Outcome]record.Sending{}}
			all = append(all, byID[s.ID])
		}
		byID[s.ID].told[s.Outcome], byID[s.ID].waits = s, s.Via == "outbox" && s.Outcome == record.Queued
	}
	for _, f := range h.Finds {
		if p := byID[f.Parcel]; p != nil && f.Place == record.Received && f.Router == p.Inbox {
			p.copies++
		}
	}
	return all, byID
}

// lostWithItsInbox reports whether a parcel may have gone straight to a folder that was later destroyed, so that no second router had it.
func (h *history) lostWithItsInbox(p *parcel, by record.Time) bool {
	return slices.ContainsFunc(h.faults[p.Inbox], func(f record.Fault) bool {
		return f.Kind == record.LostFolder && p.Begin < f.At && !h.always(p.Begin-slack, min(by, f.At)+slack, func(e epoch) bool { return e.down[p.Inbox] })
	})
}

func deliveredIsStoredOnce(h *history, v *Verdict) {
	all, byID := h.parcels()
	for _, p := range all {
		most := 1
		if p.Via == "send" && h.diskReplaced(p.Sender, p.Begin, p.told[""].Begin) { // it was sent again by a router that had forgotten it
			most++
		}
		if told, delivered := p.told[record.Delivered]; delivered && !h.lostWithItsInbox(p, told.End) {
			v.judge(1 <= p.copies && p.copies <= most, told.End, "router %d was told by %s that %s was delivered, and router %d has it %d times", p.Sender, told.Via, p.ID, p.Inbox, p.copies)
		} else if p.copies > most {
			v.breach(p.Begin, "router %d has %s %d times", p.Inbox, p.ID, p.copies)
		}
	}
	for _, f := range h.Finds {
		if p := byID[f.Parcel]; f.Place != record.Relayed && (p == nil || p.Inbox != f.Router || f.Body != record.Consume(p.Content())) {
			v.breach(f.At, "the %d bytes of %s at router %d are no file that was sent there", f.Bytes, f.File, f.Router)
		}
	}
}

func queuedIsKept(h *history, v *Verdict) {
	all, _ := h.parcels()
	for _, p := range all {
		if told, queued := p.told[record.Queued]; queued && !h.diskReplaced(p.Sender, p.Begin, never) && !h.lostWithItsInbox(p, never) {
			v.judge(p.waits || p.copies > 0, told.End, "%s has left router %d's outbox, and is not at router %d", p.ID, p.Sender, p.Inbox)
		}
	}
}

// fillLimit is how long a disk that has been filled from outside may go on showing a few free blocks.
const fillLimit = 6 * time.Second

// isFilling reports whether a fault is the start of a full disk, at the router that a sending says has no room.
func (h *history) isFilling(f record.Fault, s record.Sending) bool {
	blamed := f.Router == s.Inbox && strings.Contains(s.Error, "inbox is full") || f.Router == s.Sender && strings.Contains(s.Error, "no space left")
	return f.Kind == record.TightDisk && blamed && slices.ContainsFunc(h.faults[f.Router], func(full record.Fault) bool {
		return full.Kind == record.FullDisk && f.At <= full.At && full.At < f.At+fillLimit
	})
}

// inboxesTakeFiles leaves out routers that have had a full disk or lost the folder, since the record does not show when that was mended.
// A form may be broken off by another holder's loss, and is not sent again.
func inboxesTakeFiles(h *history, v *Verdict) {
	for _, s := range h.Sendings {
		toldFull := strings.Contains(s.Error, "is full") || strings.Contains(s.Error, "no space left")
		unfit := func(f record.Fault) bool {
			full := f.Kind == record.FullDisk || h.isFilling(f, s)
			if full && f.Detail == "the machine's" && toldFull {
				f.At -= time.Second + slack // the audit looks once a second for a disk that is filled from outside
			}
			return (full || f.Kind == record.LostFolder) && f.At < s.End
		}
		if s.Via == "send" && s.End != 0 && h.joined(s.Sender, s.Inbox, s.Begin, min(s.End, s.Begin+repairLimit)+slack) &&
			!slices.ContainsFunc(h.faults[s.Sender], unfit) && !slices.ContainsFunc(h.faults[s.Inbox], unfit) {
			v.judge(s.Outcome == record.Delivered && s.End <= s.Begin+repairLimit, s.Begin,
				"sending %s from router %d to %d ended after %.1f s: %s", s.ID, s.Sender, s.Inbox, (s.End - s.Begin).Seconds(), s.Error)
		}
	}
}

func relayedIsSealed(h *history, v *Verdict) {
	for _, f := range h.Finds {
		if f.Place == record.Relayed && (f.Bytes > 0 || f.Parcel != "") {
			v.judge(f.Parcel == "", f.At, "router %d can read %s in %s", f.Router, f.Parcel, f.File)
		}
	}
}
