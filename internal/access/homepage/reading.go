package homepage

import (
	"html/template"
	"iter"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"lanternwick.org/wick/internal/access/news"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/web/message"
)

// Of a site's entries, the first are shown, and further ones are folded away. A search finds the rest.
const shownEntries, shownResults, foldedEntries = 6, 24, 300

// A shelf is a followed site, with the entries to show of it.
type shelf struct {
	Look          string
	Host, Label   string
	Shown, Folded []entry
	Count, Beyond int
	Quiet         bool // it has nothing that the member is looking for

	Rename, Unfollow template.URL
}

type entry struct {
	news.Entry
	Unfollowed bool // it is another site, which the member could follow
}

// Followed needs no answer from any site.
func (v *view) Followed() (all []shelf) {
	for _, s := range v.Report.State.Subscriptions {
		all = append(all, v.shelf(news.Site{Host: s.Host, Title: v.member.News.Title(s.Host)}, nil, 0))
	}
	return all
}

func (v *view) shelf(site news.Site, entries []news.Entry, shown int) shelf {
	state := v.Report.State
	s := shelf{Host: site.Host, Look: site.Look, Label: state.Label(site.Host, site.Title), Count: len(entries), Beyond: max(len(entries)-shown-foldedEntries, 0)}
	s.Rename, s.Unfollow = v.Action("name", "link", site.Host), v.Action("unfollow", "link", site.Host)
	for _, e := range entries[:s.Count-s.Beyond] {
		s.Folded = append(s.Folded, entry{e, e.Other != "" && state.Subscription(e.Other) == nil})
	}
	shown = min(shown, len(s.Folded))
	s.Shown, s.Folded = s.Folded[:shown], s.Folded[shown:]
	return s
}

// News yields each site with what is unread there, or else with all that it has.
func (v *view) News() iter.Seq[shelf] {
	return v.found(func(site news.Site) shelf {
		if unread := site.Unread(); len(unread) > 0 {
			return v.shelf(site, unread, shownEntries)
		}
		s := v.shelf(site, site.Entries, shownEntries)
		s.Quiet = true
		return s
	})
}

// Results yields each site with the entries that match the search.
func (v *view) Results() iter.Seq[shelf] {
	query := news.ParseQuery(v.Field("q"))
	return v.found(func(site news.Site) shelf {
		s := v.shelf(site, site.Search(query), shownResults)
		s.Quiet = s.Count == 0 && !query.Matches(s.Label)
		return s
	})
}

// found asks the followed sites. The browser is sent each as it answers, so one that is off holds up no other.
func (v *view) found(pick func(news.Site) shelf) iter.Seq[shelf] {
	return func(yield func(shelf) bool) {
		var hosts []string
		for _, s := range v.Report.State.Subscriptions {
			hosts = append(hosts, s.Host)
		}
		_ = v.flush() // a browser that has left also ends the context
		for site := range v.member.News.LookAll(v.request.Context(), hosts) {
			if site.Err != nil {
				v.Silent = append(v.Silent, v.shelf(site, nil, 0))
				continue
			}
			s := pick(site)
			v.Answered, v.Found = true, v.Found || !s.Quiet
			if !yield(s) || v.flush() != nil {
				return
			}
		}
	}
}

// Nicknames returns those of sites that are not followed.
func (v *view) Nicknames() []home.Nickname {
	state := v.Report.State
	return slices.DeleteFunc(slices.Clone(state.Nicknames), func(n home.Nickname) bool { return state.Subscription(n.Host) != nil })
}

// wrappedLink matches a host, which mail may have folded, and a path, amid quotes and stops.
var wrappedLink = regexp.MustCompile(`(?i)^[^\pL\pN]*(?:https?://)?([a-z0-9.\s>-]+\.wick(?::\d+)?)(/(?:\([^\s()]*\)|[^\s(])*?)?[\s>"'”’»)\].,;!]*$`)

// linkInText matches a host and a path among other words.
var linkInText = regexp.MustCompile(`(?i)[a-z0-9][a-z0-9.-]*\.wick\b\S*`)

// typedLink tells an address from words to search for. Chromium cannot, since it does not know that ending.
func typedLink(typed string) (link string, ok bool) {
	link = strings.TrimSpace(typed)
	for _, text := range append([]string{link}, linkInText.FindAllString(link, -1)...) {
		if wrapped := wrappedLink.FindStringSubmatch(text); wrapped != nil {
			host := strings.Join(strings.FieldsFunc(wrapped[1], func(r rune) bool { return r == '>' || unicode.IsSpace(r) }), "")
			if _, err := claim.ParseLink(host); err == nil {
				return "http://" + strings.ToLower(host) + wrapped[2], true
			}
		}
	}
	if !strings.HasPrefix(strings.ToLower(link), "http://") {
		link = "http://" + link
	}
	address, err := message.ParseAddress(link)
	return link, err == nil && strings.HasSuffix(strings.TrimSuffix(strings.ToLower(address.Hostname()), "."), claim.Suffix)
}
