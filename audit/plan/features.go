package plan

import "time"

// These scenes each put one feature through every kind of fault.

const (
	hour = 3600 // seconds, as WrongClock takes them
	day  = 24 * hour
)

// quietMainland has little other load, which leaves the processors to the feature.
func (p *Plan) quietMainland(routers int) {
	p.Load, p.Claims = 0.05, 0.2
	p.mainland(routers)
}

func (p *Plan) restartOffBy(percent float64, router, seconds int, meanwhile ...Action) {
	p.add(percent, router, Kill)
	p.add(percent, router, meanwhile...)
	p.addWith(percent, router, WrongClock, seconds)
	p.add(percent, router, Start)
}

// part splits the routers below a number from the others.
func (p *Plan) part(from, until float64, below int) {
	for _, l := range p.Links {
		if a, b := l.Ends[0], l.Ends[1]; a < below != (b < below) {
			p.cut(from, until, a, b)
			p.cut(from, until, b, a)
		}
	}
}

func (p *Plan) setLines(rate int, delay time.Duration) {
	for i := range p.Links {
		p.Links[i].Rate, p.Links[i].Delay = rate, delay
	}
}

// stageVisits has readers go from page to page, so that requests travel with the hello and by shortcuts. The first site
// keeps crashing after it has taken requests whose answers were lost. The others lose a holder, pass to an heir, or take something back.
func (p *Plan) stageVisits() {
	p.Length, p.Aims = 120*time.Second, []string{"once", "current", "revoked", "answered", "intact", "one-trip"}
	p.quietMainland(14)
	p.setLines(0, 10*near)
	for block, reader := range []int{6, 7, 8, 12, 13, 12} {
		p.add(0, block, Kill, CopyDisk, Start)
		p.addWith(0, reader, Roam, block)
	}
	for i, off := range []int{0, -30, hour} {
		at := 35 + 25*float64(i)
		for _, friend := range p.Friends(0) {
			p.cut(at-0.4, at+0.1, 0, friend)
		}
		p.restartOffBy(at, 0, off, [][]Action{nil, {OldDisk}, nil}[i]...)
	}
	p.Second[1], p.Second[3] = 9, 11
	p.absent(30, 40, 1, off)
	p.absent(70, 80, 9, asleep)
	p.rekey(32, 2, 10)
	p.add(75, 2, Kill, OldDisk, Start)
	p.add(30, 11, FillDisk)
	p.add(45, 11, FreeDisk)
	p.add(33, 3, Revoke)
	p.add(33, 4, Revoke)
	p.add(33, 5, ClosePort)
	p.add(66, 3, Kill, OldDisk, Start)
	p.emptyDisk(80, 4)
	p.part(50, 57, 7)
	p.restartOffBy(20, 7, -hour)
	p.restartOffBy(20, 13, day)
}

// stageCrowds asks two sites for more than their lines carry. Strangers, who may be their guards, fail meanwhile.
func (p *Plan) stageCrowds() {
	p.Length, p.Aims = 120*time.Second, []string{"depot", "intact", "whole", "revoked", "current"}
	p.quietMainland(16)
	p.setLines(0, 5*near)
	for i := range 2 { // one of any two is unlisted
		site := p.attach(i, 5*near, 0)
		p.Links[len(p.Links)-1].Rate = 2 * megabit
		for _, reader := range []int{3 + i, 10 + i} {
			p.addWith(0, reader, Throng, site)
		}
		p.add(0, site, Kill, CopyDisk, Start)
		p.add(30, site, Revoke)
		p.restartOffBy(66+8*float64(i), site, -hour, OldDisk)
	}
	for i, stranger := range []int{2, 5, 6, 7, 8, 9, 12, 13, 14, 15} {
		p.absent(20+3*float64(i), 24+3*float64(i), stranger, absence(i%3))
	}
	p.add(40, 17, FillDisk)
	p.add(52, 17, FreeDisk)
	p.part(56, 60, 8)
	p.emptyDisk(84, 17)
	p.add(85, 16, Renew)
}

// stageInboxes has four inboxes, of which three have a second router. Every side of a delivery fails in every way.
// In the end one inbox is rekeyed, one retires its second router, and one is lost and recovered from its phrase.
func (p *Plan) stageInboxes() {
	p.Length, p.Aims, p.OwnDisks = 150*time.Second, []string{"delivered", "queued", "taken", "sealed"}, true
	p.quietMainland(MinRouters)
	p.setLines(20*megabit, 5*near)
	p.Inboxes, p.Senders = map[int][]int{0: nil, 1: {4}, 2: {5}, 3: {6}}, []int{7, 8, 9, 10, 11}
	for _, r := range []int{0, 4, 7} {
		p.add(8, r, Kill, CopyDisk, Start)
		p.restartOffBy(44, r, -day, OldDisk)
	}
	for i := range 6 {
		at := 10 + 5*float64(i)
		p.add(at+p.rand.Float64(), 0, Kill, Start)
		p.add(at+p.rand.Float64(), 8, Kill, Start)
		p.add(at+3*p.rand.Float64(), 5, Kill, Start)
	}
	p.add(50, 0, Crowd)
	p.add(58, 0, Uncrowd)
	p.add(20, 9, FillDisk)
	p.add(30, 9, FreeDisk)
	p.restartOffBy(25, 10, 40*day)
	p.emptyDisk(75, 11)
	p.part(60, 70, 4)

	p.absent(12, 50, 1, unplugged)
	p.add(28, 4, Crowd)
	p.add(34, 4, Uncrowd)
	p.add(70, 1, RenewInbox)
	p.absent(5, 25, 2, asleep)
	p.absent(35, 55, 2, off)
	p.absent(72, 86, 2, off)
	p.addWith(86, 2, RetireRelay, 5)
	p.absent(3, 30, 3, off)
	p.add(40, 3, Kill, LoseInbox)
	p.emptyDisk(50, 3)
	p.add(50, 3, RecoverInbox)
	p.addWith(50, 6, Rejoin, 3)
}

