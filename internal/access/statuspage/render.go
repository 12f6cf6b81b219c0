package statuspage

import (
	"cmp"
	"net/url"
	"slices"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/doctor"
	"lanternwick.org/wick/internal/member/home"
)

func (p *Page) render(r doctor.Report) string {
	p.mu.Lock()
	defer p.mu.Unlock()
	body := headline(r.Warnings)
	if r.Running {
		body += summary(r.Status) + p.plots() + p.friends(r.Friends) + sites(r.Blocks) + nicknames(r.State.Nicknames)
	}
	return string(format(`<!doctype html><html lang="en"><meta charset="utf-8"><meta name="viewport" content="width=device-width">`+
		`<meta http-equiv="refresh" content="%.0f"><title>wick</title><style>%s</style><main>%s</main></html>`,
		refreshEvery.Seconds(), markup(style), body))
}

func headline(findings []doctor.Finding) markup {
	title := markup(`<h1 class="good">Your router is working</h1>`)
	if slices.ContainsFunc(findings, func(f doctor.Finding) bool { return f.Severe }) {
		title = `<h1 class="bad">Your router needs attention</h1>`
	}
	return title + each(findings, func(f doctor.Finding) markup {
		class := "risk"
		if f.Severe {
			class = "bad"
		}
		return format(`<p class="finding %s"><strong>%s</strong><br>%s`, class, f.Problem, f.Remedy)
	})
}

func summary(s control.Status) markup {
	month := amount(float64(s.Volume.UsedBytes), "B")
	if s.Volume.CapBytes > 0 {
		month += " of " + amount(float64(s.Volume.CapBytes), "B")
	}
	return format(`<dl><div><dt>Network<dd>%s</div><div><dt>Running for<dd>%s</div><div><dt>Blocks in the mesh<dd>%d</div>`+
		`<div><dt>This month<dd>%s</div><div><dt>Proxy<dd>%s</div></dl>`,
		s.Network, period(s.UptimeSeconds), s.Claims, month, cmp.Or(s.Proxy, "off"))
}

func (p *Page) plots() markup {
	shown := []*series{&p.traffic.recent}
	if p.traffic.whole.gap > 0 {
		shown = append(shown, &p.traffic.whole)
	}
	return `<h2>Traffic <small><span class="sent">sent</span> <span class="received">received</span></small></h2>` +
		each(shown, func(s *series) markup {
			span := period(int64(s.span().Seconds()))
			return format(`<figure><div>%s</div>%s<figcaption><span>%s ago</span><span>now</span></figcaption></figure>`,
				amount(s.ceiling(), "bit/s"), s.plot("Traffic over the last "+span), span)
		})
}

func (p *Page) friends(friends []control.Friend) markup {
	if len(friends) == 0 {
		return `<h2>Friends</h2><p>None yet. Swap cards with one: <code>wick card</code>, then <code>wick friend add</code>.`
	}
	return format(`<h2>Friends</h2><table><tr><th>Name<th>Tunnel<th>Round trip<th>Sent<th>Received<th>Lately%s</table>`,
		each(friends, func(f control.Friend) markup {
			class, roundTrip := "bad", markup("")
			if f.Up {
				class, roundTrip = "good", format("%.0f ms", f.RTTMillis)
			}
			state := format(`<span class="%s">%s</span>`, class, doctor.Tunnel(f))
			return format(`<tr><td>%s<td>%s for %s<td>%s<td>%s<td>%s<td>%s`, f.Name, state, period(f.SinceSeconds), roundTrip,
				amount(float64(f.SentBytes), "B"), amount(float64(f.ReceivedBytes), "B"), cmp.Or(p.traffic.friends[f.Name], &series{}).plot("Traffic with "+f.Name))
		}))
}

func sites(blocks []control.Block) markup {
	if len(blocks) == 0 {
		return `<h2>Your sites</h2><p>None. To host one, run <code>wick publish FOLDER</code>.`
	}
	return format(`<h2>Your sites</h2><table><tr><th>Name<th>Link<th>State%s</table>`, each(blocks, func(b control.Block) markup {
		class := "bad"
		if doctor.Healthy(b) {
			class = "good"
		}
		return format(`%s<td><span class="%s">%s</span>`, linkRow("site", b.Name, b.Host), class, doctor.Condition(b, true))
	}))
}

func nicknames(all []home.Nickname) markup {
	if len(all) == 0 {
		return `<h2>Your nicknames</h2><p>None. To keep a link under a short name, run <code>wick nickname add NAME LINK</code>.`
	}
	return format(`<h2>Your nicknames</h2><table><tr><th>Name<th>Link%s</table>`, each(all, func(n home.Nickname) markup {
		return linkRow("nickname", n.Name, n.Host)
	}))
}

// linkRow leads back to the page's own server, which opens the site: see Open.
func linkRow(kind, name, host string) markup {
	return format(`<tr><td><a href="?%s=%s">%s</a><td><code>http://%s/</code>`, kind, url.QueryEscape(name), name, host)
}
