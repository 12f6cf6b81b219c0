package proxy

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"time"

	"golang.org/x/net/http/httpguts"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/discreet"
	"lanternwick.org/wick/internal/stream"
	"lanternwick.org/wick/internal/web/fetch"
)

// forward opens a session for each request. That takes no longer than using an old one.
// The request gets no Via, against RFC 9110, 7.6.3: nginx compresses nothing for a proxy. See journal/outside-the-mesh.md.
func (p Proxy) forward(ctx context.Context, w http.ResponseWriter, r *http.Request, visit discreet.Visit) {
	host := visit.Field("Host", r.URL.Host)
	if encoded, err := httpguts.PunycodeHostPort(host); err == nil {
		host = encoded
	}
	ctx = stream.WithAway(ctx, stream.Away(r.Header.Get(control.AwayField)))
	site, err := p.dial(ctx, visit.Host, cmp.Or(r.URL.Port(), "80"))
	if err != nil {
		showFailure(w, err)
		return
	}
	header := fetch.Onward(r)
	header.Del(control.VisitField)
	header.Del(control.AwayField)
	// Told to send no referrers, Chromium does not name the site to its own forms, which sites then refuse.
	own := "http://" + r.URL.Host
	if origin := header.Get("Origin"); origin == own || origin == "null" && header.Get("Sec-Fetch-Site") == "same-origin" {
		header.Set("Origin", own)
		header.Set("Referer", cmp.Or(header.Get("Referer"), own+"/"))
	}
	visit.Hide(header)
	fetch.Exchange{
		Target: fetch.PathAndQuery(r), Host: host, Header: header, Explain: explain,
		EditTrailer: visit.Hide,
		EditAnswer: func(answer *fetch.Answer) {
			visit.Restore(answer.Header, header.Get("Origin"), r.Header.Get("Origin"))
			answer.Header.Add("Via", fmt.Sprintf("1.%d wick", answer.Minor))
			if answer.Status >= http.StatusOK && answer.Header["Date"] == nil { // RFC 9110, 6.6.1
				answer.Header.Set("Date", time.Now().UTC().Format(http.TimeFormat))
			}
		},
	}.Run(w, r, site)
}
