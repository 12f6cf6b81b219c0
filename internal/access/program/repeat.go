package program

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"

	"lanternwick.org/wick/internal/member/home"
)

var errNotAdmitted = errors.New("the program may show a visitor a private page that it would not let the router see")

// notRepeated are the fields that would get only a part of a page, pack it, or make a request more than a plain GET.
var notRepeated = regexp.MustCompile(`(?i)^(?:range|if-.*|accept-encoding|te|content-.*|transfer-encoding|expect|connection|upgrade|.*method.*)$`)

// showsTo asks for private pages as a visitor has: by the same path, and with the same password and cookies.
// What it finds keeps out only that visitor, who may have put the page's words there.
func (p *Program) showsTo(ctx context.Context, reader string, a asked) error {
	ctx, cancel := context.WithTimeout(ctx, pagesWait)
	defer cancel()
	web := p.clientFor(reader)
	defer web.CloseIdleConnections()
	for _, host := range a.hosts {
		for _, r := range a.requests {
			fields := p.repeated(r.fields, reader)
			err := r.try(ctx, web, host, "", fields) // a query can change a page beyond recognition
			if errors.Is(err, errNotAdmitted) && r.query != "" {
				err = r.try(ctx, web, host, r.query, fields) // but a proof of a password may cover it
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (r request) try(ctx context.Context, web http.RoundTripper, host, query string, fields http.Header) error {
	again := &http.Request{Host: host, URL: &url.URL{Scheme: "http", Host: anyHost, Opaque: r.path, RawQuery: query}, Header: fields}
	if strings.HasPrefix(r.path, "//") { // which Go would take for the start of a host
		again.URL.Opaque = "//" + host + r.path
	}
	text, status, err := startOfPage(web, again.WithContext(ctx))
	_, _, simplePassword := again.BasicAuth() // which fares the same each time, as other proofs need not
	unproved := fields.Get("Authorization") != "" && !simplePassword && (status == http.StatusUnauthorized || status == http.StatusBadRequest)
	switch {
	case err != nil:
		return err
	case holdsAny(text, r.pages):
		return &PrivatePageError{r.path, host}
	case r.namesAPage() && (unproved || status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable):
		return errNotAdmitted
	}
	return nil
}

func holdsAny(text []byte, pages []page) bool {
	return slices.ContainsFunc(pages, func(page page) bool { return bytes.Contains(text, []byte(page.words)) })
}

// namesAPage is false for a path that only starts like a page's, such as /server-information.txt.
func (r request) namesAPage() bool {
	return slices.ContainsFunc(r.pages, func(page page) bool {
		return strings.Contains(path.Clean("/"+plainPath(r.path))+"/", path.Clean(page.path)+"/")
	})
}

func (p *Program) repeated(fields http.Header, reader string) http.Header {
	kept := http.Header{}
	for name, values := range fields {
		between := ", "
		if name == "Cookie" {
			between = "; "
		}
		value := strings.TrimLeft(strings.ReplaceAll(strings.Join(values, between), between+fold, " "), " ")
		if httpguts.ValidHeaderFieldName(name) && httpguts.ValidHeaderFieldValue(value) && !notRepeated.MatchString(name) && !passesForOurs(name) {
			kept.Set(name, value)
		}
	}
	if p.service.TellReader == home.ByHeader { // the fields may come from a body, where a visitor can write any
		kept.Set(ReaderHeader, url.PathEscape(reader))
	}
	return kept
}
