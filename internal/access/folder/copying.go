package folder

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/disk"
)

var errNotListed = errors.New("a front page stands in place of a list")

// serveList answers with the names, sizes and hashes of all that is published.
func (h *Handler) serveList(w http.ResponseWriter, r *http.Request, e *errand, holder bool) {
	list, done, err := h.shareList(e, holder || h.Listed)
	defer done()
	short := h.shortfall.Load()
	switch {
	case errors.Is(err, errNotListed):
		http.Error(w, "This site does not list its files.", http.StatusForbidden)
		return
	case err != nil, short != nil && short.carried && !holder: // a mirror would take a partial list to mean that the rest was dropped
		unavailable(w)
		return
	case short != nil:
		w.Header().Set(filelist.FaultHeader, strconv.Itoa(short.unhashed))
	}
	tag := h.tag(list.sum).header()
	after, withFirst := strings.CutPrefix(r.URL.RawQuery, filelist.FirstQuery)
	if edition, ok := h.edition(w, e, after, "W/"+tag); !ok {
		return
	} else if edition != "" {
		w.Header().Set(filelist.EditionHeader, edition)
	}
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	w.Header().Set("Cache-Control", "no-cache")
	w.Header().Set("Vary", "Accept-Encoding")
	w.Header().Set("ETag", "W/"+tag)
	if strings.Contains(r.Header.Get("If-None-Match"), tag) {
		w.WriteHeader(http.StatusNotModified)
		return
	}
	var first []filelist.Entry
	var more int64
	if withFirst = withFirst && (short == nil || !short.carried); withFirst {
		first, more = filelist.First(filelist.Entries(list.bytes))
	}
	if strings.Contains(r.Header.Get("Accept-Encoding"), "gzip") {
		packed, done, err := h.share(e, "packed "+tag, func() (packed []byte, _ error) {
			e.aside(elsewhere, func() { packed = pack(list.bytes) })
			return packed, nil
		})
		defer done()
		if err != nil { // nobody waits for the reply
			return
		}
		w.Header().Set("Content-Encoding", "gzip")
		list = packed
	}
	if withFirst {
		w.Header().Set(filelist.LengthHeader, strconv.Itoa(len(list.bytes)))
	}
	w.Header().Set("Content-Length", strconv.FormatInt(int64(len(list.bytes))+more, 10))
	if _, err = w.Write(list.bytes); err != nil || len(first) == 0 || r.Method == http.MethodHead {
		return
	}
	t, err := h.openTreeFor(e)
	if err != nil {
		return
	}
	defer t.Close()
	for _, entry := range first {
		if h.sendFirst(w, t, entry) != nil { // if one has changed, the reply is cut off and the mirror asks for the rest
			return
		}
	}
}

func (h *Handler) sendFirst(w io.Writer, t *tree, e filelist.Entry) error {
	file, err := h.find(t, "/"+e.Name)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err = h.published(file); err == nil {
		_, err = io.CopyN(w, io.NewSectionReader(judgedFile{h, file}, 0, e.Size), e.Size)
	}
	return err
}

func (h *Handler) shareList(e *errand, listed bool) (_ *body, done func(), _ error) {
	return h.share(e, "list "+strconv.FormatBool(listed), func() ([]byte, error) {
		e.aside(behind, h.ordering.Lock)
		defer h.ordering.Unlock()
		entries, err := h.list(e, listed)
		list := filelist.Append(make([]byte, 0, 100*len(entries)), entries)
		if err == nil && h.Editions != nil {
			h.Editions.Listed("W/"+h.tag(sha256.Sum256(list)).header(), outline(entries), !slices.ContainsFunc(entries, filelist.Entry.Pending))
		}
		return list, err
	})
}

// Tag returns the entity tag of the list that another holder would get now. It looks at each name in the folder.
func (h *Handler) Tag() (string, error) {
	e := h.newErrand(false)
	e.enter(nil)
	defer e.leave(elsewhere)
	list, done, err := h.shareList(e, true)
	defer done()
	if err != nil {
		return "", err
	}
	return "W/" + h.tag(list.sum).header(), nil
}

func pack(data []byte) []byte {
	var packed bytes.Buffer
	packer, _ := gzip.NewWriterLevel(&packed, gzip.BestSpeed) // neither the level nor a buffer can fail
	_, _ = packer.Write(data)
	packer.Close()
	return packed.Bytes()
}

// list waits only so long for hashes. The rest are worked out in the background, for a later list.
func (h *Handler) list(e *errand, listed bool) ([]filelist.Entry, error) {
	found, err := goThrough(h, e, func(t *tree) (draft, error) { return h.gather(t, listed) })
	if err != nil && listed && h.keepsStock() && !errors.Is(err, errStopped) {
		// With no part of the folder within reach, there is news only if the member has held files back.
		if all := (draft{&lastList{Fronted: map[string]string{}}, losses{{".", Failing}}}); h.carryOver(all.lastList, all.lost, false) && len(all.Withdrawn) > 0 {
			found, err = all, nil
		}
	}
	if err != nil {
		return nil, err
	}
	h.keepList(found.lastList)
	h.shortfall.Store(h.shortfallOf(found.lastList, found.lost))
	return found.entries(), nil
}

