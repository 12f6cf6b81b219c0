package sealed

import (
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/long"
)

// A friend keeps pages as an honest one does.
type friend struct {
	peer  Peer
	pages []Page
}

func (f *friend) keep(message []byte) {
	f.pages = append(f.pages, ReadPage(message))
	f.pages = f.pages[max(len(f.pages)-Pages, 0):]
}

// meet plays the start of a sequence, and returns what the router fetches, and in how many messages.
func (f *friend) meet(t *testing.T, c *Copies) (found []Item, messages int) {
	t.Helper()
	ask, _ := ReadAsk(c.Ask(f.peer))
	answer := ask.Answer(f.pages, nil)
	for _, message := range answer {
		if _, early := c.Fetched(f.peer); early || c.Ready(f.peer) {
			t.Fatal("the router goes on before the answer has ended")
		}
		c.Receive(f.peer, message)
	}
	fetched, ok := c.Fetched(f.peer)
	if !ok || c.Ready(f.peer) {
		t.Fatal("the router would send before it has stored what it has fetched")
	}
	c.Stored(f.peer)
	return fetched.Items, len(answer)
}

func nonceFrom(random *rand.Rand) (n Nonce) {
	for i := range n {
		n[i] = byte(random.Uint32())
	}
	return n
}

func TestEachFriendComesToHaveEveryItemAndANewOneLeavesInTheNextPage(t *testing.T) {
	long.Test(t)
	for seed := range uint64(12) {
		random, made := rand.New(rand.NewPCG(seed, 1)), 0
		draw := func() Item {
			made++
			return Item{Kind: Reader, Name: fmt.Sprint(made), Data: strings.Repeat("x", random.IntN(60))}
		}
		var items []Item
		for range []int{0, 5, 100, 650}[seed%4] {
			items = append(items, draw())
		}
		copies, friends := &Copies{Key: Key{1}}, []*friend{{peer: Peer{1}}, {peer: Peer{2}}}
		send := func(f *friend) {
			size := ShortSize
			if copies.friends[f.peer].pages%longEvery == 0 {
				size = PageSize
			}
			message := copies.Next(f.peer, Mark{}, items, nonceFrom(random))
			f.keep(message)
			if len(message) != 1+size {
				t.Fatalf("a message has %d bytes", len(message))
			}
		}
		for range 4 {
			switch f := friends[random.IntN(2)]; random.IntN(3) {
			case 0:
				f.pages = f.pages[:random.IntN(len(f.pages)+1)] // an old or empty disk
			case 1:
				copies = &Copies{Key: copies.Key}
			}
			for _, f := range friends {
				f.meet(t, copies)
			}
			for range Pages + random.IntN(Pages) {
				send(friends[0])
				send(friends[1])
			}
			items = append(items, draw())
			send(friends[0])
			if _, sent, _ := copies.Key.open(friends[0].pages[Pages-1]); !slices.Contains(sent, items[len(items)-1]) {
				t.Fatalf("seed %d: the new item is not in the next page", seed)
			}
			send(friends[1])
			for _, f := range friends {
				found, _ := f.meet(t, &Copies{Key: copies.Key})
				if at := slices.IndexFunc(items, func(item Item) bool { return !slices.Contains(found, item) }); at >= 0 {
					t.Fatalf("seed %d: a friend lacks item %d of %d", seed, at, len(items))
				}
			}
		}
	}
}

