package folder

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"path"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/disk"
)

const (
	// Relayed files of up to relayedWhole are checked before a byte of them is sent.
	relayedWhole = 1 << 20
	// mostReplaced is how often a page is resolved anew because its file was replaced while it was being relayed.
	mostReplaced = 16
	// anySize stands for the size of a content that is asked for by its hash alone.
	anySize = -1
)

// A content is one version of a file, wherever its bytes come from. They are read by one goroutine at a time.
type content struct {
	io.ReaderAt
	name  string // without its directory
	size  int64
	sum   filelist.Sum // zero if it is not known yet
	utf8  bool
	close func()
}

func (c *content) reader() *io.SectionReader { return io.NewSectionReader(c, 0, c.size) }

// head returns the first piece, or nothing if that cannot be read.
func (c *content) head() []byte {
	head := make([]byte, min(c.size, pieceSize))
	if _, err := io.ReadFull(c.reader(), head); err != nil {
		return nil
	}
	return head
}

func (v *version) content(name string, close func()) *content {
	return &content{v, path.Base(name), v.size, v.sum, v.utf8, close}
}

// open returns the bytes of a file that a reader may have, from this holder or else from another.
func (v *view) open(t target) (*content, error) {
	if !t.borrowed {
		if err := v.awaitPublished(t.name); err != nil {
			return nil, err
		}
	}
	if t.own != nil {
		return t.own.content(t.name, func() {}), nil
	}
	e := entryOf(t.name, t.content)
	if own, err := v.held(e); err == nil || v.peer {
		return own, err
	}
	return v.relay(e, t.borrowed)
}

// held returns a content that lies in a follower's copy, or in a snapshot.
func (v *view) held(e filelist.Entry) (*content, error) {
	if e.Pending() {
		return nil, errLacks
	} else if v.Copy == nil {
		return v.snapshots.open(e)
	}
	v.errand.turnTo(".")
	file, err := v.Copy.Open(e.Name, e.Sum)
	v.errand.progress()
	if err != nil {
		return nil, lackBy(err)
	}
	stamp, err := disk.StampOf(file)
	own := &version{host: v.Handler, source: &item{File: file, stamp: stamp, place: e.Name, errand: v.errand}, stamp: stamp, at: -1}
	own.size, own.sum = stamp.Size, e.Sum
	if err == nil && own.size <= large { // a larger one's stamp is as the copy has recorded it
		err = own.read(stamp.Size)
	}
	if err != nil || own.sum != e.Sum {
		file.Close()
		v.Copy.Recheck(e.Name)
		return nil, lackBy(err)
	}
	return own.content(e.Name, func() { file.Close() }), nil
}

func lackBy(err error) error {
	if isFault(err) {
		return err
	}
	return errLacks
}

// exact returns a content that this holder has under a name, whatever the edition says of that.
func (v *view) exact(e filelist.Entry) (*content, error) {
	p := v.pathOf(e.Name)
	if v.Copy != nil {
		return v.held(e)
	} else if kept, err := v.held(e); err == nil && !v.holder.Edition().At(p).Is(edition.Content{}) {
		return kept, nil
	} else if err == nil {
		kept.close()
	}
	if v.trustAt(e.Name) == away {
		return nil, errAway
	}
	file, _, err := v.tree.find(e.Name)
	if err != nil {
		if !isFault(err) && v.trustAt(slashed(v.tree.leadsTo(e.Name))) == away {
			return nil, errAway
		}
		return nil, lackBy(err)
	}
	own, err := v.exactIn(file, e)
	if err != nil {
		file.Close()
		return nil, err
	}
	return own.content(e.Name, func() { file.Close() }), nil
}

