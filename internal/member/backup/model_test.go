package backup

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/home"
)

// A member has one block, and changes their mind about it at random, while disks are put back and routers are lost.
// Each step calls what its command calls. The model is the member's last word on each thing.
type member struct {
	t       *testing.T
	random  *rand.Rand
	history []string

	dir     *home.Dir
	disks   []*home.Dir // the copies that led to dir, the oldest first
	backups []*Backup
	claims  map[claim.Address]claim.Claim // the mesh
	offline bool                          // the router has yet to start on an old disk

	public  bool
	refused map[string]bool       // ports, readers and friends whose last word is no
	owed    map[string]bool       // those that were asked for on this disk
	links   map[claim.Link]string // every link that was ever given, with its reader or ""
	dead    map[claim.Link]bool
	working map[string]claim.Link // the link that each owed reader was last given
}

var modelNetwork = claim.NetworkNamed("lanternwick")

func (m *member) mesh() home.Mesh {
	if m.offline {
		return home.Mesh{Network: modelNetwork}
	}
	return home.Mesh{
		Network: modelNetwork, Current: true,
		Has:     func(at claim.Address) bool { _, has := m.claims[at]; return has },
		Version: func(at claim.Address) uint64 { c := m.claims[at]; return c.Version() },
	}
}

func (m *member) check(err error) {
	if err != nil {
		m.t.Fatalf("%v, after:\n%s", err, strings.Join(m.history, "\n"))
	}
}

func (m *member) do(what string, change func(home.Owner, *home.Block) error) {
	m.history = append(m.history, what)
	m.check(m.dir.UpdateOwner("lanternwick", func(o home.Owner) error {
		o.Claimed = m.mesh().Has
		return change(o, o.State.Block("essays"))
	}))
}

func (m *member) block() *home.Block { return must(m.dir.State()).Block("essays") }

func (m *member) decide(thing string, wanted bool) { m.refused[thing], m.owed[thing] = !wanted, wanted }

func (m *member) friend(name string) string {
	return fmt.Sprintf("friend %s of %x", name, OriginOf(m.dir).Router)
}

func (m *member) pick(names ...string) string { return names[m.random.IntN(len(names))] }

func portName(s home.Service) string { return "port " + s.Folder }

func (m *member) service() home.Service {
	port := uint16(80 + m.random.IntN(2))
	return home.Service{Port: port, Folder: fmt.Sprint("/", port)}
}

// run does what a router does with a friend up.
func (m *member) run() {
	m.offline = false
	m.check(m.dir.Heed(m.mesh()))
	state := must(m.dir.State())
	given := slices.Clone(state.Blocks)
	for _, w := range state.Withdrawn {
		given = append(given, w.Block(modelNetwork))
	}
	for _, n := range state.Blocks[0].Notices() {
		given = append(given, n.Block(modelNetwork))
	}
	for _, b := range given {
		if known := m.claims[b.Address]; b.Claim.Beats(&known) {
			m.claims[b.Address] = b.Claim
		}
	}
	if b := state.Blocks[0]; m.claims[b.Address] != b.Claim {
		m.check(m.dir.Supersede(b.Claim))
	}
	m.check(m.dir.CaughtUp())
	if m.block().Standing != home.Held {
		clear(m.owed)
	}
}

func (m *member) serve() {
	service := m.service()
	m.do("serve "+service.Folder, func(o home.Owner, b *home.Block) error {
		b.Publish(service)
		o.State.ConfirmPort(b, service, false, m.mesh())
		m.decide(portName(service), true)
		return nil
	})
}

func (m *member) unserve() {
	service := m.service()
	m.do("unserve "+service.Folder, func(_ home.Owner, b *home.Block) error {
		if b.Unpublish(service) {
			m.decide(portName(service), false)
		}
		return nil
	})
}

func (m *member) addFriend() {
	name := m.pick("a", "b")
	m.do("friend add "+name, func(o home.Owner, _ *home.Block) error {
		o.State.ConfirmFriend(home.Key{name[0]}, m.mesh())
		m.decide(m.friend(name), true)
		return o.State.AddFriend(name, home.Key{name[0]}, nil)
	})
}