func TestAnItemIsKeptOnlyWhileAFriendHasItOnDisk(t *testing.T) {
	long.Test(t)
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 3))
		copies, f := &Copies{Key: Key{1}}, &friend{}
		f.meet(t, copies)
		var items []Item
		for n := range 3 * Pages {
			if n < 2*Pages {
				items = append(items[max(len(items)-60, 0):], Item{Kind: Port, Name: fmt.Sprint(n), Data: strings.Repeat("x", random.IntN(20)*random.IntN(20))})
			}
			message := copies.Next(f.peer, Mark{}, items, nonceFrom(random))
			switch fate := random.IntN(12); {
			case fate == 0 && n < 2*Pages: // it is dropped without a word
			case fate == 1 && n < 2*Pages:
				copies.Receive(f.peer, ReadPage(message).Receipt(false))
			case fate == 2 && n < 2*Pages:
				f.pages = f.pages[:random.IntN(len(f.pages)+1)]
				f.meet(t, copies)
			default:
				f.keep(message)
				copies.Receive(f.peer, ReadPage(message).Receipt(true))
			}
			if n%8 != 7 {
				continue
			}
			found, _ := f.meet(t, &Copies{Key: copies.Key})
			for _, item := range items {
				if kept := len(copies.Keepers(item)) > 0; kept && !slices.Contains(found, item) || !kept && n == 3*Pages-1 {
					t.Fatalf("seed %d: after page %d, item %s counts as kept: %v", seed, n, item.Name, kept)
				}
			}
		}
	}
}

func TestAFriendComesToHaveAllThatFits(t *testing.T) {
	for _, size := range []int{10, 120, 170, 280, 500} {
		var items []Item
		for new(Copies).Fit([]Peer{{}}, items) {
			items = append(items, Item{Kind: Port, Name: fmt.Sprint(len(items)), Data: strings.Repeat("x", size) + fmt.Sprint(len(items)%2)})
		}
		items = items[:len(items)-1]
		copies, f := &Copies{Key: Key{1}}, &friend{}
		f.meet(t, copies)
		for n := range Pages + longEvery {
			f.keep(copies.Next(f.peer, Mark{}, items, Nonce{byte(n)}))
		}
		if found, _ := f.meet(t, &Copies{Key: copies.Key}); len(found) != len(items) {
			t.Errorf("it has %d of %d items with %d bytes", len(found), len(items), size)
		}
	}
}

// No decision that a friend has once stored may be missing at any later moment, although there are three times as many notices.
func TestFriendsShareWhatIsTooMuchForOne(t *testing.T) {
	long.Test(t)
	random, copies, friends := rand.New(rand.NewPCG(1, 5)), &Copies{Key: Key{1}}, []*friend{{peer: Peer{2}}, {peer: Peer{1}}}
	for _, f := range friends {
		f.meet(t, copies)
	}
	var items []Item
	kept := map[Item]bool{}
	for n := range 6 * Pages {
		for sites := 0; n%Pages == 0 && len(items) < 300*8 && sites < 100; sites++ {
			block := claim.Address{byte(n / Pages), byte(sites)}
			items = append(items, Item{Kind: Block, Block: block, Name: "site-123", Data: strings.Repeat("x", 26)},
				Item{Kind: Port, Block: block, Name: strings.Repeat("x", 70), Data: strings.Repeat("x", 13), EndingKey: [32]byte{1}})
			for notice := range 6 {
				items = append(items, Item{Kind: Notice, Block: block, Name: "twelve bytes", Data: fmt.Sprintf("%32d", notice)})
			}
		}
		for _, f := range friends {
			message := copies.Next(f.peer, Mark{}, items, nonceFrom(random))
			f.keep(message)
			copies.Receive(f.peer, ReadPage(message).Receipt(true))
		}
		for _, item := range items {
			if has := len(copies.Keepers(item)) > 0; !item.IsNotice() && (kept[item] || n == 6*Pages-1) && !has {
				t.Fatalf("after page %d, no friend has %+v", n, item)
			} else {
				kept[item] = has
			}
		}
	}
	if !copies.Fit([]Peer{{1}, {2}}, items) || new(Copies).Fit([]Peer{{1}}, items) {
		t.Error("it does not take just two friends")
	}
}

