package depot

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/sched"
	"lanternwick.org/wick/internal/harness/virtual"
)

// rig is a guard.
type rig struct {
	loop  sched.Loop
	flows *flow.Switch
	disk  *faultyDisk
	store *Store
}

type faultyDisk struct {
	Memory
	full, hangs bool
	held        []func()
}

func (d *faultyDisk) Write(number uint64, data []byte, done func(bool)) {
	if d.full {
		done(false)
		return
	}
	d.Memory.Write(number, data, done)
}

func (d *faultyDisk) Read(number uint64, done func([]byte)) {
	if d.held = append(d.held, func() { d.Memory.Read(number, done) }); !d.hangs {
		d.release()
	}
}

func (d *faultyDisk) release() {
	for _, read := range d.held {
		read()
	}
	d.held = nil
}

func (d *faultyDisk) bytes() (n int) {
	for _, data := range d.Memory {
		n += len(data)
	}
	return n
}

func newRig() *rig {
	r := &rig{disk: &faultyDisk{Memory: Memory{}}}
	r.flows, r.store = flow.New(flow.Config{Loop: &r.loop}), NewStore(&r.loop, r.disk, [32]byte{7})
	return r
}

func (r *rig) run(d time.Duration) { virtual.Pass(&r.loop, d) }

// holder has a Stock, and is its Leg.
type holder struct {
	*Stock
	rig       *rig
	guest     byte
	documents [][]byte
	puts      int
	heralds   Heralds
}

func (h *holder) Keep(header []byte) *flow.End {
	var r request
	if fixed.Cut(header, &r); r.Length > 0 {
		h.puts++
	}
	near, far := h.rig.flows.Pipe()
	h.rig.store.Serve([16]byte{h.guest}, h.heralds, far, header)
	return near
}

func (*holder) Bundle() *flow.Bundle { return nil }

func (r *rig) holder(guest, name byte, documents ...[]byte) *holder {
	h := &holder{rig: r, guest: guest, documents: documents}
	h.stock(name)
	return h
}

func (h *holder) stock(name byte) {
	r, guest := h.rig, h.guest
	h.Stock = NewStock(Config{
		Loop: &r.loop, Name: [32]byte{guest, name}, Keys: [32]byte{guest, name}, Guard: func() (claim.Address, Leg) { return claim.Address{1}, h },
		Source: SourceOf(func() int { return len(h.documents) }, func(i int) (int, io.Reader) { return len(h.documents[i]), bytes.NewReader(h.documents[i]) }),
	})
	r.run(time.Second)
}

