package folder

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"io"
	"net/http"
	"strings"
	"time"
)

// Programs such as wget know no entity tags, and ask only whether a file is newer than the date that came with their
// copy. A true date would tell when the writer is awake. So the date is made up from the content: of all the seconds
// in each period, one stands for it. See journal/folder-versions.md.
const (
	datePeriod = 1 << 24     // seconds; a changed file is mistaken for the old one once in so many changes
	firstDate  = 323_000_000 // in 1980, before which ZIP archives and memory sticks have no dates
)

// dateAfter returns the first date for a tag that is not before the date of the reader's copy. wget drops a reply
// with an earlier one.
func dateAfter(tag []byte, copied time.Time) time.Time {
	date := firstDate + int64(binary.BigEndian.Uint32(tag))%datePeriod
	if behind := copied.Unix() - date; behind > 0 {
		date += (behind + datePeriod - 1) / datePeriod * datePeriod
	}
	return time.Unix(date, 0).UTC()
}

// A tag stands for one content, at every holder of a site.
type tag []byte

func (h *Handler) tag(sum [sha256.Size]byte) tag {
	mac := hmac.New(sha256.New, h.TagKey)
	mac.Write(sum[:])
	return mac.Sum(nil)
}

func (t tag) header() string { return `"` + hex.EncodeToString(t[:12]) + `"` }

func isConditional(r *http.Request) bool {
	return r.Header.Get("If-Range")+r.Header.Get("If-Match")+r.Header.Get("If-None-Match")+
		r.Header.Get("If-Modified-Since")+r.Header.Get("If-Unmodified-Since") != ""
}

// send answers with content, a part of it, or the news that the reader's copy is current. Without a sum it has no tag.
func (h *Handler) send(w http.ResponseWriter, r *http.Request, sum [sha256.Size]byte, content io.ReadSeeker) {
	tag, tagged := h.tag(sum), sum != [sha256.Size]byte{}
	if tagged {
		w.Header().Set("ETag", tag.header())
	}
	w.Header().Set("Cache-Control", "no-cache") // or a browser would keep a file with so old a date for years

	// Only the very date shows that a part belongs to the reader's copy. A whole reply joins nothing, whatever date is asked for.
	if copied, err := http.ParseTime(r.Header.Get("If-Unmodified-Since")); err == nil && r.Header.Get("Range") != "" && r.Header.Get("If-Match") == "" &&
		(!tagged || !dateAfter(tag[12:], copied).Equal(copied)) {
		w.WriteHeader(http.StatusPreconditionFailed)
		return
	}

	// Two kinds of reply have no date. Whoever asks with HEAD compares dates by itself, and would take a new version
	// for an older one. And wget follows no link of a page that it is told is current, so its mirror would go stale.
	if tagged && r.Method == http.MethodGet && !strings.Contains(w.Header().Get("Content-Type"), "html") {
		copied, _ := http.ParseTime(r.Header.Get("If-Modified-Since")) // without one, any date is later
		date := dateAfter(tag[12:], copied)
		if date.Equal(copied) && r.Header.Get("If-None-Match") == "" {
			w.WriteHeader(http.StatusNotModified)
			return
		}
		w.Header().Set("Last-Modified", date.Format(http.TimeFormat))
	}
	// If the content fails midway, the reply is shorter than it says, and its connection is closed.
	http.ServeContent(w, r, "", time.Time{}, content)
}
