package edition

import "slices"

// A SignpostID tells a signpost from every other, such as by the hash of its record.
type SignpostID [32]byte

// A Signpost is the one record that the mesh keeps for a followed block. It says that there is an edition which
// covers it, and that any other is out of date. The zero Signpost says that the mesh has none.
type Signpost struct {
	Version uint64
	ID      SignpostID
	List    Sum // if not zero, a follower whose edition has this ListHash passes it
}

// A follower is what the first holder has stored about one.
type follower struct {
	has     Vector
	acked   bool // it may count on the last signpost that was prepared
	unheard bool // it has acknowledged nothing since a retirement
}

// See tells the holder which signpost the mesh has now. It is called before any reader is answered, and at each change.
func (h *Holder) See(s Signpost) {
	if s != h.mesh {
		h.mesh = s
		h.named = s.List != Sum{} && s.List == h.edition.ListHash()
	}
	if h.posted.ID != (SignpostID{}) && s.ID != h.posted.ID && s.Version >= h.posted.Version {
		h.posted = Signpost{}
		h.displaced++
	}
	h.noteRuns()
}

// review follows each change of the edition.
func (h *Holder) review() {
	// Hashing the list is costly, and a first holder loses little if it overlooks a return to the named one.
	if h.mesh.List != (Sum{}) && (h.first && h.named || !h.first && h.Behind()) {
		h.named = h.mesh.List == h.edition.ListHash()
	}
	if h.Behind() || h.caughtUp {
		h.noteRuns()
	} else {
		h.keepRuns() // it has yet to see the mesh, and may stop before it does
	}
}

// noteRuns keeps track of the runs in which a first holder has been behind.
func (h *Holder) noteRuns() {
	if !h.first {
		return
	}
	if !h.Behind() {
		h.caughtUp, h.runs = true, h.runs[len(h.runs)-1:]
		h.lacked, h.runsSince = SignpostID{}, nil
		return
	}
	if h.lacked != h.mesh.ID && !h.edition.covers(h.mesh.ID) {
		if h.lacked != (SignpostID{}) {
			h.runsSince = nil
		}
		h.lacked = h.mesh.ID
	}
	h.keepRuns()
}

func (h *Holder) keepRuns() {
	for _, run := range h.runs {
		if !slices.Contains(h.runsSince, run) && h.edition.hasNewFile(run) {
			h.runsSince = append(slices.Clip(h.runsSince), run)
		}
	}
}

func (e Edition) hasNewFile(run Run) bool {
	for _, p := range e.stampedAfter(Stamp{Run: run}) {
		if slices.ContainsFunc(e.At(p), func(e Entry) bool { return e.Stamp.Run == run && e.isNew() }) {
			return true
		}
	}
	return false
}

// Behind reports whether the mesh's signpost, or one that was posted over, stands for changes that this holder lacks.
// One that is Unconfirmed counts as behind too.
func (h *Holder) Behind() bool { return h.SurelyBehind() || h.Unconfirmed() }

// SurelyBehind is Behind, but for a holder that only may be.
func (h *Holder) SurelyBehind() bool { return h.setBack || len(h.lacking()) > 0 }

const unconfirmedMemo = "unconfirmed"

// Unconfirmed reports whether a first holder's directory is a copy, and it has yet to learn what its followers have had since.
// The signpost cannot tell, since none is posted while they keep up.
func (h *Holder) Unconfirmed() bool { return h.first && h.Memo(unconfirmedMemo) != "" }

// SetUnconfirmed begins or ends that.
func (h *Holder) SetUnconfirmed(is bool) {
	if is {
		h.SetMemo(unconfirmedMemo, "1")
		h.keepRuns()
	} else {
		h.SetMemo(unconfirmedMemo, "")
	}
}

