package hiding

import (
	"net/http"
	"regexp"
	"strings"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/web/along"
	"lanternwick.org/wick/internal/web/message"
)

// stockFields matches those that every copy of a common client sends for a front page, as it comes from its makers. They tell
// which client it was, and nothing of its user: no page that led here, no earlier visit, and no language that anybody has chosen.
var stockFields = regexp.MustCompile(`^(?:` + strings.Join([]string{
	`User-Agent: (?:|(?:curl|Wget)/[\d.]{1,10}|Go-http-client/1\.1|` + stockBrowser + `)`,
	`Accept: (?:(?:\*/\*|text/html|application/(?:xhtml\+xml|xml|signed-exchange;v=b3)|image/(?:avif|webp|apng|png|jxl|svg\+xml))(?:;q=0\.\d)?,?)+`,
	`Accept-Encoding: (?:(?:gzip|deflate|br|zstd|identity)(?:, ?)?)+`,
	`Accept-Language: en-US,en;q=0\.[59]`,
	`Connection: (?i:keep-alive|close)`,
	`Priority: u=[01], i`,
	`Sec-Ch-Ua: (?:"(?:Chromium|Google Chrome|HeadlessChrome|.?Not.A.Brand)";v="\d{1,3}"(?:, )?)+`,
	`Sec-Ch-Ua-Mobile: \?0`,
	`Sec-Ch-Ua-Platform: "(?:Linux|Windows|macOS)"`,
	`Sec-Fetch-(?:Dest: document|Mode: navigate|Site: (?:none|cross-site)|User: \?1)`,
	`Upgrade-Insecure-Requests: 1`,
	along.AskField + `: 1`,
	message.AliasField + `: 1`,
}, "|") + `)$`)

const stockBrowser = `Mozilla/5\.0 \((?:X11; Linux x86_64|Windows NT 10\.0; Win64; x64|Macintosh; Intel Mac OS X 10[._]15(?:_7)?)` +
	`(?:; rv:\d{1,3}\.0\) Gecko/20100101 Firefox/\d{1,3}\.0|\) AppleWebKit/537\.36 \(KHTML, like Gecko\) (?:Headless)?Chrome/\d{1,3}\.0\.0\.0 Safari/537\.36)`

// isFixed reports whether a request is the one for a site's front page that holds no secret but the link.
func isFixed(head *message.Head) bool {
	for _, f := range head.Fields {
		if name := http.CanonicalHeaderKey(f.Name); !stockFields.MatchString(name+": "+f.Value) && (name != "Host" || !isSiteAlone(f.Value)) {
			return false
		}
	}
	return head.Method == http.MethodGet && head.Target == "/"
}

var portAtEnd = regexp.MustCompile(`:\d{1,5}$`)

// isSiteAlone refuses nicknames and subdomains.
func isSiteAlone(host string) bool {
	host = portAtEnd.ReplaceAllString(host, "")
	link, err := claim.ParseLink(host)
	return err == nil && host == link.HostAs(host)
}
