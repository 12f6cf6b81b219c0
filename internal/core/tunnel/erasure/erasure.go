// Package erasure is a Reed-Solomon code with a Cauchy matrix. A group of symbols is followed by parities, and any n of those
// restore any n missing symbols. Symbols may differ in length. It knows nothing of packets.
package erasure

import "crypto/subtle"

// A group has at most MaxSymbols and MaxParities. Together they must not exceed 256.
const (
	MaxSymbols  = 128
	MaxParities = 24
)

func factor(parity, symbol int) byte { return inverse(byte(MaxSymbols+parity) ^ byte(symbol)) }

// Encode writes one of a group's parities. A symbol that is longer than that counts as empty, here and in Restore.
func Encode(parity []byte, index int, group [][]byte) {
	var factors [MaxSymbols]byte
	for i := range group {
		factors[i] = factor(index, i)
	}
	combine(parity, factors[:], group)
}

// A Parity is what Encode wrote for an index.
type Parity struct {
	Index int
	Bytes []byte
}

// Restore returns the symbols at the missing places of a group, padded with zeros. Those places must be empty.
// It needs one parity for each, all of one length and with different indices, and spoils them.
func Restore(group [][]byte, missing []int, parities []Parity) (restored [][]byte) {
	matrix, rests := make([][]byte, len(missing)), make([][]byte, len(missing))
	known := make([]byte, len(parities[0].Bytes))
	for r, p := range parities[:len(missing)] {
		Encode(known, p.Index, group)
		subtle.XORBytes(p.Bytes, p.Bytes, known)
		rests[r] = p.Bytes
		for _, place := range missing {
			matrix[r] = append(matrix[r], factor(p.Index, place))
		}
	}
	for _, factors := range invert(matrix) {
		symbol := make([]byte, len(known))
		combine(symbol, factors, rests)
		restored = append(restored, symbol)
	}
	return restored
}

// Needed returns the fewest parities with which a group fails less often than some chance, if each symbol and parity is lost by chance.
func Needed(symbols int, loss, failure float64) int {
	// whole is the chance that the last symbol needed arrives after at most so many losses.
	whole := 1.0
	for range symbols {
		whole *= 1 - loss
	}
	parities := 0
	for term := whole; whole < 1-failure && parities < MaxParities; whole += term {
		parities++
		term = float64(term * loss * float64(symbols+parities-1) / float64(parities))
	}
	return parities
}
