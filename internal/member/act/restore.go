package act

import (
	"fmt"
	"slices"

	"lanternwick.org/wick/internal/member/backup"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/naming"
)

// Publishable holds a service's folder to the rules of "wick publish" or "wick inbox", which a paused or restored one has not yet met on this router.
type Publishable func(*home.State, home.Service) error

func (publishable Publishable) check(s *home.State, b *home.Block, services []home.Service) error {
	for _, service := range services {
		if service.Target != "" {
			continue
		}
		if err := publishable(s, service); err != nil {
			return fmt.Errorf("%w: first run \"wick unserve %s %d\"", err, naming.Quote(b.Name), service.Port)
		}
	}
	return nil
}

// Resume publishes the paused parts of a block.
func Resume(s *home.State, b *home.Block, publishable Publishable) error {
	if err := b.CheckCollects(); err != nil && slices.ContainsFunc(b.Paused, home.Service.IsInbox) {
		return err
	}
	return resumeAs(s, b, b, publishable)
}

// resumeAs is Resume, but for no port that wanted lacks.
func resumeAs(s *home.State, b, wanted *home.Block, publishable Publishable) error {
	if err := publishable.check(s, b, b.Paused); err != nil {
		return err
	}
	b.ResumeAs(wanted)
	return b.CheckRoom()
}

// Restore adds a backup that has been vetted to a router. With resume, it publishes what the backup does, except for inboxes.
func Restore(owner home.Owner, contents *backup.Backup, resume bool, publishable Publishable) ([]backup.Restored, error) {
	restored := contents.Restore(owner)
	for i := range contents.Blocks { // these come first in restored
		b := owner.State.Block(restored[i].Name)
		restored[i].Block = b
		if publishable.check(owner.State, b, b.Services) != nil {
			b.PausePorts()
		}
		if resume {
			if err := resumeAs(owner.State, b, &contents.Blocks[i], publishable); err != nil {
				return nil, err
			}
		}
		if b.SplitsDeliveries() {
			b.PauseInbox()
		}
	}
	return restored, nil
}
