package homepage

import (
	"context"
	"errors"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestADoubleClickShowsTheFirstClicksOutcome(t *testing.T) {
	// The second click comes during the command, or after the first outcome's page has been asked for.
	for _, gap := range []time.Duration{120 * time.Millisecond, time.Second} {
		synctest.Test(t, func(t *testing.T) {
			s, runs := newScene(t), 0
			s.member.Run = func(context.Context, Command) Result {
				if runs++; runs > 1 {
					return Result{Err: errors.New("that is there already")}
				}
				time.Sleep(time.Second / 2)
				return Result{Out: "THE-INVITATION\n"}
			}
			load := func() (form string) {
				page := s.ask(http.MethodGet, "/SECRET/friends", "").Body.String()
				return "name=jo&token=" + regexp.MustCompile(`name="token" value="(.*?)"`).FindStringSubmatch(page)[1]
			}
			click := func(form string) string {
				return s.ask(http.MethodGet, s.ask(http.MethodPost, "/SECRET/invite", form).Header().Get("Location"), "").Body.String()
			}
			form := load()
			go func() {
				if back := s.ask(http.MethodPost, "/SECRET/invite", form).Header().Get("Location"); gap == time.Second {
					s.ask(http.MethodGet, back, "")
				}
			}()
			time.Sleep(gap)
			if page := click(form); runs != 1 || !strings.Contains(page, "Your invitation is ready") || !strings.Contains(page, "THE-INVITATION") {
				t.Errorf("after %d runs it shows:\n%s", runs, page)
			}
			if click(load()); runs != 2 {
				t.Error("the same button on a new page did nothing")
			}
			time.Sleep(time.Minute)
			if click(form); runs != 3 {
				t.Error("an old form got an old outcome")
			}
		})
	}
}
