package route

import (
	"cmp"
	"encoding/binary"

	"lanternwick.org/wick/internal/core/claim"
)

// Record is what every router keeps of a block: its best claim, and that
// claim's best beacon.
type Record struct {
	Claim  claim.Claim
	Beacon claim.Beacon
}

// RecordSize is the length of a Record on the wire and on disk.
const RecordSize = claim.ClaimSize + claim.BeaconSize

// Append encodes r.
func (r *Record) Append(to []byte) []byte { return append(append(to, r.Claim[:]...), r.Beacon[:]...) }

// Decode reads r from the first RecordSize bytes of from.
func (r *Record) Decode(from []byte) {
	r.Claim, r.Beacon = claim.Claim(from), claim.Beacon(from[claim.ClaimSize:])
}

// Name is enough of a Record to tell whether one needs it.
type Name struct {
	Address claim.Address
	Door    bool
	Edition Edition
}

// Name returns the name of r in a network.
func (r *Record) Name(n claim.Network) Name {
	claimHash, beaconHash := r.Claim.Hash(), r.Beacon.Hash()
	return Name{Address: r.Claim.Address(n), Door: r.Claim.Door(), Edition: Edition{
		Version: r.Claim.Version(), ClaimHash: binary.BigEndian.Uint64(claimHash[:]),
		Sequence: r.Beacon.Sequence(), BeaconHash: binary.BigEndian.Uint32(beaconHash[:]),
	}}
}

// Edition orders the records of one block. The hashes are prefixes: only a
// holder of the signing key can make two collide, and only its block suffers.
type Edition struct {
	Version, ClaimHash   uint64
	Sequence, BeaconHash uint32
}

// Compare is positive if e is better than other, and 0 if they are the same.
func (e Edition) Compare(other Edition) int {
	if e == other {
		return 0
	}
	return cmp.Or(
		cmp.Compare(e.Version, other.Version), cmp.Compare(other.ClaimHash, e.ClaimHash),
		cmp.Compare(e.Sequence, other.Sequence), cmp.Compare(other.BeaconHash, e.BeaconHash))
}

// SameClaim reports whether the editions differ at most in their beacons.
func (e Edition) SameClaim(other Edition) bool {
	return e.Version == other.Version && e.ClaimHash == other.ClaimHash
}

// metric is a distance up to claim.MaxMetric, or noRoute.
type metric = uint16

const noRoute metric = 0xffff

// Rank orders the routes of one block: by claim, then beacon, then metric.
type Rank struct {
	Edition Edition
	Metric  uint16
}

// RankSize is the length of an encoded Rank.
const RankSize = 26

// Beats reports whether r is strictly better than other.
func (r Rank) Beats(other Rank) bool {
	return cmp.Or(r.Edition.Compare(other.Edition), cmp.Compare(other.Metric, r.Metric)) > 0
}

// Append encodes r.
func (r Rank) Append(to []byte) []byte {
	to = binary.BigEndian.AppendUint64(to, r.Edition.Version)
	to = binary.BigEndian.AppendUint64(to, r.Edition.ClaimHash)
	to = binary.BigEndian.AppendUint32(to, r.Edition.Sequence)
	to = binary.BigEndian.AppendUint32(to, r.Edition.BeaconHash)
	return binary.BigEndian.AppendUint16(to, r.Metric)
}

// ParseRank decodes the first RankSize bytes of from, which must have as many.
func ParseRank(from []byte) Rank {
	return Rank{Metric: binary.BigEndian.Uint16(from[24:]), Edition: Edition{
		Version: binary.BigEndian.Uint64(from), ClaimHash: binary.BigEndian.Uint64(from[8:]),
		Sequence: binary.BigEndian.Uint32(from[16:]), BeaconHash: binary.BigEndian.Uint32(from[20:]),
	}}
}
