package sealing

import (
	"encoding/binary"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/sealed"
)

func newDepot(t *testing.T) depot {
	return depot{filepath.Join(t.TempDir(), depotFolder), func() error { return nil }}
}

// numbered returns a page that starts with a number. Those of odd numbers are short.
func numbered(n byte) sealed.Page {
	page := make(sealed.Page, []int{sealed.PageSize, sealed.ShortSize}[n%2])
	page[0] = n
	return page
}

// give has a friend ask under a label, and send pages that start with some numbers.
func give(t *testing.T, d depot, friend, label byte, numbers ...byte) {
	t.Helper()
	f, _ := d.answer(sealed.Peer{friend}, sealed.Ask{Label: sealed.Label{label}})
	for _, n := range numbers {
		if err := d.keep(f, numbered(n)); err != nil {
			t.Fatal(err)
		}
	}
}

// fetch returns the numbers of the pages that a friend gets.
func fetch(d depot, friend, label, former byte) (numbers []byte) {
	_, answer := d.answer(sealed.Peer{friend}, sealed.Ask{Label: sealed.Label{label}, Former: sealed.Label{former}, Newest: sealed.Nonce{255}})
	for _, message := range answer[:len(answer)-1] {
		numbers = append(numbers, message[1])
	}
	return numbers
}

func TestAFriendFillsOneFileWhateverItSends(t *testing.T) {
	d, sent := newDepot(t), []byte{}
	give(t, d, 2, 200, 7)
	for n := range 3 * sealed.Pages {
		give(t, d, 1, byte(n%100+1), byte(n))
		sent = append(sent, byte(n))
	}
	give(t, d, 1, 200) // another friend's label
	var size int64
	for _, name := range d.names() {
		info, _ := os.Stat(filepath.Join(d.path, name))
		size += info.Size()
	}
	if size != (sealed.Pages+1)*slotSize || !slices.Equal(fetch(d, 1, 1, 0), sent[2*sealed.Pages:]) || !slices.Equal(fetch(d, 2, 200, 0), []byte{7}) {
		t.Errorf("it has %d bytes in %v", size, d.names())
	}
}

func TestARemovedFriendsPagesStayAMonthWithoutItsKey(t *testing.T) {
	d, now := newDepot(t), time.Now().Add(2*formerFor) // it has been off for long
	give(t, d, 1, 1, 7)
	give(t, d, 2, 2, 8)
	d.sweep(nil, now)
	if strings.Contains(strings.Join(d.names(), ""), ".") {
		t.Errorf("it has %v", d.names())
	}
	if renewed, again, stranger := fetch(d, 3, 3, 1), fetch(d, 2, 2, 0), fetch(d, 4, 4, 5); !slices.Equal(renewed, []byte{7}) || !slices.Equal(again, []byte{8}) || stranger != nil {
		t.Errorf("a renewed friend gets %v, one who is added again %v, and another %v", renewed, again, stranger)
	}
	d.sweep([]sealed.Peer{{2}}, now.Add(formerFor+time.Hour))
	if len(d.names()) != 1 || len(fetch(d, 2, 2, 0)) != 1 {
		t.Errorf("a month later it has %v", d.names())
	}
	for friend := range byte(2 * mostFormer) {
		give(t, d, friend, friend, 1)
	}
	d.sweep(nil, now)
	if len(d.names()) != mostFormer {
		t.Errorf("it keeps the pages of %d former friends", len(d.names()))
	}
}

// Release 0.6.0 kept 64 long pages, in a ring.
func TestPagesThatAnEarlierReleaseKeptAreGivenBackAndDisplacedInOrder(t *testing.T) {
	d, data := newDepot(t), make([]byte, 64*slotSize)
	give(t, d, 1, 1, 0)
	var want []byte
	for count := uint64(37); count <= 100; count++ {
		copy(data[(count-1)%64*slotSize:], append(binary.BigEndian.AppendUint64(nil, count), byte(count)))
		want = append(want, byte(count))
	}
	if err := os.WriteFile(filepath.Join(d.path, d.names()[0]), data, 0o600); err != nil {
		t.Fatal(err)
	}
	for n := byte(101); n < 200; n++ {
		if got := fetch(d, 1, 1, 0); !slices.Equal(got, want[max(len(want)-sealed.Pages, 0):]) {
			t.Fatalf("before page %d it has %v", n, got)
		}
		give(t, d, 1, 1, n)
		want = append(want, n)
	}
}

// meet has a router ask a keeper, and returns what then sends it some pages.
func meet(k *keeper, copies *sealed.Copies) (send func(pages int, items ...sealed.Item)) {
	k.custodyFor = func(home.Key) home.Key { return home.Key{} }
	deliver := func() {
		for _, answer := range k.answer(&k.clients[0], k.inbox.take()[0]) {
			copies.Receive(sealed.Peer{}, answer)
		}
	}
	k.inbox.put(node.Sequence{}, copies.Ask(sealed.Peer{}))
	deliver()
	copies.Stored(sealed.Peer{})
	return func(pages int, items ...sealed.Item) {
		for range pages {
			var nonce sealed.Nonce
			binary.BigEndian.PutUint64(nonce[:], rand.Uint64())
			k.inbox.put(node.Sequence{}, copies.Next(sealed.Peer{}, sealed.Mark{}, items, nonce))
		}
		deliver()
	}
}

func TestAPageThatCannotBeWrittenIsRefusedAndSentAgain(t *testing.T) {
	k, copies, item := &keeper{depot: newDepot(t)}, &sealed.Copies{}, sealed.Item{Kind: sealed.Port}
	send := meet(k, copies)
	k.depot.present = func() error { return os.ErrNotExist }
	if send(1, item); len(copies.Keepers(item)) > 0 || !copies.Refuses(sealed.Peer{}) {
		t.Error("it passes for stored")
	}
	k.depot.present = func() error { return nil }
	if send(1, item); len(copies.Keepers(item)) != 1 || copies.Refuses(sealed.Peer{}) {
		t.Error("the next one does not")
	}
}

func TestAFriendWhoFloodsTakesLittleMemoryAndFewWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := &keeper{depot: newDepot(t)}
		send := meet(k, &sealed.Copies{})
		send(1000)
		time.Sleep(5 * firstGap)
		send(1000)
		for range 1000 {
			k.inbox.put(node.Sequence{}, []byte{1})
		}
		if waiting, written := len(k.inbox.from[0].messages), k.clients[0].file.pages; waiting != mostWaiting || written != 2*lastPages+5 {
			t.Errorf("%d messages wait, and %d pages are written", waiting, written)
		}
	})
}
