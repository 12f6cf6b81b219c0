package folder

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"io"
	"net/http"
	"regexp"
	"strings"
	"sync"

	"github.com/klauspost/compress/gzip"
	"golang.org/x/sync/semaphore"
)

const (
	// A smaller text fits in a packet, and a larger one would keep its reader waiting for over a second.
	leastPacked, mostPacked = 1 << 10, 32 << 20
	// A text over mostShared is compressed anew for each reader. A quick answer would show that somebody has read it.
	mostShared = 4 << 20
	// packedRoom bounds the compressed texts of all folders, also those that slow readers hold.
	packedRoom = 16 << 20
	// mostStreams bounds the texts that are compressed while they are sent. Each has a compressor.
	mostStreams = 16
	// packedWeight is what an entry counts beside its bytes.
	packedWeight = 256
)

var (
	acceptsGzip  = regexp.MustCompile(`(?i)(^|,)\s*gzip\s*(;\s*q=(1|0\.0*[1-9])[\d.]*\s*)?(,|$)`)
	refusesPlain = regexp.MustCompile(`(?i)(^|,)\s*identity\s*;\s*q=0(\.0*)?\s*(,|$)`)
	streams      = semaphore.NewWeighted(mostStreams)
	packing      = make(chan struct{}, 1) // a compressor takes a megabyte
	compressors  = sync.Pool{New: func() any { return gzip.NewWriter(nil) }}
	gzipped      packedTexts
	longTexts    = semaphore.NewWeighted(2 * mostPacked) // bounds those that are being sent, by their plain size
)

// sendFile is send, in gzip if that suits the content and its reader. The compressed text is a content of its own, with its
// own length, tag and digest, so no condition joins it to the plain one. A range is always of the plain one.
func (v *view) sendFile(w http.ResponseWriter, r *http.Request, file *content) {
	if worthPacking(file, w.Header().Get("Content-Type")) {
		w.Header().Add("Vary", "Accept-Encoding")
		if r.Header.Get("Range") == "" && acceptsGzip.MatchString(strings.Join(r.Header["Accept-Encoding"], ",")) && v.sendPacked(w, r, file) {
			return
		}
	}
	v.send(w, r, file.sum, file.reader())
}

// worthPacking holds for a text in any encoding, unless it would have to be fetched whole from another holder first.
func worthPacking(file *content, kind string) bool {
	_, remote := file.ReaderAt.(*relayed)
	return (file.utf8 || strings.HasPrefix(kind, "text/")) && !remote &&
		file.sum != [sha256.Size]byte{} && file.size >= leastPacked && file.size <= mostPacked
}

// sendPacked reports whether it has answered.
func (v *view) sendPacked(w http.ResponseWriter, r *http.Request, file *content) bool {
	var text *packedText
	if file.size <= mostShared {
		if text = v.packShared(file); text != nil {
			defer gzipped.release(text)
		}
	} else if longTexts.TryAcquire(file.size) {
		defer longTexts.Release(file.size)
		text = v.pack(file)
	}
	if text == nil && refusesPlain.MatchString(strings.Join(r.Header["Accept-Encoding"], ",")) {
		v.streamPacked(w, r, file)
		return true
	} else if text == nil || text.bytes == nil {
		return false
	}
	v.send(inGzip{w}, r, text.sum, bytes.NewReader(text.bytes))
	return true
}

// packShared returns a text that must be released, or nil if the file cannot be read or there is no room.
func (v *view) packShared(file *content) *packedText {
	key := string(v.tag(file.sum)) // or a quick answer would show that another site with this text has the same router
	if text := gzipped.hold(key, nil); text != nil {
		return text
	}
	giveBack, err := v.errand.borrow(packing)
	if err != nil {
		return nil
	}
	defer giveBack()
	if text := gzipped.hold(key, nil); text != nil { // the request before this one has made it
		return text
	}
	return gzipped.hold(key, v.pack(file))
}

