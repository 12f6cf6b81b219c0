package plan

import (
	"maps"
	"slices"
	"time"
)

// A scene stages one kind of case that random faults on a random graph almost
// never bring about. Its seed decides only which blocks are unlisted.
var scenes = map[string]func(*Plan){
	"return":  (*Plan).stageReturns,
	"seizure": (*Plan).stageSeizures,
	"steady":  (*Plan).stageSteadyReaders,
	"holders": (*Plan).stageLostHolders,
	"upgrade": (*Plan).stageUpgrade,
	"dark":    (*Plan).stageDarkness,

	"clients":       (*Plan).stageClients,
	"disks":         (*Plan).stageDisks,
	"old-disks":     (*Plan).stageOldDisks,
	"return-tcp":    (*Plan).stageReturnsByTCP,
	"overload":      (*Plan).stageOverload,
	"followers":     (*Plan).stageFollowers,
	"upgrade-first": (*Plan).stageFirstUpgraders,

	"upgrade-followers": (*Plan).stageUpgradingFollowers,

	"visits":      (*Plan).stageVisits,
	"crowds":      (*Plan).stageCrowds,
	"inboxes":     (*Plan).stageInboxes,
	"invitations": (*Plan).stageInvitations,
	"merges":      (*Plan).stageMerges,
	"histories":   (*Plan).stageHistories,
}

// Scenes lists the names of the staged plans.
func Scenes() []string { return slices.Sorted(maps.Keys(scenes)) }

const (
	near = 2 * time.Millisecond
	far  = 75 * time.Millisecond
)

// mainland makes a ring with its diameters, which no one failure splits.
func (p *Plan) mainland(routers int) {
	p.Routers = routers
	for r := range routers {
		p.Links = append(p.Links, Link{Ends: [2]int{r, (r + 1) % routers}, Delay: near})
		if r < routers/2 {
			p.Links = append(p.Links, Link{Ends: [2]int{r, r + routers/2}, Delay: near})
		}
	}
}

// attach adds a router with one friend.
func (p *Plan) attach(friend int, delay time.Duration, loss float64) int {
	p.Links = append(p.Links, Link{Ends: [2]int{friend, p.Routers}, Delay: delay, Loss: loss})
	p.Routers++
	return p.Routers - 1
}

// absence is a way for a router to miss what happens.
type absence int

const (
	off absence = iota
	asleep
	unplugged
)

func (p *Plan) absent(from, until float64, router int, how absence) {
	switch how {
	case off:
		p.add(from, router, Kill)
		p.add(until, router, Start)
	case asleep:
		p.add(from, router, Pause)
		p.add(until, router, Resume)
	case unplugged:
		for _, friend := range p.Friends(router) {
			p.cut(from, until, router, friend)
			p.cut(from, until, friend, router)
		}
	}
}

// stageReturns hangs islands from the mainland, each by one router. While that
// bridge is absent, a block of its island is rekeyed on the mainland. So it
// returns between a near friend who is out of date and a far one who is not.
func (p *Plan) stageReturns() {
	const leave, rekey, back = 2, 12, 60
	p.Length, p.Aims = 40*time.Second, []string{"informed", "rekey"}
	p.mainland(8)
	for heir, c := range []struct {
		how   absence
		delay time.Duration
		loss  float64
		holds bool // the bridge is the old holder, and not the reader
	}{
		{off, far, 0, false}, {asleep, far, 0, false}, {unplugged, far, 0, false}, {off, 8 * far, 0.05, false},
		{unplugged, 4 * far, 0, false}, {off, far, 0, true}, {asleep, far, 0, true}, {unplugged, far, 0, true},
	} {
		bridge := p.attach(heir, c.delay, c.loss)
		inner := p.attach(bridge, near, 0)
		p.attach(inner, near, 0)
		reader, seized := bridge, inner
		if c.holds {
			reader, seized = inner, bridge
		}
		p.absent(leave, back, bridge, c.how)
		p.rekey(rekey, seized, heir)
		p.addWith(back-1, reader, Burst, seized)
	}
}

// stageDarkness cuts a few routers off from a mesh whose blocks have --stay-dark. They keep asking for each other's blocks.
func (p *Plan) stageDarkness() {
	const mainland, island, cut, mend = 16, 4, 10, 70
	p.Length, p.StaysDark, p.Aims = 50*time.Second, true, []string{"dark", "answered"}
	p.mainland(mainland)
	bridge := p.attach(0, near, 0)
	for range island - 1 {
		p.attach(bridge, near, 0)
	}
	p.cut(cut, mend, 0, bridge)
	p.cut(cut, mend, bridge, 0)
	p.add(30, p.Routers-1, Kill, Start) // it must remember how large the mesh is
	for i := range 20 {
		p.addWith(float64(5*i), bridge+i%island, Visit, bridge+(i+1)%island)
	}
}

// stageReturnsByTCP lets the far friends, who know better, be reached by TCP alone.
func (p *Plan) stageReturnsByTCP() {
	p.stageReturns()
	for i := range p.Links {
		p.Links[i].TCPOnly = p.Links[i].Delay >= far
	}
}

