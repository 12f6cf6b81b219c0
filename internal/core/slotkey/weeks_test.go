package slotkey_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/lock"
	"lanternwick.org/wick/internal/core/sched"
	"lanternwick.org/wick/internal/core/slotkey"
	"lanternwick.org/wick/internal/harness/standin"
	"lanternwick.org/wick/internal/harness/virtual"
	"lanternwick.org/wick/lab/workload"
)

const aDay = 24 * time.Hour

type setup struct {
	Mesh                 string
	Seed                 uint64
	Nights, Old, Hostile float64 // shares of routers; Old: those that come back once from an old disk
	Uptime, Sleep        float64 // days between crashes; the share of night routers that sleep, and so keep friends' locks
}

type mesh struct {
	setup
	loop sched.Loop
	rand *rand.Rand
	src  *rand.ChaCha8
	all  []*member
}

type member struct {
	m              *mesh
	friends        []*member
	back           []int
	night, hostile bool
	offs           int
	disk           slotkey.Memory
	loop           *sched.Loop
	alarm          sched.Task
	steward        *lock.Steward
	vault          *slotkey.Vault
	keys           *slotkey.Keys
	masters        claim.Masters
	wake           map[int]bool
	renew          sched.Task
	beacons        int
	wasOld         bool
	napping        *slotkey.Vault
}

func (r *member) Unix() int64            { return 20_000*claim.DaySeconds + int64(r.m.loop.Now()/time.Second) }
func (r *member) Own() int64             { return r.Unix() }
func (r *member) Started() (int64, bool) { return 0, true }

func (r *member) start() {
	if r.napping != nil {
		r.vault, r.napping = r.napping, nil
		r.loop.Advance(r.m.loop.Now())
		r.vault.Heed(slotkey.Awake)
	} else {
		r.loop, r.wake = new(sched.Loop), map[int]bool{}
		r.loop.Advance(r.m.loop.Now())
		r.steward = lock.New(lock.Config{Loop: r.loop, Source: r.m.src, Clock: r, Wake: func(f int) { r.wake[f] = true }, Changed: func() { r.vault.LockChanged() }})
		r.vault = slotkey.New(slotkey.Config{Loop: r.loop, Source: r.m.src, Clock: r, Steward: r.steward, Scheme: standin.Scheme{}, Disk: r.disk, Work: sched.AtOnce, Changed: func() {}})
		r.keys = r.vault.Hold(claim.ServingKey{1})
		if r.masters == "" {
			r.masters = r.keys.Draw()
		}
		r.keys.Publish(r.masters)
		r.renew = sched.Task{}
	}
	for i, f := range r.friends {
		r.steward.Confirm(i, lock.Name{1, byte(i)}, true)
		r.steward.Restart(i)
		if f.vault != nil {
			f.steward.Restart(r.back[i])
			f.wake[r.back[i]] = true
			r.m.loop.Wake(&f.alarm)
		}
	}
	// as owner.renewal
	r.renew.Run = func() {
		if r.keys.Need().Last || claim.DayOf(r.Unix())-r.masters.First() >= claim.Days-5 || r.m.rand.IntN(14) == 0 {
			r.masters = r.keys.Draw()
			r.keys.Publish(r.masters)
			r.beacons++
		}
		r.loop.At(&r.renew, r.loop.Now()+r.m.exp(12*time.Hour))
	}
	r.loop.At(&r.renew, r.loop.Now()+r.m.exp(12*time.Hour))
	r.m.loop.Wake(&r.alarm)
}

func (m *mesh) exp(mean time.Duration) time.Duration {
	return time.Duration(m.rand.ExpFloat64() * float64(mean))
}

func (r *member) flush() {
	if r.vault == nil {
		return
	}
	r.loop.Advance(r.m.loop.Now())
	r.loop.Run()
	for i := 0; len(r.wake) > 0 && i < len(r.friends); i++ {
		f := r.friends[i]
		if !r.wake[i] {
			continue
		}
		if delete(r.wake, i); f.vault == nil {
			continue
		}
		buf := make([]byte, lock.MostFilled)
		if n := r.steward.Fill(i, buf); n > 0 && !f.hostile {
			f.loop.Advance(r.m.loop.Now())
			f.steward.Receive(r.back[i], buf[:n])
			r.m.loop.Wake(&f.alarm)
		} else if n > 0 { // a hostile one takes back its own, and keeps nothing
			for at := 0; at < n; at += lock.MessageSize {
				if buf[at] == 1 {
					f.loop.Advance(r.m.loop.Now())
					f.steward.Receive(r.back[i], buf[at:at+lock.MessageSize])
					r.m.loop.Wake(&f.alarm)
				}
			}
		}
	}
	if due := r.loop.Deadline(); due < r.loop.Now()+time.Second {
		r.m.loop.At(&r.alarm, due)
	} // else at the next sample
}

