package inbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
)

// maxList is ample for a spool of MaxFiles.
const maxList = 200 * MaxFiles

var errSpool = errors.New("the second router cannot read what it has kept")

// A Collector fetches into a Folder whatever one follower's Spool has and the folder has no receipt for.
// So a folder that has lost its disk gets everything again. It is for one goroutine at a time.
type Collector struct {
	tag     string
	listed  []listing
	damaged map[ID]bool
}

type listing struct {
	id        ID
	size      int64
	collected bool
}

// A Collection says what one pass has done.
type Collection struct {
	Collected int
	Remaining []Spooled
	// Damaged counts the deliveries that will never open. Anybody with the link can send such a one.
	Damaged int
}

// Collect makes one pass. With last, the follower first stops taking deliveries, so that none comes after it.
// After an error, Remaining has what the follower last listed.
func (c *Collector) Collect(ctx context.Context, from Dial, into *Folder, terms Terms, last bool) (result Collection, _ error) {
	client, done := newClient(ctx, from, func() {})
	defer done()
	var unlisted, failure error
	if last {
		unlisted = client.askSpool(http.MethodPost, "/close", nil)
	}
	if unlisted == nil {
		unlisted = client.do(http.MethodGet, "/", http.Header{"If-None-Match": {c.tag}}, nil, c.readList)
	}
	for _, d := range c.listed {
		has, err := into.has(d.id)
		if !has && !c.damaged[d.id] && cmp.Or(unlisted, err) == nil {
			err = c.fetch(client, d, into, terms)
			has = err == nil && !c.damaged[d.id]
			if has {
				result.Collected++
			}
		}
		if !has && !c.damaged[d.id] {
			result.Remaining, failure = append(result.Remaining, Spooled{ID: d.id, Size: d.size}), cmp.Or(failure, err)
			continue
		} else if !has {
			result.Damaged++
		}
		if !d.collected && unlisted == nil {
			_ = client.askSpool(http.MethodPost, "/"+d.id.String()+"/collected", nil) // or the next pass says so
		}
	}
	return result, cmp.Or(unlisted, failure)
}

func (c *Collector) fetch(client client, d listing, into *Folder, terms Terms) error {
	terms.Largest = d.size // its sender has been told that it is delivered, whatever the limit is now
	if err := into.admit(terms.InboxLimits); err != nil {
		return err
	}
	err := client.askSpool(http.MethodGet, "/"+d.id.String(), func(sealed io.Reader) error { return into.takeSealed(d.id, sealed, terms) })
	if !errors.Is(err, ErrDamaged) {
		return err
	}
	if c.damaged == nil {
		c.damaged = map[ID]bool{}
	}
	c.damaged[d.id] = true
	return nil
}

func (c *Collector) readList(answer *http.Response, body io.Reader) error {
	if answer.StatusCode == http.StatusNotModified {
		return nil
	}
	text, err := io.ReadAll(io.LimitReader(body, maxList))
	if err != nil || answer.StatusCode != http.StatusOK {
		return cmp.Or(err, errSpool)
	}
	var listed []listing
	for line := range strings.Lines(string(text)) {
		var d listing
		var name string
		_, err := fmt.Sscan(line, &name, &d.size, &d.collected)
		id, ok := ParseID(name)
		if err != nil || !ok || d.size < 0 || d.size > 1<<60 {
			return errSpool
		}
		d.id = id
		listed = append(listed, d)
	}
	c.tag, c.listed = answer.Header.Get("Etag"), listed
	return nil
}

// askSpool reads the body of a good answer with read, unless that is nil.
func (c client) askSpool(method, path string, read func(io.Reader) error) error {
	return c.do(method, path, nil, nil, func(answer *http.Response, body io.Reader) error {
		if answer.StatusCode != http.StatusOK {
			return errSpool
		} else if read == nil {
			return nil
		}
		return read(body)
	})
}
