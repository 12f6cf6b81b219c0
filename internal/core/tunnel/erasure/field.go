package erasure

import (
	"crypto/subtle"
	"encoding/binary"
)

// The bytes are the field GF(256), in which XOR adds. Doubling one whose top bit is set adds reduction.
const reduction = 0x1d

var power, logarithm = func() (power [2 * 255]byte, logarithm [256]int) {
	x := byte(1)
	for i := range 255 {
		power[i], power[i+255], logarithm[x] = x, x, i
		x = x<<1 ^ x>>7*reduction
	}
	return power, logarithm
}()

func times(a, b byte) byte {
	if a == 0 || b == 0 {
		return 0
	}
	return power[logarithm[a]+logarithm[b]]
}

// inverse is undefined for 0.
func inverse(a byte) byte { return power[255-logarithm[a]] }

func double(v []byte) {
	const tops = 0x8080808080808080
	for ; len(v) >= 8; v = v[8:] {
		x := binary.LittleEndian.Uint64(v)
		binary.LittleEndian.PutUint64(v, x&^tops<<1^x&tops>>7*reduction)
	}
	for i, x := range v {
		v[i] = x<<1 ^ x>>7*reduction
	}
}

// combine sets sum to that of some vectors, each times its factor. A shorter vector ends in zeros, and a longer one is left out.
// It goes through the factors bit by bit, so that nearly all the work is XOR, which every processor does quickly.
func combine(sum []byte, factors []byte, vectors [][]byte) {
	clear(sum)
	for bit := 7; bit >= 0; bit-- {
		double(sum)
		for i, v := range vectors {
			if factors[i]>>bit&1 != 0 && len(v) <= len(sum) {
				subtle.XORBytes(sum, sum[:len(v)], v)
			}
		}
	}
}

// invert returns the inverse of a Cauchy matrix, which it spoils. No square part of one is singular, so no row has to move.
func invert(m [][]byte) [][]byte {
	result := make([][]byte, len(m))
	for i := range m {
		result[i] = make([]byte, len(m))
		result[i][i] = 1
	}
	for i := range m {
		scale := inverse(m[i][i])
		for c := range m {
			m[i][c], result[i][c] = times(scale, m[i][c]), times(scale, result[i][c])
		}
		for r := range m {
			if factor := m[r][i]; r != i {
				for c := range m {
					m[r][c] ^= times(factor, m[i][c])
					result[r][c] ^= times(factor, result[i][c])
				}
			}
		}
	}
	return result
}
