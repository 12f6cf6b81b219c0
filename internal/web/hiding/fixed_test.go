package hiding

import (
	"strings"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
)

func TestOnlyAStockRequestForTheFrontPageIsFixed(t *testing.T) {
	link := claim.BlockKey{1}.MainLink(claim.Network{})
	request := func(line, host, fields string) string {
		return line + " HTTP/1.1\r\nHost: " + host + "\r\n" + strings.ReplaceAll(fields+"\n", "\n", "\r\n")
	}
	const firefox = "User-Agent: Mozilla/5.0 (X11; Linux x86_64; rv:140.0) Gecko/20100101 Firefox/140.0\n" +
		"Accept: text/html,application/xhtml+xml,application/xml;q=0.9,*/*;q=0.8\nAccept-Language: en-US,en;q=0.5\n" +
		"Accept-Encoding: gzip, deflate\nConnection: keep-alive\nUpgrade-Insecure-Requests: 1\nPriority: u=0, i\n"
	for _, host := range []string{link.Host(), link.ShortHost(), link.Block.Host(), link.Host() + ":8080"} {
		for _, fields := range []string{"", "User-Agent: curl/8.14.1\nAccept: */*\n", firefox} {
			if text := request("GET /", host, fields); !Opening([]byte(text)).Fixed {
				t.Errorf("%q is not fixed", text)
			}
		}
	}
	others := []string{request("GET /a", link.Host(), ""), request("GET /?a", link.Host(), ""), request("POST /", link.Host(), ""),
		request("GET /", "essays.wick", ""), request("GET /", "anna."+link.Host(), ""), request("GET /", "localhost:8080", "")}
	for _, field := range []string{
		"Referer: http://a/", `If-None-Match: "7"`, "If-Modified-Since: Sun, 10 Jan 2027 02:00:00 GMT", "Range: bytes=7-", "Cookie: a=1",
		"Accept-Language: eu", "Accept-Language: en-US,en;q=0.9,eu;q=0.8", "User-Agent: curl/8 (anna)", "Accept: text/anna", "Cache-Control: max-age=0",
		"Sec-Fetch-Site: same-origin", "X-Anna: 1", "no field",
	} {
		others = append(others, request("GET /", link.Host(), firefox+field+"\n"))
	}
	for _, text := range others {
		if Opening([]byte(text)).Fixed {
			t.Errorf("%q is fixed", text)
		}
	}
}
