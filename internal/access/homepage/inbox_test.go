package homepage

import (
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"

	"lanternwick.org/wick/internal/member/home"
)

func TestTheInboxTabCountsTheFilesThatItHasYetToShow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, folder := newScene(t), t.TempDir()
		s.member.Examine(t.Context()).State.Blocks = []home.Block{{Name: "letters", Standing: home.Held, Services: []home.Service{{Port: 80, Inbox: home.Inbox{Folder: home.Path(folder)}}}}}
		badge := regexp.MustCompile(`>Inbox(?: <span class="badge">(\d+))?`)
		for _, step := range []struct {
			comes, badge string
			marked       int
		}{{"", "", 0}, {"a b", "2", 2}, {"", "", 0}, {"c", "1", 1}} {
			for name := range strings.FieldsSeq(step.comes) {
				if err := os.WriteFile(filepath.Join(folder, name), nil, 0o600); err != nil {
					t.Fatal(err)
				}
			}
			count := badge.FindStringSubmatch(s.ask(http.MethodGet, "/SECRET/friends", "").Body.String())[1]
			if marked := strings.Count(s.ask(http.MethodGet, "/SECRET/inbox", "").Body.String(), ">new<"); count != step.badge || marked != step.marked {
				t.Errorf("after %q the badge is %q, and %d are marked", step.comes, count, marked)
			}
		}
	})
}
