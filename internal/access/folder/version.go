package folder

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"sync"
	"time"
	"unicode/utf8"
)

const (
	pieceSize = 32 << 10
	// Files up to alwaysRead are read afresh for each request, which trusts nothing that the file system says.
	alwaysRead = 256 << 10
	// Files over neverRead would keep their first reader waiting, so their stamp stands for their content.
	neverRead = 64 << 20
	// A file may change twice within a tick of its file system's clock, and keep its stamp.
	fineTick, coarseTick = 20 * time.Millisecond, 2 * time.Second
	// maxRemembered bounds the digests' memory: 16 KiB each at most.
	maxRemembered = 512
)

var errChanged = errors.New("the file changed while it was being sent")

// A stamp is what the file system says of a file. No program can set the time of the last change, as it can the other.
type stamp struct {
	device, file      uint64
	size              int64
	modified, changed int64 // Unix nanoseconds
	links             uint64
}

// unsettled returns how long a further change might still leave the stamp as it is.
func (s stamp) unsettled() time.Duration {
	tick := fineTick
	if s.changed%int64(10*time.Millisecond) == 0 {
		tick = coarseTick
	}
	if age := time.Since(time.Unix(0, s.changed)); age.Abs() < tick {
		return min(tick, tick-age)
	}
	return 0
}

// A digest is what reading a file has shown.
type digest struct {
	sum    [sha256.Size]byte
	pieces []uint64 // a checksum of each; nil if the file is too large to have been read
	utf8   bool
}

// A version is one content of an open file. Its reader gives those bytes or an error, never a mixture of two versions.
type version struct {
	*digest
	stamp
	source *item
	piece  []byte // the one that was read last
	at     int64  // its offset
}

var (
	pieceSeed  = maphash.MakeSeed()
	remembered = struct {
		sync.Mutex
		digests map[stamp]*digest
	}{digests: map[stamp]*digest{}}
)

func readVersion(file *item) (*version, error) {
	s, err := stampOf(file.File)
	if err != nil {
		return nil, err
	}
	v := &version{stamp: s, source: file, at: -1}
	if s.size > neverRead {
		time.Sleep(s.unsettled())
		// The device's number is left out, since it may change at a restart.
		v.digest = &digest{sum: sha256.Sum256(fmt.Append(nil, s.file, s.size, s.modified, s.changed, file.place))}
		return v, nil
	}
	if s.size > alwaysRead {
		defer takeTurn(s)()
	}
	remembered.Lock()
	v.digest = remembered.digests[s]
	remembered.Unlock()
	if v.digest != nil {
		return v, nil
	}
	settled := s.unsettled() == 0
	if v.digest, v.size, err = digestOf(io.NewSectionReader(file, 0, s.size)); err == nil && settled && v.size > alwaysRead {
		remember(v.stamp, v.digest)
	}
	return v, err
}

// turns has a channel for each stamp that is being read, which closes when that is done.
var turns sync.Map

// takeTurn waits until nobody else is reading a stamp's file. A crowd whose
// every request read it would keep the router from its tunnels for seconds.
func takeTurn(s stamp) (done func()) {
	mine := make(chan struct{})
	for {
		other, taken := turns.LoadOrStore(s, mine)
		if !taken {
			return func() {
				turns.Delete(s)
				close(mine)
			}
		}
		<-other.(chan struct{})
	}
}

// remember forgets a stamp if d is nil.
func remember(s stamp, d *digest) {
	remembered.Lock()
	defer remembered.Unlock()
	if d == nil {
		delete(remembered.digests, s)
		return
	}
	for other := range remembered.digests {
		if len(remembered.digests) < maxRemembered {
			break
		}
		delete(remembered.digests, other)
	}
	remembered.digests[s] = d
}

func digestOf(file *io.SectionReader) (d *digest, size int64, err error) {
	d = &digest{pieces: []uint64{}, utf8: true}
	whole, buffer := sha256.New(), make([]byte, min(file.Size()+1, pieceSize))
	var text []byte // after each piece, the start of a character that the next piece finishes
	for {
		n, err := io.ReadFull(file, buffer)
		last := errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
		if err != nil && !last {
			return nil, 0, err
		}
		piece := buffer[:n]
		whole.Write(piece)
		d.pieces, size = append(d.pieces, maphash.Bytes(pieceSeed, piece)), size+int64(n)
		if d.utf8 {
			text = append(text, piece...)
			end := len(text)
			if !last {
				end = lastRuneStart(text)
			}
			// UTF-16 and ISO 2022 can be valid UTF-8 too.
			d.utf8 = utf8.Valid(text[:end]) && bytes.IndexByte(piece, 0) < 0 && !bytes.Contains(piece, []byte("\x1b$"))
			text = append(text[:0], text[end:]...)
		}
		if last {
			whole.Sum(d.sum[:0])
			return d, size, nil
		}
	}
}

func lastRuneStart(text []byte) int {
	at := len(text) - 1
	for at > len(text)-utf8.UTFMax && !utf8.RuneStart(text[at]) {
		at--
	}
	return at
}

func (v *version) reader() *io.SectionReader { return io.NewSectionReader(v, 0, v.size) }

// head returns the first piece, or nothing if that cannot be read.
func (v *version) head() []byte {
	if v.load(0) != nil {
		return nil
	}
	return v.piece
}

// ReadAt implements io.ReaderAt for one goroutine, within the version's size.
func (v *version) ReadAt(p []byte, offset int64) (n int, err error) {
	for n < len(p) {
		next := offset + int64(n)
		if err := v.load(next - next%pieceSize); err != nil {
			return n, err
		}
		n += copy(p[n:], v.piece[next-v.at:])
	}
	return n, nil
}

func (v *version) load(at int64) error {
	if at == v.at {
		return nil
	}
	if v.piece == nil {
		v.piece = make([]byte, min(v.size, pieceSize))
	}
	v.piece, v.at = v.piece[:min(v.size-at, pieceSize)], -1
	if _, err := v.source.ReadAt(v.piece, at); err != nil || !v.intact(at) {
		remember(v.stamp, nil)
		return errChanged
	}
	v.at = at
	return nil
}

func (v *version) intact(at int64) bool {
	if v.pieces != nil {
		return maphash.Bytes(pieceSeed, v.piece) == v.pieces[at/pieceSize]
	}
	now, err := stampOf(v.source.File)
	if now.links != v.links { // a new release took its name, which counts as a change but is none to its bytes
		now.links, now.changed = v.links, v.changed
	}
	return err == nil && now == v.stamp
}
