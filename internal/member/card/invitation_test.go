package card

import (
	"errors"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
)

var sampleInvitation = Invitation{"lanternwick", claim.BlockKey{1}.MainLink(claim.Network{})}

func TestAnInvitationSurvivesMailButNoTypo(t *testing.T) {
	line := sampleInvitation.Encode()
	for _, text := range []string{line, strings.ToUpper(line), "My wick invite:\r\n> " + line[:40] + "\r\n> " + line[40:] + ".\nAda"} {
		if got, err := ParseInvitation(text); got != sampleInvitation || err != nil {
			t.Errorf("%q gives %v, %v", text, got, err)
		}
	}
	for i := range line {
		for _, text := range []string{line[:i], line[:i] + "u" + line[i+1:], line[:i] + line[i+1:]} {
			if _, err := ParseInvitation(text); err == nil {
				t.Errorf("%q was accepted", text)
			}
		}
	}
	if _, err := ParseInvitation(sampleText); !errors.Is(err, invitations.missing) {
		t.Errorf("a card gives %v", err)
	}
}

func FuzzParseInvitation(f *testing.F) {
	f.Add([]byte(sampleInvitation.Encode()))
	f.Fuzz(func(t *testing.T, raw []byte) {
		for _, text := range []string{string(raw), invitations.seal(raw)} {
			if i, err := ParseInvitation(text); err == nil {
				if again, err := ParseInvitation(i.Encode()); again != i || err != nil {
					t.Errorf("%v came back as %v, %v", i, again, err)
				}
			}
		}
	})
}
