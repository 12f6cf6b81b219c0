package folder

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"io"
	"net/http"
	"strings"
	"time"
)

// Programs such as wget know no entity tags, and ask only whether a file is newer than the date that came with their
// copy. A true date would tell when the writer is awake. So the date is made up from the content: of all the seconds
// in each period, one stands for it. The reader's own router dates the answer to a HEAD. See journal/folder-versions.md.
const (
	datePeriod = 1 << 24     // seconds; a changed file is mistaken for the old one once in so many changes
	firstDate  = 323_000_000 // in 1980, before which ZIP archives and memory sticks have no dates
	// lastDate, in 2020, ends the dates of downloads. So none lies in the future, and no clock is needed to tell.
	lastDate = 1_600_000_000
)

// dateAfter returns the first date for a tag that is not before the date of the reader's copy. wget drops a reply
// with an earlier one.
func (t tag) dateAfter(copied time.Time) time.Time {
	date := firstDate + int64(binary.BigEndian.Uint32(t[12:]))%datePeriod
	if behind := copied.Unix() - date; behind > 0 {
		date += (behind + datePeriod - 1) / datePeriod * datePeriod
	}
	return time.Unix(date, 0).UTC()
}

// A tag stands for one content, at every holder of a site.
type tag []byte

func (h *Handler) tag(sum [sha256.Size]byte) tag { return tagUnder(h.TagKey, sum) }

func tagUnder(key []byte, sum [sha256.Size]byte) tag {
	mac := hmac.New(sha256.New, key)
	mac.Write(sum[:])
	return mac.Sum(nil)
}

func (t tag) header() string { return `"` + hex.EncodeToString(t[:12]) + `"` }

func isConditional(r *http.Request) bool {
	return r.Header.Get("If-Range")+r.Header.Get("If-Match")+r.Header.Get("If-None-Match")+
		r.Header.Get("If-Modified-Since")+r.Header.Get("If-Unmodified-Since") != ""
}

// send answers with content, a part of it, or the news that the reader's copy is current. Without a sum it has no tag.
func (v *view) send(w http.ResponseWriter, r *http.Request, sum [sha256.Size]byte, content io.ReadSeeker) {
	var t tag
	if sum != [sha256.Size]byte{} {
		t = v.tag(sum)
		w.Header().Set("ETag", t.header())
		w.Header().Set("Repr-Digest", "sha-256=:"+base64.StdEncoding.EncodeToString(sum[:])+":")
		w.Header().Set("Wick-Resumable", "yes") // a program may give digests too, but is never asked twice
		if strings.Contains(r.Header.Get("Range"), ",") {
			w = &sameBoundary{ResponseWriter: w, sum: sum}
		}
	}
	w.Header().Set("Cache-Control", "no-cache") // or a browser would keep a file with so old a date for years
	isPage := strings.Contains(w.Header().Get("Content-Type"), "html")
	if date, dated := t.dateFor(r, isPage); dated {
		w.Header().Set("Last-Modified", date.Format(http.TimeFormat))
	}
	// If the content fails midway, the reply is shorter than it says, and its connection is closed.
	http.ServeContent(w, t.withoutDates(r, isPage), "", time.Time{}, content)
}

// dateFor returns the date that a reply gives, if any.
func (t tag) dateFor(r *http.Request, isPage bool) (_ time.Time, dated bool) {
	if t == nil {
		return time.Time{}, false
	}
	// wget follows no link of a page whose date shows it to be current, so its mirror would go stale.
	copied, err := http.ParseTime(r.Header.Get("If-Modified-Since")) // without one, any date is later
	date := t.dateAfter(copied)
	return date, date.Unix() < lastDate && (err != nil || !isPage)
}

// withoutDates returns a request whose conditions name tags in place of dates, which cannot be compared as times.
func (t tag) withoutDates(r *http.Request, isPage bool) *http.Request {
	if !isConditional(r) {
		return r
	}
	r = r.Clone(r.Context())
	has := func(date time.Time) bool { return t != nil && t.dateAfter(date).Equal(date) }
	// Only the very date shows that a part belongs to the reader's copy. A whole reply joins nothing, whatever date is asked for.
	if date, err := http.ParseTime(r.Header.Get("If-Unmodified-Since")); err == nil && r.Header.Get("Range") != "" && r.Header.Get("If-Match") == "" && !has(date) {
		r.Header.Set("If-Match", `""`)
	}
	if date, err := http.ParseTime(r.Header.Get("If-Modified-Since")); err == nil && r.Header.Get("If-None-Match") == "" && !isPage && has(date) {
		r.Header.Set("If-None-Match", t.header())
	}
	if date, err := http.ParseTime(r.Header.Get("If-Range")); err == nil && has(date) {
		r.Header.Set("If-Range", t.header())
	}
	return r
}
