package claim

// Record is what routers keep of a block or door: its best claim, and that
// claim's best beacon.
type Record struct {
	Claim  Claim
	Beacon Beacon
}

// RecordSize is the length of a Record on the wire and on disk.
const RecordSize = ClaimSize + BeaconSize

// Append encodes r.
func (r *Record) Append(to []byte) []byte { return append(append(to, r.Claim[:]...), r.Beacon[:]...) }

// Decode reads r from the first RecordSize bytes of from.
func (r *Record) Decode(from []byte) { r.Claim, r.Beacon = Claim(from), Beacon(from[ClaimSize:]) }

// Beats reports whether r wins over another record of its block: by its claim,
// or under the same claim by its beacon.
func (r *Record) Beats(other *Record) bool {
	if r.Claim != other.Claim {
		return r.Claim.Beats(&other.Claim)
	}
	return r.Beacon.Beats(&other.Beacon)
}
