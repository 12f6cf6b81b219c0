//go:build unix

package history

import (
	"context"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/mirror"
)

// While nothing changes, a first holder's words are seconds apart.
func TestAHistoryBeginsWithoutAFurtherWordOfTheFirstHolder(t *testing.T) {
	onStage(t, func(s *stage) {
		s.put(files{"lamps.txt": "On lamps"})
		c, news := &mirror.Copy{Folder: filepath.Join(s.TempDir(), "copy"), Site: "site", Delete: true}, make(chan struct{}, 10)
		k := &Keeper{
			Site: c.Site, Folders: func() []string { return []string{c.Folder} },
			Now: func() (time.Time, bool) { return time.Now(), true }, Notify: func() { news <- struct{}{} },
		}
		ctx, cancel := context.WithTimeout(s.Context(), 4*time.Second)
		defer cancel()
		var running sync.WaitGroup
		defer running.Wait()
		c.Sources([]mirror.Source{SourceFor(s)})
		k.Follow(c)
		running.Go(func() { k.Run(ctx) })
		time.Sleep(lookEvery / 10) // so its first look finds no copy
		running.Go(func() { c.Run(ctx) })
		c.Follow(s.holder.Edition(), 0)
		time.Sleep(lookEvery / 10)

		inStep := time.Now()
		for ctx.Err() == nil {
			k.Note(c, &Sighting{Folder: s.folder, Port: 80, Contact: 1, Holds: 5 * time.Second, State: "one", Edition: s.holder.Edition()})
			select {
			case <-news:
			case <-ctx.Done():
			}
		}
		if spans := k.known()[0].read().Spans; len(spans) == 0 || spans[0].From > inStep.Add(lookEvery).UnixMilli() {
			s.Errorf("a copy that was in step at %d has the spans %v", inStep.UnixMilli(), spans)
		}
	})
}
