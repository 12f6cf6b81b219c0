package doctor

import (
	"fmt"
	"slices"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/naming"
)

// An Advice is a flag of "wick claim" that would help a crowded site, and that only its owner may choose.
type Advice struct {
	Flag        string // without its dashes
	Deed        string // what choosing it does, as an order
	Gain, Price string
}

var depotAdvice = Advice{
	"depot", "Leave copies with the guard",
	"A depot leaves encrypted copies of the site's files with its guard, the stranger's router that all visits pass, so each crosses your line only once. The guard passes them to up to eight more strangers, who share a crowd.",
	"All of them would see when the site changes, and one who also has a link to it could tell which pages are read, though not by whom.",
}

var wideLegAdvice = Advice{
	"wide-leg", "Look for a faster way",
	"The way to the site's guard passes a slow router, and your router can look for another guard with a faster way.",
	"Observers could then name you somewhat more often, as the owner of any site on this router.",
}

// Advise returns what would help a site that is crowded, and that its owner has not chosen yet.
func Advise(b *home.Block, live control.Block) (all []Advice) {
	if !live.Crowded || b.Legs != home.DefaultLegs {
		return nil
	}
	if !b.Depot && slices.ContainsFunc(b.Services, home.Service.SuitsDepot) {
		all = append(all, depotAdvice)
	}
	if !b.WideLeg && live.NarrowLeg {
		all = append(all, wideLegAdvice)
	}
	return all
}

func crowding(b *home.Block, live control.Block) Finding {
	name, remedy := naming.Quote(b.Name), ""
	for _, a := range Advise(b, live) {
		remedy += fmt.Sprintf("%s %s If you accept that, run \"wick claim %s --%s\". ", a.Gain, a.Price, name, a.Flag)
	}
	switch {
	case b.Depot && live.DepotRefused:
		remedy += "Its guard takes nothing more into the depot. "
	case b.Depot && slices.ContainsFunc(b.Services, func(s home.Service) bool { return s.SuitsDepot() && s.Folder == "" }):
		remedy += "Of a program's pages, the depot has only the front page and those in /sitemap.xml. "
	}
	return Finding{
		Blocks, false, fmt.Sprintf("Within the last hour, visitors have asked more of %s than its one hidden path can carry, so some waited or were turned away.", list([]string{b.Name})),
		remedy + fmt.Sprintf("A second router would share the visitors: its first router runs \"wick second-router invite %s\". Smaller pages and pictures help too, and so does a faster line or a higher limit_mbit.", name),
	}
}

// DepotCondition describes the depot of a site that has one.
func DepotCondition(live control.Block) string {
	switch {
	case live.DepotBytes > 0:
		return fmt.Sprintf("depot of %.1f MiB", max(float64(live.DepotBytes)/(1<<20), 0.1))
	case live.DepotRefused:
		return "depot refused by its guard"
	}
	return "depot empty"
}
