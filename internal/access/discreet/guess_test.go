package discreet

import "testing"

func TestARightGuessAtANicknameFaresAsAWrongOne(t *testing.T) {
	// A guess may also be at the nickname of the very site that is visited by its link.
	for _, v := range []Visit{visit, NewVisit(drafts.Host(), expand)} {
		for _, name := range []string{"Destination", "Ping-To", "Ping-From"} {
			for _, guess := range []string{"drafts.wick", "www.drafts.wick:80", "other.wick"} {
				if told := v.Field(name, "http://"+guess+"/a"); told != "" {
					t.Errorf("%s: %s became %q", name, guess, told)
				}
			}
		}
	}
}