func noise(seed byte, n int) []byte {
	data := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func (h *holder) keeps(document []byte) bool {
	for p := range Pieces(len(document), bytes.NewReader(document)) {
		if _, _, found := h.Find(*p); !found {
			return false
		}
	}
	return true
}

// visit is a flow through the guard.
type visit struct{ holder, reader *flow.End }

func (r *rig) visit() visit {
	holder, from := r.flows.Pipe()
	to, reader := r.flows.Pipe()
	expand(r.store, from, to)
	return visit{holder, reader}
}

func expand(s *Store, from, to *flow.End) *Expander {
	task := &sched.Task{}
	x := s.Expander(task)
	task.Run = func() { x.Pass(from, to, make([]byte, flow.MaxRecord)) }
	from.Watch(task)
	to.Watch(task)
	return x
}

// order returns the records that come for a document of one piece.
func (h *holder) order(document []byte, mask byte, filler uint32) (n Notice, records [][]byte, closed bool) {
	n, o, _ := h.Find(Piece{len(document), 0, document})
	n.Mask, o.Mask, n.Filler, o.Filler = key{mask}, key{mask}, filler, filler
	v := h.rig.visit()
	o.Send(v.holder)
	h.rig.run(mostReadTime + time.Millisecond)
	for record, ok := v.reader.ReadRecord(); ok; record, ok = v.reader.ReadRecord() {
		records = append(records, slices.Clone(record))
	}
	return n, records, v.holder.Closed()
}

func open(n Notice, records [][]byte) (got []byte, whole bool) {
	o := NewOpener(&n)
	for _, record := range records {
		if o.Done() {
			return got, false
		}
		plain, ok := o.Open(slices.Clone(record))
		if !ok {
			return got, false
		}
		got = append(got, plain[1:]...)
	}
	return got, o.Done()
}

func TestAGuardCanWithholdAPieceButNotAlterIt(t *testing.T) {
	page, other := noise(1, 10<<10), noise(2, 10<<10)
	h := newRig().holder(1, 1, page, other)
	n, records, _ := h.order(page, 1, 5000)
	if got, whole := open(n, records); !whole || !bytes.Equal(got, page) || len(slices.Concat(records...))+2*len(records) != OnFlow(len(page))+5000 {
		t.Fatal("the piece has not come through, or has another length")
	}
	_, others, _ := h.order(other, 1, 5000)
	forgeries := [][][]byte{others, records[1:], records[:len(records)-1]}
	for i, record := range records {
		for _, at := range []int{0, hashSize, len(record) - 1} {
			changed := slices.Clone(record)
			changed[at] ^= 1
			forgeries = append(forgeries, slices.Replace(slices.Clone(records), i, i+1, changed))
		}
		forgeries = append(forgeries, slices.Replace(slices.Clone(records), i, i+1, record[:len(record)-1]), slices.Insert(slices.Clone(records), i, nil))
	}
	for i, forged := range forgeries {
		if got, whole := open(n, forged); whole || !bytes.HasPrefix(page, got) {
			t.Errorf("forgery %d has passed", i)
		}
	}
}

func TestNoPassageIsTheSameInTwoAnswersOrOnTheDisk(t *testing.T) {
	r, page := newRig(), make([]byte, 10<<10)
	h := r.holder(1, 1, page)
	n, first, _ := h.order(page, 1, 5000)
	_, second, _ := h.order(page, 2, 5000)
	sealed, _ := seal(n.Key, page) // as any reader can
	seen := map[string]bool{}
	for _, text := range [][]byte{page[:16], sealed, r.disk.Memory[1], slices.Concat(first...), slices.Concat(second...)} {
		for at := 0; at+16 <= len(text); at++ {
			if passage := string(text[at:][:16]); seen[passage] && !bytes.Equal(text, sealed) {
				t.Fatalf("%x comes twice", passage)
			} else {
				seen[passage] = true
			}
		}
	}
}

func TestAChangedOrWithdrawnDocumentLeavesTheDepot(t *testing.T) {
	r, stays, old, edited := newRig(), noise(1, 100<<10), noise(2, 100<<10), noise(3, 100<<10)
	r.store.SetRoom(210 << 10) // so the new one must wait for the old one's place
	h := r.holder(1, 1, stays, old)
	before := r.disk.bytes()
	h.documents = [][]byte{stays, edited}
	h.Renew()
	r.run(time.Second)
	if !h.keeps(stays) || !h.keeps(edited) || h.keeps(old) || r.disk.bytes() != before || h.puts != 6 {
		t.Errorf("the disk has %d bytes in place of %d, after %d puts", r.disk.bytes(), before, h.puts)
	}
	h.Close()
	if r.run(time.Second); r.disk.bytes()+r.store.Bytes()+len(r.store.pieces) > 0 {
		t.Errorf("%d bytes are left", r.disk.bytes())
	}
}

func TestGuestsHaveEqualSharesAndKeepTheirFirstDocuments(t *testing.T) {
	const room = 1 << 20
	r := newRig()
	r.store.SetRoom(room)
	var documents [][]byte
	for i := range 30 {
		documents = append(documents, noise(byte(i), 50<<10))
	}
	var holders []*holder
	for guest := range byte(4) {
		holders = append(holders, r.holder(guest, 0, documents...))
		for _, h := range holders {
			fit := room / len(holders) / sealedSize(50<<10)
			if !h.keeps(documents[0]) || !h.keeps(documents[fit-1]) || h.keeps(documents[fit]) || r.disk.bytes() > room {
				t.Fatalf("one of %d keeps %d bytes, and the disk has %d", len(holders), h.Bytes(), r.disk.bytes())
			}
		}
	}
}

func TestNewcomersTakeOnlyThePlacesOfHoldersThatAreLongAway(t *testing.T) {
	r, page := newRig(), noise(1, 100)
	var holders []*holder
	for i := range byte(maxAccounts) {
		holders = append(holders, r.holder(max(i, maxOfAGuest-1), i, page))
		if i == maxOfAGuest-1 {
			more := r.holder(i, 200, page)
			if more.keeps(page) {
				t.Error("one guest has too many accounts")
			}
			more.Close()
		}
	}
	late := r.holder(100, 0, page)
	if r.run(time.Hour); late.keeps(page) || !late.Refused() || slices.ContainsFunc(holders, func(h *holder) bool { return !h.keeps(page) }) {
		t.Fatal("a newcomer has pushed another out, or has not noticed the refusal")
	}
	for _, h := range holders[:2] {
		h.hangUp()
		h.closed = true
	}
	if r.run(3 * mostRetry); !late.keeps(page) || len(r.store.accounts) != maxAccounts {
		t.Errorf("it has not got the place, and there are %d accounts", len(r.store.accounts))
	}
	if r.run(keptFor); len(r.store.accounts) != maxAccounts-1 || len(r.disk.Memory) != maxAccounts-1 {
		t.Errorf("%d accounts are left", len(r.store.accounts))
	}
}

func TestAPieceThatTheDiskFailsToGiveIsLeftAgain(t *testing.T) {
	for name, fail := range map[string]func(*faultyDisk){
		"spoilt": func(d *faultyDisk) { d.Memory[1][50] ^= 1 },
		"gone":   func(d *faultyDisk) { d.Remove(1) },
		"hung":   func(d *faultyDisk) { d.hangs = true },
	} {
		r, page := newRig(), noise(1, 10<<10)
		h := r.holder(1, 1, page)
		fail(r.disk)
		if _, records, closed := h.order(page, 1, 0); len(records) > 0 || !closed {
			t.Errorf("%s: %d records have come, or the flow is open", name, len(records))
		}
		r.disk.hangs = false
		r.disk.release()
		r.run(time.Second)
		n, records, _ := h.order(page, 1, 0)
		if got, _ := open(n, records); !bytes.Equal(got, page) || r.store.reading != 0 {
			t.Errorf("%s: it has not been mended, or %d are being read", name, r.store.reading)
		}
	}
}

func TestAGuardWithAFullDiskIsSentLittle(t *testing.T) {
	r := newRig()
	r.disk.full = true
	h := r.holder(1, 1, noise(1, 2<<20))
	if r.run(10 * time.Minute); !h.Refused() || h.puts > 13*maxPuts || r.store.Bytes() != 0 {
		t.Errorf("%d pieces were sent, and the store counts %d bytes", h.puts, r.store.Bytes())
	}
	r.disk.full = false
	if r.run(mostRetry); h.Refused() || !h.keeps(h.documents[0]) {
		t.Error("it has not been filled since")
	}
}

func TestABurstOfOrdersTakesBoundedMemoryAndIsServed(t *testing.T) {
	r, page := newRig(), noise(1, 1000)
	_, o, _ := r.holder(1, 1, page).Find(Piece{len(page), 0, page})
	var visits []visit
	for range 3 * maxReading {
		visits = append(visits, r.visit())
		o.Send(visits[len(visits)-1].holder)
	}
	if r.run(time.Millisecond); r.store.reading != maxReading {
		t.Errorf("%d pieces are in memory", r.store.reading)
	}
	if r.run(time.Second); slices.ContainsFunc(visits, func(v visit) bool { return v.reader.Buffered() != OnFlow(len(page)) }) {
		t.Error("one has not come")
	}
}

func TestAHolderThatHasHungUpHasNoMoreOrdersObeyed(t *testing.T) {
	r, page := newRig(), noise(1, 1000)
	_, o, _ := r.holder(1, 1, page).Find(Piece{len(page), 0, page})
	v := r.visit()
	o.Send(v.holder)
	r.run(time.Millisecond)
	v.holder.Close()
	if r.run(time.Second); v.reader.Buffered() > 0 {
		t.Error("it has")
	}
}

func TestAPieceThatWasChangedOnTheLegIsNotStored(t *testing.T) {
	r := newRig()
	h := r.holder(1, 1)
	for _, at := range []int{0, 20, 4000} {
		sealed, first := seal(key{}, noise(1, 5000))
		end := h.Keep(fixed.Append(nil, &request{h.account, uint32(len(sealed)), h.account.slotOf(first)}))
		sealed[at] ^= 1
		end.Write(sealed)
		if r.run(time.Second); end.Buffered() > 0 || r.store.Bytes() > 0 {
			t.Errorf("a change of byte %d has passed", at)
		}
	}
}

// A guest sends anything as a header, on that branch, on its line and on a visit.
func FuzzGuest(f *testing.F) {
	f.Add(fixed.Append(nil, &request{Length: 20}), make([]byte, 20))
	f.Add(fixed.Append(nil, &request{}), append([]byte{0, 16}, make([]byte, 20)...))
	f.Add([]byte{}, append([]byte{0, 1, 9, 128, 0}, make([]byte, orderSize+3)...))
	f.Fuzz(func(t *testing.T, header, data []byte) {
		r := newRig()
		r.store.SetRoom(1 << 20)
		h := r.holder(1, 1, noise(1, 100))
		for _, end := range []*flow.End{h.Keep(header), h.Keep(slices.Concat(h.account[:], header)), r.visit().holder, h.line} {
			for part := range slices.Chunk(slices.Clone(data), 1+len(header)) {
				end.Write(part)
				r.run(time.Millisecond)
			}
		}
		if r.run(time.Minute); r.store.Bytes() > 1<<20 || r.store.Bytes() < r.disk.bytes() || r.store.reading != 0 {
			t.Errorf("the store counts %d bytes, and its disk has %d", r.store.Bytes(), r.disk.bytes())
		}
	})
}
