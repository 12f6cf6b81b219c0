package cli

import (
	"context"
	"net"
	"net/url"
	"slices"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/mirror"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/naming"
)

const erasuresWait = 10 * time.Second

func (a *app) keeperSource(folder, name string) mirror.Source {
	return mirror.Source{Name: name, Dial: func(ctx context.Context) (net.Conn, error) { return a.router().DialKeeper(ctx, folder, name) }}
}

// noteErasures comes before a retirement, whose claim cancels the erasures at the other followers. It returns what orders them again.
func (a *app) noteErasures(ctx context.Context, b *home.Block, retiring string) (renew func()) {
	var steps []func()
	up := a.followersThat(ctx, control.Holder.IsUp)
	for _, h := range b.Holders {
		for _, s := range b.Services {
			if !h.Joined() || h.Name == retiring || s.Folder == "" {
				continue
			}
			source := a.keeperSource(s.Folder, h.Name)
			asking, cancel := context.WithTimeout(ctx, erasuresWait)
			if !up[follower{b.Name, h.Name}] {
				cancel()
			}
			waiting, err := mirror.Erasures(asking, source)
			cancel()
			steps = append(steps, func() {
				if err != nil || !a.renewErasures(ctx, source, waiting) {
					a.sayf("Any erasure that waited at %q is cancelled. To order it again, run \"wick history erase %s PATH\".", h.Name, naming.Quote(b.Name))
				}
			})
		}
	}
	return func() {
		for _, step := range steps {
			step()
		}
	}
}

func (a *app) renewErasures(ctx context.Context, source mirror.Source, cancelled []mirror.Erasure) bool {
	for _, e := range cancelled {
		asking, cancel := context.WithTimeout(ctx, erasuresWait)
		path, _ := url.PathUnescape(e.Path) // a follower has escaped it
		waiting, err := mirror.EraseAgain(asking, source, path, e.Ended)
		cancel()
		waiting = slices.DeleteFunc(waiting, func(other mirror.Erasure) bool {
			return other.Path != e.Path || other.Claim == e.Claim && other.Beaten == e.Beaten
		})
		if err != nil || len(waiting) == 0 {
			return false
		}
		a.sayErasures(source, waiting)
	}
	return true
}
