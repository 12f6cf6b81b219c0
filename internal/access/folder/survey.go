package folder

import (
	"errors"
	"slices"
	"strings"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/access/metadata"
	"lanternwick.org/wick/internal/disk"
)

// A Survey is what visitors would get, judged by the rules that answer them.
type Survey struct {
	Files   int
	Bytes   int64
	LeftOut map[LeftOutError][]string // paths from the top, of which folders' end in a slash
	Telling []Telling
	Fronted bool // the top shows a front page in place of its list
	// FrontedBelow says that a folder below the top does.
	FrontedBelow bool
}

// A Telling file names an author or a place.
type Telling struct {
	filelist.Entry // it has a sum if that was asked for, or needed to release it
	Place          string
	Traces         metadata.Traces
	HeldBack       bool
}

// Survey goes through all that is published. It hashes those telling files that wanted picks by their place, if any.
func (h *Handler) Survey(wanted func(place string) bool) (Survey, error) {
	return h.survey(func(e entry) bool { return wanted != nil && wanted(slashed(e.place)) })
}

// Strangers returns what a follower's copy would publish that is not as it came from the site. The copy has recorded what it held.
func Strangers(path string, oneFile bool, copied Copy, held []filelist.Entry) ([]string, error) {
	sums := map[string]filelist.Sum{}
	for _, e := range held {
		sums[strings.TrimSuffix(e.Name, "/")] = e.Sum
	}
	found, err := (&Handler{Path: path, OneFile: oneFile, came: func(found *item) bool {
		sum, recorded := sums[slashed(found.place)]
		if !recorded || found.isDir() {
			return recorded && sum == filelist.Sum{}
		}
		file, err := copied.Open(slashed(found.place), sum) // which may be another with that content
		if err != nil {
			return false
		}
		defer file.Close()
		stamp, err := disk.StampOf(file)
		return err == nil && stamp == found.stamp
	}}).Survey(nil)
	return slices.Concat(found.LeftOut[ErrNotCopied], found.LeftOut[ErrUnreadable]), err
}

// SurveyOf is Survey for one place in the folder, in which it hashes all telling files.
func (h *Handler) SurveyOf(place string) (Survey, error) {
	return h.surveyIn(place, func(entry) bool { return true })
}

func (h *Handler) survey(wanted func(entry) bool) (Survey, error) { return h.surveyIn(".", wanted) }

func (h *Handler) surveyIn(place string, wanted func(entry) bool) (Survey, error) {
	return goThrough(h, func(t *tree) (Survey, error) { return h.surveyTree(t, place, wanted) })
}

func (h *Handler) surveyTree(t *tree, place string, wanted func(entry) bool) (Survey, error) {
	s := Survey{LeftOut: map[LeftOutError][]string{}}
	t.shunned = h.stalls()
	err := walk{
		Handler: h, tree: t,
		only: func(directory, name string) bool {
			return covers(place, directory+name) || covers(directory+name, place)
		},
		enter: func(path string, directory *item, names []string) {
			if !hasFrontPage(directory, names) {
				return
			}
			s.Fronted, s.FrontedBelow = s.Fronted || path == "", s.FrontedBelow || path != ""
			if page, err := t.frontPage(directory.place, names); err != nil {
				s.leaveOut(orTop(path), err)
			} else {
				page.Close()
			}
		},
		visit: func(e entry) {
			if e.Traces != (metadata.Traces{}) && !e.linked && !e.hashed() && wanted(e) {
				h.addSum(t, &e)
			}
			s.count(e)
		},
	}.run()
	return s, err
}

// addSum also hashes a file that is held back.
func (h *Handler) addSum(t *tree, e *entry) {
	file, err := t.open(e.place)
	if err != nil {
		return
	}
	defer file.Close()
	if file.stamp == e.Stamp {
		e.facts, _ = h.hash(file, e.facts) // the caller sees that there is no sum
	}
}

func (s *Survey) count(e entry) {
	reason, _ := errors.AsType[LeftOutError](e.err)
	heldBack := reason == ErrHeldBack // and no other kind of it, which no agreement to a file lifts
	switch {
	case e.err != nil && !heldBack:
		s.leaveOut(e.name, e.err)
	case e.isDir() || e.linked: // a link's target is counted where it lies
	case heldBack || e.Traces != (metadata.Traces{}):
		s.Telling = append(s.Telling, Telling{filelist.Entry{Name: e.name, Size: e.Stamp.Size, Sum: e.Sum}, slashed(e.place), e.Traces, heldBack})
		fallthrough
	default:
		if !heldBack {
			s.Files, s.Bytes = s.Files+1, s.Bytes+e.Stamp.Size
		}
	}
}

func (s *Survey) leaveOut(name string, err error) {
	reason, ok := errors.AsType[LeftOutError](err)
	if !ok {
		reason = ErrUnreadable
	}
	s.LeftOut[reason] = append(s.LeftOut[reason], name)
}

func orTop(path string) string {
	if path == "" {
		return "./"
	}
	return path
}
