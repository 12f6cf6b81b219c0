package plan

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// Action is something done to one router.
type Action int

// The actions. Those from CopyDisk to WrongClock take a router that is down.
const (
	Kill Action = iota
	Stop
	Start
	Pause
	Resume
	Cut  // what it sends to Other
	Mend // undoes one Cut
	CopyDisk
	OldDisk    // puts the copy back
	EmptyDisk  // a new router, restored from backup
	SlowDisk   // for the next run
	WrongClock // for the next run, by Other seconds
	FillDisk   // until FreeDisk or the next start; Other is 1 if small files still fit
	FreeDisk
	NewCard  // takes Other's card after its EmptyDisk
	Rekey    // restores block Other, and signs a newer claim
	Claim    // a new block, now
	Download // from block Other, now
	Visit    // block Other, now, with one request of each kind

	Burst     // of GETs and uploads to block Other, for some seconds
	Renew     // rekeys the router's own block
	Recover   // as Rekey, by the owner's phrase
	Paced     // two slow answers from block Other, of which one depends on the holder
	Steady    // a download from block Other, read at 200 kB/s until the plan ends
	Trickle   // the same at 20 kB/s
	BackedUp  // an echo that is written as fast as can be, and read at 200 kB/s
	Furnish   // a folder, a nickname and a forward
	KeysOff   // moves the block keys into a file
	TakeStock // tries all that the member has set up

	Browse // reads block Other's folder, by each link, until the plan ends
	Mirror // keeps a copy of block Other's folder until the plan ends
	Revoke // takes back a reader's link to its own block
	Retire // its follower Other

	ClosePort // of its own block

	Early       // uploads to block Other, which its service answers before it has read them
	KeptAlive   // a slow answer from block Other, as the second on its connection
	AwaitReader // of such an answer from this router
	Knock       // asks block Other by the link that is to be revoked
	RevokeAbort // as Revoke, but the command is killed once it has stored the change
	Linger      // as Browse, on connections that are kept alive
	Unmount     // the disk with its folder or copy
	Remount
	Crowd   // another program takes all the room on that disk
	Uncrowd // and gives it back
	Rewrite // a file of its folder that otherwise never changes

	Roam   // from page to page of block Other, until the plan ends
	Throng // asks block Other for a few documents, as a crowd would, until the plan ends

	Skim       // as Browse, with no two files in one visit, so that every holder is asked
	CopyFolder // that it publishes, and goes on editing
	Settle     // stops editing, and waits until a follower is in step
	OldFolder  // puts the copy back
	AwaitCard  // of Other, whose EmptyDisk may be late
	Republish  // its folder on a new router, and invites the followers again
	Rejoin     // Other's folder or inbox, by that invitation
	FetchBack  // its folder's files from the followers, and goes on editing
	Recall     // restores its site as of earlier times, until the plan ends

	LoseInbox    // and all that it has received
	RecoverInbox // from the phrase, and invites the second router again
	RenewInbox   // rekeys it
	RetireRelay  // Other, which is its inbox's second router

	Invite   // a friend
	Withdraw // that invitation
	Join     // Other new routers try it at once
)

// Step is an action at a time. Each router takes its steps one after another.
type Step struct {
	At            time.Duration
	Do            Action
	Router, Other int
}

// at converts a percentage of the plan's length.
func (p *Plan) at(percent float64) time.Duration {
	return time.Duration(float64(p.Length) * percent / 100)
}

func (p *Plan) add(percent float64, router int, actions ...Action) {
	for _, do := range actions {
		p.addWith(percent, router, do, 0)
	}
}

func (p *Plan) addWith(percent float64, router int, do Action, other int) {
	p.Steps = append(p.Steps, Step{p.at(percent), do, router, other})
}

// drawFaults gives roles to the cast, which holds no block with a second holder.
func (p *Plan) drawFaults(cast []int) {
	seized, contested, emptied := cast[0], cast[1], cast[2]
	// A seized router comes back with an old disk, among friends that mostly have one too.
	rewound := append([]int{seized}, p.Friends(seized)[1:]...)
	heirs := slices.DeleteFunc(slices.Clone(cast[3:]), func(r int) bool { return slices.Contains(rewound, r) })
	if len(heirs) < 2 {
		rewound, heirs = []int{seized}, cast[3:]
	}
	if p.Seed%2 == 1 {
		p.Legs[seized] = 0 // no herald stands between it and its readers
	}
	for _, r := range rewound {
		p.add(1, r, Kill, CopyDisk, Start)
		p.add(66, r, Kill, OldDisk)
		p.add(67, r, Start)
	}
	p.rekey(4, seized, heirs[0])
	p.churn(8, 25, heirs[0])
	p.split(26, 44, contested, heirs[0], heirs[1])
	p.badDisks(50, 57)
	p.wrongClocks(59)
	p.emptyDisk(72, emptied)
	for i, r := range p.rand.Perm(p.Routers) {
		p.add(78+12*float64(i)/float64(p.Routers), r, Stop, Start)
	}
	for r := range p.Routers {
		p.add(94, r, Kill)
		p.add(95, r, Start)
	}
	p.sortSteps()
}

func (p *Plan) sortSteps() {
	slices.SortStableFunc(p.Steps, func(a, b Step) int { return cmp.Compare(a.At, b.At) })
}

func (p *Plan) rekey(percent float64, block, heir int) {
	p.addWith(percent, heir, Rekey, block)
	p.Heirs = append(p.Heirs, [2]int{block, heir})
}

