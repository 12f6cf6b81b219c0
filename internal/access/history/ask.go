package history

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/access/mirror"
)

const (
	// patience is long, since a follower first has to hash what an early release has put in its bin.
	patience = 30 * time.Minute
	// askedAtOnce is how many hashes fit one request.
	askedAtOnce = 500_000
)

// A Recollection is what one copy knows of a site's past.
type Recollection struct {
	mirror.Source
	Summary
	Versions []Recalled
	// Unopened counts the sealed versions that may matter, and that are missing from Versions.
	Unopened int
	// opened has the sealed versions of all paths by their hashes, if their bytes are kept.
	opened map[filelist.Sum]string
}

// A Recalled version is one that a copy knows of.
type Recalled struct {
	mirror.Version
	Kept   bool   // its keeper has the bytes
	Sealed string // its name, if it is sealed
	Hollow bool   // it is sealed without its bytes, as after a rename
}

// A client asks one source.
type client struct{ http.Transport }

func clientOf(source mirror.Source) *client {
	return &client{http.Transport{
		DialContext:           func(ctx context.Context, _, _ string) (net.Conn, error) { return source.Dial(ctx) },
		ResponseHeaderTimeout: patience, DisableCompression: true, MaxIdleConnsPerHost: fetchedAtOnce,
	}}
}

// ask sends a value as JSON unless it is nil, and has read take the body of a good answer.
func (c *client) ask(ctx context.Context, path string, value any, read func(io.Reader) error) error {
	method, text := http.MethodGet, []byte(nil)
	if value != nil {
		method = http.MethodPost
		text, _ = json.Marshal(value) // none has a part that could fail
	}
	request, err := http.NewRequestWithContext(ctx, method, "http://wick"+path, bytes.NewReader(text))
	if err != nil {
		return err
	}
	request.Header.Set("User-Agent", "") // which says nothing of this program
	reply, err := c.RoundTrip(request)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		reason, _ := io.ReadAll(io.LimitReader(reply.Body, 200)) // the status tells without it
		return fmt.Errorf("it answers %d, %q", reply.StatusCode, strings.TrimSpace(string(reason)))
	}
	return read(reply.Body)
}

// Recall asks a keeper for each copy's versions of a path and of all under it: those around a time, or all if that is zero.
// With a Key, they include the sealed ones.
func Recall(ctx context.Context, source mirror.Source, path string, at time.Time, key *Key) ([]Recollection, error) {
	q := question{Path: filelist.Escape(path), Sealed: key != nil}
	if !at.IsZero() {
		q.At = max(at.UnixMilli(), 1)
	}
	return recall(ctx, source, q, key)
}

// Summaries is Recall without any version.
func Summaries(ctx context.Context, source mirror.Source) ([]Recollection, error) {
	return recall(ctx, source, question{None: true}, nil)
}

func recall(ctx context.Context, source mirror.Source, q question, key *Key) (all []Recollection, err error) {
	c := clientOf(source)
	defer c.CloseIdleConnections()
	if err := c.ask(ctx, versionsPath, q, func(body io.Reader) error { all, err = readRecollections(body, q.Path, key); return err }); err != nil {
		return nil, err
	}
	kept := map[filelist.Sum]bool{}
	for _, r := range all {
		for _, v := range r.Versions {
			if !v.IsFolder() && !v.Pending() {
				kept[v.Sum] = false
			}
		}
	}
	for sums := range slices.Chunk(slices.Collect(maps.Keys(kept)), askedAtOnce) {
		var has []filelist.Sum
		if err := c.ask(ctx, keptPath, sums, func(body io.Reader) error { return json.NewDecoder(io.LimitReader(body, longestBody)).Decode(&has) }); err != nil {
			return nil, err
		}
		for _, sum := range has {
			kept[sum] = true
		}
	}
	for i, r := range all {
		all[i].Source = source
		for j, v := range r.Versions {
			r.Versions[j].Kept = kept[v.Sum] || r.opened[v.Sum] != ""
		}
	}
	return all, nil
}

// readRecollections takes no history that has broken off for a whole one. The Key may be nil.
func readRecollections(body io.Reader, path string, key *Key) (all []Recollection, _ error) {
	lines := bufio.NewScanner(body)
	lines.Buffer(nil, longestBody)
	for count := 0; count < mostVersions && lines.Scan(); count++ {
		mark, rest, _ := strings.Cut(lines.Text(), " ")
		var err error
		switch mark += " "; {
		case lines.Text() == endMark:
			return all, nil
		case mark == summaryMark:
			r := Recollection{opened: map[filelist.Sum]string{}}
			err = json.Unmarshal([]byte(rest), &r.Summary)
			slices.SortStableFunc(r.Spans, func(a, b Span) int { return cmp.Compare(a.From, b.From) })
			r.Unopened = r.Sealed
			all = append(all, r)
		case mark == versionMark && len(all) > 0:
			var v Recalled
			v.Version, err = mirror.ParseVersion(rest)
			all[len(all)-1].Versions = append(all[len(all)-1].Versions, v)
		case mark == sealedMark && len(all) > 0 && key != nil:
			all[len(all)-1].open(rest, path, key)
		default:
			err = fmt.Errorf("it has the line %.40q", lines.Text())
		}
		if err != nil {
			return nil, fmt.Errorf("its history is refused: %w", err)
		}
	}
	return nil, cmp.Or(lines.Err(), errors.New("its history has broken off, or is too long: name a path"))
}

// open adds a sealed version. One that is damaged stays Unopened.
func (r *Recollection) open(line, path string, key *Key) {
	name, head, _ := strings.Cut(line, " ")
	v, err := key.openHead(head)
	if err != nil || !sealedName.MatchString(name) {
		return
	} else if r.Unopened--; v.Place != "" {
		r.opened[v.Sum] = name
	}
	hollow := v.Place == ""
	if v.Place = ""; concerns(v, path) {
		r.Versions = append(r.Versions, Recalled{Version: v, Sealed: name, Hollow: hollow})
	}
}

// Amend returns once a keeper, or a first holder's OrderBook, has stored an amendment.
func Amend(ctx context.Context, source mirror.Source, a Amendment) error {
	c := clientOf(source)
	defer c.CloseIdleConnections()
	return c.ask(ctx, erasuresPath, a, func(body io.Reader) error {
		_, err := io.Copy(io.Discard, io.LimitReader(body, longestBody))
		return err
	})
}

// ErrNoReceipt is the error of Give for a keeper of release 0.7.0, which has taken the order.
var ErrNoReceipt = errors.New("its wick is too old to say what it will erase")

// Give is Amend for an order. It returns the receipt of each copy that this concerns.
func Give(ctx context.Context, source mirror.Source, a Amendment) (receipts []Receipt, _ error) {
	c := clientOf(source)
	defer c.CloseIdleConnections()
	err := c.ask(ctx, erasuresPath, a, func(body io.Reader) error {
		if err := json.NewDecoder(io.LimitReader(body, longestBody)).Decode(&receipts); !errors.Is(err, io.EOF) {
			return err
		}
		return ErrNoReceipt
	})
	return receipts, err
}