func (m *member) removeFriend() {
	name := m.pick("a", "b")
	m.do("friend remove "+name, func(o home.Owner, _ *home.Block) error {
		if o.State.Friend(name) != nil {
			o.State.Friends = slices.DeleteFunc(o.State.Friends, func(f home.Friend) bool { return f.Name == name })
			m.decide(m.friend(name), false)
		}
		return nil
	})
}

func (m *member) addReader() {
	name := m.pick("ada", "ben")
	m.do("link add "+name, func(o home.Owner, b *home.Block) (err error) {
		if b.Public() {
			return nil
		}
		m.working[name], _, err = o.State.LinkFor(b, name, m.mesh())
		m.decide(name, true)
		return err
	})
}

func (m *member) removeReader() {
	name := m.pick("ada", "ben")
	m.do("link remove "+name, func(_ home.Owner, b *home.Block) error {
		for _, r := range b.Links.Readers {
			if r.Name == name {
				m.dead[r.Link.Link] = true
				m.decide(name, false)
			}
		}
		b.RemoveReader(name)
		return nil
	})
}

func (m *member) sign(what string, newLinks bool, listing home.Listing) {
	m.do(what, func(o home.Owner, _ *home.Block) error {
		address, _ := o.Find("essays")
		newest := m.claims[address]
		if !newLinks {
			return o.Reclaim("essays", &newest, listing)
		}
		for link := range m.links {
			m.dead[link] = true
		}
		clear(m.working)
		return o.Renew("essays", &newest, listing)
	})
}

func (m *member) rekey() { m.sign("rekey", false, home.AsBefore) }

func (m *member) renewLinks() { m.sign("rekey --new-links", true, home.AsBefore) }

func (m *member) unlist() {
	m.sign("claim --unlisted", false, home.Unlisted)
	m.public = false
}

func (m *member) makePublic() {
	m.do("claim --public", func(_ home.Owner, b *home.Block) error { b.MakePublic(); return nil })
	m.public = true
}

func (m *member) giveUp() {
	m.do("block give-up", func(o home.Owner, b *home.Block) error { o.State.GiveUp(b); return nil })
}

// resume is the member's word on the paused ports, which they are shown. It is none on readers: a revoked one must not be among them.
func (m *member) resume() {
	m.do("block resume", func(_ home.Owner, b *home.Block) error {
		for _, service := range b.Paused {
			m.decide(portName(service), true)
		}
		b.Resume()
		return nil
	})
}

func (m *member) copyOf(dir *home.Dir) *home.Dir {
	path := m.t.TempDir()
	m.check(os.CopyFS(path, os.DirFS(dir.Path(""))))
	return must(home.Open(path))
}

func (m *member) copyDisk() {
	m.history = append(m.history, fmt.Sprint("copy to disk ", len(m.disks)))
	m.disks = append(m.disks, m.copyOf(m.dir))
}

func (m *member) putBack() {
	at := max(len(m.disks)-1-m.random.IntN(3)/2, 0)
	m.history = append(m.history, fmt.Sprint("put back disk ", at))
	time.Sleep(disk.FineTick) // so that the copy has a stamp of its own
	m.dir, m.disks, m.offline = m.copyOf(m.disks[at]), m.disks[:at+1], true
	clear(m.owed)
	for range m.random.IntN(4) {
		[]func(){m.serve, m.addFriend, m.addReader}[m.random.IntN(3)]()
	}
}

func (m *member) backUp() {
	m.history = append(m.history, fmt.Sprint("make backup ", len(m.backups)))
	b := must(Of("lanternwick", must(m.dir.State()), must(m.dir.Keyring()), nil))
	m.backups = append(m.backups, b)
}

// move takes the block to a new router.
func (m *member) move(what string, bring func(home.Owner)) {
	m.dir = must(home.Create(m.t.TempDir(), config.Default()))
	clear(m.owed)
	m.do(what, func(o home.Owner, _ *home.Block) error { bring(o); return nil })
	[]func(){m.rekey, m.renewLinks}[m.random.IntN(2)]()
}

