package browser

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/web/message"
)

var diarysAlias = aliasOf(claim.Link{Block: claim.Address{1}, Secret: claim.Secret{1}})

// asHolder answers as the holder of a program does, and reports whether it has.
func asHolder(w http.ResponseWriter, r *http.Request) bool {
	if r.Header[message.AliasField] != nil {
		message.Excuse(w, "use an alias", message.UseAlias)
	}
	return r.Header[message.AliasField] != nil
}

func TestAnAliasIsTheSameForAllAndShowsOthersNoVisit(t *testing.T) {
	const opens = " HTTP/1.1\r\nHost: x\r\nUpgrade-Insecure-Requests: 1"
	site := func(w http.ResponseWriter, r *http.Request) {
		if !asHolder(w, r) {
			fmt.Fprint(w, r.Host, r.RequestURI, r.Header["Cookie"], r.Header["Origin"])
		}
	}
	visited, fresh := gateTo(t, "", site), gateTo(t, "", site)
	host := "7." + diarysAlias + ":81"
	ticket := visited.ticketFor(diarysAlias)
	for _, typed := range []string{diary, diary + "."} {
		if _, header, _ := ask(t, visited.address, "GET http://7."+typed+":81/a?"+opens); header.Get("Location") != "http://"+host+"/a?&"+ticket {
			t.Fatalf("%s leads to %v", typed, header)
		}
	}
	if _, header, _ := ask(t, visited.address, "GET http://"+host+"/a?&"+ticket+opens); header.Get("Location") != "http://"+host+"/a?" || !strings.Contains(header.Get("Set-Cookie"), visited.pass) {
		t.Fatalf("the ticket leads to %v", header)
	}
	// A private window has none of the cookies that the link has left. A site may know the ticket for another alias.
	for _, request := range []string{
		"GET http://" + host + "/" + opens, "GET http://" + host + "/?" + visited.ticketFor(aliasOf(claim.Link{})) + opens,
		"POST http://" + host + "/" + opens + "\r\nOrigin: http://" + other,
	} {
		answers := map[string]bool{}
		for _, g := range []*gate{visited, fresh} {
			status, header, page := ask(t, g.address, request)
			if status != http.StatusForbidden || header["Set-Cookie"] != nil {
				t.Errorf("%s: %d, %v", request, status, header)
			}
			header.Del("Date")
			answers[strings.ReplaceAll(fmt.Sprint(header, page), g.ticketFor(diarysAlias), "")] = true
		}
		if len(answers) != 1 {
			t.Errorf("%s: %v", request, answers)
		}
	}
	expectNoAnswer(t, visited, "GET http://"+host+"/picture HTTP/1.1")
	withPass := func(g *gate) string {
		return "GET http://" + host + "/a?" + opens + "\r\nCookie: a=1; " + passName + "=" + g.pass
	}
	if _, header, heard := ask(t, visited.address, withPass(visited)); heard != "7."+diary+":81/a?[a=1] []" || strings.Contains(fmt.Sprint(header), diary[24:60]) || strings.Contains(fmt.Sprint(header), shortOf(diary)[24:60]) {
		t.Errorf("the holder heard %s, and the browser %v", heard, header)
	}
	if status, _, _ := ask(t, fresh.address, withPass(fresh)); status != http.StatusForbidden {
		t.Errorf("without the link, the alias gives %d", status)
	}
	if _, _, heard := ask(t, visited.address, "POST http://"+other+"/ HTTP/1.1\r\nHost: x\r\nOrigin: http://"+diarysAlias); strings.Contains(heard, "here-") || strings.Contains(heard, diary) {
		t.Errorf("another site heard %s", heard)
	}
}

// From a sandboxed page, a browser sends no origin and none of the site's usual cookies.
func TestASandboxedPageCanSendItsProgramAForm(t *testing.T) {
	g := gateTo(t, "", func(w http.ResponseWriter, r *http.Request) { asHolder(w, r) })
	if status, _, _ := ask(t, g.address, "GET http://"+diary+"/ HTTP/1.1\r\nHost: x\r\nUpgrade-Insecure-Requests: 1"); status != http.StatusTemporaryRedirect {
		t.Fatalf("the link gives %d", status)
	}
	var breach error
	if status, _, _ := ask(t, g.address, "POST http://"+diarysAlias+"/ HTTP/1.1\r\nHost: x\r\nOrigin: null"); status != http.StatusOK {
		breach = fmt.Errorf("the form gets %d", status)
	}
	knownbug.Expect(t, "sandboxed-page-loses-its-parts", breach)
}

// visitedDiary returns a gate at which a window has opened a link, and the address with a ticket to which that has led.
func visitedDiary(t *testing.T, link string) (*gate, string) {
	g := gateTo(t, "", func(w http.ResponseWriter, r *http.Request) {
		if !asHolder(w, r) {
			fmt.Fprint(w, r.Header.Get("Origin"))
		}
	})
	_, header, _ := ask(t, g.address, "GET http://"+link+"/a"+opensWindow)
	return g, header.Get("Location")
}

const opensWindow = " HTTP/1.1\r\nHost: x\r\nUpgrade-Insecure-Requests: 1"

