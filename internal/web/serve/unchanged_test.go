package serve

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"context"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/long"
)

// undisturbed fails the test if the router asks the program anything of its own.
func undisturbed(t *testing.T) *Site {
	return &Site{Dial: func(context.Context, string) (net.Conn, error) {
		t.Error("the router has opened a second connection")
		return nil, net.ErrClosed
	}}
}

func withBody(start, body string) string {
	return fmt.Sprintf("%s\r\nContent-Length: %d\r\n\r\n%s", start, len(body), body)
}

func TestALinkIsHiddenInEverySpellingAndPlace(t *testing.T) {
	inBase64 := func(text string) string { return base64.StdEncoding.EncodeToString([]byte(text)) }
	for _, spelt := range []func(string) string{
		func(host string) string { return host },
		func(host string) string { return url.QueryEscape("http://" + host + "/essay") },
		func(host string) string { return url.QueryEscape(url.QueryEscape("http://" + host + "/essay")) },
		func(host string) string { return hex.EncodeToString([]byte(host)) },
		func(host string) string { return inBase64("http://" + host + "/") },
		func(host string) string { return inBase64("https://" + host + "/") },
		inBase64, labelOf,
	} {
		for _, form := range []string{
			"GET /login?next=* HTTP/1.1\r\n\r\n", "GET /*/a HTTP/1.1\r\n\r\n", "get ftp://*/ HTTP/1.1\r\n\r\n", "GET / HTTP/1.1\r\nBack: to=*\r\n\r\n",
			"GET / HTTP/1.1\r\nX(a): b\r\n *\r\n\r\n", "GET\t/\tHTTP/1.1\r\nHost: *\r\n\r\n", strings.Repeat("\r\n", 200) + "GET / HTTP/1.1\r\nHost: *\r\n\r\n",
		} {
			sent, want := strings.Replace(form, "*", spelt(secret.Host()), 1), strings.Replace(form, "*", spelt(secret.Block.Host()), 1)
			for cut := max(strings.Index(form, "*")-7, 1); cut < len(sent); cut += 5 {
				if _, got := play(t, &Site{}, ">"+sent[:cut], ">"+sent[cut:]); got != want {
					t.Fatalf("with a cut at %d, %q became %q", cut, sent, got)
				}
			}
			if _, got := play(t, &Site{ReaderField: field}, ">"+sent); strings.Contains(got, spelt(secret.Host())) {
				t.Errorf("a program that is told its reader got %q", got)
			}
		}
	}
}

func TestNoPauseLetsALinkThrough(t *testing.T) {
	long.Test(t)
	for _, link := range []claim.Link{secret, claim.BlockKey{2}.MainLink(claim.Network{})} {
		for _, method := range []string{"GET", "PROPFIND"} {
			sent := method + " /?next=" + strings.ToUpper(link.Host()) + " HTTP/1.1\r\nReferer: http://" + link.Host() + "/\r\n\r\n"
			for cut := 1; cut < len(sent); cut++ {
				_, got := play(t, &Site{}, ">"+get, ok, ">"+sent[:cut], pause, ">"+sent[cut:])
				if !strings.EqualFold(got, get+strings.ReplaceAll(strings.ToLower(sent), link.Host(), link.Block.Host())) {
					t.Fatalf("with a pause at %d, the program got %q", cut, got)
				}
			}
		}
	}
}

func TestNoRequestIsRepeatedOrResetByItsName(t *testing.T) {
	const feed = "HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\n\r\ndata: 1\n\n"
	for _, target := range []string{"/wiki/server-configuration/vote?up", "/api/server-status/events", "/reports/server-information.pdf", "/console"} {
		for _, method := range []string{"GET", "POST"} {
			request := method + " " + target + " HTTP/1.1\r\nCookie: in=1\r\n\r\n"
			for _, answer := range [][]string{{ok}, {feed}, {ok[:len(ok)-1], shortPause}} {
				if visitorGot, programGot := play(t, undisturbed(t), append([]string{">" + request}, answer...)...); visitorGot != answer[0] || programGot != request {
					t.Errorf("of %q the visitor got %q, and the program %q", request, visitorGot, programGot)
				}
			}
		}
	}
}

func TestAPrivatePageIsKnownByItsOwnAnswer(t *testing.T) {
	const request, success = ">GET /server-status HTTP/1.1\r\n\r\n", "HTTP/1.1 200 OK"
	text := realPages["/server-status"][0]
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	_, _ = packer.Write([]byte(text))
	_ = packer.Close()
	for _, steps := range [][]string{
		{request, withBody(success, text)},
		{request, withBody(success+"\r\nContent-Encoding: gzip", packed.String())},
		{request, withBody(success+"\r\nContent-Encoding: br", "packed")},
		{request, withBody("HTTP/1.1 206 Part", "marta")},
		{request, success + "\r\n\r\n" + text[:20], text[20:]},
		{">GET /server-status HTTP/1.1\r\nX(a): b\r\n\r\n", withBody(success, text)},
	} {
		if got, _ := play(t, &Site{}, append(steps, shortPause)...); got != "" {
			t.Errorf("of %q the visitor got %q", steps, got)
		}
	}
	if got, _ := play(t, saying(success+"\r\n\r\n"+text), ">GET /server-status?brief HTTP/1.1\r\n\r\n", withBody(success, "marta")); got != "" {
		t.Errorf("of a form that has no sign, the visitor got %q", got)
	}
}