func TestAnOnlyFriendKeeps300SitesWith480Ports(t *testing.T) {
	long.Test(t)
	random, copies, f := rand.New(rand.NewPCG(1, 6)), &Copies{Key: Key{1}}, &friend{}
	copies.KeepOnly([]Peer{f.peer})
	f.meet(t, copies)
	var items []Item
	for n := range 480 {
		block := claim.Address{byte(n % 300 >> 8), byte(n % 300)}
		items = append(items, Item{Kind: Port, Block: block, Name: fmt.Sprintf("%*d", 55+random.IntN(30), n), EndingKey: [32]byte{1}})
		if n < 300 {
			items = append(items, Item{Kind: Block, Block: block, Name: "site-123", Data: strings.Repeat("x", 26)})
			for notice := range 6 {
				items = append(items, Item{Kind: Notice, Block: block, Name: "twelve bytes", Data: fmt.Sprintf("%32d", notice)})
			}
		}
	}
	for n := range 3 * Pages {
		message := copies.Next(f.peer, Mark{}, items, nonceFrom(random))
		f.keep(message)
		copies.Receive(f.peer, ReadPage(message).Receipt(true))
		if n >= Pages && slices.ContainsFunc(items, func(item Item) bool { return !item.IsNotice() && len(copies.Keepers(item)) == 0 }) {
			t.Fatalf("after page %d, the friend lacks a decision", n)
		}
	}
	if !copies.Fit([]Peer{f.peer}, items) {
		t.Error("they are said not to fit")
	}
	restarted, both := &Copies{Key: copies.Key}, []Peer{f.peer, {9}}
	for _, c := range []*Copies{copies, restarted} { // beside a new friend who is never up
		c.KeepOnly(both)
		f.meet(t, c)
		for range Pages + longEvery {
			message := c.Next(f.peer, Mark{}, items, nonceFrom(random))
			f.keep(message)
			c.Receive(f.peer, ReadPage(message).Receipt(true))
		}
		if slices.ContainsFunc(items, func(item Item) bool { return !item.IsNotice() && len(c.Keepers(item)) == 0 }) || !c.Fit(both, items) {
			t.Fatal("a second friend has cost the first some decisions, or its room")
		}
	}
}

func TestARouterFetchesAgainOnlyWhatItDoesNotKnow(t *testing.T) {
	copies, f := &Copies{Key: Key{1}}, &friend{}
	f.meet(t, copies)
	for n := range byte(3) {
		f.keep(copies.Next(f.peer, Mark{}, []Item{{Kind: Friend}}, Nonce{n + 1}))
	}
	if _, messages := f.meet(t, copies); messages != 1 || !copies.Ready(f.peer) {
		t.Errorf("it takes %d messages to say that nothing has changed", messages)
	}
	f.keep(copies.Next(f.peer, Mark{}, []Item{{Kind: Port}}, Nonce{8}))
	copies.Next(f.peer, Mark{}, nil, Nonce{9}) // which is lost
	if found, _ := f.meet(t, copies); !slices.Equal(found, []Item{{Kind: Port}, {Kind: Friend}}) {
		t.Errorf("it fetches %v", found)
	}
}

func TestOnlyTheRoutersKeysOpenAPage(t *testing.T) {
	items := []Item{{Kind: Friend, Name: "ada"}}
	page := Key{1}.seal(ShortSize, Nonce{1}, head{}, items)
	forged := slices.Clone(page)
	forged[100] ^= 1
	for _, trial := range []struct {
		copies Copies
		page   Page
		opens  bool
	}{{Copies{Key: Key{1}}, page, true}, {Copies{Key: Key{2}, Former: Key{1}}, page, true}, {Copies{Key: Key{2}}, page, false}, {Copies{Key: Key{1}}, forged, false}} {
		if found, _ := (&friend{pages: []Page{trial.page}}).meet(t, &trial.copies); slices.Equal(found, items) != trial.opens {
			t.Errorf("%v finds %v", trial.copies, found)
		}
	}
	if strings.Contains(string(page), "ada") || (Key{1}).label(Peer{1}) == (Key{1}).label(Peer{2}) {
		t.Error("friends can read or link something")
	}
	wrapped := Wrap([]byte("secret"), claim.Address{1}, []byte("pass"))
	if _, ok := Unwrap([]byte("other"), claim.Address{1}, wrapped); ok || strings.Contains(wrapped, "pass") {
		t.Error("a pass needs no secret")
	}
}

