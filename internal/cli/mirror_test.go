package cli

import (
	"strings"
	"testing"

	"lanternwick.org/wick/internal/member/home"
)

func TestThePathOfAPastedLink(t *testing.T) {
	for want, pasted := range map[string][]string{
		"": {
			"ada", "ada.wick", "http://ada.wick", " HTTP://ADA.WICK:80/\n", "<http://ada.wick/>", "See http://ada.wick/.", "[http://ada.wick/](http://ada.wick/)",
			"Read and/or copy ada.wick", "http://ada.wick/ is mine", "http://ada.wick/?from=mail#top", "https://checker.example/?url=http%3a%2f%2fada.wick%2f", "“http://ada.wick/”",
		},
		"archive/bo.wick/essays": {"http://ada.wick/archive/bo.wick/essays/", "See http://ada.wick/archive/bo.wick/essays/.", "[ada.wick/arc…](http://ada.wick/archive/bo.wick/essays)"},
		"essays":                 {"ada/essays", "http://ada/essays/", "(http://7.ada.wick:81/essays/)", "http://ada.wick/essays/, and more"},
		"é/a b (1).pdf":          {"http://ada.wick/%C3%A9/a%20b%20%281%29.pdf", "ada.wick/é/a b (1).pdf"},
	} {
		for _, text := range pasted {
			if got := strings.Trim(pathIn(text), "/"); got != want {
				t.Errorf("%q has the path %q, not %q", text, got, want)
			}
		}
	}
}

func TestAFolderMayBeNamedLikeASite(t *testing.T) {
	const want = "archive/café.wick/essays"
	for _, start := range []string{"http://" + pastedLink.Host(), pastedLink.Host() + ":80", "café"} {
		found, path, err := findPlace(pastedState, start+"/"+want+"/")
		if err != nil || found.host != pastedLink.Host() || strings.Trim(path, "/") != want {
			t.Errorf("%s gives %v, %q, %v", start, found, path, err)
		}
	}
}

func TestAPublishedFolderIsMendedOnlyFromItsOwnPort(t *testing.T) {
	essays, drafts := t.TempDir(), t.TempDir()
	b := &home.Block{Services: []home.Service{{Port: 80, Folder: essays}, {Port: 8000, Folder: drafts}, {Port: 8001, Folder: drafts}}}
	for _, c := range []struct {
		port       home.Port
		path, want string
		refused    bool
	}{
		{home.Port{Port: 80}, essays, essays, false},
		{home.Port{Port: 8001}, drafts, drafts, false},
		{home.Port{Port: 80}, t.TempDir(), "", false},
		{home.Port{Port: 80}, drafts, "", true},
		{home.Port{Port: 80, Host: 3}, essays, "", true},
	} {
		if got, err := mendedBy(b, c.port, c.path); got != c.want || (err != nil) != c.refused {
			t.Errorf("%v into %s gives %q, %v", c.port, c.path, got, err)
		}
	}
}