func (v *view) exactIn(file *item, e filelist.Entry) (*version, error) {
	place, patience := slashed(file.place), v.patience()
	if file.isDir() {
		return nil, errLacks
	}
	if e.Pending() {
		// No hash would tell a backup's version from the one that the entry stands for.
		patience = 0
		if v.trustAt(place) < unwatched || !v.holder.Matched(v.pathOf(e.Name)) {
			return nil, errLacks
		}
	}
	own, err := v.version(v.ctx, file, patience)
	switch {
	case err != nil && !errors.Is(err, errChanged):
		return nil, lackBy(err)
	case err == nil && (e.Pending() && own.size == e.Size || !e.Pending() && own.sum == e.Sum):
		return own, nil
	case err == nil && own.sum == filelist.Sum{} && !e.Pending() && mayBe(v.holder.Edition().At(v.pathOf(e.Name)).Kept(), contentOf(own.size, own.sum)):
		return nil, errChanged // it may turn out the same
	}
	v.hints.add(e.Name)
	if v.peer && v.watchers.Load() > 0 && v.holder.Matched(v.pathOf(e.Name)) {
		v.snapshots.markRestless(place)
	}
	return nil, errLacks
}

// A relayer gets a range of a content from another holder.
type relayer func(ctx context.Context, e filelist.Entry, from, size int64) (io.ReadCloser, error)

// relay returns a content that another holder has. A borrowed one is not the edition's.
func (v *view) relay(e filelist.Entry, borrowed bool) (*content, error) {
	get := v.site().Relay
	if borrowed {
		get = v.site().RelayEarlier
	}
	if e.Size > relayedWhole {
		r := &relayed{view: v, entry: e, get: get, hash: sha256.New()}
		head := make([]byte, pieceSize)
		if _, err := r.ReadAt(head, 0); err != nil {
			return nil, relayFailure(err)
		}
		r.head = head
		return &content{r, path.Base(e.Name), e.Size, e.Sum, false, func() {}}, nil
	}
	whole, done, err := v.share(v.errand, fmt.Sprint("relayed ", e, borrowed), func() ([]byte, error) {
		data := make([]byte, e.Size)
		_, err := (&relayed{view: v, entry: e, get: get, hash: sha256.New()}).ReadAt(data, 0)
		if err != nil && v.ctx.Err() == nil {
			err = relayFailure(err)
		}
		return data, err
	})
	if err != nil {
		done()
		return nil, relayFailure(err)
	}
	data := bytes.NewReader(whole.bytes)
	d, err := digestOf(io.NewSectionReader(data, 0, e.Size), v.errand.giveWay)
	if err != nil {
		done()
		return nil, err
	}
	return &content{data, path.Base(e.Name), e.Size, d.sum, d.utf8, done}, nil
}

func relayFailure(err error) error {
	if errors.Is(err, ErrReplaced) {
		return errors.Join(errLacks, err)
	}
	return errLacks
}

// A relayed file is asked for anew wherever its reader jumps to. One who reads all of it gets its end only if the hash is right.
type relayed struct {
	*view
	entry  filelist.Entry
	get    relayer
	head   []byte
	stream io.Reader
	end    func() // of the stream
	next   int64  // its offset
	hash   hash.Hash
	hashed int64
}

func (r *relayed) ReadAt(p []byte, offset int64) (n int, err error) {
	if offset < int64(len(r.head)) {
		n = copy(p, r.head[offset:])
	}
	if rest := p[n:]; len(rest) > 0 {
		r.errand.aside(elsewhere, func() { err = r.fetch(rest, offset+int64(n)) })
	}
	if err != nil {
		return 0, err
	}
	return len(p), nil
}

func (r *relayed) fetch(p []byte, offset int64) error {
	if r.stream == nil || r.next != offset {
		if r.stream != nil {
			r.end()
		}
		ctx, end := context.WithCancel(r.ctx)
		stream, err := r.get(ctx, r.entry, offset, r.entry.Size-offset)
		r.stream, r.end = nil, end
		if err != nil {
			end()
			return err
		}
		context.AfterFunc(ctx, func() { stream.Close() })
		r.stream = stream
	}
	if _, err := io.ReadFull(r.stream, p); err != nil {
		r.next = -1
		return err
	}
	r.next = offset + int64(len(p))
	if offset == r.hashed {
		r.hash.Write(p)
		r.hashed = r.next
	}
	if r.hashed == r.entry.Size && !r.entry.Pending() && filelist.Sum(r.hash.Sum(nil)) != r.entry.Sum {
		return errChanged
	}
	return nil
}
