// Package phrase writes a member's seed as 16 words for paper, and reads it back.
//
// The words come from the English list of BIP 39 (Marek Palatinus, Pavol Rusnak,
// Aaron Voisine and Sean Bowe; MIT licence), in which four letters identify a word.
// The format is wick's own: no wallet accepts 16 words.
package phrase

import (
	"bytes"
	"crypto/sha256"
	_ "embed"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"sync"
	"unicode"
)

// Words is the length of a phrase.
const Words = 16

// MaxText is the most that Parse reads.
const MaxText = 4096

const (
	version      = 1
	bitsPerWord  = 11
	uniquePrefix = 4
	checksumSize = 3
	rawSize      = Words * bitsPerWord / 8
)

// A Seed is the secret that all of a member's block keys derive from.
type Seed [rawSize - 1 - checksumSize]byte

//go:embed english.txt
var english string

var wordList = sync.OnceValue(func() []string { return strings.Fields(english) })

// Words returns the phrase.
func (s Seed) Words() []string {
	raw := slices.Concat(s[:], []byte{version})
	number := new(big.Int).SetBytes(append(raw, checksum(raw)...))
	words := make([]string, Words)
	for i := range slices.Backward(words) {
		_, index := number.DivMod(number, big.NewInt(1<<bitsPerWord), new(big.Int))
		words[i] = wordList()[index.Int64()]
	}
	return words
}

func checksum(raw []byte) []byte {
	sum := sha256.Sum256(append([]byte("wick phrase\x00"), raw...))
	return sum[:checksumSize]
}

// Split returns the words of a typed phrase, without numbering and punctuation.
func Split(text string) []string {
	return strings.FieldsFunc(strings.ToLower(text), func(r rune) bool { return !unicode.IsLetter(r) })
}

// Parse reads a phrase. Words may be cut to their first four letters.
func Parse(text string) (Seed, error) {
	if len(text) > MaxText {
		return Seed{}, fmt.Errorf("that is too long for a recovery phrase, which has %d words", Words)
	}
	words := Split(text)
	if len(words) != Words {
		return Seed{}, fmt.Errorf("a recovery phrase has %d words, and this has %d", Words, len(words))
	}
	number := new(big.Int)
	for i, word := range words {
		index, exact := slices.BinarySearch(wordList(), word)
		if !exact && (len(word) < uniquePrefix || index == len(wordList()) || !strings.HasPrefix(wordList()[index], word)) {
			return Seed{}, fmt.Errorf("word %d of the phrase, %q, is not in the word list: check its spelling, or type only its first four letters", i+1, word)
		}
		number.Lsh(number, bitsPerWord).Add(number, big.NewInt(int64(index)))
	}
	raw := number.FillBytes(make([]byte, rawSize))
	raw, sum := raw[:rawSize-checksumSize], raw[rawSize-checksumSize:]
	if !bytes.Equal(sum, checksum(raw)) {
		return Seed{}, errors.New("a word of the phrase is wrong or out of order (its checksum does not match): compare it with the paper")
	}
	if raw[len(Seed{})] != version {
		return Seed{}, errors.New("the phrase comes from a newer wick: upgrade")
	}
	return Seed(raw), nil
}

// MarshalText implements encoding.TextMarshaler.
func (s Seed) MarshalText() ([]byte, error) { return []byte(strings.Join(s.Words(), " ")), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Seed) UnmarshalText(text []byte) (err error) {
	*s, err = Parse(string(text))
	return err
}
