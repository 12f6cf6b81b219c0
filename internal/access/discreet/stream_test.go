package discreet

import (
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/harness/long"
)

// exchange passes all that a program sends under a nickname, and then the site's answers.
func exchange(sent string, answers io.Reader, slowly bool) (heard, got string, err error) {
	var requests io.Reader = strings.NewReader(sent)
	if slowly {
		requests, answers = iotest.OneByteReader(requests), iotest.OneByteReader(answers)
	}
	program, site := visit.Filter(script{Reader: requests}, script{Reader: answers})
	asked, err := io.ReadAll(program)
	back, _ := io.ReadAll(site) // a reader of a string has no errors
	return string(asked), string(back), err
}

// answered returns what a program gets of the answers to what it has sent.
func answered(t *testing.T, sent, answers string) string {
	_, got, _ := exchange(sent, strings.NewReader(answers), false)
	if _, slowly, _ := exchange(sent, strings.NewReader(answers), true); slowly != got {
		t.Errorf("%q became %q, but %q when it came slowly", answers, got, slowly)
	}
	return got
}

// In these, * is a name in a field.
const (
	someRequests = "HEAD / HTTP/1.1\r\nX: *\r\n\r\n" +
		"PUT / HTTP/1.1\r\nContent-Length: 15\r\n\r\nX: diary.wick\r\n" +
		"PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\nf\r\nX: diary.wick\r\n\r\n0\r\nX: *\r\n\r\n" +
		"\r\nGET / HTTP/1.1\r\nX: *\r\n\r\nGET / HTTP/1.1\r\n\r\n"
	someAnswers = "HTTP/1.1 200 OK\r\nContent-Length: 50\r\n\r\n" +
		"HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 200 OK\r\nX: //*\r\nContent-Length: 2\r\n\r\nab" +
		"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\nX: //*\r\n\r\n2\r\nab\r\n0\r\n\r\n" +
		"HTTP/1.1 304 Not Modified\r\nContent-Length: 50\r\n\r\n" +
		"HTTP/1.1 200 OK\r\nX: //*\r\n\r\nHTTP/1.1 200 OK\r\nX: //"
)

func named(text, name string) string { return strings.ReplaceAll(text, "*", name) }

func TestFieldsAreEditedAndBodiesAreNot(t *testing.T) {
	for _, slowly := range []bool{false, true} {
		body := diary.Host() + "\r\n"
		heard, got, err := exchange(named(someRequests, "diary.wick"), strings.NewReader(named(someAnswers, diary.Host())+body), slowly)
		if heard != named(someRequests, diary.Host()) || got != named(someAnswers, "diary.wick")+body || err != nil {
			t.Errorf("the site heard %q, and the program got %q and %v", heard, got, err)
		}
	}
}

func TestAFilterEndsInOrderOnlyIfItHasPassedAll(t *testing.T) {
	long.Test(t)
	for n := range len(someRequests) + 1 {
		sent := someRequests[:n]
		if got, _, err := exchange(sent, strings.NewReader(""), false); (err == nil) != (got == sent) {
			t.Errorf("%q became %q, %v", sent, got, err)
		}
	}
}

func TestAnArchiveThatStartsWithARequestIsNotEdited(t *testing.T) {
	archive := "request.txt" + strings.Repeat("\x00", 501) + get
	for _, slowly := range []bool{false, true} {
		if got, _, err := exchange(archive, strings.NewReader(""), slowly); got != archive || err != nil {
			t.Errorf("got %q, %v", got, err)
		}
	}
}

func TestAStrayZeroByteEndsNoEditing(t *testing.T) {
	for _, slowly := range []bool{false, true} {
		if got, _, _ := exchange(get+"\x00"+get, strings.NewReader(""), slowly); strings.Contains(got, "diary") {
			t.Errorf("got %q", got)
		}
	}
}

const expecting = "PUT / HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 30\r\n\r\n"

func TestAnAnswerBeforeAnExpectedBodyEndsTheConnection(t *testing.T) {
	const refusal = "HTTP/1.1 417 No\r\nConnection: keep-alive\r\nContent-Length: 0\r\n\r\n"
	for sent, want := range map[string]string{
		expecting:           "HTTP/1.1 417 No\r\nConnection: close\r\nContent-Length: 0\r\n\r\n",
		expecting + "begun": refusal,
	} {
		if got := answered(t, sent, refusal); got != want {
			t.Errorf("after %q came %q", sent, got)
		}
	}
}