func TestAFriendCannotMakeARouterHoldMoreThanTwoCopies(t *testing.T) {
	copies := &Copies{Key: Key{1}}
	copies.Ask(Peer{})
	for range 10 * Pages {
		copies.Receive(Peer{}, append([]byte{keptKind}, make([]byte, PageSize)...))
	}
	if held := len(copies.friends[Peer{}].answer); held != 2*Pages {
		t.Errorf("it holds %d pages", held)
	}
}

func TestOnlyASettingThatContinuesThisDisksReturns(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 2))
		line, items := []History{History{}.After("0", "")}, []Item{}
		for range 1 + random.IntN(3*mostSteps) {
			last := line[len(line)-1]
			if next := last.After(fmt.Sprint(random.IntN(3)), ""); next.Value != last.Value {
				line, items = append(line, next), append(items, next.Item("cap"))
			}
		}
		random.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
		old, last := random.IntN(len(line)), line[len(line)-1]
		got, later := line[old].Latest("cap", items, nil)
		if later != (old < len(line)-1) || got.Value != last.Value || got.Here != line[old].Value {
			t.Fatalf("seed %d: step %d of %d comes to %+v, and not to %+v", seed, old, len(line), got, last)
		}
		if again := got.After(got.Here, ""); !slices.Equal(again.Steps, got.Steps) {
			t.Fatalf("seed %d: a value that waits passes for a change", seed)
		}
		if _, later := line[old].After("chosen on the old disk", "").Chosen(Choices{7}).Latest("cap", items, Choices{7}); later {
			t.Fatalf("seed %d: the member's last word is overruled", seed)
		}
		unsealed := line[old].After("no router ran with this", "")
		got, later = unsealed.Latest("cap", items, nil)
		if _, again := got.Latest("cap", append(items, unsealed.Item("cap")), nil); again || later != (old < len(line)-1) || later && got.Value != last.Value {
			t.Fatalf("seed %d: a branch at step %d of %d comes to %+v, and not to %+v for good", seed, old, len(line), got, last)
		}
	}
}

func TestADiskLacksJustTheMarksThatCameAfterItOrBesideIt(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 5))
		live := func(from Marks, steps int) (disks []Marks) {
			for run := random.Uint64(); len(disks) < steps; disks = append(disks, from) {
				if random.IntN(2) == 0 {
					run = random.Uint64()
				}
				from = from.Raised(run)
			}
			return disks
		}
		disks := live(nil, 2+random.IntN(5*mostRuns))
		old := random.IntN(len(disks) - 1)
		beside := live(disks[old], mostRuns/2) // it has run since, with other friends
		for i, disk := range disks {
			for _, here := range []Marks{disks[old], beside[len(beside)-1]} {
				if mark := disk.Last(); here.Lacks(mark) != (i > old) || i > old && here.With(mark).Lacks(mark) {
					t.Fatalf("seed %d: disk %d misjudges the mark of disk %d", seed, old, i)
				}
			}
		}
	}
}

func FuzzItems(f *testing.F) {
	for _, item := range []Item{History{}.After("5", "").After("7", "").Item("cap"), {Kind: Friend, Name: "ada"}} {
		text, _ := item.MarshalText()
		raw, _ := hex.DecodeString(string(text))
		f.Add(raw)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		items := readItems(data)
		History{}.After("5", "").Latest("cap", items, Choices{7})
		for _, item := range items {
			var again Item
			if text, err := item.MarshalText(); err != nil || again.UnmarshalText(text) != nil || again != item {
				t.Errorf("%+v is stored as %+v", item, again)
			}
		}
		copies := &Copies{}
		copies.Ask(Peer{})
		copies.Receive(Peer{}, data)
		if ask, ok := ReadAsk(data); ok && !slices.Equal(ask.message(), data) {
			t.Errorf("%x is read as %+v", data, ask)
		}
	})
}
