package site

import (
	"math/rand/v2"
	"sync"
)

// Words are drawn by Zipf's law, as in a language. With this many, gzip shrinks them about as much as English.
const (
	wordBits       = 12
	wordsInALine   = 12
	consonants     = "ttnnsshrrdllcmwfgypbvk"
	vowels         = "eeeaaooiiu"
	bitsASyllable  = 4
	sentenceEnding = ".\n"
)

// vocabulary has the commonest words first, and those are the shortest.
var vocabulary = sync.OnceValue(func() (words []string) {
	random := rand.New(rand.NewPCG(0, 0))
	for rank := range 1 << wordBits {
		word := []byte{' '}
		for rest := rank + 1; rest > 0; rest >>= bitsASyllable {
			word = append(word, consonants[random.IntN(len(consonants))], vowels[random.IntN(len(vowels))])
		}
		words = append(words, string(word))
	}
	return words
})

// prose is endless text in a made-up language.
type prose struct {
	random *rand.ChaCha8
	word   string // what is left of the latest
}

func (p *prose) Read(into []byte) (int, error) {
	words := vocabulary()
	for rest := into; len(rest) > 0; {
		if p.word == "" {
			p.word = nextWord(words, p.random.Uint64())
		}
		n := copy(rest, p.word)
		rest, p.word = rest[n:], p.word[n:]
	}
	return len(into), nil
}

// nextWord makes each doubling of the rank equally likely.
func nextWord(words []string, draw uint64) string {
	if draw>>48%wordsInALine == 0 {
		return sentenceEnding
	}
	first := uint64(1) << (draw >> 32 % wordBits)
	return words[first+draw%first-1]
}
