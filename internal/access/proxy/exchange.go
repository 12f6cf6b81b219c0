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
	"lanternwick.org/wick/internal/web/fetch"
	"lanternwick.org/wick/internal/web/message"
)

// forward opens a session for each request. That takes no longer than using an old one.
func (p Proxy) forward(ctx context.Context, w http.ResponseWriter, r *http.Request, visit discreet.Visit) {
	host := visit.Field("Host", r.URL.Host)
	if encoded, err := httpguts.PunycodeHostPort(host); err == nil {
		host = encoded
	}
	site, err := p.dial(ctx, visit.Host, cmp.Or(r.URL.Port(), "80"))
	if err != nil {
		showFailure(w, err)
		return
	}
	header := fetch.Onward(r)
	header.Del(control.VisitField)
	// Told to send no referrers, Chromium does not name the site to its own forms, which sites then refuse.
	own := "http://" + r.URL.Host
	if origin := header.Get("Origin"); origin == own || origin == "null" && header.Get("Sec-Fetch-Site") == "same-origin" {
		header.Set("Origin", own)
		header.Set("Referer", cmp.Or(header.Get("Referer"), own+"/"))
	}
	hideNames(header, visit)
	header.Add("Via", via(r.ProtoMajor, r.ProtoMinor))
	fetch.Exchange{
		Target: fetch.PathAndQuery(r), Host: host, Header: header, Explain: explain,
		EditTrailer: func(trailer http.Header) { hideNames(trailer, visit) },
		EditAnswer: func(answer *fetch.Answer) {
			restoreNames(answer.Header, visit, header.Get("Origin"), r.Header.Get("Origin"))
			answer.Header.Add("Via", via(1, answer.Minor))
			if answer.Status >= http.StatusOK && answer.Header["Date"] == nil { // RFC 9110, 6.6.1
				answer.Header.Set("Date", time.Now().UTC().Format(http.TimeFormat))
			}
		},
	}.Run(w, r, site)
}

func via(major, minor int) string { return fmt.Sprintf("%d.%d wick", major, minor) }

func hideNames(header http.Header, visit discreet.Visit) {
	editAll(header, visit.OtherField)
	for _, name := range discreet.Fields {
		told := visit.Field(name, header.Get(name))
		header.Del(name)
		if told != "" {
			header.Set(name, told)
		}
	}
}

// restoreNames undoes hideNames where the site repeats a name that it was told.
func restoreNames(answer http.Header, visit discreet.Visit, toldOrigin, origin string) {
	const allowed = "Access-Control-Allow-Origin"
	repeated := toldOrigin != "" && answer.Get(allowed) == toldOrigin
	editAll(answer, visit.Back)
	if repeated {
		answer.Set(allowed, origin)
	}
}

// editAll applies an edit that drops no field.
func editAll(header http.Header, edit message.Edit) {
	for name, values := range header {
		for i := range values {
			values[i], _ = edit(name, values[i])
		}
	}
}
