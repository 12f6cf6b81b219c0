package hiding

import "testing"

func TestOnlyAPlainRequestForTheFrontPageTravelsWithTheHello(t *testing.T) {
	const plain = "GET / HTTP/1.1\r\nhost: a.wick\r\nReferer: http://b.wick/\r\n\r\n"
	for request, want := range map[string]string{
		plain:                                                    plain,
		plain + "POST / HTTP/1.1\r\n\r\n":                        plain,
		"POST / HTTP/1.1\r\n\r\n":                                "",
		"GET /diary HTTP/1.1\r\n\r\n":                            "",
		"GET /?q=me HTTP/1.1\r\n\r\n":                            "",
		"GET http://me@a.wick/ HTTP/1.1\r\n\r\n":                 "",
		"GET / HTTP/1.1\r\nCookie: a=b\r\n\r\n":                  "",
		"GET / HTTP/1.1\r\nReferer: http://b.wick/diary\r\n\r\n": "",
	} {
		if got := string(EarlyPart([]byte(request))); got != want {
			t.Errorf("of %q: got %q, want %q", request, got, want)
		}
	}
}
