package home

import (
	"errors"
	"fmt"
	"math"
	"os"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/phrase"
)

func reclaim(d *Dir, name string, newest claim.Claim, lent *Keyring) error {
	return own(d, func(o Owner) error {
		o.Lent = lent
		return o.Reclaim(name, &newest, AsBefore)
	})
}

// A copy shares the seed and everything else, as a disk put back from an image does.
func TestCopiesMintDifferentBlocksAndOnePhraseFindsAll(t *testing.T) {
	first := newDir(t)
	check(t, first.EnsureSeed())
	second, stranger := copyOf(t, first.Path("")), newDir(t)
	paper := Keyring{Seeds: []phrase.Seed{must(phrase.Parse(strings.Join(read(first).Ring.Seeds[0].Words(), " ")))}}
	seen := map[claim.Address]bool{}
	for _, d := range []*Dir{first, second, stranger} {
		for i := range 5 {
			check(t, mint(d, fmt.Sprint("b", i)))
		}
		check(t, reclaim(d, "b0", claim.Claim{}, nil))
		owner := read(d)
		for _, b := range owner.State.Blocks {
			key, found := paper.Derives(network, &b.Claim)
			if seen[b.Address] || found != (d != stranger) || found && key.Key != owner.Ring.Named(b.Name).Key {
				t.Errorf("%s: minted before: %v, found: %v", b.Name, seen[b.Address], found)
			}
			seen[b.Address] = true
		}
	}
}

func TestReclaimBeatsOursAndTheMeshs(t *testing.T) {
	d := newDir(t)
	check(t, mint(d, "essays"))
	first, other := *read(d).State.Block("essays"), copyOf(t, d.Path(""))
	for range 3 {
		check(t, reclaim(other, "essays", claim.Claim{}, nil))
	}
	newest := read(other).State.Block("essays").Claim

	check(t, d.Supersede(first.Claim))
	if standing := read(d).State.Block("essays").Standing; standing != Superseded {
		t.Fatalf("standing is %s", standing)
	}
	check(t, reclaim(d, "essays", newest, nil))
	check(t, d.Supersede(first.Claim)) // late news about the old claim
	b := read(d).State.Block("essays")
	check(t, b.Verify(network))
	if !b.Claim.Beats(&newest) || b.Key == first.Key || b.Address != first.Address || b.Standing != Held {
		t.Errorf("after reclaiming: version %d over %d, %+v", b.Claim.Version(), newest.Version(), b)
	}

	last := claim.BlockKey(read(d).Ring.Keys[0].Key).Sign(network, math.MaxUint64, claim.ServingKey{})
	wantError(t, reclaim(d, "essays", last, nil), "last possible claim")
}

func TestRemovedKeysLeaveNoTraceAndStillSign(t *testing.T) {
	d := newDir(t)
	check(t, mint(d, "essays"))
	full := errors.New("the stick is full")
	if err := d.RemoveKeys("lanternwick", func(*State, *Keyring) error { return full }); !errors.Is(err, full) || len(read(d).Ring.Keys) != 1 {
		t.Fatalf("keys must stay unless they were kept elsewhere: %v", err)
	}
	var kept *Keyring
	check(t, d.RemoveKeys("lanternwick", func(_ *State, ring *Keyring) error { kept = ring; return nil }))

	for _, err := range []error{mint(d, "poems"), reclaim(d, "essays", claim.Claim{}, nil), reclaim(d, "essays", claim.Claim{}, &Keyring{Seeds: []phrase.Seed{{1}}})} {
		if !errors.Is(err, ErrNoKey) {
			t.Errorf("signing without the key: %v", err)
		}
	}
	paper := &Keyring{Seeds: kept.Seeds}
	check(t, own(d, func(o Owner) error { o.Lent = paper; return o.Mint("poems", AsBefore) }))
	check(t, reclaim(d, "poems", claim.Claim{}, paper))
	check(t, reclaim(d, "essays", claim.Claim{}, &Keyring{Keys: kept.Keys}))
	check(t, d.EnsureSeed())

	poems, _ := paper.Derives(network, &read(d).State.Block("poems").Claim)
	for _, entry := range must(os.ReadDir(d.Path(""))) {
		text := string(must(os.ReadFile(d.Path(entry.Name()))))
		for _, secret := range [][]byte{must(kept.Seeds[0].MarshalText()), must(kept.Keys[0].Key.MarshalText()), must(poems.Key.MarshalText()), []byte("seeds")} {
			if strings.Contains(text, string(secret)) {
				t.Errorf("%s holds %s", entry.Name(), secret)
			}
		}
	}
}

// BenchmarkRecovery is the cost of trying a seed on one of the mesh's claims.
func BenchmarkRecovery(b *testing.B) {
	ring := Keyring{Seeds: []phrase.Seed{{1}}}
	c := claim.BlockKey{}.Sign(network, 1, claim.ServingKey{})
	for b.Loop() {
		ring.Derives(network, &c)
	}
}

// BenchmarkClaimAmong400 is the cost of writing one claim on a router with many blocks.
func BenchmarkClaimAmong400(b *testing.B) {
	d := newDir(b)
	check(b, own(d, func(o Owner) (err error) {
		for i := 0; i < 400 && err == nil; i++ {
			err = o.Mint(fmt.Sprint("b", i), AsBefore)
		}
		return err
	}))
	for b.Loop() {
		check(b, own(d, func(o Owner) error {
			_ = o.Forget("new") // absent in the first round
			return o.Mint("new", AsBefore)
		}))
	}
}
