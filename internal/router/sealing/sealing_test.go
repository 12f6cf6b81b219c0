package sealing

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/member/sealed"
)

func newDepot(t *testing.T) depot {
	return depot{filepath.Join(t.TempDir(), depotFolder), func() error { return nil }}
}

// give has a friend ask under a label, and send pages that start with some numbers.
func give(t *testing.T, d depot, friend, label byte, numbers ...byte) {
	t.Helper()
	f, _ := d.answer(sealed.Peer{friend}, sealed.Ask{Label: sealed.Label{label}})
	for _, n := range numbers {
		if err := d.keep(f, &sealed.Page{n}); err != nil {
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
	for n := range byte(3 * sealed.Pages) {
		give(t, d, 1, n+1, n)
		sent = append(sent, n)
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

func TestAFriendWhoFloodsTakesLittleMemoryAndFewWrites(t *testing.T) {
	e := &Exchange{depot: newDepot(t)}
	l, copies := &link{}, sealed.Copies{}
	copies.Ask(sealed.Peer{})
	l.file, _ = e.depot.answer(l.friend, sealed.Ask{})
	for range 1000 {
		page := copies.Next(sealed.Peer{}, sealed.Mark{}, nil, sealed.Nonce{})
		e.Receive(node.Sequence{}, page)
		e.receive(l, page)
	}
	if waiting := len(e.inbox[0].messages); waiting != mostWaiting || l.file.pages != pagesPerGap {
		t.Errorf("%d messages wait, and %d pages are written", waiting, l.file.pages)
	}
}
