package phrase

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// sampleText is a phrase of format version 1, as the first release printed it.
const sampleText = "abandon amount liar amount expire adjust cage candy arch gather drum bullet absurd liar point orient"

var sample = Seed{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17}

func TestStoredSample(t *testing.T) {
	if got := strings.Join(sample.Words(), " "); got != sampleText {
		t.Errorf("Words = %q", got)
	}
	const published = "2f5eed53a4727b4bf8880d8f3f199efc90e58503646d9ff8eff3a2ed3b24dbda"
	if sum := fmt.Sprintf("%x", sha256.Sum256([]byte(strings.Join(wordList(), "\n")+"\n"))); sum != published {
		t.Errorf("the word list has changed, and with it every phrase: %s", sum)
	}
}

func TestTypedPhrasesReadLikeCleanOnes(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for seed := (Seed{}); seed[0] != 255; _, _ = random.Read(seed[:]) {
		var numbered, short string
		for i, word := range seed.Words() {
			numbered += fmt.Sprintf("%d. %s,\r\n", i+1, strings.ToUpper(word))
			short += word[:min(len(word), uniquePrefix)] + "\u00a0"
		}
		for _, text := range []string{strings.Join(seed.Words(), " "), numbered, short} {
			if got, err := Parse(text); got != seed || err != nil {
				t.Fatalf("%q: got %x, %v", text, got, err)
			}
		}
	}
}

func TestEveryWrongWordIsCaught(t *testing.T) {
	for i, right := range sample.Words() {
		words := sample.Words()
		for _, words[i] = range wordList() {
			if _, err := Parse(strings.Join(words, " ")); (err == nil) != (words[i] == right) {
				t.Fatalf("word %d as %q: %v", i+1, words[i], err)
			}
		}
	}
}

func TestRefusalsNameTheirCause(t *testing.T) {
	words := sample.Words()
	for want, typed := range map[string][]string{
		"this has 15":       words[1:],
		`word 3 of`:         slices.Concat(words[:2], []string{"zzzzz"}, words[3:]),
		"out of order":      slices.Concat(words[1:], words[:1]),
		"too long for a re": {strings.Repeat("a", MaxText+1)},
	} {
		if _, err := Parse(strings.Join(typed, " ")); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(sampleText)
	f.Fuzz(func(t *testing.T, text string) {
		if seed, err := Parse(text); err == nil {
			if !slices.EqualFunc(seed.Words(), Split(text), strings.HasPrefix) {
				t.Errorf("%q was read as %q", text, seed.Words())
			}
		}
	})
}
