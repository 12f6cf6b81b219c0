package folder

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"hash/maphash"
	"io"
	"io/fs"
	"net/http"
	"strconv"
	"sync"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/core/edition"
)

// openFile returns what a reader gets for a name, with no wait for a large file's hash.
func (v *view) openFile(name string, verify bool) (*content, *version, error) {
	t, err := v.resolve(name, 0)
	if err == nil && verify && t.content.IsFile() {
		place := t.name
		t.close()
		if t.item != nil {
			place = t.item.place
		}
		v.suspect(place).awaitFor(v.ctx, v.errand, v.patience())
		v.refresh()
		t, err = v.resolve(name, 0)
	}
	if err != nil {
		return nil, nil, err
	}
	var file *content
	if err = fs.ErrNotExist; t.content.IsFile() {
		file, err = v.open(t)
	}
	if err != nil {
		t.close()
		return nil, nil, err
	}
	closeBytes := file.close
	file.close = func() { closeBytes(); t.close() }
	return file, t.own, nil
}

// openForPeer returns the content with a hash, or else with a size.
func (v *view) openForPeer(name string, sum filelist.Sum, size int64, verify bool) (*content, error) {
	if !edition.ValidName(name) {
		return nil, fs.ErrNotExist
	}
	if verify && v.Copy != nil {
		v.Copy.Recheck(name)
	} else if verify && len(v.holder.Edition().At(v.pathOf(name))) > 0 && v.trustAt(name) != away {
		v.suspect(v.tree.leadsTo(name)).awaitFor(v.ctx, v.errand, v.patience())
	}
	file, err := v.exact(filelist.Entry{Name: name, Size: size, Sum: sum})
	if errors.Is(err, errLacks) && v.Copy != nil && v.Copy.Check() != nil { // the first holder takes a lack as final
		return nil, errAway
	}
	return file, err
}

// servePart sends some bytes of a file. It leaves out the headers that would outweigh a small one.
// A reader gets the file as it is now, and checks it against the list. Another holder gets the content that it names.
func (v *view) servePart(w http.ResponseWriter, r *http.Request, name string) {
	part, ok := filelist.ParsePart(r.URL.RawQuery)
	verify := r.Header.Get(filelist.VerifyHeader) != ""
	var file *content
	var err error
	if v.peer && ok && (part.Sum != filelist.Sum{} || part.Whole >= 0) {
		file, err = v.openForPeer(name, part.Sum, part.Whole, verify)
	} else {
		file, _, err = v.openFile(name, verify)
	}
	if err != nil {
		v.refuse(w, err)
		return
	}
	defer file.close()
	if !ok || part.From+part.Size > file.size {
		http.Error(w, "The file has no such part.", http.StatusRequestedRangeNotSatisfiable)
		return
	}
	clear(w.Header())
	w.Header()["Content-Type"] = nil
	if r.Header.Get("Accept") != "" { // a browser, which would guess one
		w.Header().Set("Content-Type", "application/octet-stream")
	}
	if own, is := file.ReaderAt.(*version); is && v.peer && part.Whole >= 0 {
		w.Header().Set(filelist.VersionHeader, strconv.FormatUint(maphash.Comparable(pieceSeed, own.stamp), 16))
	}
	sendBytes(w, io.NewSectionReader(file, part.From, part.Size), part.Size)
}

// sendBytes leaves a reply shorter than it says if its content fails midway, and its connection is then closed.
func sendBytes(w http.ResponseWriter, content io.Reader, size int64) {
	w.Header().Set("Content-Length", strconv.FormatInt(size, 10))
	_, _ = io.Copy(w, content)
}

// serveWhole sends one version of a file that changes too often to be fetched in parts. The reply is cut off
// if those bytes are overwritten meanwhile, unless it is sent from a snapshot.
func (v *view) serveWhole(w http.ResponseWriter, name string) {
	file, own, err := v.openFile(name, false)
	if err != nil {
		v.refuse(w, err)
		return
	}
	defer file.close()
	var content io.Reader = file.reader()
	if file.size <= alwaysRead {
		data, err := io.ReadAll(content)
		content = bytes.NewReader(data)
		if err != nil {
			unavailable(w)
			return
		}
	} else if kept, err := v.snapshotForVisitor(own); err == nil { // a full disk leaves the other way
		defer kept.release()
		content = io.NewSectionReader(kept, 0, file.size)
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	sendBytes(w, content, file.size)
}

// mostPieceBytes bounds the memory of pieceLists.
const mostPieceBytes = 16 << 20

// pieceLists have the hashes of each piece of the contents that were lately asked for.
type pieceLists struct {
	sync.Mutex
	known map[filelist.Sum][]byte
	size  int
	turns turns[struct{}, struct{}]
}

// servePieces sends the hash of each piece of a content, so that a copy need fetch only those that it lacks.
func (v *view) servePieces(w http.ResponseWriter, r *http.Request, name string) {
	var sum filelist.Sum
	if sum.UnmarshalText([]byte(r.URL.RawQuery)) != nil || sum == (filelist.Sum{}) || !edition.ValidName(name) {
		notFound(w)
		return
	}
	if content, sure := v.holder.Answer(v.pathOf(name)); !v.peer && (!sure || content.Sum != sum) {
		notFound(w)
		return
	}
	file, err := v.exact(filelist.Entry{Name: name, Size: anySize, Sum: sum})
	var hashes []byte
	if err == nil {
		defer file.close()
		hashes, err = v.piecesOf(file)
	}
	if errors.Is(err, errLacks) {
		err = fs.ErrNotExist
	}
	if err != nil {
		v.refuse(w, err)
		return
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	sendBytes(w, bytes.NewReader(hashes), int64(len(hashes)))
}

// piecesOf reads one file at a time.
func (v *view) piecesOf(file *content) (hashes []byte, err error) {
	c := &v.pieces
	known := func() bool {
		c.Lock()
		defer c.Unlock()
		hashes = c.known[file.sum]
		return hashes != nil
	}
	if known() {
		return hashes, nil
	}
	err = c.turns.alone(v.errand, struct{}{}, func() error {
		if known() {
			return nil
		}
		for from := int64(0); from < file.size; from += filelist.PieceSize {
			hash := sha256.New()
			if _, err := io.Copy(hash, io.NewSectionReader(file, from, min(filelist.PieceSize, file.size-from))); err != nil {
				return err
			} else if err := v.errand.giveWay(); err != nil {
				return err
			}
			hashes = hash.Sum(hashes)
		}
		c.Lock()
		defer c.Unlock()
		c.size += len(hashes) + 128
		if c.known == nil || c.size > mostPieceBytes { // an entry itself weighs that much
			c.known, c.size = map[filelist.Sum][]byte{}, len(hashes)
		}
		c.known[file.sum] = hashes
		return nil
	})
	return hashes, err
}
