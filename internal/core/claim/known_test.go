package claim

import (
	"encoding/binary"
	"fmt"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestAFormerReaderCannotCompleteAnotherReadersCutLink(t *testing.T) {
	former := BlockKey{1}.MainLink(Network{})
	other := Link{former.Block, former.Secret, Pass{1, 2, 3, 4, 5, 6, 7, 8}}
	cut := other.Host()[:LinkLetters-10]
	raw, err := hostEncoding.DecodeString(cut)
	if err != nil {
		t.Fatal(err)
	}
	guess := former
	copy(guess.Pass[:], raw[AddressSize+len(Secret{}):])
	var breach error
	for n := 0; n < 1<<16 && breach == nil; n++ {
		binary.BigEndian.PutUint16(guess.Pass[6:], uint16(n))
		if strings.HasPrefix(guess.Host(), cut) && guess == other {
			breach = fmt.Errorf("guess %d is the link, and no router was asked", n)
		}
	}
	knownbug.Expect(t, "cut-link-can-be-guessed", breach)
}