func (h *Holder) lacking() (ids []SignpostID) {
	if !h.edition.covers(h.mesh.ID) {
		ids = append(ids, h.mesh.ID)
	}
	for p := range h.edition.Under(Path{Folder: awaited}) {
		var id SignpostID
		copy(id[:], p.Name)
		if !h.edition.covers(id) {
			ids = append(ids, id)
		}
	}
	return ids
}

func (e Edition) covers(id SignpostID) bool { return e.HasSignpost(id, e.seen) }

// HasSignpost reports whether the part of the edition that a vector covers has this signpost.
func (e Edition) HasSignpost(id SignpostID, within Vector) bool {
	return id == SignpostID{} || slices.ContainsFunc(e.At(id.path()), func(e Entry) bool { return within.Covers(e.Stamp) })
}

// HasSignpostsOf reports whether every signpost within one vector is within another too.
func (e Edition) HasSignpostsOf(of, within Vector) bool {
	for p := range e.Under(Path{Folder: signposts}) {
		var id SignpostID
		copy(id[:], p.Name)
		if e.HasSignpost(id, of) && !e.HasSignpost(id, within) {
			return false
		}
	}
	return true
}

func (id SignpostID) path() Path { return Path{signposts, string(id[:])} }

func (h *Holder) cover(id SignpostID) {
	h.change(func(d *draft) { d.stamp(id.path(), Entry{}) })
}

// Serving reports whether the holder may answer readers. A follower that was out of touch must first have looked for the others.
// A first holder that is not Serving should leave readers to a follower, but still has an Answer for some paths.
func (h *Holder) Serving() bool {
	switch {
	case h.first:
		return !h.Behind()
	case h.confirmed && h.passed == h.mesh.ID:
		return true
	case h.Behind():
		return h.named && !h.putBack
	}
	return h.vouched || h.Acknowledged()
}

// Acknowledged reports whether the first holder has stored that a follower covers the signpost.
func (h *Holder) Acknowledged() bool {
	return h.mayTrust() && h.edition.HasSignpost(h.mesh.ID, h.trusted)
}

// AllAcknowledged is Acknowledged for every signpost that the edition has, though the mesh may have yet to show the last.
func (h *Holder) AllAcknowledged() bool {
	return h.mayTrust() && h.edition.HasSignpostsOf(h.edition.Vector(), h.trusted)
}

// AwaitsTrust reports whether a follower serves only because the mesh has yet to show the last signpost that its edition has.
func (h *Holder) AwaitsTrust() bool { return !h.vouched && h.Acknowledged() && !h.AllAcknowledged() }

// Trusted returns the changes for which the first holder has stored a follower's acknowledgement, and whether it has any.
func (h *Holder) Trusted() (Vector, bool) { return h.trusted, h.mayTrust() }

func (h *Holder) mayTrust() bool { return h.trusts && !h.putBack }

// ServesUnacknowledged reports whether a follower serves only because another holder has vouched for it.
// The first holder may then take it to be Told of changes that it misses.
func (h *Holder) ServesUnacknowledged() bool { return h.vouched && !h.Behind() && !h.Acknowledged() }

// Answer returns what a reader may be told of a path, which is 404 if it is Absent. If it reports false, the answer is 503.
// A first holder that is behind answers only with new files that it has stamped since.
func (h *Holder) Answer(p Path) (Content, bool) {
	entries := h.edition.At(p)
	content, sure := entries.Sure()
	if sure && (h.Serving() || h.first && slices.ContainsFunc(entries, h.isSince)) {
		return content, true
	}
	return Content{Kind: Unknown}, false
}

func (h *Holder) isSince(e Entry) bool { return e.isNew() && slices.Contains(h.runsSince, e.Stamp.Run) }

// AnswersSome reports whether a first holder that is behind has stamped a new file since, and so may have an Answer.
func (h *Holder) AnswersSome() bool { return h.first && len(h.runsSince) > 0 && h.Behind() }

// Vouch records that a follower has merged all that a Serving holder has.
func (h *Holder) Vouch() { h.vouched = true }

