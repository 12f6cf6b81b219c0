package homepage

import (
	"strings"
	"testing"
)

func TestCheckWordsAreNeverReworded(t *testing.T) {
	const words = "banana claim first claim piano claim wish angry"
	if got := plain("Your check words are: " + words + "\n"); !strings.Contains(got, words) {
		t.Errorf("the page shows %q", got)
	}
}
