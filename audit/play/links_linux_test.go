package play

import "testing"

// A link with a wrong checksum would be refused before any secret is looked at.
func TestAForgedLinkIsWellFormed(t *testing.T) {
	const label = "ephiinzeeuxglxzcsox27xw5srwgjcqyntayzyy657d7kqg7scl3dn73y7u5d7q"
	for _, link := range []string{label + ".wick", label + "iyw.wick"} {
		forged := forge(link, addressSize)
		if forged == label+".wick" || forge(forged, addressSize) != label+".wick" || bare(forged) != bare(link) {
			t.Errorf("%s is forged as %s", link, forged)
		}
	}
}
