package homepage

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/access/doctor"
	"lanternwick.org/wick/internal/access/news"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/web/server"
)

// A scene is a member who follows a site that is off, and then one that answers.
type scene struct {
	*Page
	dials, waiting atomic.Int32
	ran            []string
}

func newScene(t *testing.T) *scene {
	dir, err := home.Create(t.TempDir(), config.Default())
	if err != nil {
		t.Fatal(err)
	}
	s, off := &scene{}, claim.Address{1}.Host()
	state := &home.State{Subscriptions: []home.Subscription{{Host: off, Name: "Sleeper"}, {Host: claim.Address{2}.Host()}}}
	s.Page = New(Member{
		Dir: dir, Examine: func(context.Context) doctor.Report { return doctor.Report{State: state} },
		Run: func(_ context.Context, c Command) Result {
			s.ran = append(append(s.ran, c.Args...), c.Input)
			return Result{}
		},
		News: &news.Reader{Dir: dir.Dir, Dial: func(ctx context.Context, host string, _ uint16) (net.Conn, error) {
			s.dials.Add(1)
			if host == off {
				s.waiting.Add(1)
				defer s.waiting.Add(-1)
				<-ctx.Done()
				return nil, ctx.Err()
			}
			near, far := net.Pipe()
			go server.ServeHTTP(t.Context(), far, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "Review") }))
			return near, nil
		}},
	}, "SECRET")
	return s
}

func (s *scene) ask(method, path, form string) *httptest.ResponseRecorder {
	reply, request := httptest.NewRecorder(), httptest.NewRequest(method, path, strings.NewReader(form))
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	s.ServeHTTP(reply, request)
	return reply
}

func TestOnlyTheExactAddressShowsThePage(t *testing.T) {
	s := newScene(t)
	for _, path := range []string{"/", "/SECRET", "/secret/", "/SECRE/", "/SECRETS/", "//", "/x/../", "/x/SECRET/", "/style.css", "/invite", "/?/SECRET/"} {
		for _, method := range []string{http.MethodGet, http.MethodPost} {
			if reply := s.ask(method, path, "token="+s.token); reply.Code != http.StatusNotFound || strings.Contains(fmt.Sprint(reply), "SECRET") {
				t.Errorf("%s %s gave %v", method, path, reply)
			}
		}
	}
	if s.dials.Load() > 0 || s.ran != nil || !strings.Contains(s.ask(http.MethodGet, "/SECRET/friends", "").Body.String(), "Sleeper") {
		t.Error("a stranger has caused something, or the member sees nothing")
	}
}

func TestAButtonNeedsItsFormAndPassesOnNoFlag(t *testing.T) {
	s := newScene(t)
	publish := "/SECRET/" + string(new(view).Action("publish", "path", "--public"))
	s.ask(http.MethodGet, publish+"&token="+s.token, "")
	s.ask(http.MethodPost, publish, "")
	s.ask(http.MethodPost, "/SECRET/publish", "path=x&token="+s.token)
	s.ask(http.MethodPost, publish, "dir=x&phrase=words&token="+s.token)
	if !slices.Equal(s.ran, []string{"publish", "--phrase", "--", "--public", "words"}) {
		t.Errorf("it ran %q", s.ran)
	}
}

func TestASilentSiteHoldsUpNoOtherAndNothingIsAskedOnceThePageIsClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, reply := newScene(t), httptest.NewRecorder()
		open, closePage := context.WithCancel(t.Context())
		go s.ServeHTTP(reply, httptest.NewRequestWithContext(open, http.MethodGet, "/SECRET/", nil))
		synctest.Wait()
		if page := reply.Body.String(); !strings.Contains(page, "Mark as read: Review") || s.waiting.Load() == 0 {
			t.Errorf("the page has only\n%s", page)
		}
		closePage()
		synctest.Wait()
		dials, waiting := s.dials.Load(), s.waiting.Load()
		time.Sleep(48 * time.Hour)
		if waiting > 0 || s.dials.Load() > dials {
			t.Error("sites are still asked")
		}
		if page := s.ask(http.MethodGet, "/SECRET/", "").Body.String(); !strings.Contains(page, "No answer just now") {
			t.Errorf("the page is\n%s", page)
		}
	})
}

func TestATypedAddressIsOpenedAndAllElseSearchedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		for typed, want := range map[string]string{" library.wick/a?b ": "http://library.wick/a?b", "about library.wick": "", "example.org/.wick": "", "lamps": ""} {
			if got := s.ask(http.MethodGet, "/SECRET/search?q="+url.QueryEscape(typed), "").Header().Get("Location"); got != want {
				t.Errorf("%q leads to %q", typed, got)
			}
		}
	})
}

func TestATypedInboxStartsFromTheHomeFolder(t *testing.T) {
	own, _ := os.UserHomeDir()
	for _, typed := range []string{"~/letters", "letters "} {
		s := newScene(t)
		s.ask(http.MethodPost, "/SECRET/receive", url.Values{"token": {s.token}, "path": {typed}}.Encode())
		if !slices.Contains(s.ran, filepath.Join(own, "letters")) {
			t.Errorf("for %q it ran %q", typed, s.ran)
		}
	}
}