// A draft is a list, with the places for which it repeats the last.
type draft struct {
	*lastList
	lost losses
}

func (h *Handler) gather(t *tree, listed bool) (draft, error) {
	list := &lastList{Fronted: map[string]string{}}
	var refusal error
	faults := map[string]error{} // by place
	lost, err := walk{
		Handler: h, tree: t, throughLinks: true,
		enter: func(path string, directory *item, names []string) {
			if !listed && h.isFronted(directory, names) {
				refusal = errNotListed
			} else if !h.Listed && h.Copy == nil && hasFrontPage(directory, names) {
				list.Fronted[path] = slashed(directory.place)
			}
		},
		visit: func(e entry) {
			if _, leftOut := errors.AsType[LeftOutError](e.err); e.err == nil {
				list.Entries = append(list.Entries, listedOf(e))
			} else if !leftOut && !errors.Is(e.err, fs.ErrPermission) && !errors.Is(e.err, fs.ErrNotExist) {
				faults[slashed(e.place)] = e.err
			}
		},
	}.takeStock()
	for place, fault := range faults {
		if !lost.cover(place) {
			err = cmp.Or(err, fault)
		}
	}
	if at := slices.IndexFunc(lost, func(loss *LossError) bool { return loss.Place == "." && loss.Cause != Unfilled }); at >= 0 {
		err = lost[at]
	}
	if err := errors.Join(err, refusal); err != nil {
		return draft{}, err
	}
	h.addSums(t, list.Entries, lost.outOfReach())
	if len(lost) > 0 && !h.carryOver(list, lost, len(lost.outOfReach()) < len(lost) && t.isMended()) {
		return draft{}, lost[0]
	}
	return draft{list, lost}, nil
}

func (h *Handler) addSums(t *tree, entries []listedEntry, lost losses) {
	ctx, cancel := context.WithDeadline(context.Background(), time.Now().Add(h.patience()))
	defer cancel()
	add := func(i int, known facts) {
		if known.hashed() {
			entries[i].Size, entries[i].Sum = known.Stamp.Size, known.Sum
		}
	}
	jobs := map[int]*hashJob{}
	for i, e := range entries {
		switch place := filepath.FromSlash(e.place()); {
		case !e.Pending() || lost.hit(e):
		case e.Size > large || ctx.Err() != nil:
			jobs[i] = h.hashLater(place)
		default:
			known, _ := h.hashAt(t, place) // if it has changed, the next list says how
			add(i, known)
		}
	}
	for i, job := range jobs {
		add(i, job.await(ctx, t.errand))
	}
}

// servePart sends some bytes of a file as it is now. A mirror checks them against the list's hash, so this waits
// for none, and leaves out the headers that would outweigh a small file.
func (h *Handler) servePart(w http.ResponseWriter, r *http.Request, file *item) {
	part, ok := filelist.ParsePart(r.URL.RawQuery)
	from, size := part.From, part.Size
	if _, err := h.published(file); err != nil {
		refuse(w, err)
		return
	} else if !ok || from+size > file.stamp.Size {
		http.Error(w, "The file has no such part.", http.StatusRequestedRangeNotSatisfiable)
		return
	}
	clear(w.Header())
	if w.Header()["Content-Type"] = nil; r.Header.Get("Accept") != "" { // a browser, which would guess one
		w.Header().Set("Content-Type", "application/octet-stream")
	}
	w.Header().Set("Content-Length", strconv.FormatInt(size, 10))
	// If the file fails midway, the reply is shorter than it says, and its connection is closed.
	_, _ = io.Copy(w, io.NewSectionReader(judgedFile{h, file}, from, size))
}

// serveWhole sends one version of a file that changes too often to be fetched in parts. The reply is cut off
// if those bytes are overwritten meanwhile, unless it is sent from a snapshot.
func (h *Handler) serveWhole(w http.ResponseWriter, r *http.Request, file *item, holder bool) {
	v, err := h.version(r.Context(), file, 0)
	if err != nil {
		refuse(w, err)
		return
	}
	var content io.Reader = v.reader()
	if v.size <= alwaysRead {
		data, err := io.ReadAll(content)
		if content = bytes.NewReader(data); err != nil {
			unavailable(w)
			return
		}
	} else if kept, release, err := h.snapshot(v, holder); err == nil { // a full disk leaves the other way
		defer release()
		content = io.NewSectionReader(kept, 0, v.size)
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Content-Length", strconv.FormatInt(v.size, 10))
	_, _ = io.Copy(w, content) // as for a part
}

// A judgedFile gives no bytes of a file that has been changed into one that is held back.
type judgedFile struct {
	host *Handler
	file *item
}

func (f judgedFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.file.ReadAt(p, offset)
	now, failed := disk.StampOf(f.file.File)
	if failed == nil && (now != f.file.stamp || now.Unsettled() > 0) {
		f.file.stamp = now
		_, failed = f.host.published(f.file)
	}
	if failed != nil {
		return 0, failed
	}
	return n, err
}
