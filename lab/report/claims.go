package report

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/workload"
)

// Agreement compares routers' claims on the watched blocks at one checkpoint. It counts pairs of a
// block and a router that had been joined to all of the block's claims for RepairLimit.
type Agreement struct {
	At        Millis      `json:"at_ms"`
	Compared  int         `json:"compared"`
	Differing int         `json:"differing"`
	Late      map[int]int `json:"late,omitempty"` // for each router that differs, on how many blocks
}

// claimRecords is what the routers said about claims.
type claimRecords struct {
	views    map[Millis]map[int][]record.View // by checkpoint and block
	saved    map[int][]record.Saved           // by block
	censuses []record.Census
}

// lacking counts the routers whose directories were incomplete at the end.
func (c claimRecords) lacking() (routers int) {
	for _, census := range c.censuses {
		if len(census.Missing) > 0 {
			routers += len(census.Routers)
		}
	}
	return routers
}

// compareClaims orders claims as routers must: by higher version, then lower hash. Best is greatest.
func compareClaims(a, b record.ClaimID) int {
	if a.Hash == "" || b.Hash == "" {
		return cmp.Compare(a.Hash, b.Hash)
	}
	return cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(b.Hash, a.Hash))
}

func bestClaim(views []record.View) record.ClaimID {
	return slices.MaxFunc(views, func(a, b record.View) int { return compareClaims(a.Claim, b.Claim) }).Claim
}

// checkClaims tests the second promise.
func (j *judge) checkClaims() {
	c := claimRecords{
		views: map[Millis]map[int][]record.View{}, saved: map[int][]record.Saved{},
		censuses: gather(j.run, func(r *record.Journal) []record.Census { return r.Censuses }),
	}
	for _, v := range gather(j.run, func(r *record.Journal) []record.View { return r.Views }) {
		if v.Routers = slices.DeleteFunc(slices.Clone(v.Routers), func(r int) bool { return j.history.Forges(v.Block, r) }); len(v.Routers) == 0 {
			continue
		}
		if c.views[v.At] == nil {
			c.views[v.At] = map[int][]record.View{}
		}
		c.views[v.At][v.Block] = append(c.views[v.At][v.Block], v)
	}
	var savingTimes []Millis
	for _, s := range gather(j.run, func(r *record.Journal) []record.Saved { return r.Saved }) {
		c.saved[s.Block] = append(c.saved[s.Block], s)
		savingTimes = append(savingTimes, s.At-s.Started)
	}
	if savingTimes != nil {
		j.ClaimsSaved = summarize(savingTimes)
	}
	if len(c.views) == 0 && len(c.censuses) == 0 {
		return
	}
	named, used := j.differingViews(c)+j.differingCensuses(c), j.fetchesFromLosers(c)
	if j.Disagreements = new(named + used); named+used > 0 {
		j.breaks(2, "%d times a router did not go by the best claim, after %v joined to it: %d fetches were answered under another, "+
			"and %d times a router had another or none. At the end, %d routers had none on some block",
			named+used, workload.AgreementLimit.Duration(), used, named, c.lacking())
	}
	if len(c.views[j.w.Duration]) == 0 && len(c.censuses) == 0 {
		return
	}
	j.timeLosers(c)
	lost := j.lostClaims(c)
	if j.LostClaims = new(len(lost)); len(lost) > 0 {
		j.breaks(2, "the saved claims on %d blocks were lost (block %d is one)", len(lost), lost[0])
	}
}

// settled reports whether the router had been joined to all claims on the block for so long, and no
// new one had been made meanwhile.
func (j *judge) settled(c claimRecords, block, router int, at, long Millis) bool {
	since := at - long
	made := func(when Millis) bool { return when > since && when <= at }
	return since >= 0 && j.history.Reachable(block, router, since, at) &&
		!slices.ContainsFunc(j.history.Claims(block), func(g workload.GenuineClaim) bool { return made(g.At) }) &&
		!slices.ContainsFunc(c.saved[block], func(s record.Saved) bool { return made(s.Started) })
}

// differing counts the settled routers, and lists those of them that do not name the best claim that any does.
func (j *judge) differing(c claimRecords, views []record.View, long Millis) (compared int, late []int) {
	naming := map[record.ClaimID][]int{}
	for _, v := range views {
		for _, router := range v.Routers {
			if j.settled(c, v.Block, router, v.At, long) {
				naming[v.Claim] = append(naming[v.Claim], router)
				compared++
			}
		}
	}
	if compared > 0 {
		delete(naming, slices.MaxFunc(slices.Collect(maps.Keys(naming)), compareClaims))
	}
	return compared, slices.Concat(slices.Collect(maps.Values(naming))...)
}

