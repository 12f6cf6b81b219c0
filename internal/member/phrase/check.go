package phrase

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"
)

// checkWords have 88 bits, since somebody in the middle may choose a key on each side.
const checkWords = 8

// CheckWords returns what two friends compare, to be sure that each has the other's tunnel key. The order does not matter.
func CheckWords(a, b [32]byte) string {
	if bytes.Compare(a[:], b[:]) > 0 {
		a, b = b, a
	}
	sum := sha256.Sum256(slices.Concat([]byte("wick check words 1"), a[:], b[:]))
	words := make([]string, checkWords)
	for i := range words {
		words[i] = wordList()[binary.BigEndian.Uint16(sum[2*i:])%(1<<bitsPerWord)]
	}
	return strings.Join(words, " ")
}