func TestAStreamThatBeginsLikeHTTPIsNeitherEditedNorHeld(t *testing.T) {
	for _, sent := range []string{
		"PUT /a HTTP/1.1\r\nA: b\r\n  c\r\nContent-Length: 2\r\nContent-Length: 2\r\n\r\nok",
		"PUT /a HTTP/1.1\r\nContent-Length: 2\r\nTransfer-Encoding: chunked\r\n\r\n0\r\nA: b\r\n c\r\n\r\n",
		"Notes on HTTP/1.1\n", "GET / HTTP/1.1\r\nHost: a", "GET / HTTP/1.1\r\nX(a): b\r\n\r\n",
	} {
		if visitorGot, programGot := play(t, undisturbed(t), ">"+sent, "stored"); visitorGot != "stored" || programGot != sent {
			t.Errorf("of %q the visitor got %q, and the program %q", sent, visitorGot, programGot)
		}
	}
	if got, _ := play(t, saying(ok), ">GET / HTTP/1.1\r\nX(a): b\r\n\r\n", ok); got != ok {
		t.Errorf("a request with an odd field got %q", got)
	}
}

func TestNoPipelinedRequestIsCarriedOutBehindAClose(t *testing.T) {
	const second = "POST /second HTTP/1.1\r\n\r\n"
	for body, goesOn := range map[string]bool{"GET OUT!\n": true, "GET /server-status HTTP/1.1\n": false} {
		for _, wait := range []string{"0s", shortPause, pause} {
			site := saying(ok)
			site.web.Store(wait == pause)
			answers, got := play(t, site, ">"+withBody("POST / HTTP/1.1", body)+second, wait, ok)
			if carriedOut := strings.HasSuffix(got, second); carriedOut != goesOn || strings.Contains(answers, "close") == carriedOut || !strings.HasSuffix(answers, "ok") {
				t.Errorf("after %s the program got %q, and the visitor %q", wait, got, answers)
			}
		}
	}
}

func TestAProgramThatNeverAnswersGetsAWholeLogOfRequests(t *testing.T) {
	silent := &Site{Dial: func(context.Context, string) (net.Conn, error) { conn, _ := net.Pipe(); return conn, nil }}
	sent := strings.Repeat(get, mostWaiting+9)
	if _, got := play(t, silent, ">"+sent, pause); got != sent {
		t.Errorf("%d of %d bytes arrived", len(got), len(sent))
	}
}

func TestASignedTokenComesBackAsItWasGiven(t *testing.T) {
	token := base64.RawURLEncoding.EncodeToString([]byte(`{"next":"http://` + secret.Host() + `/"}`))
	fields := "Cookie: back=*; session=" + token + "\r\nAuthorization: Bearer " + token + "\r\n"
	for _, tells := range []bool{false, true} {
		_, got := play(t, &Site{ReaderField: fieldIf(tells)}, ">GET / HTTP/1.1\r\n"+strings.Replace(fields, "*", secret.Host(), 1)+"\r\n")
		if !strings.Contains(got, strings.Replace(fields, "*", secret.Block.Host(), 1)) {
			t.Errorf("the program got %q", got)
		}
	}
}

func TestAPrivatePageIsKnownWithinOtherMarkup(t *testing.T) {
	site := siteOf(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/phpinfo.php" {
			fmt.Fprint(w, "<html><title>PHP Test</title><body>"+realPages[r.URL.Path][0])
		}
	})
	if got, err := fetch(t, site, "GET /phpinfo.php HTTP/1.0\r\n\r\n"), site.Exposed(t.Context()); got != "" || err == nil {
		t.Errorf("a try gave %v, and a visitor got %q", err, got)
	}
}

func TestALinkInACookieIsHiddenInItsPlainSpellings(t *testing.T) {
	for _, spelt := range []string{strings.ToUpper(secret.Host()), strings.Replace(secret.Host(), ".", "%252E", 1), labelOf(secret.Host())} {
		_, got := play(t, &Site{}, ">GET / HTTP/1.1\r\nCookie: back="+spelt+"\r\n\r\n")
		if !strings.Contains(strings.ToLower(got), "cookie: back="+labelOf(secret.Block.Host())) || strings.Contains(strings.ToLower(got), labelOf(secret.Host())) {
			t.Errorf("the program got %q", got)
		}
	}
}

func TestAProgramThatIsNotSaidToSpeakHTTPHasNothingEdited(t *testing.T) {
	if _, got := play(t, &Site{Unsaid: true}, ">GET / HTTP/1.1\r\nHost: "+secret.Host()+"\r\n\r\n"); got != "" {
		t.Errorf("the program got %q", got)
	}
}

func TestAnAnswerInHTTPNeedsNoFurtherQuestion(t *testing.T) {
	if got, _ := play(t, &Site{Unsaid: true}, ">"+get, reply("302", "Location: http://"+secret.Block.Host()+"/\r\n")); !strings.Contains(got, secret.Host()) {
		t.Errorf("the visitor got %q", got)
	}
}

func TestABusyWebServerIsAskedUnderItsNameAndThenGetsTheWholeHead(t *testing.T) {
	var heard []string
	site := &Site{Unsaid: true, Dial: func(context.Context, string) (net.Conn, error) {
		program, conn := pipes()
		go func() {
			defer program.Close()
			if r, err := http.ReadRequest(bufio.NewReader(program)); err == nil && r.Host == secret.Block.Host() {
				heard = append(heard, r.Method)
				time.Sleep(10 * time.Second)
				_, _ = io.WriteString(program, ok)
			}
		}()
		return conn, nil
	}}
	if got, _ := play(t, site, ">GET / HTTP/1.1\r\n", ">Host: "+secret.Host()+"\r\n\r\n", pause); got != ok || !slices.Equal(heard, []string{"HEAD", "GET"}) {
		t.Errorf("the visitor got %q, and the program %q", got, heard)
	}
}
