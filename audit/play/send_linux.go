package play

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"mime/multipart"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"lanternwick.org/wick/audit/record"
)

const sendRate = 0.7 // files a second, at each sender

var formNonce = regexp.MustCompile(`name="nonce" value="(\w+)"`)

// sendAny sends a new file to some inbox. Half of the members who do not hear that it was delivered try again.
func (r *router) sendAny(ctx context.Context) {
	inboxes := slices.Sorted(maps.Keys(r.plan.Inboxes))
	s := record.Sending{Sender: r.id, Inbox: inboxes[rand.N(len(inboxes))], Via: []string{"send", "send", "form"}[rand.N(3)]}
	s.Parcel = record.Parcel{ID: "Parcel" + cryptorand.Text()[:16], Size: rand.N([]int{100, pageSize, pageSize, 10 * pageSize}[rand.N(4)])}
	link, other, err := r.inboxLinks(ctx, s.Inbox)
	if err != nil {
		return
	}
	try := r.byCommand(s.Parcel, link, other)
	if s.Via == "form" {
		try = r.byForm(s.Parcel, link)
	}
	for again := true; again; again = s.Outcome != record.Delivered && rand.N(2) == 0 && r.running(ctx, rand.N(10*time.Second)) {
		run := r.current()
		if run == nil {
			continue
		}
		s.Begin, s.Outcome, s.End, s.Error = r.clock.now(), "", 0, ""
		r.record.Add(record.Entry{Sending: &s}) // in case the power fails
		trying, cancel := context.WithTimeout(run.life, r.giveUpAt(s.Begin)-s.Begin)
		if s.Outcome, err = try(trying); err != nil {
			s.Error = err.Error()
		}
		cancel()
		s.End = r.clock.now()
		r.record.Add(record.Entry{Sending: &s})
	}
}

type sender func(context.Context) (record.Outcome, error)

func (r *router) byCommand(p record.Parcel, links ...string) sender {
	return func(ctx context.Context) (record.Outcome, error) {
		content, _ := io.ReadAll(p.Content()) // from memory
		path := filepath.Join(r.Out, p.ID+".txt")
		if err := os.WriteFile(path, content, 0o600); err != nil {
			return "", err
		}
		defer func() { _ = os.Remove(path) }() // it only takes room
		said, err := r.output(ctx, "", "send", path, links[rand.N(len(links))])
		switch {
		case strings.HasPrefix(said, "Delivered"):
			return record.Delivered, nil
		case err != nil && strings.Contains(err.Error(), "waits in the outbox"):
			return record.Queued, err
		}
		return "", err
	}
}

// byForm loads the form once, so that each further try is a browser's reload.
func (r *router) byForm(p record.Parcel, link string) sender {
	client := newWebClient(&url.URL{Scheme: "http", Host: r.proxy()})
	read := func(response *http.Response, err error) (string, error) {
		if err != nil {
			return "", err
		}
		defer response.Body.Close()
		page, err := io.ReadAll(response.Body)
		if response.StatusCode != http.StatusOK {
			err = errors.New(response.Status)
		}
		return string(page), err
	}
	var form string
	return func(ctx context.Context) (record.Outcome, error) {
		if form == "" {
			page, err := read(get(ctx, client, "http://"+link+"/")) //nolint:bodyclose // read closes it
			if err != nil {
				return "", err
			}
			form = page
		}
		var body bytes.Buffer // takes every write
		parts := multipart.NewWriter(&body)
		if nonce := formNonce.FindStringSubmatch(form); nonce != nil {
			_ = parts.WriteField("nonce", nonce[1])
		}
		file, _ := parts.CreateFormFile("file", p.ID+".txt")
		_, _ = io.Copy(file, p.Content())
		_ = parts.Close()
		request, _ := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+link+"/", &body) // a host name parses
		request.Header.Set("Content-Type", parts.FormDataContentType())
		page, err := read(client.Do(request)) //nolint:bodyclose // read closes it
		if strings.Contains(page, "Delivered: ") {
			return record.Delivered, nil
		}
		return "", err
	}
}

func (r *router) noteOutbox(ctx context.Context) {
	list, err := r.output(ctx, "", "outbox")
	if err != nil {
		r.note(record.Crash, 0, err.Error())
	}
	for line := range strings.Lines(list) {
		s := record.Sending{Parcel: record.Parcel{ID: record.ParcelID.FindString(line)}, End: r.clock.now(), Sender: r.id, Via: "outbox", Outcome: record.Queued}
		if strings.Contains(line, "delivered on") {
			s.Outcome = record.Delivered
		}
		r.record.Add(record.Entry{Sending: &s})
	}
}
