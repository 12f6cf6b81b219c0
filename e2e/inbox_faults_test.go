package e2e

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/inbox"
	"lanternwick.org/wick/internal/harness/inboxtest"
	"lanternwick.org/wick/internal/harness/localmesh"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/memhost"
)

var (
	inboxSeeds = flag.Uint64("inbox-seeds", 1, "how many stories of deliveries under faults to play")
	inboxFault = flag.String("inbox-fault", "", "an inboxtest.Fault to plant in them, which makes most of them fail")
)

// A story is an office in which files are sent while things fail.
type story struct {
	*office
	random *rand.Rand
	record inboxtest.Record
	disks  map[string]*inboxtest.Disk // by the router's directory
}

func playStory(t testing.TB, seed uint64, planted inboxtest.Fault) error {
	s := &story{office: newOffice(t, "--max-size", "400kB"), random: rand.New(rand.NewPCG(seed, 0)), disks: map[string]*inboxtest.Disk{}}
	s.host.(*memhost.Host).Disk = func(dir string) inbox.Disk {
		s.disks[dir] = inboxtest.NewDisk(s.random.Uint64())
		s.disks[dir].Planted = planted
		return s.disks[dir]
	}
	s.addSecond()
	cast := localmesh.Mesh{s.editor, s.second, s.writer}
	for _, r := range cast {
		r.Kill()
		s.check(r.Start(s.ctx))
	}
	var senders sync.WaitGroup
	for turn := range 40 {
		senders.Go(s.sender(turn))
		time.Sleep(time.Duration(s.random.Int64N(int64(400 * time.Millisecond)))) // which is about what a delivery takes
		s.change(cast[s.random.IntN(len(cast))])
		time.Sleep(time.Duration(s.random.Int64N(int64(12 * time.Second))))
		s.check(s.record.Empty(s.folder))
	}
	for _, r := range cast {
		s.crash(r)
		s.check(r.Start(s.ctx))
	}
	senders.Wait()
	s.awaitOutboxes(s.writer)
	time.Sleep(2 * time.Minute) // for the last collection
	s.check(s.record.Empty(s.folder))
	spooled, _ := inbox.NewSpool(inbox.Machine, s.kept).List()
	t.Logf("%v; %d by the second router", s.record.Count(), len(spooled))
	return s.record.Check()
}

// sender returns what sends one file, by the command or the form.
func (s *story) sender(turn int) func() {
	name := fmt.Sprintf("%d.txt", turn)
	content := []byte(name + strings.Repeat(" and so on", s.random.IntN(45_000)))
	path, browser, byForm := s.write(name, string(content)), s.writer.Browser("http"), s.random.IntN(4) == 0
	if len(content) > 400_000 {
		return func() {
			_ = s.post(browser, name, content)
			s.record.Sent(name, content, inboxtest.Refused)
		}
	}
	return func() {
		outcome := inboxtest.Delivered
		if byForm {
			if s.post(browser, name, content) != nil {
				outcome = inboxtest.Unknown
			}
		} else if _, err := s.writer.Wick(s.ctx, "send", path, s.link); err != nil {
			outcome = inboxtest.Waits
			if !strings.Contains(err.Error(), "waits in the outbox") {
				s.Error(err)
			}
		}
		s.record.Sent(name, content, outcome)
	}
}

func (s *story) crash(r *localmesh.Router) {
	s.disks[r.Dir].CutPower()
	r.Kill()
}

// change starts a router that is off, and otherwise gives it a fault or mends all.
func (s *story) change(r *localmesh.Router) {
	switch disk, draw := s.disks[r.Dir], s.random.IntN(9); {
	case r.Process == nil:
		s.check(r.Start(s.ctx))
	case draw == 0:
		s.crash(r)
	case draw == 1:
		inMemory(r).CutOff(true)
	case draw == 2:
		disk.FillAt(1 + s.random.IntN(12))
	case draw == 3:
		disk.CutPowerAt(1 + s.random.IntN(12))
	case draw <= 6:
		s.crash(r)
		s.check(r.Start(s.ctx))
	default:
		inMemory(r).CutOff(false)
		disk.Fill(false)
	}
}

func TestDeliveredMeansStoredOnceThroughFaults(t *testing.T) {
	long.Test(t)
	for seed := range *inboxSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inVirtualTime(t, func(t testing.TB) {
				if err := playStory(t, seed, inboxtest.Fault(*inboxFault)); err != nil {
					t.Error(err)
				}
			})
		})
	}
}
