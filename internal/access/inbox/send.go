package inbox

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"

	"lanternwick.org/wick/internal/access/folder"
	"lanternwick.org/wick/internal/core/claim"
)

// maxAnswer bounds what a sender reads of an answer.
const maxAnswer = 16 << 10

// Errors of Send, beside the inbox's refusals.
var (
	ErrNoInbox     = errors.New("that link leads to a site which is no inbox")
	ErrForgedKey   = errors.New("the router that answers for the inbox has a key which its owner has not signed, so it was given nothing")
	ErrUnavailable = errors.New("the inbox cannot store files just now")
)

// A Target is an inbox as a sender knows it.
type Target struct {
	Dial  Dial
	Claim claim.Claim // any on its block, from the sender's own directory
	Moved func()      // is called whenever the inbox has answered, or taken bytes
}

// Send returns nil once the inbox has stored a delivery with this ID and size. It is safe to repeat.
func Send(ctx context.Context, to Target, id ID, d Delivery, size int64) error {
	c, done := newClient(ctx, to.Dial, to.Moved)
	defer done()
	var inbox description
	if err := c.do(http.MethodGet, deliveriesPath+id.String(), nil, nil, inbox.read); err != nil {
		return err
	}
	switch {
	case !inbox.Key.SignedFor(&to.Claim):
		return ErrForgedKey
	case inbox.Delivered:
		return nil
	case size > inbox.Largest:
		return inbox.tooLarge()
	case inbox.Full:
		return ErrFull
	}
	sealed, err := d.checked(id).seal(inbox.Key.Public)
	if err != nil {
		return err
	}
	return c.put(id, nil, sealed)
}

// put returns nil once the inbox has stored a sealed delivery.
func (c client) put(id ID, header http.Header, sealed io.Reader) error {
	return c.do(http.MethodPut, deliveriesPath+id.String(), header, sealed, func(answer *http.Response, body io.Reader) error {
		receipt, err := io.ReadAll(io.LimitReader(body, maxAnswer))
		if err == nil && (answer.StatusCode != http.StatusOK || string(receipt) != id.String()) {
			return cmp.Or(refusals[answer.StatusCode], ErrUnavailable)
		}
		return err
	})
}

// CheckSize returns ErrTooLarge if an inbox answers, and would refuse a file of this size.
func CheckSize(ctx context.Context, dial Dial, size int64) error {
	c, done := newClient(ctx, dial, func() {})
	defer done()
	var inbox description
	if c.do(http.MethodGet, deliveriesPath+ID{}.String(), nil, nil, inbox.read) == nil && size > inbox.Largest {
		return inbox.tooLarge()
	}
	return nil
}

func (d *description) tooLarge() error {
	return fmt.Errorf("%w, which takes up to %s", ErrTooLarge, folder.Size(d.Largest))
}

func (d *description) read(answer *http.Response, body io.Reader) error {
	text, err := io.ReadAll(io.LimitReader(body, maxAnswer))
	switch {
	case err != nil:
		return err
	case answer.StatusCode >= http.StatusInternalServerError:
		return cmp.Or(refusals[answer.StatusCode], ErrUnavailable)
	case answer.StatusCode != http.StatusOK || json.Unmarshal(text, d) != nil || d.Largest <= 0:
		return ErrNoInbox
	}
	return nil
}
