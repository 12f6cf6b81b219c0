package claim

import "encoding/binary"

// Day is the number of a day in UTC, counted from the start of 1970.
type Day uint32

// DaySeconds is the length of a Day.
const DaySeconds = 24 * 60 * 60

// DayOf returns the day that a Unix time falls in.
func DayOf(unix int64) Day { return Day(max(unix, 0) / DaySeconds) }

const (
	// Days is how many day keys come with a beacon.
	Days = 15
	// DayKeysSize is the length of DayKeys that are not empty.
	DayKeysSize = 4 + Days*32
)

// DayKeys are a first day and an X25519 public key for each day from then on. Holders erase the private
// keys day by day. They are empty for a door, and for a beacon from before release 0.5.
type DayKeys string

// NewDayKeys encodes the keys of the days from first on.
func NewDayKeys(first Day, public *[Days][32]byte) DayKeys {
	raw := binary.BigEndian.AppendUint32(make([]byte, 0, DayKeysSize), uint32(first))
	for i := range public {
		raw = append(raw, public[i][:]...)
	}
	return DayKeys(raw)
}

// First returns the first day that has a key, or 0.
func (k DayKeys) First() Day {
	if k == "" {
		return 0
	}
	return Day(binary.BigEndian.Uint32([]byte(k[:4])))
}

// Of returns a day's key, if there is one.
func (k DayKeys) Of(day Day) (public [32]byte, ok bool) {
	i := day - k.First()
	if k == "" || i >= Days {
		return public, false
	}
	copy(public[:], k[4+32*i:])
	return public, true
}
