package play

import "testing"

// A link with a wrong checksum would be refused before any secret is looked at.
func TestAForgedLinkIsWellFormed(t *testing.T) {
	const label = "ephiinzeeuxglxzcsox27xw5srwgjcqyntayzyy657d7kqg7scl3dn73y7u5d7q"
	const long = "ephiinzeeuxglxzcsox267bbux5xbepsqf3fd2iu7o7nr367scl3dn73y7utfqyfwu" + ".wick"
	for _, link := range []string{label + ".wick", long} {
		forged := forge(link, addressSize)
		if forged == label+".wick" || forge(forged, addressSize) != label+".wick" || bare(forged) != bare(link) {
			t.Errorf("%s is forged as %s", link, forged)
		}
		if guess := guessPass(link); guess == link || guessPass(guess) != link {
			t.Errorf("%s is guessed as %s", link, guess)
		}
	}
}
