package edition

import (
	"bytes"
	"iter"
	"maps"
	"slices"
)

// AppendUpdate appends what turns an earlier snapshot of this holder into h, as far as it outlasts a restart.
// That is nothing if they are alike, and the whole holder if since is a zero Holder.
func (h *Holder) AppendUpdate(b []byte, since *Holder) []byte {
	d, records := h.edition.Since(since.edition.seen), h.appendRecords(nil)
	gone, sighted := h.sightingsSince(since)
	concealed := Difference{Seen: d.Seen, Changes: h.concealedSince(since)}
	var memos []string
	for _, key := range slices.Sorted(maps.Keys(mergedKeys(h.memos, since.memos))) {
		if h.memos[key] != since.memos[key] {
			memos = append(memos, key)
		}
	}
	advanced := slices.DeleteFunc(slices.Clone(d.Seen), func(s Stamp) bool { return d.Base.Covers(s) })
	if len(advanced)+len(concealed.Changes)+len(gone)+len(sighted)+len(memos) == 0 && bytes.Equal(records, since.appendRecords(nil)) {
		return b
	}
	b = append(d.appendChanges(concealed.appendChanges(appendVector(b, advanced))), records...)
	b = appendNumber(b, len(gone))
	for _, p := range gone {
		b = appendPath(b, p)
	}
	b = appendNumber(b, len(sighted))
	for _, s := range sighted {
		b = appendFlags(appendContent(appendPath(b, s.path), s.content, false), s.suspect, s.older)
	}
	b = appendNumber(b, len(memos))
	for _, key := range memos {
		b = appendText(appendText(b, key), h.memos[key])
	}
	return b
}

func mergedKeys(a, b map[string]string) map[string]string {
	all := map[string]string{}
	maps.Copy(all, a)
	maps.Copy(all, b)
	return all
}

// Update applies what AppendUpdate has written to the holder that it was written for. After an error, h is as before.
func (h *Holder) Update(data []byte) error {
	if len(data) == 0 {
		return nil
	}
	r := &reader{data: data}
	d := Difference{Seen: h.edition.seen.With(r.vector()...)}
	concealed := d
	concealed.readChanges(r)
	d.readChanges(r)
	records := r.records(d.Seen)
	gone := readList(r, 2, r.path)
	sighted := readList(r, 3, func() *sighting {
		s := &sighting{path: r.path()}
		s.content, _ = r.content(s.path)
		r.flags(&s.suspect, &s.older)
		return s
	})
	memos := readList(r, 2, func() [2]string { return [2]string{r.text(), r.text()} })
	if err := r.end(); err != nil {
		return err
	}

	h.edition.fork()
	h.concealed.fork()
	for _, c := range concealed.Changes {
		h.edition.remove(c.Path)
		h.concealed.put(&c)
	}
	for _, c := range d.Changes {
		h.edition.set(c.Path, c.Entries)
	}
	h.edition.seen, h.edition.latest = d.Seen, d.Latest
	h.unmatched.fork()
	for _, p := range gone {
		h.unmatched.remove(&sighting{path: p})
	}
	for _, s := range sighted {
		h.unmatched.put(s)
	}
	records.memos = h.memos
	h.records = records
	for _, memo := range memos {
		h.SetMemo(memo[0], memo[1])
	}
	return nil
}

func (h *Holder) sightingsSince(since *Holder) (gone []Path, sighted []*sighting) {
	if h.unmatched == since.unmatched {
		return nil, nil
	}
	for s := range missingFrom(h.unmatched, since.unmatched, func(a, b *sighting) bool { return true }) {
		gone = append(gone, s.path)
	}
	return gone, slices.Collect(missingFrom(since.unmatched, h.unmatched, func(a, b *sighting) bool { return *a == *b }))
}

// missingFrom goes through the sightings of all that have no like in some.
func missingFrom(some, all tree[*sighting], alike func(a, b *sighting) bool) iter.Seq[*sighting] {
	return func(yield func(*sighting) bool) {
		for s := range all.from(&sighting{}) {
			if other, found := some.get(s); (!found || !alike(s, other)) && !yield(s) {
				return
			}
		}
	}
}

// appendLag writes a vector by the runs in which it is behind seen, which are few.
func appendLag(b []byte, v, seen Vector) []byte {
	lag := slices.DeleteFunc(slices.Clone(seen), func(s Stamp) bool { return v.Covers(s) })
	b = appendNumber(b, len(lag))
	for _, s := range lag {
		b = appendStamp(b, Stamp{s.Run, v.count(s.Run)}, seen)
	}
	return b
}

func (r *reader) lag(seen Vector) Vector {
	v := slices.Clone(seen)
	for _, s := range readList(r, 2, func() Stamp { return r.stampFrom(seen, 0) }) {
		if at, found := slices.BinarySearchFunc(v, s, compareRuns); found {
			v[at] = s
		}
	}
	return slices.DeleteFunc(v, func(s Stamp) bool { return s.Count == 0 })
}

func appendID(b []byte, id SignpostID) []byte {
	return appendText(b, string(bytes.TrimRight(id[:], "\x00")))
}

func (r *reader) id() (id SignpostID) {
	text := r.text()
	r.need(copy(id[:], text) == len(text), "a signpost's name is too long")
	return id
}

func (h *Holder) appendRecords(b []byte) []byte {
	b = appendFlags(b, h.putBack, h.setBack, h.trusts, h.confirmed)
	b = appendID(appendID(appendID(b, h.mine), h.lacked), h.passed)
	if h.trusts {
		b = appendLag(b, h.trusted, h.edition.seen)
	}
	b = appendNumber(b, len(h.runsSince))
	for _, run := range h.runsSince {
		b = append(b, run[:]...)
	}
	b = appendNumber(b, len(h.followers))
	for _, name := range slices.Sorted(maps.Keys(h.followers)) {
		f := h.followers[name]
		b = appendLag(appendFlags(appendText(b, name), f.acked, f.unheard), f.has, h.edition.seen)
	}
	return b
}

func (r *reader) records(seen Vector) (all records) {
	r.flags(&all.putBack, &all.setBack, &all.trusts, &all.confirmed)
	all.mine, all.lacked, all.passed = r.id(), r.id(), r.id()
	if all.trusts {
		all.trusted = r.lag(seen)
	}
	all.runsSince = readList(r, len(Run{}), r.run)
	all.followers = map[string]follower{}
	for range r.number(uint64(len(r.data))) {
		name, f := r.text(), follower{}
		r.flags(&f.acked, &f.unheard)
		f.has = r.lag(seen)
		if r.err != nil {
			break
		}
		all.followers[name] = f
	}
	return all
}