func (r *member) off(length time.Duration, then func()) {
	r.offs++
	r.vault, r.napping = nil, nil
	virtual.At(&r.m.loop, r.m.loop.Now()+length, func() {
		if then != nil {
			then()
		}
		if r.offs--; r.offs == 0 {
			r.start()
		}
	})
}

func TestWeeks(t *testing.T) {
	m := &mesh{}
	if json.Unmarshal([]byte(os.Getenv("WEEKS")), &m.setup) != nil {
		t.Skip()
	}
	w, err := workload.Open(m.Mesh)
	if err != nil {
		t.Fatal(err)
	}
	m.rand, m.src = rand.New(rand.NewPCG(m.Seed, 9)), rand.NewChaCha8([32]byte{byte(m.Seed)})
	for range w.Routers {
		r := &member{m: m, disk: slotkey.Memory{}, night: m.rand.Float64() < m.Nights, hostile: m.rand.Float64() < m.Hostile}
		r.alarm.Run = r.flush
		m.all = append(m.all, r)
	}
	for _, l := range w.Links {
		a, b := m.all[l.A], m.all[l.B]
		a.back, b.back = append(a.back, len(b.friends)), append(b.back, len(a.friends))
		a.friends, b.friends = append(a.friends, b), append(b.friends, a)
	}
	const warm, end = 10 * aDay, 31 * aDay
	for i, r := range m.all {
		r.start()
		up := time.Duration(m.Uptime * float64(aDay))
		for at := m.exp(up); at < end; at += m.exp(up) {
			length := m.exp(30 * time.Minute)
			virtual.At(&m.loop, at, func() {
				if r.vault != nil {
					r.off(length, nil)
				}
			})
		}
		if r.night {
			sleeps := 17*time.Hour + time.Duration(m.rand.NormFloat64()*float64(2*time.Hour)) + 3*time.Hour*time.Duration(i)/time.Duration(len(m.all))
			naps := m.rand.Float64() < m.Sleep
			for at := sleeps; at < end; at += aDay {
				virtual.At(&m.loop, at, func() {
					if naps && r.vault != nil {
						r.vault.Heed(slotkey.Imminent)
						r.napping = r.vault
						r.offs++
						r.vault = nil
						virtual.At(&m.loop, m.loop.Now()+16*time.Hour, func() {
							if r.offs--; r.offs == 0 {
								r.start()
							}
						})
					} else {
						r.off(16*time.Hour, nil)
					}
				})
			}
		}
		if m.rand.Float64() < m.Old {
			r.wasOld = true
			at := warm + time.Duration(m.rand.Int64N(int64(end-warm)))
			var old slotkey.Memory
			virtual.At(&m.loop, at-aDay-time.Duration(m.rand.Int64N(int64(6*aDay))), func() { old = maps.Clone(r.disk) })
			virtual.At(&m.loop, at, func() { r.off(30*time.Minute, func() { r.disk = old }) })
		}
	}
	virtual.Pass(&m.loop, warm)
	pages, two, hit := map[string]int{}, map[string]int{}, map[*member]int{}
	for m.loop.Now() < end {
		virtual.Pass(&m.loop, 17*time.Minute)
		for _, r := range m.all {
			reach := false
			for _, f := range r.friends {
				reach = reach || f.vault != nil
			}
			if r.vault == nil || !reach {
				continue
			}
			r.flush()
			slot := claim.SlotOf(r.Unix())
			master, ok := r.masters.Of(slot)
			cause := ""
			switch need := r.keys.Need(); {
			case ok && r.keys.Key(slotkey.IDOf(&master), slot) != nil:
			case !ok:
				cause = "expired"
			case need.Locked:
				cause = "locked"
			default:
				cause = "nokeys"
			}
			for _, k := range []string{"all", fmt.Sprint("night=", r.night), fmt.Sprint("old=", r.wasOld), fmt.Sprint("friends=", min(len(r.friends), 4))} {
				if pages[k]++; cause != "" {
					two[k]++
				}
			}
			if cause != "" {
				two[cause]++
				hit[r]++
			}
		}
	}
	fmt.Printf("%+v sites hit %d of %d:", m.setup, len(hit), len(m.all))
	for _, k := range []string{"all", "night=false", "night=true", "old=false", "old=true", "friends=1", "friends=2", "friends=3", "friends=4"} {
		fmt.Printf(" %s %.3f%% (n=%d)", k, 100*float64(two[k])/float64(max(pages[k], 1)), pages[k])
	}
	for _, k := range []string{"expired", "locked", "nokeys"} {
		fmt.Printf(" %s %.3f", k, 100*float64(two[k])/float64(pages["all"]))
	}
	fmt.Println()
}
