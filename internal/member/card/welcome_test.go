package card

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/tunnel"
)

var sampleWelcome = Welcome{
	Card{"lanternwick", tunnel.PublicKey{1}, []string{"192.0.2.1:7465"}}, tunnel.Invitation{2}, time.Unix(1_800_000_000, 0), []claim.Link{sampleInvitation.Link},
}

func TestAWelcomeSurvivesMailButNoTypo(t *testing.T) {
	line, _ := sampleWelcome.Encode()
	for _, text := range []string{
		line, strings.ToUpper(line), "Run “wick join " + line + "”.", line + "\n\nAda wrote:\n> " + line,
		"A wick welcome:\r\n&gt; &gt; " + line[:6] + "\u00ad" + line[6:60] + "\r\n> > " + line[60:] + ".\n-- \nAda",
	} {
		if got, err := ParseWelcome(text); !reflect.DeepEqual(got, sampleWelcome) || err != nil {
			t.Errorf("%q gives %v, %v", text, got, err)
		}
	}
	for i := range line {
		if _, err := ParseWelcome(line[:i] + line[i+1:]); err == nil {
			t.Errorf("letter %d may be left out", i)
		}
	}
}

func TestAWelcomeRefusesWhatItCannotHold(t *testing.T) {
	long, many := sampleWelcome, sampleWelcome
	long.Addresses, long.Links = slices.Repeat([]string{strings.Repeat("a", maxHost) + ":1"}, MaxAddresses), make([]claim.Link, MaxLinks)
	many.Links = make([]claim.Link, MaxLinks+1)
	for _, w := range []Welcome{long, many} {
		if line, err := w.Encode(); err == nil {
			t.Errorf("it has %d letters", len(line))
		}
	}
}

func FuzzParseWelcome(f *testing.F) {
	line, _ := sampleWelcome.Encode()
	raw, _ := welcomes.decode(line[len(welcomes.prefix):])
	f.Add(raw)
	f.Fuzz(func(t *testing.T, raw []byte) {
		if w, err := ParseWelcome(welcomes.seal(raw)); err == nil {
			line, _ := w.Encode()
			if again, err := ParseWelcome(line); !reflect.DeepEqual(again, w) || err != nil {
				t.Errorf("%v came back as %v, %v", w, again, err)
			}
		}
	})
}
