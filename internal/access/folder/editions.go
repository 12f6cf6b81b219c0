package folder

import (
	"errors"
	"net/http"
)

// Editions puts a site's lists in order across its holders, so that no mirror goes back to older files.
// An edition is a text that only the holders can read.
type Editions interface {
	// Listed is told the tag of each list that is made, in order, and whether it has all its hashes.
	Listed(tag string, complete bool)
	// Edition returns that of the list with a tag, for a mirror that has had the edition after. Either may be empty.
	// It fails with ErrOlder, or with any other error if it cannot tell just now.
	Edition(after, tag string) (string, error)
}

// ErrOlder says that a mirror has had later files than this holder's.
var ErrOlder = errors.New("this holder's files are older")

// edition answers the request itself if the mirror must not have this holder's files.
func (h *Handler) edition(w http.ResponseWriter, after, tag string) (edition string, ok bool) {
	if h.Editions == nil {
		return "", true
	}
	edition, err := h.Editions.Edition(after, tag)
	if errors.Is(err, ErrOlder) {
		http.Error(w, "Your copy is newer than this holder's.", http.StatusConflict)
	} else if err != nil {
		http.Error(w, "This holder is catching up.", http.StatusTooEarly)
	}
	return edition, err == nil
}
