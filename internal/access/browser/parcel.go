package browser

import (
	"bufio"
	"bytes"
	"io"
	"sync/atomic"
	"time"

	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/stream/relay"
	"lanternwick.org/wick/internal/web/along"
	"lanternwick.org/wick/internal/web/message"
)

// An unpacker is the router's connection for a page. Of a parcel it gives only the page's answer, and then reads the parts by itself.
type unpacker struct {
	relay.Wrapper
	method   string
	answered func([]*arriving) bool // see parts.open; nil once it has been called

	in     *bufio.Reader
	page   io.Reader // nil until the first Read
	left   int64     // of a parcel's page
	coming []*arriving
	kept   atomic.Bool // for the parts, so that the page's end does not close it
}

func (u *unpacker) Read(p []byte) (int, error) {
	if u.page == nil {
		if err := u.begin(); err != nil {
			return 0, err
		}
	}
	n, err := u.page.Read(p)
	if u.left -= int64(n); u.left == 0 && u.coming != nil {
		u.kept.Store(true)
		go u.readParts(u.coming)
		u.coming = nil
	}
	return n, err
}

// begin reads the answer's head, which the router's proxy sends whole.
func (u *unpacker) begin() error {
	u.in = bufio.NewReader(u.Conn)
	first, err := message.Answers(u.in, func() string { return u.method }).Next(nil)
	if err != nil {
		return err
	}
	size, listed := along.Contents(first.Head)
	u.page, u.left = io.LimitReader(u.in, size), size
	if size == 0 {
		u.page = io.MultiReader(bytes.NewReader(first.Head.Bytes()), u.in)
	}
	for _, l := range listed {
		u.coming = append(u.coming, &arriving{Listed: l, done: make(chan struct{})})
	}
	if !u.answered(u.coming) {
		u.coming = nil
	}
	u.answered = nil
	return nil
}

func (u *unpacker) readParts(coming []*arriving) {
	defer u.Conn.Close()
	_ = u.SetReadDeadline(time.Now().Add(session.LongestOutage + time.Minute)) // the browser then asks for each by itself
	for _, p := range coming {
		p.answer = p.Read(u.in)
		close(p.done)
	}
	_, _ = io.Copy(io.Discard, u.in) // to hang up before the filler would show relays the true size
}

// end follows the last Read. If the page has failed, nobody waits for its parts.
func (u *unpacker) end() {
	if u.answered != nil {
		u.answered(nil)
	}
	for _, p := range u.coming {
		close(p.done)
	}
}

func (u *unpacker) Close() error {
	if u.kept.Load() {
		return nil
	}
	return u.Conn.Close()
}

func (u *unpacker) Abort() {
	if !u.kept.Load() {
		u.Wrapper.Abort()
	}
}