func TestAFormUnderAnAliasIsNamedHoweverItsLinkWasSpelled(t *testing.T) {
	for _, link := range []string{diary, shortOf(diary), diary + ".", strings.ToUpper(diary), diary + ":81", "7." + shortOf(diary)} {
		g, _ := visitedDiary(t, link)
		form := "POST http://" + diarysAlias + "/" + opensWindow + "\r\nOrigin: null\r\nCookie: " + passName + "=" + g.pass
		if _, _, origin := ask(t, g.address, form); origin != "http://"+diary {
			t.Errorf("after %s, a form came from %q", link, origin)
		}
		// A page at another port of the alias would have the same cookie.
		ask(t, g.address, "GET http://"+diarysAlias+":81/"+opensWindow+"\r\nCookie: "+passName+"="+g.pass)
		if _, _, origin := ask(t, g.address, form); origin != "null" {
			t.Errorf("after a second port, a form came from %q", origin)
		}
	}
}

func TestAPageMayAskEachPortAndSubdomainOfItsOwnAlias(t *testing.T) {
	g, _ := visitedDiary(t, diary)
	for _, to := range []string{diarysAlias + ":8080", "7." + diarysAlias} {
		for _, field := range []string{"Origin", "Referer"} {
			for from, want := range map[string]int{
				diarysAlias: http.StatusOK, "www." + diarysAlias + ":81": http.StatusOK, aliasOf(claim.Link{}): http.StatusForbidden,
				diarysAlias + "." + other: http.StatusForbidden, other + "/" + diarysAlias: http.StatusForbidden,
			} {
				if status, _, _ := ask(t, g.address, "OPTIONS http://"+to+"/ HTTP/1.1\r\nHost: x\r\n"+field+": http://"+from); status != want {
					t.Errorf("%s gives %d for the %s %s", to, status, field, from)
				}
			}
		}
	}
}

func TestATicketAdmitsOneRequestOfAWindowWithoutCookies(t *testing.T) {
	g, ticketed := visitedDiary(t, diary)
	ask(t, g.address, "GET "+ticketed+opensWindow)
	expectNoAnswer(t, g, "GET http://"+diarysAlias+"/a HTTP/1.1")
	for i, c := range []struct {
		path string
		want int
	}{{"/b", http.StatusForbidden}, {"/a", http.StatusOK}, {"/a", http.StatusForbidden}} {
		if status, _, _ := ask(t, g.address, "GET http://"+diarysAlias+c.path+opensWindow); status != c.want {
			t.Errorf("request %d, for %s, gives %d", i, c.path, status)
		}
	}
}

func TestAnArrivalThatIsLeftOverEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var due arrivals
		r := httptest.NewRequest(http.MethodGet, "http://"+diarysAlias+"/a", nil)
		r.Header.Set("Upgrade-Insecure-Requests", "1")
		for wait, want := range map[time.Duration]bool{arriveWithin: true, arriveWithin + 1: false} {
			due.expect(targetOf(r))
			if time.Sleep(wait); due.arrives(r) != want {
				t.Errorf("after %v, the request is admitted: %v", wait, !want)
			}
		}
	})
}

// formAfter returns the Origin of a program's form, once the browser has fetched something from another of its ports.
func formAfter(t *testing.T, kind string) string {
	g := gateTo(t, "", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", kind)
		fmt.Fprint(w, r.Header.Get("Origin"))
	})
	const cookie = "\r\nCookie: login=1"
	ask(t, g.address, "GET http://"+other+"/"+opensWindow)
	if _, _, origin := ask(t, g.address, "POST http://"+other+":81/ HTTP/1.1\r\nHost: x\r\nOrigin: null"+cookie); origin != "null" {
		t.Errorf("a script's request to another port came from %s", origin)
	}
	ask(t, g.address, "GET http://"+other+":81/ HTTP/1.1\r\nHost: x"+cookie)
	_, _, origin := ask(t, g.address, "POST http://"+other+"/"+opensWindow+"\r\nOrigin: null"+cookie)
	return origin
}

func TestOnlyWhatMayBeAPageAtAnotherPortLeavesAFormUnnamed(t *testing.T) {
	for kind, named := range map[string]bool{"image/png": true, "application/json; charset=utf-8": true, "image/svg+xml": false, "": false, "image/png; a, text/html": false} {
		if origin := formAfter(t, kind); (origin == "http://"+other) != named {
			t.Errorf("after %q, a form came from %s", kind, origin)
		}
	}
}

func TestAFormIsNamedAfterAPageAtAnotherPort(t *testing.T) {
	var breach error
	if origin := formAfter(t, "text/html"); origin != "http://"+other {
		breach = fmt.Errorf("the form came from %s", origin)
	}
	knownbug.Expect(t, "second-port-leaves-forms-unnamed", breach)
}

// Chromium asks so for the parts of a page that it saves, and for the issuer that any site's certificate names.
func TestTheBrowsersOwnRequestsReachNoAlias(t *testing.T) {
	g, _ := visitedDiary(t, diary)
	bare := "GET http://" + diarysAlias + "/lazy.png HTTP/1.1"
	ask(t, g.address, bare+"\r\nHost: x\r\n"+ownField+": 1")
	expectNoAnswer(t, g, bare)
}

func TestARefusedFormsPageCanAskForNothing(t *testing.T) {
	g, _ := visitedDiary(t, diary)
	status, header, _ := ask(t, g.address, "POST http://"+diarysAlias+"/"+opensWindow)
	if status != http.StatusForbidden || !strings.Contains(header.Get("Content-Security-Policy"), "default-src 'none'") || header.Get("Referrer-Policy") != "no-referrer" {
		t.Errorf("%d %v", status, header)
	}
}
