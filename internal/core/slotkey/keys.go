package slotkey

import (
	"slices"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
)

// Keys are the slot keys that one holder has under one claim.
type Keys struct {
	v         *Vault
	holder    holderName
	published []claim.Term
	discards  bool
}

// Hold returns the keys under a serving key, of which there may be none yet.
func (v *Vault) Hold(serving claim.ServingKey) *Keys {
	k := &Keys{v: v, holder: nameOf(serving)}
	v.held[k.holder] = k
	return k
}

// Release erases the keys.
func (k *Keys) Release() {
	delete(k.v.held, k.holder)
	k.dropAll()
}

func (k *Keys) dropAll() {
	for _, t := range k.v.terms {
		if t.Holder == k.holder {
			t.drop()
		}
	}
	k.v.Loop.Wake(&k.v.task)
}

// Discard says whether the block has opted out. It then has no keys, and its beacons look like any other's.
func (k *Keys) Discard(discards bool) {
	if k.discards = discards; discards {
		k.dropAll()
	}
}

func (k *Keys) keeps() bool { return !k.discards && !k.v.shut() }

// Publish says which masters the block's beacon has. The keys of others linger for a while.
func (k *Keys) Publish(masters claim.Masters) {
	k.published = masters.Terms()
	k.v.Loop.Wake(&k.v.task)
}

func (k *Keys) wants(t *term) bool {
	return !k.discards && (k.published == nil || slices.ContainsFunc(k.published, func(p claim.Term) bool { return p.Master == t.Master }))
}

// Draw returns the masters for a new beacon. All are new, so that a beacon never shows whether its signer had lost its keys.
func (k *Keys) Draw() claim.Masters {
	return k.v.draw(func(t claim.Term, secret *Secret) {
		if k.keeps() {
			k.adopt(t, max(t.Start, k.v.present()), secret)
		}
	})
}

// Throwaway returns masters for a block that is never served.
func (v *Vault) Throwaway() claim.Masters { return v.draw(func(claim.Term, *Secret) {}) }

func (v *Vault) draw(take func(claim.Term, *Secret)) claim.Masters {
	var secrets [claim.Terms]Secret
	var public [claim.Terms]claim.Master
	for i := range secrets {
		_, _ = v.Source.Read(secrets[i][:])
		public[i] = v.Scheme.Master(&secrets[i])
	}
	masters := claim.NewMasters(claim.DayOf(v.Clock.Unix()), public)
	for i, t := range masters.Terms() {
		take(t, &secrets[i])
	}
	clear(secrets[:])
	return masters
}

func (k *Keys) termOf(published claim.Term, first claim.Slot) *term {
	t := k.v.find(k.holder, &published.Master)
	if t == nil {
		t = &term{label: label{k.holder, published.Master, first, published.End}}
		k.v.terms = append(k.v.terms, t)
		k.v.Loop.Wake(&k.v.task)
	}
	return t
}

func (k *Keys) adopt(published claim.Term, first claim.Slot, secret *Secret) {
	t := k.termOf(published, first)
	t.First, t.opened, t.unsaved = first, false, true
	k.v.takeSecret(t, secret)
}

// An ID tells a block's masters apart.
type ID [4]byte

// IDOf returns a master's.
func IDOf(m *claim.Master) ID { return ID(m[len(m)-len(ID{}):]) }

// Key returns a copy of a slot's key, which its caller must wipe, or nil.
func (k *Keys) Key(master ID, s claim.Slot) []byte {
	v, size := k.v, k.v.Scheme.KeySize()
	for _, t := range v.terms {
		if t.Holder == k.holder && IDOf(&t.Master) == master && s >= max(t.from, v.present()) && s < t.until(size) {
			return slices.Clone(t.keys[int(s-t.from)*size:][:size])
		}
	}
	return nil
}

// A Need says what a holder lacks of the keys of its block's beacon.
type Need struct {
	// Some says that it lacks any, and Present that it has none for the present slot.
	Some, Present bool
	// Locked says that its disk has those, under a lock that it has not got back. Nothing that others can see may follow from that.
	Locked bool
	// Last says that it has never had those of the last term, or could not derive them in time.
	Last bool
}

// Need is zero for a holder that keeps no keys.
func (k *Keys) Need() (n Need) {
	v, present := k.v, k.v.present()
	if !k.keeps() || !v.listed {
		return n
	}
	for i, p := range k.published {
		t := v.find(k.holder, &p.Master)
		if present >= p.End || t != nil && (t.secret != Secret{} || v.complete(t)) {
			continue
		}
		locked := t != nil && t.stored && !t.opened
		n.Some, n.Locked, n.Last = true, n.Locked || locked, !locked && i == len(k.published)-1
		n.Present = n.Present || p.Has(present) && (t == nil || t.until(v.Scheme.KeySize()) <= present)
	}
	return n
}

// lent is how many slots' keys a Gift has, of a term whose secret is gone.
const lent = claim.DaySlots / 4

// gift is the start of what one holder gives another. Keys follow it.
type gift struct {
	Secrets [claim.Terms]struct {
		First  claim.Slot
		Secret Secret // zeros if it is gone
	}
	Of   ID // the master of the keys
	From claim.Slot
}

// Give appends what another holder can use, unless this one lacks keys itself. None of it opens a past slot.
func (k *Keys) Give(to []byte) (_ []byte, ok bool) {
	v := k.v
	if !k.keeps() || !v.listed || k.published == nil || k.Need().Some {
		return to, false
	}
	var g gift
	var keys secrets
	present := v.present()
	for i, p := range k.published {
		switch t := v.find(k.holder, &p.Master); {
		case t == nil:
		case t.secret != Secret{} && present <= t.First:
			g.Secrets[i].First, g.Secrets[i].Secret = t.First, t.secret
		case p.Has(present):
			v.age(t, present)
			keys = t.upTo(present+lent, v.Scheme.KeySize())
			g.Of, g.From = IDOf(&p.Master), keys.from
		}
	}
	to = append(fixed.Append(to, &g), keys.keys...)
	keys.wipe()
	return to, true
}

// Take uses what another holder has given, and wipes it.
func (k *Keys) Take(given []byte) {
	defer clear(given)
	v, g := k.v, new(gift)
	keys, ok := fixed.Cut(given, g)
	if !ok || !k.keeps() || !v.listed {
		return
	}
	size, present := v.Scheme.KeySize(), v.present()
	for i, p := range k.published {
		t, s := v.find(k.holder, &p.Master), &g.Secrets[i]
		switch {
		case t != nil && (t.secret != Secret{} || v.complete(t)):
		case s.Secret != Secret{}:
			if present <= s.First+1 && s.First+1 >= p.Start && s.First < p.End && v.Scheme.Master(&s.Secret) == p.Master {
				k.adopt(p, s.First, &s.Secret)
			}
		case g.Of == IDOf(&p.Master) && p.Has(g.From) && len(keys) >= size:
			if t = k.termOf(p, g.From); !t.unsaved && g.From+claim.Slot(len(keys)/size) > t.until(size) {
				v.takeKeys(t, &secrets{from: g.From, keys: slices.Clone(keys[:len(keys)/size*size])})
			}
		}
	}
	*g = gift{}
}
