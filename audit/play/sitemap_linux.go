package play

import (
	"fmt"
	"io"
	"net/http"

	"lanternwick.org/wick/audit/record"
)

// listedDocuments are in a site's sitemap, and so in its depot. Later ones differ from those in a few bytes only.
const listedDocuments = 6

func documentSize(document int) int {
	if document%record.Paths == 0 {
		return 3 * pageSize
	}
	return pageSize
}

// answerRouter answers a router that fills its depot, and reports whether the request was of that kind.
func (s service) answerRouter(w io.Writer, request *http.Request) bool {
	const listedPath = "/listed/%d"
	order, body := record.Order{Host: s.Serves}, []byte("<urlset>")
	if _, err := fmt.Sscanf(request.URL.Path, listedPath, &order.Document); err == nil {
		order.Size = documentSize(order.Document)
		body, _ = io.ReadAll(order.Payload()) // which cannot fail
	} else if request.URL.Path == "/sitemap.xml" {
		for document := 1; document <= listedDocuments; document++ {
			body = fmt.Appendf(body, "<url><loc>"+listedPath+"</loc></url>", document)
		}
		body = append(body, "</urlset>"...)
	} else {
		return false
	}
	_, err := fmt.Fprintf(w, "HTTP/1.1 200 OK\r\nContent-Length: %d\r\nConnection: close\r\n\r\n%s", len(body), body)
	return err == nil
}
