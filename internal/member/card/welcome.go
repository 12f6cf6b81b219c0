package card

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/tunnel"
)

// MaxLinks is the most that a Welcome brings.
const MaxLinks = 5

var welcomes = invitationEnvelope("wickwelcome", "your friend prints it with: wick invite NAME")

// A Welcome is an invitation to become a router's friend.
type Welcome struct {
	Card
	Secret  tunnel.Invitation
	Expires time.Time
	Links   []claim.Link // sites to start from
}

// welcomeHead comes before the links and the card.
type welcomeHead struct {
	Secret  tunnel.Invitation
	Expires uint32
	Links   uint8
}

// Encode returns the invitation as one line of lower-case letters and digits.
func (w Welcome) Encode() (string, error) {
	if len(w.Links) > MaxLinks {
		return "", fmt.Errorf("an invitation holds at most %d links", MaxLinks)
	}
	card, err := w.pack()
	if err != nil {
		return "", err
	}
	// Values of a fixed size cannot fail.
	raw, _ := binary.Append(nil, binary.BigEndian, welcomeHead{w.Secret, uint32(w.Expires.Unix()), uint8(len(w.Links))})
	raw, _ = binary.Append(raw, binary.BigEndian, w.Links)
	raw = append(raw, card...)
	if len(raw) > maxContent {
		return "", errors.New("the addresses are too long for an invitation: give fewer")
	}
	return welcomes.seal(raw), nil
}

// ParseWelcome finds the invitation in a text.
func ParseWelcome(text string) (Welcome, error) {
	raw, err := welcomes.find(text, func([]byte) bool { return false })
	if err != nil {
		return Welcome{}, err
	}
	var head welcomeHead
	headSize, headErr := binary.Decode(raw, binary.BigEndian, &head)
	links := make([]claim.Link, head.Links)
	linksSize, linksErr := binary.Decode(raw[headSize:], binary.BigEndian, links)
	card, cardErr := unpack(raw[headSize+linksSize:])
	if errors.Join(headErr, linksErr, cardErr) != nil || len(links) > MaxLinks {
		return Welcome{}, errors.New("the invitation was not made by wick: ask for the output of: wick invite NAME")
	}
	return Welcome{card, head.Secret, time.Unix(int64(head.Expires), 0), links}, nil
}
