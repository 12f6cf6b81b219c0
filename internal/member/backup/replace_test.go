package backup

import (
	"slices"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
)

func TestABackupTakesThePlaceOfNoFullerOne(t *testing.T) {
	rekey := func(o home.Owner) { must(0, o.Reclaim("essays", &claim.Claim{}, home.AsBefore)) }
	renew := func(o home.Owner) { must(0, o.Renew("essays", &claim.Claim{}, home.AsBefore)) }
	revoke := func(o home.Owner) { o.State.Blocks[0].RemoveReader("ada") }
	for name, c := range map[string]struct {
		since     func(home.Owner)
		elsewhere bool
		want      string
	}{
		"nothing changed":     {since: func(home.Owner) {}},
		"moved whole":         {since: rekey, elsewhere: true},
		"new links":           {since: renew},
		"revoked, new links":  {since: func(o home.Owner) { revoke(o); renew(o) }},
		"new links, revoked":  {since: func(o home.Owner) { renew(o); revoke(o) }},
		"new links elsewhere": {since: func(o home.Owner) { revoke(o); renew(o) }, elsewhere: true, want: "the link that ada has to essays"},
		"more than a dead link": {
			since:     func(o home.Owner) { revoke(o); renew(o); o.State.Blocks, o.State.Nicknames = o.State.Blocks[:1], nil },
			elsewhere: true, want: "the site poems, the nickname library, the link that ada has to essays",
		},
		"a reader revoked":    {since: revoke},
		"a port taken off":    {since: func(o home.Owner) { o.State.Blocks[0].Services = nil }},
		"a nickname dropped":  {since: func(o home.Owner) { o.State.Nicknames = nil }, want: "the nickname library"},
		"a block is missing":  {since: func(o home.Owner) { o.State.Blocks = o.State.Blocks[:1] }, want: "the site poems"},
		"a port elsewhere":    {since: func(o home.Owner) { o.State.Blocks[0].Services = nil }, elsewhere: true, want: "port 80 of essays"},
		"back from paper":     {since: func(o home.Owner) { rekey(o); o.State.Blocks[0].Services = nil }, want: "port 80 of essays"},
		"a reader unknown":    {since: func(o home.Owner) { o.State.Blocks[0].Links.Readers = nil }, want: "the link that ada has to essays"},
		"a revocation":        {since: func(o home.Owner) { o.State.Blocks[0].Links.Revoked = nil }, want: "the revocation of a link to essays"},
		"nicknames elsewhere": {since: func(o home.Owner) { o.State.Nicknames = nil }, elsewhere: true, want: "the nickname library"},
	} {
		owner := router(t, "essays", "poems")
		essays := &owner.State.Blocks[0]
		must(essays.AddReader("ada", home.Mesh{}))
		must(essays.AddReader("eve", home.Mesh{}))
		essays.RemoveReader("eve")
		owner.State.Nicknames = []home.Nickname{{Name: "library", Host: essays.Host()}}
		*owner.Ring = home.Keyring{Seeds: owner.Ring.Seeds}
		old := of(owner)
		c.since(owner)
		now := of(owner)
		if old.Seeds, old.Keys, now.Seeds, now.Keys = nil, nil, nil, nil; c.elsewhere { // the keys are on paper
			now.Origin.Router[0]++
		}
		lost, ended := now.Lacks(old)
		if got, restorable := strings.Join(slices.Concat(lost, ended), ", "), len(lost) > 0; got != c.want {
			t.Errorf("%s: it lacks %q, want %q", name, got, c.want)
		} else if got != "" && restorable == (name == "new links elsewhere") {
			t.Errorf("%s: a restore is advised: %v", name, restorable)
		}
	}
}
