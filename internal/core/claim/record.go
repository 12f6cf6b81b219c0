package claim

// Record is what routers keep of a block or door: its best claim, and that
// claim's best beacon with the masters that it signs.
type Record struct {
	Claim   Claim
	Beacon  Beacon
	Masters Masters
}

// The lengths of an encoded Record: without masters, and at most.
const (
	RecordSize    = ClaimSize + BeaconSize
	MaxRecordSize = RecordSize + MaxMastersSize
)

// Append encodes r.
func (r *Record) Append(to []byte) []byte {
	return append(append(append(to, r.Claim[:]...), r.Beacon[:]...), r.Masters...)
}

// Decode reads r from at least RecordSize bytes.
func (r *Record) Decode(from []byte) {
	*r = Record{Claim: Claim(from), Beacon: Beacon(from[ClaimSize:]), Masters: MastersIn(from[RecordSize:])}
}

// The least and the greatest length of what Pack writes.
const (
	MinPackedSize = ClaimSize + beaconSpare + 1
	MaxPackedSize = MinPackedSize + BeaconSpareSize
)

// Pack encodes r for a friend, without its masters. A count precedes the spare bytes, whose last zeros are left out.
func (r *Record) Pack(to []byte) []byte {
	spare := r.Beacon.usedSpare()
	to = append(append(to, r.Claim[:]...), r.Beacon[:beaconSpare]...)
	return append(append(to, byte(len(spare))), spare...)
}

// Unpack reads what Pack wrote, and returns what follows it. It returns a nil record if that is malformed.
func Unpack(from []byte) (_ *Record, rest []byte) {
	if len(from) < MinPackedSize {
		return nil, nil
	}
	spare, rest := int(from[MinPackedSize-1]), from[MinPackedSize:]
	if spare > min(len(rest), BeaconSpareSize) {
		return nil, nil
	}
	r := &Record{Claim: Claim(from)}
	copy(r.Beacon[:beaconSpare], from[ClaimSize:])
	copy(r.Beacon[beaconSpare:], rest[:spare])
	return r, rest[spare:]
}

// Beats reports whether r wins over another record of its block: by its claim,
// or under the same claim by its beacon.
func (r *Record) Beats(other *Record) bool {
	if r.Claim != other.Claim {
		return r.Claim.Beats(&other.Claim)
	}
	return r.Beacon.Beats(&other.Beacon)
}
