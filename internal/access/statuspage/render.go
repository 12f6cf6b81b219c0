package statuspage

import (
	"cmp"
	"slices"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/doctor"
)

func (p *Page) render() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	var body markup
	if p.failure != nil {
		body = format(`<h1 class="bad">The router does not answer</h1><p>%s`, p.failure)
	} else {
		body = headline(p.findings) + summary(p.status) + p.plots() + p.friends() + blocks(p.status.Blocks)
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
	return format(`<dl><div><dt>Network<dd>%s</div><div><dt>Running for<dd>%s</div><div><dt>Blocks in reach<dd>%d</div>`+
		`<div><dt>This month<dd>%s</div><div><dt>Proxy<dd>%s</div></dl>`,
		s.Network, period(s.UptimeSeconds), s.Routes, month, cmp.Or(s.Proxy, "off"))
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

func (p *Page) friends() markup {
	if len(p.status.Friends) == 0 {
		return `<h2>Friends</h2><p>None yet. Swap cards with one: <code>wick card</code>, then <code>wick friend add</code>.`
	}
	return format(`<h2>Friends</h2><table><tr><th>Name<th>Tunnel<th>Round trip<th>Sent<th>Received<th>Lately%s</table>`,
		each(p.status.Friends, func(f control.Friend) markup {
			state, roundTrip := markup(`<span class="bad">down</span>`), markup("")
			if f.Up {
				state, roundTrip = `<span class="good">up</span>`, format("%.0f ms", f.RTTMillis)
			}
			return format(`<tr><td>%s<td>%s for %s<td>%s<td>%s<td>%s<td>%s`, f.Name, state, period(f.SinceSeconds), roundTrip,
				amount(float64(f.SentBytes), "B"), amount(float64(f.ReceivedBytes), "B"), p.traffic.friends[f.Name].plot("Traffic with "+f.Name))
		}))
}

// blocks shows host names as text: following a link without the proxy would give the name to ordinary DNS.
func blocks(blocks []control.Block) markup {
	if len(blocks) == 0 {
		return `<h2>Your blocks</h2><p>None. To host something, start with <code>wick claim NAME</code>.`
	}
	return format(`<h2>Your blocks</h2><table><tr><th>Name<th>Address<th>State%s</table>`, each(blocks, func(b control.Block) markup {
		state := markup(`<span class="good">reachable</span>`)
		switch {
		case b.Superseded:
			state = `<span class="bad">replaced by a newer claim</span>`
		case !b.Saved:
			state = `<span class="risk">not yet saved</span>`
		case !b.Reachable:
			state = `<span class="bad">not reachable</span>`
		}
		return format(`<tr><td>%s<td><code>%s</code><td>%s`, b.Name, b.Host, state)
	}))
}
