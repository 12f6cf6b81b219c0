package daemon

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"golang.org/x/sync/singleflight"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/inbox"
	"lanternwick.org/wick/internal/access/program"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/web/serve"
)

// checkWait is how long a status waits for a disk or a program that does not answer.
const checkWait = 2 * time.Second

// health is what a visitor would find at each port now. Commands outside the router's sandbox cannot tell.
type health map[port]control.Service

// checkServices runs away from the lock. Callers share a check that is under way, so a stalled disk holds one thread.
func (d *Daemon) checkServices(ctx context.Context) health {
	d.engine.Lock()
	services, config, forwards := d.services, d.config, d.state.Forwards // replaced, never changed
	d.engine.Unlock()
	checks := map[port]<-chan singleflight.Result{}
	surveys := map[port]func(context.Context) control.Telling{}
	for p, s := range services {
		surveys[p] = d.survey(s)
		checks[p] = s.beginCheck()
	}
	ctx, cancel := context.WithTimeout(ctx, checkWait)
	defer cancel()
	found := health{}
	for p, s := range services {
		err := cmp.Or(program.CheckNotRouters(s.Service, config, forwards...), outcome(ctx, checks[p]))
		state := control.Service{Port: s.Port, UDP: s.UDP, Address: claim.HostNumber(s.Host), Source: s.Source(), Inbox: s.IsInbox() && s.receiver.followed == nil, Trouble: s.troubleOf(err)}
		if page, ok := errors.AsType[*serve.PrivatePageError](err); ok {
			state.Detail = page.Path
		} else if state.Trouble == control.GivesAway {
			state.Detail = err.Error()
		}
		if state.Trouble == "" && s.Folder != "" {
			state.Inode = s.files.Inode()
		}
		state.ResetsOthers = program.MayLackMarkedEnds(s.Service)
		state.ResetsWeb = s.program != nil && s.program.HasResetWeb()
		state.NamelessVisitors = s.program != nil && s.program.HasNamelessVisitors()
		state.Telling = surveys[p](ctx)
		state.SetBack = s.isSetBack()
		found[p] = state
	}
	return found
}

// outcome prefers a check's result to the end of ctx, which another check may have used up.
func outcome(ctx context.Context, check <-chan singleflight.Result) error {
	select {
	case result := <-check:
		return result.Err
	case <-ctx.Done():
		if len(check) > 0 {
			return (<-check).Err
		}
		return ctx.Err()
	}
}

// beginCheck joins the one that is under way, if any. It waits for nothing.
func (s *service) beginCheck() <-chan singleflight.Result {
	return s.checks.DoChan("", func() (any, error) { return nil, s.check() })
}

func (s *service) check() error {
	if s.receiver != nil {
		return s.receiver.check()
	}
	if s.Folder != "" {
		err := s.checkFolder()
		if err == nil && s.site != nil && s.site.Withholds() {
			return errOutOfDate
		}
		return err
	}
	return s.program.Check(s.published)
}

var errOutOfDate = errors.New("the folder is out of date")

func (s *service) troubleOf(err error) control.Trouble {
	switch _, private := errors.AsType[*serve.PrivatePageError](err); {
	case err == nil:
		return ""
	case errors.Is(err, errOutOfDate):
		return control.OutOfDate
	case errors.Is(err, inbox.ErrFull):
		return control.Full
	case private:
		return control.PrivatePage
	case errors.Is(err, program.ErrRoutersOwn), errors.Is(err, program.ErrMachinesSSH), errors.Is(err, program.ErrMailServer),
		errors.Is(err, program.ErrWebUnderTLS), errors.Is(err, program.ErrPassesForLocal), errors.Is(err, program.ErrNoReaderField):
		return control.GivesAway
	case s.Target != "" && !errors.Is(err, fs.ErrPermission):
		return control.NotListening
	case errors.Is(err, fs.ErrNotExist):
		return control.Missing
	}
	return control.Unreadable
}

func (h health) addTo(status control.Block, b *home.Block, services []home.Service) control.Block {
	for _, s := range services {
		if state, checked := h[portOf(b, s)]; checked {
			status.Services = append(status.Services, state)
		}
	}
	if len(status.Services) > 0 && !slices.ContainsFunc(status.Services, func(s control.Service) bool { return s.Trouble == "" }) {
		status.Reachable = false
	}
	return status
}