// churn kills, pauses and cuts, each router once at most. Holders of shared
// blocks go first, since they have the most ways to go wrong.
func (p *Plan) churn(from, until float64, spared int) {
	victims := slices.Sorted(maps.Keys(p.Second))
	for _, r := range p.rand.Perm(p.Routers) {
		if r != spared && !slices.Contains(victims, r) && len(victims) < p.Routers/2 {
			victims = append(victims, r)
		}
	}
	for i, r := range victims {
		begin := from + (until-from)*0.7*p.rand.Float64()
		end := begin + (until-from)*(0.03+0.27*p.rand.Float64())
		if _, shared := p.Second[r]; shared {
			p.interruptDownloads(begin, r, victims)
		}
		switch friends := p.Friends(r); i % 4 {
		case 0:
			p.add(begin, r, Pause)
			p.add(end, r, Resume)
		case 1:
			p.add(begin, r, Kill)
			p.add(end, r, Start)
		case 2:
			p.cut(begin, end, r, friends[p.rand.IntN(len(friends))])
		case 3: // it is heard, but hears nobody
			for _, friend := range friends {
				p.cut(begin, end, friend, r)
			}
		}
	}
}

// interruptDownloads has a holder fail in the middle of answers that another could finish.
func (p *Plan) interruptDownloads(percent float64, block int, victims []int) {
	const lead = 700 * time.Millisecond
	for reader, wanted := block+p.Routers/2, 3; wanted > 0; reader++ {
		if reader %= p.Routers; !slices.Contains(victims, reader) {
			p.Steps = append(p.Steps, Step{p.at(percent) - lead, Download, reader, block})
			wanted--
		}
	}
}

func (p *Plan) cut(from, until float64, sender, receiver int) {
	p.addWith(from, sender, Cut, receiver)
	p.addWith(until, sender, Mend, receiver)
}

// split cuts the ring into two arcs, between the rivals, and has both rekey
// one block. Their claims have one version, so only the hash decides.
func (p *Plan) split(from, until float64, block, rival, other int) {
	var first int
	inside := func(r int) bool { return (r-first+p.Routers)%p.Routers < p.Routers/2 }
	for first = p.rand.IntN(p.Routers); inside(rival) == inside(other); {
		first = (first + 1) % p.Routers
	}
	for _, l := range p.Links {
		if a, b := l.Ends[0], l.Ends[1]; inside(a) != inside(b) {
			p.cut(from, until, a, b)
			p.cut(from, until, b, a)
		}
	}
	p.rekey(from+1, block, rival)
	p.rekey(from+1, block, other)

	// Two more are left alone, from the arcs' ends inwards, so that the rest of
	// each arc stays joined. Each rival keeps a friend to save its claim.
	spared := p.Shared()
	for _, r := range []int{rival, other} {
		near := slices.DeleteFunc(p.Friends(r), func(friend int) bool { return inside(friend) != inside(r) })
		spared = append(spared, r, near[0])
	}
	var loners []int
	for i := range p.Routers / 4 {
		for _, offset := range []int{i, p.Routers/2 + i, p.Routers/2 - 1 - i, p.Routers - 1 - i} {
			if r := (first + offset) % p.Routers; !slices.Contains(spared, r) {
				loners = append(loners, r)
			}
		}
	}
	// With no legs a router could answer by itself. With two it must find its guard again.
	p.isolate(from, until, loners[0], 0)
	p.isolate(from, until, loners[1], 2)
}

// isolate cuts a router off from all its friends. Its member visits the
// router's own block once the tunnels are down, and again just before the end.
func (p *Plan) isolate(from, until float64, router, legs int) {
	p.Legs[router] = legs
	for _, friend := range p.Friends(router) {
		p.cut(from, until, router, friend)
		p.cut(from, until, friend, router)
	}
	for _, at := range []time.Duration{p.at(from) + 3*time.Second, p.at(until) - time.Second} {
		p.Steps = append(p.Steps, Step{at, Visit, router, router})
	}
}

// badDisks fills or slows the disks of all of one owner's friends while it
// claims, and then kills them: a friend that acknowledged too soon shows.
func (p *Plan) badDisks(from, until float64) {
	cast := p.rand.Perm(p.Routers)
	full := p.Friends(cast[0])
	slow := slices.DeleteFunc(p.Friends(cast[1]), func(r int) bool { return r == cast[0] || slices.Contains(full, r) })
	for _, r := range full {
		p.add(from, r, FillDisk)
	}
	for _, r := range slow {
		p.add(from-1, r, Kill, SlowDisk, Start)
	}
	for i := range 4 {
		p.add(from+(until-from)*float64(i+1)/5, cast[0], Claim)
		p.add(from+(until-from)*float64(i+1)/5, cast[1], Claim)
	}
	for _, r := range slices.Concat(full, slow) {
		p.add(until, r, Kill, Start)
	}
	// Two more have a write torn. One recovers without a restart.
	others := slices.DeleteFunc(cast[2:], func(r int) bool { return slices.Contains(full, r) || slices.Contains(slow, r) })
	for i, ending := range [][]Action{{FreeDisk}, {Kill, Start}}[:min(2, len(others))] {
		p.addWith(from, others[i], FillDisk, 1)
		p.add(until, others[i], ending...)
	}
}

// wrongClocks last until the rolling restart, which sets them right again.
func (p *Plan) wrongClocks(from float64) {
	const year = 365 * day
	offsets := []int{-10, 2, hour, -hour, 10 * year, -30 * year, 10, -19}
	for i, r := range p.rand.Perm(p.Routers)[:p.Routers/3] {
		at := from + 4*p.rand.Float64()
		p.add(at, r, Kill)
		p.addWith(at, r, WrongClock, offsets[i%len(offsets)])
		p.add(at, r, Start)
	}
}

func (p *Plan) emptyDisk(at float64, router int) {
	p.add(at, router, Kill, EmptyDisk, Start)
	for _, friend := range p.Friends(router) {
		p.addWith(at, friend, NewCard, router)
	}
}
