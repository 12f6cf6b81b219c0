package daemon

import (
	"bytes"
	"encoding/binary"
	"regexp"
	"sync/atomic"
	"time"

	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/session"
)

// safeRequest needs the whole line: other protocols have a GET too.
var safeRequest = regexp.MustCompile(`^(GET|HEAD) \S+ HTTP/1\.[01]\r?\n`)

const tlsHeader, tlsHandshake, tlsClientHello = 5, 22, 1

// repeatable returns the start of a connection's first bytes that does no harm
// if it reaches two holders of a block.
func repeatable(first []byte) []byte {
	switch {
	case safeRequest.Match(through(first, "\n")):
		// Not what follows the header: that may be a pipelined POST.
		return headOf(first)
	case bytes.HasPrefix(first, []byte("SSH-")):
		return through(first, "\n")
	case len(first) > tlsHeader && first[0] == tlsHandshake && first[1] == 3 && first[tlsHeader] == tlsClientHello:
		// Not the records after the hello: they would be TLS's own early data.
		return first[:min(len(first), tlsHeader+int(binary.BigEndian.Uint16(first[3:])))]
	}
	return nil
}

// frontPage matches the start of a request for a site's front page, if its target names no user and its every field is
// known to hold neither a credential nor a path. Sites invent their own names for those, so no list of them could be complete.
var frontPage = regexp.MustCompile(`(?i)^[A-Z]+ (\w+://[^/@?#\s]+/?|/) HTTP/1\.[01]\r?\n(` +
	`((Host|User-Agent|Accept(-Charset|-Encoding|-Language)?|(Proxy-)?Connection|Keep-Alive|TE|Via|Cache-Control|Pragma|Priority|` +
	`Range|If-(Range|Match|None-Match|Modified-Since|Unmodified-Since)|Origin|DNT|Upgrade-Insecure-Requests|` +
	`Sec-(Fetch-[a-z]+|CH-[a-z-]+|GPC|Purpose)):[^\r\n]*|Referer: *\w+://[^/@?#\s]+/?)\r?\n)*(\r?\n)?$`)

// earlyPart returns the start of a connection's first bytes that may travel as early data. Whoever recorded a hello
// can read it once the holder's key is seized, so all that tells more than which site was visited waits for the handshake.
func earlyPart(first []byte) []byte {
	if part := repeatable(first); frontPage.Match(part) {
		return part
	}
	return nil
}

// headOf cuts an HTTP message after its header. Programs take a bare line feed for a line's end too.
func headOf(message []byte) []byte { return through(through(message, "\n\r\n"), "\n\n") }

// through cuts p after the first end in it, if there is one.
func through(p []byte, end string) []byte {
	if i := bytes.Index(p, []byte(end)); i >= 0 {
		return p[:i+len(end)]
	}
	return p
}

// earlyLease is how many seconds the stored mark runs ahead. A busy service
// thus never waits for the disk. The price is that for so long after a crash,
// fetches take a second round trip.
const earlyLease = 20

// earlyMark keeps early data from being replayed across a restart: the disk
// always holds a time at least as late as any early data that was acted on.
type earlyMark struct {
	path   string
	stored atomic.Int64
	latest atomic.Int64 // the latest stamp accepted; written under the daemon's lock
	wake   signal
}

func (m *earlyMark) load(path string) error {
	stored, err := loadJSON[int64](path)
	m.path, m.wake = path, newSignal()
	m.stored.Store(stored)
	m.latest.Store(stored)
	return err
}

// note runs under the daemon's lock.
func (m *earlyMark) note(stamp int64) {
	m.latest.Store(max(m.latest.Load(), stamp))
	if stamp != 0 && m.runningOut() {
		m.wake.raise()
	}
}

func (m *earlyMark) runningOut() bool { return m.stored.Load()-m.latest.Load() < earlyLease/2 }

// settle gives up the lease, once nothing more is accepted.
func (m *earlyMark) settle() {
	if m.latest.Load() < m.stored.Load() {
		_ = storeJSON(m.path, m.latest.Load()) // the later mark is safe too
	}
}

// keepEarlyMark moves the stored mark on before stamps catch up with it.
func (d *Daemon) keepEarlyMark() {
	for m := &d.early; m.wake.pause(d.running, never); {
		mark := m.latest.Load() + earlyLease
		if m.runningOut() && d.problems.note(m.path, storeJSON(m.path, mark)) == nil {
			d.With(func(time.Duration, *node.Node) { m.stored.Store(mark) }) // which wakes the waiters
		}
	}
}

// awaitEarlyMark returns once a visitor's early data may be acted on: the mark
// covers it, or the visitor has shown that it is no recording. A slow or full
// disk thus costs one round trip at most. The router may lose touch with the
// mesh meanwhile, and the visitor then waits until it has caught up again.
func (d *Daemon) awaitEarlyMark(stream *session.Stream) (safe bool) {
	since := d.now()
	err := d.await(d.running, func() bool {
		waited := d.now() - since
		since, d.counters.DiskMicros = since+waited, d.counters.DiskMicros+uint64(waited.Microseconds())
		safe = (stream.EarlyStamp() <= d.early.stored.Load() || stream.Established()) && d.node.Directory().CaughtUp()
		return safe || stream.Err() != nil
	})
	return err == nil && safe
}
