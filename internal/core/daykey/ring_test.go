package daykey

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/sched"
	"lanternwick.org/wick/internal/harness/virtual"
)

const today claim.Day = 20_000

func drawn(n byte) Keys {
	return Keys{claim.ServingKey{n}, new(new(Seeds).Next(rand.NewChaCha8([32]byte{n}), today))}
}

func TestAKeyLeavesTheDiskSoonAfterItsDayOrItsBlock(t *testing.T) {
	var loop sched.Loop
	kept, released, removed := drawn(1), drawn(2), drawn(3)
	disk, now := &Memory{Encode(kept, released, removed)}, int64(today+1)*claim.DaySeconds+Grace/2
	ring, err := Open(&loop, disk.Content, disk, func() int64 { return now })
	if err != nil || !ring.Hold(kept.Serving).Fit(kept.Public()) {
		t.Fatalf("the keys did not come back: %v", err)
	}
	has := func(k Keys, day claim.Day) bool { return bytes.Contains(disk.Content, k.Of[day-k.First][:]) }
	ring.Release(ring.Hold(released.Serving))
	if virtual.Pass(&loop, 2*lookEvery); !has(kept, today) || has(kept, today-1) || has(released, today+5) || has(removed, today+5) {
		t.Error("just after midnight, the disk has the wrong keys")
	}
	now += Grace / 2
	if virtual.Pass(&loop, lookEvery); has(kept, today) || !has(kept, today+1) || !ring.Saved() {
		t.Error("after the grace, the disk has the wrong keys")
	}
}

func TestANewBeaconKeepsOnlyTheKeysUpToTomorrow(t *testing.T) {
	old := drawn(1)
	next := Keys{old.Serving, new(old.Next(rand.NewChaCha8([32]byte{9}), today+3))}
	for day := today + 3; day < today+claim.Days; day++ {
		if old.Lack(next.Public(), day) != (day > today+4) {
			t.Errorf("day %d", day-today)
		}
	}
	if (Keys{claim.ServingKey{2}, next.Seeds}).Fit(next.Public()) {
		t.Error("the seeds give the keys without the serving key")
	}
}

func FuzzOpen(f *testing.F) {
	f.Add(Encode(drawn(1)))
	f.Add(Encode(drawn(1))[:700])
	f.Add([]byte(magic + "\x00\x02" + magic + "\x00\x02"))
	f.Fuzz(func(t *testing.T, content []byte) {
		var loop sched.Loop
		disk := new(Memory)
		ring, err := Open(&loop, content, disk, nil)
		if errors.Is(err, ErrVersion) {
			return
		}
		want := drawn(7)
		ring.Replace(ring.Hold(want.Serving), want.Seeds)
		loop.Run()
		if ring, err = Open(&loop, disk.Content, disk, nil); err != nil || *ring.Hold(want.Serving).Seeds != *want.Seeds || len(disk.Content) < len(content) {
			t.Errorf("new keys are not kept, or old bytes are: %v", err)
		}
	})
}
