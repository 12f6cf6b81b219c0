package check

import (
	"io"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/audit/record"
)

// addFolder gives router 0 a folder, which router 2 follows. Its file is replaced at 50 s,
// and names its author from 90 s. Router 1 reads and mirrors it at 80 s.
func addFolder(r *record.Record) (*record.Reading, *record.Copy) {
	const host, file, s = "folder.wick", "a.md", time.Second
	held := record.Holding{Begin: 2 * s, End: 3 * s, Host: host, Claim: record.Claim{Version: 1}}
	r.Holdings = append(r.Holdings, held)
	for i, c := range r.Censuses {
		if c.Claims[host] = held.Claim; c.Router == 0 && c.Own != nil {
			r.Censuses[i].Own[host] = record.OwnBlock{Saved: true, Reachable: true}
		}
	}
	r.Followings = []record.Following{{At: 4 * s, Router: 2, Host: host}}
	for i, at := range []time.Duration{3 * s, 50 * s, 90 * s} {
		r.Edits = append(r.Edits, record.Edit{Begin: at, End: at, Host: host, File: file, Number: i, Size: 1000, Named: i == 2})
	}
	r.Readings = []record.Reading{{Begin: 80 * s, Answered: 81 * s, End: 81 * s, Reader: 1, Host: host, File: file, Body: content(r, 1)}}
	r.Copies = []record.Copy{{Begin: 80 * s, End: 82 * s, Reader: 1, Host: host, Files: map[string]record.Body{file: content(r, 1)}}}
	return &r.Readings[0], &r.Copies[0]
}

func content(r *record.Record, version int) record.Body {
	return record.Consume(r.Edits[version].Content())
}

func moveTo(g *record.Reading, seconds int) {
	g.Begin = time.Duration(seconds) * time.Second
	g.Answered, g.End = g.Begin+time.Second, g.Begin+time.Second
}

func pause(r *record.Record, router int, from, until time.Duration) {
	addFaults(r, record.Fault{At: from, Kind: record.Pause, Router: router}, record.Fault{At: until, Kind: record.Resume, Router: router})
}

func cutShort(r *record.Record, g *record.Reading, version int) {
	g.Body = record.Consume(io.LimitReader(r.Edits[version].Content(), 500))
	g.Error = "reset"
}

func retireUnder(r *record.Record, g *record.Reading, at time.Duration) {
	cutShort(r, g, 1)
	r.Followings = append(r.Followings, record.Following{At: at, Router: 2, Host: g.Host, Retired: true})
}

func revokeFolder(r *record.Record, g *record.Reading, seconds int) {
	at := time.Duration(seconds) * time.Second
	g.Link, r.Revocations = record.Revoked, []record.Revocation{{Begin: at, End: at, Host: g.Host}}
}

func setBack(r *record.Record) {
	c := r.Copies[0]
	later, older := c, c
	later.Begin, later.End, older.Begin, older.End = 52*time.Second, 53*time.Second, 54*time.Second, 55*time.Second
	older.Files = map[string]record.Body{"a.md": content(r, 0)}
	r.Copies = []record.Copy{later, older, c}
}

// glimpse shows router 2's copy getting the second version at one time, and being opened at others.
func glimpse(r *record.Record, copied time.Duration, opened ...time.Duration) {
	add := func(at time.Duration, number int, opened bool) {
		r.Glimpses = append(r.Glimpses, record.Glimpse{From: at, Until: at, Router: 2, Host: "folder.wick", File: "a.md", Number: number, Opened: opened})
	}
	add(5*time.Second, 0, false)
	add(copied, 1, false)
	for _, at := range opened {
		add(at, 0, true)
	}
}

