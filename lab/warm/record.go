package warm

import (
	"math/rand/v2"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/lock"
	"lanternwick.org/wick/internal/core/slotkey"
)

const (
	// oldestBeacon is the age in days at which owners renew theirs.
	oldestBeacon = 10
	// derived is for how many slots a warm disk's keys are real: three hours. Random bytes stand for the later ones,
	// so that the disk is as full as a member's, and no run waits for keys that it cannot use.
	derived = 36
)

// Keys are those that a block's holders would have at some time, under a beacon of the last days.
// They follow from the serving key, so all machines agree on them.
type Keys struct {
	Scheme  slotkey.Scheme
	Serving claim.ServingKey
	Unix    int64
}

func (k Keys) secret(term int) *slotkey.Secret {
	return new(slotkey.Secret(claim.Derive(k.Serving, "lab master", []byte{byte(term)})))
}

// Masters returns the beacon's. That of a term which has ended is random bytes.
func (k Keys) Masters() claim.Masters {
	source := rand.NewChaCha8(claim.Derive(k.Serving, "lab masters"))
	first := claim.DayOf(k.Unix) - claim.Day(source.Uint64()%oldestBeacon)
	var masters [claim.Terms]claim.Master
	for i, t := range claim.NewMasters(first, masters).Terms() {
		if _, _ = source.Read(masters[i][:]); claim.SlotOf(k.Unix) < t.End {
			masters[i] = k.Scheme.Master(k.secret(i))
		}
	}
	return claim.NewMasters(first, masters)
}

// Store puts them on a holder's disk, as if its friends had just given its lock back. The router wraps them at its start,
// so from then on it needs its friends as a member's does.
func (k Keys) Store(disk interface{ Write(string, []byte) error }) error {
	present := lock.Present(k.Unix)
	for i, t := range k.Masters().Terms() {
		if claim.SlotOf(k.Unix) >= t.End {
			continue
		}
		from := max(t.Start, present)
		keys := make([]byte, int(t.End-from)*k.Scheme.KeySize())
		_, _ = rand.NewChaCha8(*k.secret(i)).Read(keys)
		k.Scheme.Derive(keys[:0], k.secret(i), from, int(max(min(t.End, present+derived), from)-from))
		if err := disk.Write(slotkey.Unlocked(k.Scheme, k.Serving, t, from, keys)); err != nil {
			return err
		}
	}
	return nil
}

// Record returns the first record of a claim, which publishes those masters.
func (k Keys) Record(c *claim.Claim, salt claim.Salt, heralds []claim.Address) *claim.Record {
	masters := k.Masters()
	return &claim.Record{Claim: *c, Beacon: k.Serving.Announce(c, nil, salt, heralds, masters), Masters: masters}
}
