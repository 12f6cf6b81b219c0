package claim

// Record is what routers keep of a block or door: its best claim, and that
// claim's best beacon with the day keys that it signs.
type Record struct {
	Claim   Claim
	Beacon  Beacon
	DayKeys DayKeys
}

// The lengths of an encoded Record, without and with day keys.
const (
	RecordSize    = ClaimSize + BeaconSize
	MaxRecordSize = RecordSize + DayKeysSize
)

// Append encodes r.
func (r *Record) Append(to []byte) []byte {
	return append(append(append(to, r.Claim[:]...), r.Beacon[:]...), r.DayKeys...)
}

// Decode reads r from at least RecordSize bytes. It has day keys if all their bytes follow, and are not all zeros.
func (r *Record) Decode(from []byte) {
	*r = Record{Claim: Claim(from), Beacon: Beacon(from[ClaimSize:])}
	if len(from) >= MaxRecordSize && [DayKeysSize]byte(from[RecordSize:]) != [DayKeysSize]byte{} {
		r.DayKeys = DayKeys(from[RecordSize:MaxRecordSize])
	}
}

// Beats reports whether r wins over another record of its block: by its claim,
// or under the same claim by its beacon.
func (r *Record) Beats(other *Record) bool {
	if r.Claim != other.Claim {
		return r.Claim.Beats(&other.Claim)
	}
	return r.Beacon.Beats(&other.Beacon)
}