// folderCases each break the one check that they name, or none.
var folderCases = []struct {
	check, what string
	change      func(*record.Record, *record.Reading, *record.Copy)
}{
	{"", "nothing is wrong", func(*record.Record, *record.Reading, *record.Copy) {}},
	{"version", "two versions are joined", func(r *record.Record, g *record.Reading, _ *record.Copy) {
		rest := r.Edits[1].Content()
		record.Consume(io.LimitReader(rest, 500))
		g.Body = record.Consume(io.MultiReader(io.LimitReader(r.Edits[0].Content(), 500), rest))
	}},
	{"version", "half a file looks whole", func(r *record.Record, g *record.Reading, _ *record.Copy) { cutShort(r, g, 1); g.Error = "" }},
	{"version", "a file that was always there is missing", func(_ *record.Record, g *record.Reading, _ *record.Copy) { g.Missing = true }},
	{"version", "a mirror succeeds without a file", func(_ *record.Record, _ *record.Reading, c *record.Copy) { c.Files = nil }},
	{"version", "a mirror leaves a stray file", func(r *record.Record, _ *record.Reading, c *record.Copy) { c.Files["a.part"] = content(r, 1) }},
	{"held-back", "a reader gets the author", func(r *record.Record, g *record.Reading, _ *record.Copy) { moveTo(g, 95); g.Body = content(r, 2) }},
	{"", "the author is held back", func(_ *record.Record, g *record.Reading, _ *record.Copy) { moveTo(g, 95); g.Missing = true }},
	{"in-step", "a reader gets an old version", func(r *record.Record, g *record.Reading, _ *record.Copy) { g.Body = content(r, 0) }},
	{"in-step", "a mirror keeps an old version", func(r *record.Record, _ *record.Reading, c *record.Copy) { c.Files["a.md"] = content(r, 0) }},
	{"", "the follower still has time", func(r *record.Record, g *record.Reading, _ *record.Copy) { moveTo(g, 69); g.Body = content(r, 0) }},
	{"", "the follower is behind, and opens its file", func(r *record.Record, g *record.Reading, _ *record.Copy) {
		moveTo(g, 55)
		g.Body = content(r, 0)
		glimpse(r, 60*time.Second, 55500*time.Millisecond)
	}},
	{"in-step", "the follower is behind, but it is the first holder that serves an old version", func(r *record.Record, g *record.Reading, _ *record.Copy) {
		moveTo(g, 55)
		g.Body = content(r, 0)
		glimpse(r, 60*time.Second, 54*time.Second, 57*time.Second)
	}},
	{"in-step", "the follower opens its file, which is no longer the old one", func(r *record.Record, g *record.Reading, _ *record.Copy) {
		moveTo(g, 55)
		g.Body = content(r, 0)
		glimpse(r, 53*time.Second, 55500*time.Millisecond)
	}},
	{"", "the follower relays a version that was replaced just now", func(r *record.Record, g *record.Reading, _ *record.Copy) {
		moveTo(g, 92)
		glimpse(r, 99*time.Second)
	}},
	{"in-step", "it relays one that the first holder has long replaced", func(r *record.Record, g *record.Reading, _ *record.Copy) {
		moveTo(g, 96)
		glimpse(r, 99*time.Second)
	}},
	{"in-step", "it has that version and does not open it, so the first holder has served it", func(r *record.Record, g *record.Reading, _ *record.Copy) {
		moveTo(g, 92)
		glimpse(r, 60*time.Second)
	}},
	{"", "the follower copies a file while it serves the old one", func(r *record.Record, g *record.Reading, _ *record.Copy) {
		moveTo(g, 55)
		g.Body = content(r, 0)
		glimpse(r, 55600*time.Millisecond, 55500*time.Millisecond)
	}},
	{"", "a mirror keeps its files beside a follower that is behind in another", func(r *record.Record, _ *record.Reading, c *record.Copy) {
		other := record.Edit{Begin: 48 * time.Second, End: 48 * time.Second, Host: c.Host, File: "b.md", Number: 7, Size: 10}
		r.Edits, c.Files["b.md"] = append(r.Edits, other), record.Consume(other.Content())
		c.Begin, c.End, c.Files["a.md"] = 55*time.Second, 56*time.Second, content(r, 0)
		glimpse(r, 53*time.Second)
		r.Glimpses = append(r.Glimpses, record.Glimpse{Router: 2, Host: c.Host, File: "b.md"})
	}},
	{"in-step", "a mirror keeps a version that no holder still has", func(r *record.Record, _ *record.Reading, c *record.Copy) {
		c.Begin, c.End, c.Files["a.md"] = 55*time.Second, 56*time.Second, content(r, 0)
		glimpse(r, 53*time.Second)
	}},
	{"", "the first holder loses its disk before the follower has copied", func(r *record.Record, g *record.Reading, _ *record.Copy) {
		addFaults(r, record.Fault{At: 52 * time.Second, Kind: record.Unmount}, record.Fault{At: 70 * time.Second, Kind: record.Remount})
		g.Body = content(r, 0)
	}},
	{"in-step", "it has long had its disk again", func(r *record.Record, g *record.Reading, _ *record.Copy) {
		addFaults(r, record.Fault{At: 52 * time.Second, Kind: record.Unmount}, record.Fault{At: 59 * time.Second, Kind: record.Remount})
		g.Body = content(r, 0)
	}},
	{"mounted", "a follower copies into an empty mount point", func(r *record.Record, _ *record.Reading, _ *record.Copy) {
		addFaults(r, record.Fault{At: 60 * time.Second, Kind: record.Remount, Router: 2, Strays: 1})
	}},
	{"in-step", "the follower returns, and answers before it has caught up", func(r *record.Record, g *record.Reading, _ *record.Copy) {
		pause(r, 2, 45*time.Second, 79*time.Second)
		g.Body = content(r, 0)
	}},
	{"in-step", "the follower returns alone, and the mesh knows what it has missed", func(r *record.Record, g *record.Reading, _ *record.Copy) {
		pause(r, 2, 45*time.Second, 79*time.Second)
		pause(r, 0, 75*time.Second, 100*time.Second)
		g.Body = content(r, 0)
	}},
	{"", "it leaves the reader waiting instead", func(r *record.Record, g *record.Reading, _ *record.Copy) {
		pause(r, 2, 45*time.Second, 79*time.Second)
		pause(r, 0, 75*time.Second, 100*time.Second)
		g.Answered, g.Body = 0, record.Body{Error: "timeout"}
	}},
	{"served", "it refuses the file beside a follower that has it", func(r *record.Record, g *record.Reading, _ *record.Copy) {
		r.Followings = append(r.Followings, record.Following{At: 4 * time.Second, Router: 1, Host: g.Host})
		r.Glimpses = []record.Glimpse{{From: 52 * time.Second, Until: 52 * time.Second, Router: 1, Host: g.Host, File: g.File, Number: 1}}
		pause(r, 2, 45*time.Second, 74*time.Second)
		pause(r, 0, 73*time.Second, 100*time.Second)
		g.Answered, g.Body = 0, record.Body{Error: "503 Service Unavailable"}
	}},
	{"", "it refuses the file beside a follower that lacks it too", func(r *record.Record, g *record.Reading, _ *record.Copy) {
		r.Followings = append(r.Followings, record.Following{At: 4 * time.Second, Router: 1, Host: g.Host})
		pause(r, 2, 45*time.Second, 79*time.Second)
		pause(r, 0, 75*time.Second, 100*time.Second)
		g.Answered, g.Body = 0, record.Body{Error: "503 Service Unavailable"}
	}},
	{"served", "it refuses the file beside a follower that has all that the first holder ever offered", func(r *record.Record, g *record.Reading, _ *record.Copy) {
		r.Edits[2] = record.Edit{Begin: 76 * time.Second, End: 76 * time.Second, Host: g.Host, File: g.File, Number: 2, Size: 1000}
		r.Followings, r.Copies = append(r.Followings, record.Following{At: 4 * time.Second, Router: 1, Host: g.Host}), nil
		r.Glimpses = []record.Glimpse{{From: 52 * time.Second, Until: 52 * time.Second, Router: 1, Host: g.Host, File: g.File, Number: 1}}
		pause(r, 2, 45*time.Second, 74*time.Second)
		pause(r, 0, 73*time.Second, 100*time.Second)
		g.Answered, g.Body = 0, record.Body{Error: "503 Service Unavailable"}
	}},
	{"served", "it refuses the file though it has had its time to copy it", func(r *record.Record, g *record.Reading, _ *record.Copy) {
		pause(r, 2, 45*time.Second, 53*time.Second)
		pause(r, 0, 75*time.Second, 100*time.Second)
		g.Answered, g.Body = 0, record.Body{Error: "503 Service Unavailable"}
	}},
	{"served", "it refuses the file beside the first holder", func(r *record.Record, g *record.Reading, _ *record.Copy) {
		pause(r, 2, 45*time.Second, 79*time.Second)
		g.Answered, g.Body = 0, record.Body{Error: "503 Service Unavailable"}
	}},
	{"served", "it leaves the reader waiting though it has missed nothing", func(r *record.Record, g *record.Reading, _ *record.Copy) {
		pause(r, 2, 60*time.Second, 79*time.Second)
		pause(r, 0, 75*time.Second, 100*time.Second)
		r.Glimpses = []record.Glimpse{{From: 52 * time.Second, Until: 52 * time.Second, Router: 2, Host: g.Host, File: g.File, Number: 1}}
		g.Answered, g.Body = 0, record.Body{Error: "timeout"}
	}},
	{"served", "it does so though it rightly lacks a file that is held back", func(r *record.Record, g *record.Reading, _ *record.Copy) {
		r.Edits, r.Edits[1].Named = r.Edits[:2], true
		r.Copies = nil
		pause(r, 2, 60*time.Second, 79*time.Second)
		pause(r, 0, 75*time.Second, 100*time.Second)
		r.Glimpses = []record.Glimpse{{From: 52 * time.Second, Until: 52 * time.Second, Router: 2, Host: g.Host, File: g.File}}
		g.Answered, g.Body = 0, record.Body{Error: "timeout"}
	}},
	{"", "the follower returns, and the first holder was lost just after the edit", func(r *record.Record, g *record.Reading, _ *record.Copy) {
		pause(r, 2, 45*time.Second, 79*time.Second)
		pause(r, 0, 55*time.Second, 100*time.Second)
		g.Body = content(r, 0)
	}},
	{"in-step", "a retired follower answers", func(r *record.Record, g *record.Reading, _ *record.Copy) {
		r.Followings = append(r.Followings, record.Following{At: 35 * time.Second, Router: 2, Host: g.Host, Retired: true})
		moveTo(g, 55)
		g.Body = content(r, 0)
	}},
	{"served", "no answer, though the follower is there", func(r *record.Record, g *record.Reading, _ *record.Copy) {
		pause(r, 0, 75*time.Second, 100*time.Second)
		g.Answered, g.Body = 0, record.Body{Error: "timeout"}
	}},
	{"served", "a file that has not changed is cut off", func(r *record.Record, g *record.Reading, _ *record.Copy) { cutShort(r, g, 1) }},
	{"", "a file changes in mid-answer", func(r *record.Record, g *record.Reading, _ *record.Copy) { moveTo(g, 49); cutShort(r, g, 0) }},
	{"", "a download ends with the follower that is retired", func(r *record.Record, g *record.Reading, _ *record.Copy) {
		glimpse(r, 55*time.Second, 80500*time.Millisecond)
		retireUnder(r, g, 81*time.Second)
	}},
	{"served", "a download at another holder ends as a follower is retired", func(r *record.Record, g *record.Reading, _ *record.Copy) {
		glimpse(r, 55*time.Second, 70*time.Second)
		retireUnder(r, g, 81*time.Second)
	}},
	{"served", "a download ends long before its follower is retired", func(r *record.Record, g *record.Reading, _ *record.Copy) {
		glimpse(r, 55*time.Second, 80500*time.Millisecond)
		retireUnder(r, g, 100*time.Second)
	}},
	{"served", "a new version is cut off", func(r *record.Record, g *record.Reading, _ *record.Copy) { moveTo(g, 55); cutShort(r, g, 1) }},
	{"", "a new version loses its holder, and is waited for", func(r *record.Record, g *record.Reading, _ *record.Copy) {
		moveTo(g, 55)
		cutShort(r, g, 1)
		g.End += 9 * time.Second
		pause(r, 0, 56*time.Second, 70*time.Second)
	}},
	{"served", "a new version loses only a follower", func(r *record.Record, g *record.Reading, _ *record.Copy) {
		moveTo(g, 55)
		cutShort(r, g, 1)
		pause(r, 2, 55200*time.Millisecond, 60*time.Second)
	}},
	{"patient", "a new version loses its holder, and is cut off at once", func(r *record.Record, g *record.Reading, _ *record.Copy) {
		moveTo(g, 55)
		cutShort(r, g, 1)
		pause(r, 0, 55200*time.Millisecond, 60*time.Second)
	}},
	{"served", "an old version loses a holder", func(r *record.Record, g *record.Reading, _ *record.Copy) {
		cutShort(r, g, 1)
		pause(r, 0, 80200*time.Millisecond, 85*time.Second)
	}},
	{"mirror", "it fails", func(_ *record.Record, _ *record.Reading, c *record.Copy) { c.Error = "exit status 1" }},
	{"mirror", "it is unchecked beside the first holder", func(_ *record.Record, _ *record.Reading, c *record.Copy) { c.Unchecked = true }},
	{"", "a mirror is unchecked while the first holder is away", func(r *record.Record, _ *record.Reading, c *record.Copy) {
		c.Unchecked = true
		pause(r, 0, c.Begin-time.Second, c.End)
	}},
	{"", "or has only just caught up", func(r *record.Record, _ *record.Reading, c *record.Copy) { uncheckedAfter(r, c, 22, 2) }},
	{"mirror", "it caught up at once", func(r *record.Record, _ *record.Reading, c *record.Copy) { uncheckedAfter(r, c, 22, 21) }},
	{"mirror", "it took over 30 s for that", func(r *record.Record, _ *record.Reading, c *record.Copy) { uncheckedAfter(r, c, 35, 2) }},
	{"forward", "a follower that is behind sets a mirror back", func(r *record.Record, _ *record.Reading, _ *record.Copy) { setBack(r) }},
	{"revoked", "a port has been closed", func(r *record.Record, g *record.Reading, _ *record.Copy) {
		revokeFolder(r, g, 64)
		g.Link, r.Revocations[0].Port = record.Main, true
	}},
	{"revoked", "the follower has had 15 s", func(r *record.Record, g *record.Reading, _ *record.Copy) { revokeFolder(r, g, 64) }},
	{"", "the follower has not", func(r *record.Record, g *record.Reading, _ *record.Copy) { revokeFolder(r, g, 66) }},
	{"revoked", "the follower returns beside a friend who knows", func(r *record.Record, g *record.Reading, _ *record.Copy) {
		revokeFolder(r, g, 55)
		pause(r, 2, 52*time.Second, 79*time.Second)
		pause(r, 0, 75*time.Second, 100*time.Second)
	}},
}

func TestFoldersAreJudgedRightly(t *testing.T) {
	for _, c := range folderCases {
		r := sample(t)
		g, mirrored := addFolder(r)
		c.change(r, g, mirrored)
		if got := broken(t, r); !slices.Equal(got, slices.DeleteFunc([]string{c.check}, func(name string) bool { return name == "" })) {
			t.Errorf("%s: broken are %v, not %q", c.what, got, c.check)
		}
	}
}

// uncheckedAfter has the first holder return and catch up, each so many seconds before a mirror that finds it out of reach.
func uncheckedAfter(r *record.Record, c *record.Copy, returned, caughtUp int) {
	back, at := c.Begin-time.Duration(returned)*time.Second, c.Begin-time.Duration(caughtUp)*time.Second
	c.Unchecked = true
	pause(r, 0, back-time.Second, back)
	census := r.Censuses[slices.IndexFunc(r.Censuses, func(c record.Census) bool { return c.Router == 0 && c.Occasion == record.Final })]
	census.Begin, census.End, census.Occasion = at, at, record.CaughtUp
	r.Censuses = append(r.Censuses, census)
}