// stageOldDisks has owners close a port, and return with a disk from before that. So does each one's
// near friend, who then keeps asking for the port, as does the far friend who knows better.
func (p *Plan) stageOldDisks() {
	const closed, leave, back = 25, 60, 70 // the far friend must have had 15 s to hear
	p.Length, p.Aims = 60*time.Second, []string{"revoked"}
	p.mainland(8)
	for friend, delay := range []time.Duration{near, far, far, 4 * far} {
		owner := p.attach(friend, delay, 0)
		p.Links[len(p.Links)-1].TCPOnly = friend == 2
		inner := p.attach(owner, near, 0)
		for _, r := range []int{owner, inner} {
			p.add(1, r, Kill, CopyDisk, Start)
			p.add(leave, r, Kill, OldDisk)
			p.add(back, r, Start)
		}
		p.add(closed, owner, ClosePort)
		for _, reader := range []int{owner, inner, friend} {
			p.addWith(back, reader, Burst, owner)
		}
	}
}

// stageOverload joins two meshes by two thin bridges, and asks four times what they carry of
// them, each way. One bridge has delay spikes, and the other is lost for a time.
func (p *Plan) stageOverload() {
	const side, readers = 6, 20
	p.Length, p.Aims, p.Routers = 80*time.Second, []string{"answered", "survives", "intact"}, 2*side
	for r := range p.Routers {
		for step := 1; step <= 2; step++ {
			p.Links = append(p.Links, Link{Ends: [2]int{r, r/side*side + (r+step)%side}, Delay: near})
		}
	}
	p.Links = append(p.Links,
		Link{Ends: [2]int{0, side}, Delay: far, Rate: 4 * megabit, Hold: 150 * time.Millisecond},
		Link{Ends: [2]int{3, side + 3}, Delay: far / 3, Rate: 4 * megabit})
	for i := range 2 * readers {
		p.addWith(float64(i)/4, i%p.Routers, Steady, (i+side)%p.Routers)
	}
	p.absent(35, 50, 3, unplugged)
	p.absent(70, 80, side+3, asleep)
}

// stageFollowers has three folders that keep changing, each with two followers, readers and a mirror.
// Each folder's holders are absent in one way. One follower misses changes and a revocation, and returns
// first beside the other holders and later with none. The other is retired.
func (p *Plan) stageFollowers() {
	p.Length, p.Aims = 200*time.Second, []string{"version", "in-step", "held-back", "served", "mirror", "forward", "revoked"}
	p.mainland(18)
	for i := range p.Links {
		p.Links[i].Rate, p.Links[i].Delay = 40*megabit, 5*near
	}
	p.Followers = map[int][]int{}
	for i, how := range []absence{off, asleep, unplugged} {
		first, steady, flaky, reader, copier := i, 9+i, 3+i, 6+i, 15+i
		p.Followers[first] = []int{steady, flaky}
		p.addWith(0, reader, Browse, first)
		p.addWith(0, copier, Mirror, first)
		p.absent(5, 18, flaky, how)
		p.absent(24, 34, first, how)
		p.absent(42+float64(i), 43+float64(i), copier, off)
		p.addWith(48, first, Retire, steady)
		p.absent(66, 80, flaky, how)
		p.add(67, first, Revoke)
		p.absent(78, 92, first, how)
	}
}

// stageDisks has three folders on disks of their own, each with one follower, a mirror and a reader who keeps
// its connections. The first folder's holder starts without its disk, and the second's follower does.
// The third's follower has a full disk while a file changes, and must have that file when it is left alone.
func (p *Plan) stageDisks() {
	p.Length, p.Aims, p.OwnDisks = 100*time.Second, []string{"version", "in-step", "served", "mirror", "mounted"}, true
	p.mainland(MinRouters)
	p.Followers = map[int][]int{}
	for first := range 3 {
		p.Followers[first] = []int{3 + first}
		p.addWith(0, 6+first, Linger, first)
		p.addWith(0, 9+first, Mirror, first)
	}
	for _, r := range []int{0, 3 + 1} {
		p.add(10, r, Kill, Unmount, Start)
		p.add(45, r, Remount)
	}
	p.add(10, 3+2, Crowd)
	p.add(12, 2, Rewrite)
	p.add(45, 3+2, Uncrowd)
	for first := range 3 {
		p.absent(75, 90, first, off)
	}
}

// stageClients has what programs and people do, and plain requests do not show. Services answer uploads early,
// downloads lose their holder on connections that have been used before, and commands are killed half way.
func (p *Plan) stageClients() {
	p.Length, p.Aims = 40*time.Second, []string{"early", "answered", "takeover", "revoked"}
	p.Claims = 0.1 // any command makes a router read what a killed one has left
	p.mainland(MinRouters)
	for i, how := range []absence{off, asleep} {
		block := 2 * i
		p.Second[block] = block + 8
		p.add(20, block, AwaitReader)
		p.absent(20, 90, block, how)
		for _, reader := range []int{5, 6, 7, 9, 11} {
			p.addWith(14, reader, KeptAlive, block)
		}
	}
	for _, owner := range []int{4, 5, 6} { // two of any three are unlisted
		p.add(5, owner, RevokeAbort)
		for _, at := range []float64{25, 50} {
			p.addWith(at, owner+1, Knock, owner)
			p.addWith(at, owner+1, Early, owner)
		}
	}
}