func TestARequestNeverPassesForAnExpectedBody(t *testing.T) {
	for _, sent := range []io.Reader{strings.NewReader(expecting + get), io.MultiReader(strings.NewReader(expecting), strings.NewReader(get))} {
		if got, err := heard(sent); !strings.HasPrefix(expecting, got) || !errors.Is(err, errCannotHide) {
			t.Errorf("got %q, %v", got, err)
		}
	}
}

func TestAnUploadThatWasAskedForAndAcceptedKeepsItsConnection(t *testing.T) {
	for statuses, closes := range map[string]bool{"100 202": false, "100 417": true, "103 417": true, "417": true} {
		var answers strings.Builder
		for status := range strings.FieldsSeq(statuses) {
			answers.WriteString("HTTP/1.1 " + status + " X\r\nContent-Length: 0\r\n\r\n")
		}
		if got := answered(t, expecting, answers.String()); strings.Contains(got, "close") != closes {
			t.Errorf("%s became %q", statuses, got)
		}
	}
}

func TestAClientIsAskedForAnUploadThatIsAcceptedUnasked(t *testing.T) {
	const (
		asking, hint = "HTTP/1.1 100 Continue\r\n\r\n", "HTTP/1.1 103 Hint\r\n\r\n"
		start        = "HTTP/1.1 202 Accepted\r\nContent-Length: 19\r\n"
		body, closes = "\r\nConnection: close\r\n", "Connection: close\r\n"
	)
	long := start + "Policy: " + strings.Repeat("a", 5000) + "\r\n"
	for _, c := range []struct{ sent, reply, want string }{
		{expecting, long + body, asking + long + body},
		{expecting, long + closes + body, long + closes + body},
		{expecting, start + body, asking + start + body},
		{expecting, hint + start + body, hint + asking + start + body},
		{expecting, asking + start + body, asking + start + body},
		{expecting + "begun", start + body, start + body},
		{expecting, start + closes + body, start + closes + body},
		{expecting, start, start},
		{expecting, "HTTP/1.0 200 OK\r\n\r\n", "HTTP/1.0 200 OK\r\n" + closes + "\r\n"},
		{strings.Replace(expecting, "1.1", "1.0", 1), start + body, start + closes + body},
	} {
		if got := answered(t, c.sent, c.reply); got != c.want {
			t.Errorf("after %q, %q became %q", c.sent, c.reply, got)
		}
	}
}

func TestAnUploadMayBeginWithARequest(t *testing.T) {
	const body = "GET /books HTTP/1.1\nA: 123456\n"
	for _, sent := range []io.Reader{strings.NewReader(expecting + body), io.MultiReader(strings.NewReader(expecting), strings.NewReader(body))} {
		if got, err := heard(sent); got != expecting+body || err != nil {
			t.Errorf("got %q, %v", got, err)
		}
	}
}

func TestOnlyTheNicknameChangesInAnOddHead(t *testing.T) {
	for _, sent := range []string{
		"get ftp://*/a HTTP/1.1\r\n\r\n", "Notes on HTTP/1.1\nare no\nrequest\n\nat all",
		"PUT /a HTTP/1.1\r\nX(a): b\r\n  c\r\nhost:*\r\nContent-Length: 2\r\nContent-Length: 2\r\n\r\nok",
	} {
		for _, slowly := range []bool{false, true} {
			if got, _, err := exchange(named(sent, "diary.wick"), strings.NewReader(""), slowly); got != named(sent, diary.Host()) || err != nil {
				t.Errorf("%q became %q, %v", sent, got, err)
			}
		}
	}
}

func TestAnUnfinishedLineWithAnAddressIsNotHeldForEver(t *testing.T) {
	for _, sent := range []string{"see http://example.org/a and tell me", "see http://diary.wick", "SEE http://example.org/a"} {
		synctest.Test(t, func(t *testing.T) {
			silent, end := io.Pipe()
			defer end.Close()
			gaveUp := time.AfterFunc(time.Minute, func() { end.Close() })
			got := make([]byte, len(sent))
			_, _ = io.ReadFull(visit.FilterRequests(script{Reader: io.MultiReader(strings.NewReader(sent), silent)}), got)
			if !gaveUp.Stop() || string(got) != sent {
				t.Errorf("%q was held, or became %q", sent, got)
			}
		})
	}
}
