package folder

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"hash/maphash"
	"io"
	"runtime"
	"sync"
	"unicode/utf8"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/disk"
)

const (
	pieceSize = 32 << 10
	// Files up to alwaysRead are read afresh for each request, which trusts nothing that the file system says.
	alwaysRead = 256 << 10
	// maxRemembered bounds the digests' memory, in pieces of 8 bytes.
	maxRemembered = 1 << 20
)

var (
	errChanged = errors.New("the file changed while it was being read")
	errStopped = errors.New("the folder is no longer published")
	pieceSeed  = maphash.MakeSeed()
)

// A digest is what reading a file has shown.
type digest struct {
	sum    filelist.Sum
	size   int64
	pieces []uint64 // a checksum of each
	utf8   bool
}

// A reading names the first bytes of a file, as they were at one stamp.
type reading struct {
	place string
	stamp disk.Stamp
	size  int64
}

// digests are those of the files that were read lately.
type digests struct {
	sync.Mutex
	known  map[reading]*digest
	pieces int
	turns  turns[reading, struct{}]
}

// digest reads the start of an open file, unless that was done at this stamp.
func (h *Handler) digest(file *item, stamp disk.Stamp, size int64) (d *digest, err error) {
	content := io.NewSectionReader(file, 0, size)
	if size <= alwaysRead {
		return digestOf(content, file.errand.giveWay)
	}
	// A crowd whose every request read the file would keep the router from its tunnels for seconds.
	key := reading{file.place, stamp, size}
	err = h.digests.turns.alone(file.errand, key, func() (err error) {
		d = h.digests.get(key)
		if d != nil {
			return nil
		}
		settled := stamp.Unsettled() == 0
		if d, err = digestOf(content, file.errand.giveWay); err == nil && settled {
			h.digests.put(key, d)
		}
		return err
	})
	return d, err
}

func (c *digests) get(key reading) *digest {
	c.Lock()
	defer c.Unlock()
	return c.known[key]
}

func (c *digests) put(key reading, d *digest) {
	c.Lock()
	defer c.Unlock()
	c.pieces += len(d.pieces) + 32
	if c.known == nil || c.pieces > maxRemembered { // an entry itself weighs as 32
		c.known, c.pieces = map[reading]*digest{}, len(d.pieces)
	}
	c.known[key] = d
}

func (c *digests) forget(key reading) {
	c.Lock()
	defer c.Unlock()
	delete(c.known, key)
}

func digestOf(file *io.SectionReader, giveWay func() error) (*digest, error) {
	d := &digest{pieces: []uint64{}, utf8: file.Size() <= large}
	whole, buffer := sha256.New(), make([]byte, min(file.Size()+1, pieceSize))
	var text []byte // after each piece, the start of a character that the next piece finishes
	for {
		n, err := io.ReadFull(file, buffer)
		last := errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
		if err != nil && !last {
			return nil, err
		}
		piece := buffer[:n]
		whole.Write(piece)
		d.pieces, d.size = append(d.pieces, maphash.Bytes(pieceSeed, piece)), d.size+int64(n)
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
			return d, nil
		}
		if err := giveWay(); err != nil {
			return nil, err
		}
	}
}

// giveWay is for long work, which shares one thread with the router's tunnels.
func giveWay(stop <-chan struct{}) error {
	select {
	case <-stop:
		return errStopped
	default:
		runtime.Gosched()
		return nil
	}
}

func lastRuneStart(text []byte) int {
	at := len(text) - 1
	for at > len(text)-utf8.UTFMax && !utf8.RuneStart(text[at]) {
		at--
	}
	return at
}
