package daemon

import (
	"context"
	"reflect"
	"slices"
	"sync"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/folder"
	"lanternwick.org/wick/internal/member/home"
)

const (
	// surveyWait is how long a status waits for a folder's survey, before it tells what the last one found.
	surveyWait = time.Second
	// A survey that takes longer than quickSurvey is followed by a rest of surveyRest times as long.
	quickSurvey = 250 * time.Millisecond
	surveyRest  = 10
	mostTelling = 1000
)

// screen has a new service hold back the files that name an author or a place. It runs under the lock.
func (d *Daemon) screen(s *service) {
	s.files.Allowed = folder.Agreed(func() *home.Agreement { return d.allowed.Load().In(s.Folder) })
	s.files.PenNames = func() []string { return d.allowed.Load().In(s.Folder).Names }
}

// allow takes the member's present agreements.
func (d *Daemon) allow(allowed *home.Allowed) {
	if reflect.DeepEqual(allowed, d.allowed.Load()) {
		return
	}
	d.allowed.Store(allowed)
	d.engine.Lock()
	defer d.engine.Unlock()
	for _, s := range d.services {
		if s.files != nil {
			s.files.Rejudge()
		}
	}
}

// A surveyor finds a folder's telling files for the status.
type surveyor struct {
	sync.Mutex
	found    control.Telling
	heldBack map[string]bool // all names, of which found may have only some; replaced, never changed
	allowed  *home.Allowed   // that the last survey began under
	waitEnds time.Time
	rested   time.Time
	done     chan struct{} // nil unless one is under way
}

// survey starts a survey if one is due, and returns a wait for its result.
func (d *Daemon) survey(s *service) func(context.Context) control.Telling {
	v, allowed := &s.surveyor, d.allowed.Load()
	v.Lock()
	defer v.Unlock()
	if began := time.Now(); s.Folder != "" && s.files.Copy == nil && v.done == nil && (began.After(v.rested) || allowed != v.allowed) {
		v.done, v.allowed, v.waitEnds = make(chan struct{}), allowed, began.Add(surveyWait)
		go func() {
			_ = s.files.Glance(s.published) // the service's check tells what is wrong
			survey, _ := s.files.Survey(nil)
			heldBack := survey.HeldBack()
			v.Lock()
			defer v.Unlock()
			linking := survey.LeftOut[folder.ErrOwnLink]
			v.found = control.Telling{
				HeldBack: tellingFiles(heldBack),
				OwnLink:  control.TellingFiles{Count: len(linking), Names: linking[:min(len(linking), mostTelling)]},
			}
			v.heldBack = map[string]bool{}
			for _, file := range heldBack {
				v.heldBack[file.Name] = true
			}
			if took := time.Since(began); took > quickSurvey {
				v.rested = time.Now().Add(min(surveyRest*took, time.Minute))
			}
			close(v.done)
			v.done = nil
		}()
	}
	done, waitEnds := v.done, v.waitEnds
	return func(ctx context.Context) control.Telling {
		if done != nil {
			ctx, cancel := context.WithDeadline(ctx, waitEnds)
			defer cancel()
			select {
			case <-done:
			case <-ctx.Done():
			}
		}
		v.Lock()
		defer v.Unlock()
		return v.found
	}
}

func tellingFiles(files []folder.Telling) (told control.TellingFiles) {
	for _, file := range files[:min(len(files), mostTelling)] {
		told.Names, told.Finds = append(told.Names, file.Name), append(told.Finds, file.Traces.String())
		if file.Traces.OnlyNames() {
			told.Authors = append(told.Authors, file.Traces.Authors()...)
		}
	}
	slices.Sort(told.Authors)
	told.Count, told.Authors = len(files), slices.Compact(told.Authors)
	return told
}