// pack returns nil if the file cannot be read.
func (v *view) pack(file *content) *packedText {
	var out bytes.Buffer
	if v.compress(&out, file) != nil {
		return nil
	} else if int64(out.Len()) >= file.size*9/10 {
		return &packedText{}
	}
	return &packedText{body: body{bytes.Clone(out.Bytes()), sha256.Sum256(out.Bytes())}}
}

// compress gives the same bytes for the same text, at every holder of one release.
func (v *view) compress(to io.Writer, file *content) (err error) {
	compressor, out := compressors.Get().(*gzip.Writer), &struct{ io.Writer }{to}
	defer compressors.Put(compressor)
	defer func() { out.Writer = nil }() // the compressor still points to it
	compressor.Reset(out)
	for at := int64(0); at < file.size && err == nil; at += pieceSize {
		_, err = io.CopyN(compressor, io.NewSectionReader(file, at, pieceSize), min(pieceSize, file.size-at))
		err = cmp.Or(err, v.errand.giveWay())
	}
	return cmp.Or(err, compressor.Close())
}

// streamPacked is for a reader who can use only the compressed text, as to finish a download, while there is no room to keep that.
// It compresses the text once for its length and digest, and again as it is sent.
func (v *view) streamPacked(w http.ResponseWriter, r *http.Request, file *content) {
	if !streams.TryAcquire(1) {
		unavailable(w)
		return
	}
	defer streams.Release(1)
	hash, length := sha256.New(), new(counter)
	if v.compress(io.MultiWriter(hash, length), file) != nil {
		unavailable(w)
		return
	}
	head := r.Clone(r.Context())
	head.Method = http.MethodHead
	reply := &statusWriter{ResponseWriter: inGzip{w}}
	v.send(reply, head, [sha256.Size]byte(hash.Sum(nil)), io.NewSectionReader(file, 0, int64(*length))) // which reads nothing
	if reply.status == http.StatusOK && r.Method == http.MethodGet {
		_ = v.compress(w, file) // a short reply ends the connection
	}
}

type counter int64

func (c *counter) Write(p []byte) (int, error) {
	*c += counter(len(p))
	return len(p), nil
}

type statusWriter struct {
	http.ResponseWriter
	status int
}

func (w *statusWriter) WriteHeader(status int) {
	w.status = status
	w.ResponseWriter.WriteHeader(status)
}

// inGzip names the coding only once the head is complete. Otherwise net/http states no length, by which an answer is queued and its size hidden.
type inGzip struct{ http.ResponseWriter }

func (w inGzip) WriteHeader(status int) {
	if status == http.StatusOK {
		w.Header().Set("Content-Encoding", "gzip")
	}
	w.ResponseWriter.WriteHeader(status)
}

// A packedText has no bytes if compressing it gains too little.
type packedText struct {
	body
	readers int
}

func (t *packedText) weight() int { return len(t.bytes) + packedWeight }

type packedTexts struct {
	sync.Mutex
	byTag  map[string]*packedText
	weight int
}

// hold returns a text, which stays until it is released. If there is none it takes the fresh one, and makes room by dropping others at random.
func (c *packedTexts) hold(key string, fresh *packedText) *packedText {
	c.Lock()
	defer c.Unlock()
	if c.byTag == nil {
		c.byTag = map[string]*packedText{}
	}
	if c.byTag[key] == nil && fresh != nil && c.makeRoom(fresh.weight()) {
		c.byTag[key], c.weight = fresh, c.weight+fresh.weight()
	}
	text := c.byTag[key]
	if text != nil {
		text.readers++
	}
	return text
}

func (c *packedTexts) makeRoom(weight int) bool {
	for key, text := range c.byTag {
		if c.weight+weight <= packedRoom {
			break
		} else if text.readers == 0 {
			delete(c.byTag, key)
			c.weight -= text.weight()
		}
	}
	return c.weight+weight <= packedRoom
}

func (c *packedTexts) release(text *packedText) {
	c.Lock()
	defer c.Unlock()
	text.readers--
}