func (j *judge) differingViews(c claimRecords) (total int) {
	for _, at := range slices.Sorted(maps.Keys(c.views)) {
		agreement := Agreement{At: at, Late: map[int]int{}}
		for _, views := range c.views[at] {
			compared, late := j.differing(c, views, workload.RepairLimit)
			agreement.Compared += compared
			agreement.Differing += len(late)
			for _, router := range late {
				agreement.Late[router]++
			}
			_, late = j.differing(c, views, workload.AgreementLimit)
			total += len(late)
		}
		j.Agreement = append(j.Agreement, agreement)
	}
	return total
}

// differingCensuses counts long-joined routers whose claims on the other blocks are not the commonest set.
func (j *judge) differingCensuses(c claimRecords) int {
	holding := map[string]int{}
	total, commonest := 0, 0
	for _, census := range c.censuses {
		for _, router := range census.Routers {
			if j.history.OnMainland(router, max(0, census.At-workload.AgreementLimit), census.At) {
				total++
				holding[census.Digest]++
				commonest = max(commonest, holding[census.Digest])
			}
		}
	}
	return total - commonest
}

// fetchesFromLosers counts fetches that a losing rival answered for a settled client.
func (j *judge) fetchesFromLosers(c claimRecords) (count int) {
	for _, o := range j.outcomes {
		if o.got != nil && o.got.Router >= 0 && j.loses(c, o.Block, o.got.Router, o.At) && j.settled(c, o.Block, o.Client, o.At, workload.AgreementLimit) {
			count++
		}
	}
	return count
}

// timeLosers finds how long after a heal a request last reached a losing rival. Only the services of
// a real run record every request.
func (j *judge) timeLosers(c claimRecords) {
	splits := slices.DeleteFunc(slices.Clone(j.steps), func(e workload.Event) bool { return e.Do != workload.Partition && e.Do != workload.Heal })
	if j.Source != record.SourceRun || !slices.ContainsFunc(splits, func(e workload.Event) bool { return e.Do == workload.Heal }) {
		return
	}
	j.LastLoser = new(Millis)
	for _, d := range gather(j.run, func(r *record.Journal) []record.Delivery { return r.Deliveries }) {
		latest := sort.Search(len(splits), func(i int) bool { return splits[i].At > d.At }) - 1
		if latest >= 0 && splits[latest].Do == workload.Heal && j.loses(c, d.Block, d.Router, splits[latest].At) {
			raise(&j.LastLoser, d.At-splits[latest].At)
		}
	}
}

// loses reports whether all rival claims on the block had been made by that time, and the router's did not win.
func (j *judge) loses(c claimRecords, block, router int, at Millis) bool {
	final := c.views[j.w.Duration][block]
	if final == nil {
		return false
	}
	claims := j.history.Claims(block)
	if len(claims) < 2 || at < claims[len(claims)-1].At {
		return false
	}
	winners := winningHolders(claims, c.saved[block], bestClaim(final), at)
	return winners != nil && !slices.Contains(winners, router)
}

// winningHolders is who held the claim that won in the end, or nil if the records do not show that it
// had been made by that time.
func winningHolders(claims []workload.GenuineClaim, saved []record.Saved, winner record.ClaimID, at Millis) []int {
	if i := slices.IndexFunc(saved, func(s record.Saved) bool { return s.Claim == winner }); i >= 0 {
		if saved[i].Started > at {
			return nil
		}
		return []int{saved[i].Router}
	}
	for _, rival := range claims[1:] {
		if !slices.ContainsFunc(saved, func(s record.Saved) bool { return s.Router == rival.Holders[0] }) {
			return nil
		}
	}
	return claims[0].Holders
}

// lostClaims lists the blocks on which, at the end, no running router has the saved claim or a better one.
func (j *judge) lostClaims(c claimRecords) (lost []int) {
	final, ends := workload.NewState(j.w), j.w.Ends()
	for _, step := range j.steps {
		final.Apply(step)
	}
	// The claims of time 0 are known to have been saved only if the warm-up ended well.
	allSaved := !slices.ContainsFunc(gather(j.run, func(r *record.Journal) []record.Startup { return r.Startups }),
		func(s record.Startup) bool { return s.Ready == record.Never })
	savedAtZero := func(block int) bool { return allSaved && len(j.w.Blocks[block].Holders) > 0 }
	for block, views := range c.views[j.w.Duration] {
		best := bestClaim(views)
		vanished := func(s record.Saved) bool {
			// The two disks that made it saved may both be switched off.
			hidden := !final.Running(s.Router) && slices.ContainsFunc(ends[s.Router], func(e workload.End) bool { return !final.Running(e.Friend) })
			return s.At <= j.w.Duration && compareClaims(best, s.Claim) < 0 && !hidden
		}
		if slices.ContainsFunc(c.saved[block], vanished) || best.Hash == "" && savedAtZero(block) {
			lost = append(lost, block)
		}
	}
	missing := map[int]int{}
	for _, census := range c.censuses {
		for _, block := range census.Missing {
			if missing[block]++; missing[block] == len(c.censuses) && savedAtZero(block) {
				lost = append(lost, block)
			}
		}
	}
	slices.Sort(lost)
	return lost
}
