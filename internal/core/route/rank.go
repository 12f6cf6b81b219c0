package route

import "encoding/binary"

// metric is a distance up to claim.MaxMetric, or noRoute.
type metric = uint16

const noRoute metric = 0xffff

// Rank is how near to a door a router says it is. It falls strictly at every
// hop of an open, so an open cannot loop, whatever the tables hold.
type Rank struct{ Metric uint16 }

// RankSize is the length of an encoded Rank.
const RankSize = 2

// Beats reports whether r is strictly better than other.
func (r Rank) Beats(other Rank) bool { return r.Metric < other.Metric }

// Append encodes r.
func (r Rank) Append(to []byte) []byte { return binary.BigEndian.AppendUint16(to, r.Metric) }

// ParseRank decodes the first RankSize bytes of from, which must have as many.
func ParseRank(from []byte) Rank { return Rank{binary.BigEndian.Uint16(from)} }
