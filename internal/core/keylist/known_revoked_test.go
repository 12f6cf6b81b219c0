package keylist

import (
	"errors"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestAListProvesNothingToARevokedReader(t *testing.T) {
	list, revoked := key.List(serving, secret, "gate", openers(3)), claim.Link{Secret: secret, Pass: claim.Pass{4}}
	var breach error
	if _, listed := OpenerOf(revoked).Open(list); !listed && Signed(list, &current, revoked.Secret) {
		breach = errors.New("it can tell that the list is the site's, and that it is left out")
	}
	knownbug.Expect(t, "revoked-reader-learns-of-changes", breach)
}
