package mirror

import (
	"bytes"
	"context"
	"crypto/sha256"
	"io"
	"net/http"
	"os"
	"slices"
	"syscall"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/disk"
)

// A copy fetches nothing that it has: a whole content under another name or in its bin, or a piece of one in an earlier version.
// The hashes of pieces are only hints, since the whole file is verified before it takes its name.

// nearby are the copy's own files from which a content may be had.
type nearby struct {
	same    []string
	similar []string // the likeliest first
	begun   string   // the one of those that is unfinished, and needed no longer
}

func (p *pass) nearby(c *content, l *lack) (n nearby) {
	if c.missing.Load() == 0 {
		return n
	}
	n.same = withoutEmpty(append(p.record.namesOf(c.Sum), p.arrived[c.Entry], p.history.find(c.Sum).Place))
	if !c.large() || c.suspect || c.source.Dial == nil {
		return n
	}
	p.lock()
	n.begun, l.begun = l.begun, ""
	p.mu.Unlock()
	if n.begun == c.path() {
		n.begun = ""
	}
	if stamp, err := p.stampAt(c.name); err == nil && stamp.Type.IsRegular() && stamp.Size >= partSize {
		n.similar = []string{c.name}
	}
	n.similar = withoutEmpty(append(n.similar, n.begun, p.history.last(c.name).Place))
	return n
}

func withoutEmpty(names []string) []string {
	return slices.Compact(slices.DeleteFunc(names, func(name string) bool { return name == "" }))
}

// reuse takes all that it can of a content from nearby files. Whatever fails is left to be fetched.
// It may return an idle connection to the content's source, on which to fetch that.
func (p *pass) reuse(ctx context.Context, c *content, n nearby) *connection {
	if n.begun != "" {
		defer p.discard(n.begun)
	}
	for _, name := range n.same {
		if p.takeWhole(ctx, c, name) {
			p.meter.bytes.Add(c.missing.Swap(0))
			return nil
		}
	}
	if len(n.similar) == 0 {
		return nil
	}
	sums, conn := p.askForPieces(ctx, c)
	if conn != nil && (!p.lasting || c.Size > laneAhead) { // several lanes then gain more, and reading the pieces takes long
		conn.Close()
		conn = nil
	}
	wanted := map[filelist.Sum][]int64{}
	for i := range int64(len(sums) / sha256.Size) {
		if s := c.part(i); s.from < s.to {
			sum := filelist.Sum(sums[i*sha256.Size:])
			wanted[sum] = append(wanted[sum], i)
		}
	}
	for _, name := range n.similar {
		p.takePieces(ctx, c, name, 0, wanted)
	}
	// Bytes that were inserted or removed in one place have shifted all that follows by the change of size.
	if old, err := p.stampOfKnown(n.similar[0]); err == nil && len(wanted) > 1 && (old.Size-c.Size)%partSize != 0 {
		p.takePieces(ctx, c, n.similar[0], ((old.Size-c.Size)%partSize+partSize)%partSize, wanted)
	}
	c.got, _ = p.root.ReadFile(c.path() + gotSuffix)
	c.count()
	return conn
}

func (p *pass) takeWhole(ctx context.Context, c *content, name string) bool {
	if same, _ := p.holds(ctx, name, c.Entry); !same {
		return false
	}
	p.discard(c.path())
	c.got = nil
	p.meter.bytes.Add(c.missing.Swap(c.Size) - c.Size)
	same, err := p.duplicate(ctx, name, c.path(), c.Entry)
	return same && err == nil
}

// askForPieces returns the hashes of a content's pieces, or nothing. It also returns its connection, if that can carry more.
func (p *pass) askForPieces(ctx context.Context, c *content) (sums []byte, _ *connection) {
	conn, err := p.connect(ctx, c.source)
	if err != nil {
		return nil, nil
	}
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	conn.ask(request(filelist.PiecesURL(p.atSite(c)), ""))
	_ = conn.requests.Flush() // a failure shows when the reply is read
	status, _, body, err := conn.reply()
	if err == nil && status == http.StatusOK {
		sums, err = io.ReadAll(io.LimitReader(body, c.parts()*sha256.Size))
	}
	if err != nil || drain(body) != nil {
		conn.Close()
		return sums, nil
	}
	return sums, conn
}

// takePieces copies the wanted pieces that a file has, at whichever multiple of their size after an offset.
func (p *pass) takePieces(ctx context.Context, c *content, name string, offset int64, wanted map[filelist.Sum][]int64) {
	file, err := disk.OpenIn(p.root, name, os.O_RDONLY|syscall.O_NONBLOCK)
	if err != nil {
		return
	}
	defer file.Close()
	piece, buffer := make([]byte, partSize), make([]byte, chunkSize)
	for ; len(wanted) > 0 && ctx.Err() == nil; offset += partSize {
		n, _ := file.ReadAt(piece, offset)
		if n == 0 {
			return
		}
		sum := filelist.Sum(sha256.Sum256(piece[:n]))
		for _, index := range wanted[sum] {
			s := c.part(index)
			if here := s.from - index*partSize; s.to-index*partSize == int64(n) && p.store(&s, bytes.NewReader(piece[here:n]), buffer) != nil {
				return
			}
		}
		delete(wanted, sum)
	}
}
