package homepage

import (
	"bytes"
	"context"
	"mime/multipart"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/access/doctor"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
)

func TestALinkPastedIntoTheSearchBoxIsOpened(t *testing.T) {
	host := claim.BlockKey{1}.MainLink(claim.Network{}).Host()
	link := "http://" + host
	for typed, want := range map[string]string{
		"<" + link + "/>.": link + "/", "“" + link + "/A.txt”,": link + "/A.txt", strings.ToUpper(link): link, "(" + host + ")": link,
		"> " + link[:40] + " > " + link[40:]: link, link + "/draft(2)": link + "/draft(2)", "HTTP://ada.wick/": "HTTP://ada.wick/",
		"Here is my site: " + link + "/a.md. Enjoy!": link + "/a.md", "https://" + host + "/": link + "/",
		"on lamps": "", "about ada.wick": "",
	} {
		if got, ok := typedLink(typed); ok != (want != "") || ok && got != want {
			t.Errorf("%q gives %q, %t", typed, got, ok)
		}
	}
}

func TestALinkInTheSearchBoxOfAnOrdinaryBrowserIsCalledOne(t *testing.T) {
	s := newScene(t)
	s.member.OrdinaryBrowser = true
	s.member.Examine = func(context.Context) doctor.Report { return doctor.Report{State: &home.State{}} }
	page := s.ask(http.MethodGet, "/SECRET/search?q="+claim.Address{3}.Host(), "").Body.String()
	if strings.Contains(page, "Nothing was found") || !strings.Contains(page, "That is a link") || strings.Contains(page, `href="http:`) {
		t.Error(page)
	}
}

func TestAFileComesOnlyAfterThePagesToken(t *testing.T) {
	s := newScene(t)
	for token, want := range map[string]int{"": http.StatusForbidden, "guess.a": http.StatusForbidden, s.token + ".a": http.StatusSeeOther} {
		var body bytes.Buffer
		form := multipart.NewWriter(&body)
		_ = form.WriteField("token", token)
		file, _ := form.CreateFormFile("file", "../a.txt")
		_, _ = file.Write([]byte("A poem."))
		_ = form.Close()
		request, answer := httptest.NewRequest(http.MethodPost, "/SECRET/upload?link=a.wick", &body), httptest.NewRecorder()
		request.Header.Set("Content-Type", form.FormDataContentType())
		s.ran = nil
		if s.ServeHTTP(answer, request); answer.Code != want || (s.ran != nil) != (want == http.StatusSeeOther) {
			t.Errorf("%q gives %d, and has run %q", token, answer.Code, s.ran)
		}
	}
}