func (m *member) restore() {
	at := m.random.IntN(len(m.backups))
	contents := *m.backups[at]
	contents.Blocks = []home.Block{contents.Blocks[0].Clone()}
	contents.Vet()
	m.move(fmt.Sprint("restore backup ", at), func(o home.Owner) { contents.Restore(o) })
}

func (m *member) recoverFromPaper() {
	newest := m.claims[m.block().Address]
	m.move("keys recover", func(o home.Owner) {
		o.Ring.AddSeed(m.backups[0].Seeds[0])
		key, _ := o.Ring.Recover(m.mesh(), &newest)
		key.Name = "essays"
		o.AddKey(key)
	})
}

// judge compares what the router lets others have with the member's word.
func (m *member) judge() error {
	state := must(m.dir.State())
	b, has := state.Block("essays"), map[string]bool{}
	for _, f := range state.Friends {
		has[m.friend(f.Name)] = true
	}
	if b.Standing == home.Held {
		if b.Public() && !m.public {
			return fmt.Errorf("%s is public unasked", b.Name)
		}
		for _, service := range b.Services {
			has[portName(service)] = true
		}
		if !b.Links.Main.Bare() {
			m.links[b.Links.Main.Link] = ""
		}
		for _, r := range b.Links.Readers {
			if m.links[r.Link.Link] = r.Name; !r.Paused {
				has[r.Name] = true
			}
		}
		for link := range m.dead {
			if !b.Public() && b.Admits(link) {
				return fmt.Errorf("a dead link of %q opens the site", m.links[link])
			}
		}
		for name, link := range m.working {
			if m.owed[name] && !b.Admits(link) {
				return fmt.Errorf("the link that %s was given does not work", name)
			}
		}
	}
	for _, thing := range slices.Sorted(maps.Keys(m.refused)) {
		if has[thing] && m.refused[thing] || !has[thing] && m.owed[thing] {
			return fmt.Errorf("%s is there: %v, against the member's last word", thing, has[thing])
		}
	}
	return nil
}

// step mostly adds and takes back, since a fault shows only if both come between a copy and its return.
func (m *member) step() {
	var steps []func()
	switch standing := m.block().Standing; {
	case standing == home.Superseded: // it refuses to take anything back
		steps = []func(){m.rekey, m.renewLinks}
	case standing == home.GivenUp:
		steps = []func(){m.copyDisk, m.putBack, m.backUp, m.serve, m.unserve, m.unserve, m.rekey}
	case m.random.IntN(5) == 0:
		steps = []func(){m.backUp, m.rekey, m.renewLinks, m.unlist, m.makePublic, m.giveUp, m.restore, m.recoverFromPaper}
	default:
		steps = []func(){m.copyDisk, m.putBack, m.serve, m.unserve, m.addFriend, m.removeFriend, m.addReader, m.removeReader, m.resume}
	}
	steps[m.random.IntN(len(steps))]()
}

func TestNoDiskBackupOrPaperOverrulesTheMembersLastWord(t *testing.T) {
	long.Test(t)
	for seed := range uint64(30) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := &member{
				t: t, random: rand.New(rand.NewPCG(seed, 0)), dir: must(home.Create(t.TempDir(), config.Default())), public: seed%4 == 0,
				claims: map[claim.Address]claim.Claim{}, refused: map[string]bool{}, owed: map[string]bool{},
				links: map[claim.Link]string{}, dead: map[claim.Link]bool{}, working: map[string]claim.Link{},
			}
			m.do("claim", func(o home.Owner, _ *home.Block) error {
				return o.Mint("essays", map[bool]home.Listing{true: home.Public}[m.public])
			})
			m.serve()
			m.addFriend()
			m.addReader()
			m.run()
			m.copyDisk()
			m.backUp()
			for range 100 {
				m.step()
				m.run()
				m.check(m.judge())
			}
		})
	}
}