// stageSeizures has owners rekey twice after their backups were made. Heirs that
// missed it then restore those backups, and rekey before they can have caught up.
func (p *Plan) stageSeizures() {
	const leave, renew, back = 2, 12, 50
	p.Length, p.Aims = 40*time.Second, []string{"rekey"}
	p.mainland(8)
	// Each heir has a far friend on the mainland, and a near one who knows no more than itself.
	heir := func(seized int) int {
		r := p.attach(seized+4, 4*far, 0)
		p.attach(r, near, 0)
		p.add(renew, seized, Renew, Renew)
		return r
	}
	lonely := heir(0)
	p.absent(leave, back+20, lonely, unplugged)
	p.rekey(back, 0, lonely)
	for seized, how := range []absence{off, asleep} {
		r := heir(1 + seized)
		p.absent(leave, back, r, how)
		p.rekey(back, 1+seized, r)
	}
	stranded := heir(3)
	p.cut(leave, back+20, stranded, 3+4)
	p.rekey(back, 3, stranded)

	// One reader's answers are lost on the way, and it asks again after the rekeys.
	reader := p.attach(4, 4*far, 0)
	p.addWith(0, reader, Burst, 0)
	p.cut(renew/2, back, 4, reader)
}

// stageSteadyReaders has no faults, but crowds that read slowly and never stop.
func (p *Plan) stageSteadyReaders() {
	p.Length, p.Aims = 80*time.Second, []string{"survives"}
	p.mainland(MinRouters)
	for block, crowd := range []struct {
		do   Action
		size int
	}{{Steady, 50}, {Trickle, 50}, {BackedUp, 16}} {
		for i := range crowd.size {
			p.addWith(30*float64(i)/float64(crowd.size), block+3, crowd.do, block)
		}
	}
}

// stageLostHolders takes one of two holders away in mid-answer, for longer than any reader may wait.
func (p *Plan) stageLostHolders() {
	const ask, leave, back = 16, 20, 95
	p.Length, p.Aims = 60*time.Second, []string{"takeover"}
	p.mainland(MinRouters + 2)
	for i, how := range []absence{off, asleep, unplugged} {
		block := 2 * i
		p.Second[block] = block + 8
		p.absent(leave, back, block, how)
		for _, reader := range []int{6, 7, 9, 11, 13} {
			p.addWith(ask, reader, Paced, block)
		}
	}
}

// stageUpgrade stops every router, and starts them all with the new program.
func (p *Plan) stageUpgrade() {
	p.Length = 60 * time.Second
	p.upgrade(func(int) float64 { return 30 }, 40)
}

func earlyOrLate(router int) float64 {
	return []float64{16, 22, 22, 50, 50, 50}[router%6] + float64(router/6)
}

// stageFirstUpgraders has two routers upgrade, then four of their friends, and the others much later.
// The two releases must work together meanwhile.
func (p *Plan) stageFirstUpgraders() {
	p.Length = 160 * time.Second
	p.upgrade(earlyOrLate, 62)
}

// stageUpgradingFollowers has two thirds of a mesh upgrade, and the rest later. Of three folders, one has only its first holder
// among the early ones, one only its follower, and one neither. Each first holder is lost afterwards.
func (p *Plan) stageUpgradingFollowers() {
	p.Length, p.Aims = 160*time.Second, []string{"version", "in-step", "served", "mirror"}
	p.mainland(MinRouters)
	const early = 8
	p.Followers = map[int][]int{0: {8}, 9: {1}, 10: {11}}
	for i, first := range []int{0, 9, 10} {
		p.addWith(0, 2+i, Browse, first)
		p.addWith(0, 5+i, Mirror, first)
		p.absent(72, 92, first, off)
	}
	for r := range p.Routers {
		p.add([]float64{12, 42}[r/early], r, Stop, Start)
	}
}

// upgrade restarts each router at its time. Blocks then pass on by what the old
// program wrote: backups, a phrase and a key file.
func (p *Plan) upgrade(at func(router int) float64, allBack float64) {
	p.Load, p.Aims = 1, []string{"upgraded", "rekey", "on-disk", "kept", "answered"}
	p.mainland(MinRouters)
	p.Second[4] = 9
	for r := range p.Routers {
		p.add(1, r, Furnish)
		if r%2 == 1 {
			p.add(1, r, KeysOff)
		}
		p.add(at(0)/2, r, TakeStock)
		p.add(at(r), r, Stop)
		p.add(at(r)+5, r, Start)
		p.add(allBack, r, TakeStock)
	}
	p.rekey(70, 0, 6)
	p.add(70, 3, Renew)
	for block, heir := range map[int]int{1: 8, 2: 10} {
		p.addWith(70+float64(block), heir, Recover, block)
	}
	p.Heirs = append(p.Heirs, [2]int{1, 8}, [2]int{2, 10})
}