// LoseTouch records that a follower has been cut off from the mesh, so that it may have missed changes.
func (h *Holder) LoseTouch() { h.vouched = false }

// Acknowledge records, on the first holder, that a follower has an edition with this vector on its disk.
// It still counts as lacking the changes beyond firm, since it may show what those have replaced.
// What the follower has must have been merged first. Once the record is on the disk too, the follower may Trust that vector.
func (h *Holder) Acknowledge(name string, has, firm Vector) {
	old := h.followers[name]
	f := follower{has: has.Within(firm), acked: old.acked || h.edition.HasSignpost(h.mine, has)}
	if f.acked != old.acked || old.unheard || !slices.Equal(f.has, old.has) {
		h.followers = with(h.followers, name, f)
	}
}

// Presume records that a follower may come to acknowledge the signpost, as if it had.
func (h *Holder) Presume(name string) {
	f := h.followers[name]
	f.acked = true
	h.followers = with(h.followers, name, f)
}

// Trust records, on a follower, that the first holder has stored its acknowledgement of this vector,
// and so will post a new signpost for any change that the follower misses.
func (h *Holder) Trust(acknowledged Vector) {
	h.trusts, h.trusted, h.putBack, h.confirmed = true, acknowledged, false, false
}

// Distrust records that a follower has another first holder from now on, which knows nothing of it.
func (h *Holder) Distrust() { h.trusts, h.trusted, h.vouched, h.confirmed = false, nil, false, false }

// Has returns the changes that a follower has acknowledged.
func (h *Holder) Has(follower string) Vector { return h.followers[follower].has }

// AllHave reports whether each of these followers has acknowledged the changes of a vector.
func (h *Holder) AllHave(followers []string, changes Vector) bool {
	return !slices.ContainsFunc(followers, func(name string) bool { return !h.followers[name].has.Covers(changes...) })
}

// Told reports whether each of these followers has the changes of a vector, or will find that it may not serve alone.
// The first holder asks with the changes that they have had time for, and posts a signpost if not.
func (h *Holder) Told(followers []string, changes Vector) bool {
	stands := h.mine != SignpostID{} && h.mesh.ID == h.mine && (h.mesh.List == Sum{} || h.named)
	return !slices.ContainsFunc(followers, func(name string) bool {
		f := h.followers[name]
		return !f.has.Covers(changes...) && (!stands || f.acked)
	})
}

// Displaced reports whether another router has twice posted over this one's signpost since it started.
// That is a running copy of its directory, and this one stops posting.
func (h *Holder) Displaced() bool { return h.displaced >= 2 }

// Prepare puts a new signpost of at least some version into the edition. sign makes its record and returns the ID. The caller then stores
// the edition, lets present followers merge it, and posts the record. A named one lets followers with the present list pass.
//
// A holder that is Displaced prepares none. Nor does one that is SurelyBehind, unless it AnswersSome. Its edition then
// goes on awaiting the signpost that it posts over.
func (h *Holder) Prepare(named bool, least uint64, sign func(version uint64, list Sum) SignpostID) (Signpost, bool) {
	if h.SurelyBehind() && !h.AnswersSome() || h.Displaced() {
		return Signpost{}, false
	}
	s := Signpost{Version: max(h.mesh.Version+1, h.posted.Version+1, least)}
	if (named || h.putBack) && !h.SurelyBehind() {
		s.List, h.putBack = h.edition.ListHash(), false
	}
	s.ID = sign(s.Version, s.List)
	if over := (Path{awaited, string(h.mesh.ID[:])}); !h.edition.covers(h.mesh.ID) {
		h.change(func(d *draft) { d.stamp(over, Entry{}) })
	}
	h.cover(s.ID)
	h.mine, h.posted = s.ID, s
	followers := make(map[string]follower, len(h.followers))
	for name, f := range h.followers {
		f.acked = false
		followers[name] = f
	}
	h.followers = followers
	return s, true
}
