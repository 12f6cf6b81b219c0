//go:build unix

package mirror

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/harness/long"
)

// rotten makes a copy, damages one file so that its stamp does not tell, and returns a mirror with --verify.
func (s *scene) rotten(name string) *Mirror {
	m := s.mirror()
	s.sync(m)
	write(s, s.copy, files{name: "rotte"})
	p := &pass{Copy: &m.Copy}
	release, err := p.open()
	must(s, err)
	must(s, errors.Join(m.record.put(m.record.get(name).Entry, Moment{}, func() (disk.Stamp, error) { return p.stampAt(name) }), release()))
	m.Verify = true
	return m
}

// once has the site answer the first request under a path otherwise.
func (s *scene) once(prefix string, answer func(http.ResponseWriter)) {
	var done atomic.Bool
	s.intercept(func(w http.ResponseWriter, r *http.Request) bool {
		if !strings.HasPrefix(r.URL.Path, prefix) || done.Swap(true) {
			return false
		}
		answer(w)
		return true
	})
}

func hangUp(http.ResponseWriter) { panic(http.ErrAbortHandler) }

func TestVerifyRepairsWhateverItsFirstPassMeets(t *testing.T) {
	for name, trouble := range map[string]func(*scene, *Mirror) *Mirror{
		"a break": func(s *scene, m *Mirror) *Mirror { s.once(filelist.PartPrefix, hangUp); return m },
		"a list that lacks the hash": func(s *scene, m *Mirror) *Mirror {
			s.once(filelist.ListPath, func(w http.ResponseWriter) {
				_, _ = w.Write(filelist.Append(nil, []filelist.Entry{{Name: "a", Size: 5}}))
			})
			return m
		},
		"a failure, after which a plain run follows": func(s *scene, m *Mirror) *Mirror {
			s.intercept(func(w http.ResponseWriter, r *http.Request) bool {
				if r.URL.Path != filelist.ListPath {
					w.WriteHeader(http.StatusNotFound)
				}
				return r.URL.Path != filelist.ListPath
			})
			if _, err := m.Sync(s.Context()); err == nil {
				s.Error("it succeeds")
			}
			s.meddle.Store(nil)
			return s.mirror()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, files{"a": "right"})
			s.sync(trouble(s, s.rotten("a")))
			s.expect(files{"a": "right"})
		})
	}
}

func TestReadingTheCopyUsesUpNoPatience(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newPipedScene(t, files{"a": "right"})
		m := s.rotten("a")
		var slow atomic.Bool
		m.Patience = time.Second
		m.Guard = func() error { // in place of a large copy
			if !slow.Swap(true) {
				time.Sleep(2 * m.Patience)
			}
			return nil
		}
		s.once(filelist.PartPrefix, hangUp)
		s.sync(m)
		s.expect(files{"a": "right"})
	})
}

func TestVerifyNamesDamageThatTheSiteCannotRepair(t *testing.T) {
	long.Test(t)
	s := newScene(t, files{"a": "right", "b": "whole"})
	m := s.rotten("a")
	s.drop("a", "b")
	for range 2 {
		if got := s.sync(m); !slices.Equal(got.Damaged, []string{"a"}) {
			t.Errorf("%+v", got)
		}
	}
}

func TestVerifyWaitsForTheSiteToReadItsFilesAgain(t *testing.T) {
	s := newScene(t, files{"a": "first"})
	s.sync(s.mirror())
	var asked []string
	s.intercept(func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path != filelist.ListPath {
			return false
		}
		asked = append(asked, r.Header.Get(filelist.VerifyHeader))
		if len(asked) == 3 {
			write(t, s.site.Path, files{"a": "found"})
			r.Header.Del(filelist.VerifyHeader)
			return false
		}
		w.Header().Set(filelist.VerifyHeader, "ticket")
		w.WriteHeader(http.StatusAccepted)
		return true
	})
	m := s.mirror()
	m.Verify = true
	s.sync(m)
	s.expect(files{"a": "found"})
	if !slices.Equal(asked, []string{"1", "ticket", "ticket"}) {
		t.Errorf("it asks with %q", asked)
	}
}
