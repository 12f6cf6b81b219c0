package folder

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"

	"lanternwick.org/wick/internal/access/filelist"
)

// Editions puts a site's lists in order across its holders, so that no mirror goes back to older files.
// An edition is a text that only the holders can read.
type Editions interface {
	// Listed is told the tag of each list that is made, in order, and whether it has all its hashes.
	// Its outline changes only with its names and sizes.
	Listed(tag, outline string, complete bool)
	// Edition returns that of the list with a tag, for a mirror that has had the edition after. Either may be empty.
	// It fails with ErrOlder, or with any other error if it cannot tell just now. ErrUnordered comes with an edition.
	Edition(after, tag string) (string, error)
}

// ErrOlder says that a mirror has had later files than this holder's.
var ErrOlder = errors.New("this holder's files are older")

// ErrUnordered says that a mirror has had another router's files, which may be older or later than this holder's.
var ErrUnordered = errors.New("the mirror's files were numbered by another router")

func outline(entries []filelist.Entry) string {
	sum := sha256.New()
	for _, e := range entries {
		fmt.Fprintf(sum, "%d %s\x00", e.Size, e.Name)
	}
	return fmt.Sprintf("%.12x", sum.Sum(nil))
}

// edition answers the request itself if the mirror must not have this holder's files.
func (h *Handler) edition(w http.ResponseWriter, e *errand, after, tag string) (edition string, ok bool) {
	if h.Editions == nil {
		return "", true
	}
	var err error
	e.aside(elsewhere, func() { edition, err = h.Editions.Edition(after, tag) }) // it may write to another disk
	switch {
	case errors.Is(err, ErrUnordered):
		w.Header().Set(filelist.UnorderedHeader, "1")
		return edition, true
	case errors.Is(err, ErrOlder):
		http.Error(w, "Your copy is newer than this holder's.", http.StatusConflict)
	case err != nil:
		catchingUp(w)
	}
	return edition, err == nil
}