// stageInvitations gives each of ten routers one invitation, and has new routers try it again and again.
func (p *Plan) stageInvitations() {
	const first, second, third = 10, 42, 74
	p.Length, p.Aims = 110*time.Second, []string{"welcome", "silent"}
	p.quietMainland(MinRouters)
	for r := range 10 {
		p.add(0, r, Invite)
		p.add(2+float64(r)/2, r, Kill, CopyDisk, Start)
		p.addWith(third, r, Join, 1)
	}
	// These are used, and tried again after nothing, an old disk, or one that is alone for a while.
	for r := range 3 {
		p.addWith(first, r, Join, 3)
		p.addWith(second, r, Join, 1)
	}
	p.restartOffBy(second+1, 1, -day, OldDisk)
	p.absent(second-3, second+12, 2, unplugged)
	p.add(second-2, 2, Kill, OldDisk, Start)
	// These are withdrawn, expire while the router is off or while it runs, or are lost with the disk.
	p.add(first, 3, Withdraw)
	p.addWith(first+1, 3, Join, 1)
	p.add(third+1, 3, Kill, OldDisk, Start)
	p.restartOffBy(first, 4, 2*day)
	p.restartOffBy(first, 5, day-20)
	p.emptyDisk(second+5, 6)
	// These are used while the disk is full, the router keeps crashing, or the mesh is split.
	p.add(first-1, 7, FillDisk)
	p.addWith(first, 7, Join, 2)
	p.add(second, 7, Kill, Start)
	p.addWith(first, 8, Join, 3)
	for i := range 4 {
		p.add(first+0.4*float64(i)+0.4*p.rand.Float64(), 8, Kill, Start)
	}
	p.part(second+14, second+24, 6)
	p.addWith(second+16, 9, Join, 2)
	p.add(third-1, 9, Renew)
}

// stageMerges has first holders return with an old disk, which has an old folder too, and fetch their files back.
// One does so beside its followers, two while they are away, and one as a new router. A fifth site's follower has the old disk.
// Two of the merges have rival versions of a file. The first holder's is the later in one, and the follower's in the other.
func (p *Plan) stageMerges() {
	const copied, rewritten, settled, back, fetched = 3, 22, 30, 34, 62
	p.Length, p.Aims = 150*time.Second, []string{"version", "in-step", "served", "forward", "restored"}
	p.quietMainland(16)
	p.Followers = map[int][]int{0: {4, 12}, 1: {5, 13}, 2: {6}, 3: {7}, 14: {15}}
	for _, first := range []int{0, 1, 3} {
		p.addWith(0, 8+first, Skim, first)
		p.addWith(0, 8+first, Mirror, first)
	}
	for _, first := range []int{0, 1, 2, 14} {
		p.add(copied, first, Settle, Kill)
		if first == 14 { // an edit that the router has not seen passes for a new one until the merge, so this site has no readers
			p.add(copied, first, Rewrite)
		}
		p.add(copied, first, CopyDisk, CopyFolder, Start)
		p.add(rewritten, first, Rewrite)
		p.add(settled, first, Settle)
		p.add(back, first, Kill, OldFolder)
		p.add(fetched, first, FetchBack)
	}
	p.add(rewritten, 14, Settle) // well before its only follower sleeps
	p.add(12, 0, Revoke)
	p.add(back, 0, OldDisk, Start)
	p.add(back+6, 0, Rewrite)
	p.absent(8, 55, 13, off)
	p.absent(back-1, 45, 5, unplugged)
	p.restartOffBy(back, 1, -day, OldDisk)
	p.add(back+4, 1, Rewrite)
	p.absent(back-1, fetched+8, 15, asleep)
	p.add(back, 14, OldDisk, Start)
	for _, friend := range p.Friends(2) {
		p.addWith(back, friend, AwaitCard, 2)
	}
	p.emptyDisk(back, 2)
	p.add(back+2, 2, Renew, Republish)
	p.addWith(back+2, 6, Rejoin, 2)

	p.add(copied, 7, Kill, CopyDisk, Start)
	p.restartOffBy(back, 7, hour, OldDisk)
	p.restartOffBy(45, 3, 400*day)
	p.add(55, 3, FillDisk)
	p.add(65, 3, Kill, Start)
	p.part(78, 90, 4)
}

// stageHistories has three first holders keep restoring their sites as of random earlier times, while every holder is absent in turn.
func (p *Plan) stageHistories() {
	p.Length, p.Aims, p.OwnDisks = 150*time.Second, []string{"restored"}, true
	p.quietMainland(MinRouters)
	p.Followers = map[int][]int{0: {3}, 1: {4, 7}, 2: {5, 8}}
	for first, how := range []absence{off, asleep, unplugged} {
		p.add(0, first, Recall)
		p.absent(10, 30, 3+first, how)
		p.absent(40, 55, first, how)
	}
	p.add(5, 7, Kill, CopyDisk, Start)
	p.restartOffBy(35, 7, -day, OldDisk)
	p.absent(20, 36, 8, off)
	p.add(60, 3, Crowd)
	p.add(72, 3, Uncrowd)
	p.restartOffBy(65, 4, 40*day)
	p.addWith(75, 2, Retire, 5)
	p.restartOffBy(72, 1, -hour)
	p.add(75, 1, Rewrite)
	p.add(84, 1, Kill, Start)
}
