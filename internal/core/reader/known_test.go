package reader

import (
	"errors"
	"slices"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/keylist"
	"lanternwick.org/wick/internal/core/leg"
	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/harness/solo"
)

// The herald offers the lists that it has kept, oldest first, until the reader's next hello has a signature.
func TestOldKeyListsDoNotShowAHeraldWhichLinkIsUsed(t *testing.T) {
	serving, secret := claim.ServingKey{1}, claim.Secret{2}
	current, key := claim.BlockKey{3}.Sign(solo.Network, 1, serving), keylist.NewKey(serving, []claim.Pass{{99}})
	var links []claim.Link
	var openers []keylist.Opener
	var kept [][]byte
	for n := range byte(4) {
		links = append(links, claim.Link{Secret: secret, Pass: claim.Pass{n}})
		openers = append(openers, keylist.OpenerOf(links[n]))
		kept = append(kept, key.List(serving, secret, leg.GateKey, openers))
	}
	reader, breach := newRig(t).reader, errors.New("the herald has told all four links apart")
	for n, link := range links {
		guess := slices.IndexFunc(kept, func(list []byte) bool {
			reader.TakeKeyList(link, &current, list)
			return len(reader.InnerGates(link, leg.GateKey, &current)) > 0
		})
		if guess != n {
			breach = nil
		}
	}
	knownbug.Expect(t, "old-key-lists-show-which-link", breach)
}
