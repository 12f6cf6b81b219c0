package card

import (
	"bytes"
	"errors"
	"slices"

	"lanternwick.org/wick/internal/core/claim"
)

// ErrSeveralInvitations is ErrSeveral for either kind of invitation.
var ErrSeveralInvitations = errors.New("the text holds two different invitations: paste only one")

var invitations = invitationEnvelope("wickinvite", "the site's owner prints it with: wick second-router invite NAME")

func invitationEnvelope(prefix, source string) envelope {
	return envelope{
		prefix:  prefix,
		missing: errors.New(`this is not an invitation: one starts with "` + prefix + `", and ` + source),
		cut:     errors.New("the invitation is cut short or a letter is missing: copy all of it again, and put it in quotes if it spans lines"),
		typo:    errors.New("the invitation has a typo (its checksum does not match): copy it again"),
		newer:   errors.New("the invitation has a typo in its first letters or comes from a newer wick: copy it again, or upgrade"),
		several: ErrSeveralInvitations,
		tooLong: errors.New("the text is too long to be an invitation: paste only the invitation"),
	}
}

// An Invitation lets one router become a holder of a block. It has no key, and says nothing of where the block is held.
type Invitation struct {
	Network string
	Link    claim.Link // its pass opens only the holders' own port
}

// Encode returns the invitation as one line of lower-case letters and digits.
func (i Invitation) Encode() string {
	return invitations.seal(slices.Concat(i.Link.Block[:], i.Link.Secret[:], i.Link.Pass[:], []byte(i.Network)))
}

// ParseInvitation finds the invitation in a text.
func ParseInvitation(text string) (i Invitation, _ error) {
	raw, err := invitations.find(text, func([]byte) bool { return false })
	if err != nil {
		return i, err
	}
	for _, field := range [][]byte{i.Link.Block[:], i.Link.Secret[:], i.Link.Pass[:]} {
		raw = raw[copy(field, raw):]
	}
	i.Network = string(bytes.TrimRight(raw, "\x00"))
	if i.Network == "" || len(i.Network) > MaxNetwork {
		return Invitation{}, errors.New("the invitation was not made by wick: ask for the output of: wick second-router invite NAME")
	}
	return i, nil
}
