package serve

import (
	"bytes"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"

	"lanternwick.org/wick/internal/web/message"
)

// A page is one that web servers keep for their own machine. It shows the machine's name and clock, its paths, or other visitors' requests.
type page struct {
	path string
	sign *regexp.Regexp // what its server writes, and an article about it would not
}

// plain starts the sign of a page that is no HTML.
const plain = `\A[^<]*`

// profiles is the one page whose parts, such as a dump of the memory, have no sign of their own.
const profiles = "/debug/pprof/"

var privatePages = []page{
	{"/server-status", regexp.MustCompile(`<h1>Apache Server Status for \S+( \(via |</h1>)|<h1>Server-Status( \(|</h1>)|` + plain + `(?m:^(Idle(Workers|Servers)|IdleSlots): \d+$)|\A\{\n[^<]*"IdleServers": \d+`)}, // Apache, lighttpd
	{"/server-info", regexp.MustCompile(`center">Apache Server Information</h1>`)},
	{"/balancer-manager", regexp.MustCompile(`<body><h1>Load Balancer Manager for |<httpd:manager `)},
	{"/ldap-status", regexp.MustCompile(`<h1 align=center>LDAP Cache Information</h1>`)},
	{"/server-config", regexp.MustCompile(`>Server-Features</th>`)},
	{"/nginx_status", nginxStatus}, {"/stub_status", nginxStatus}, {"/basic_status", nginxStatus},
	{"/fpm-status", regexp.MustCompile(`\Apool: .*\nprocess manager: |\A\{"pool":"[^"]*","process manager":|<th>process manager</th><td>|<process-manager>|` + plain + `(?m:^phpfpm_up \d)`)},
	{"/phpinfo.php", phpInfo}, {"/_profiler/phpinfo", phpInfo},
	{"/rails/info/properties", regexp.MustCompile(`<td class="name">Rails version</td>|\A\{"Rails version":`)},
	{"/console", regexp.MustCompile(` // Werkzeug Debugger</title>`)},
	{profiles, regexp.MustCompile(`Types of profiles available:\n<table>`)},
	{"/debug/vars", regexp.MustCompile(plain + `(?m:^"cmdline": \[)`)},
	{"/actuator/env", regexp.MustCompile(plain + `"propertySources" ?: ?\[`)},
}

var (
	nginxStatus = regexp.MustCompile(`\AActive connections: \d+`)
	phpInfo     = regexp.MustCompile(`phpinfo\(\)</title><meta name="ROBOTS"|\Aphpinfo\(\)\nPHP Version`)
	// ownStart matches how those of these pages begin that have markup. Nothing that is posted to a site comes first on its pages.
	ownStart = regexp.MustCompile(`\A(?:(?i:\s|<[!?][^>]*>|<(?:html|head|meta|link)\b[^>]*>|<style[^>]*>[^<]*</style>)*` +
		`<title>(?:(?:Apache )?Status|Server Information|Balancer Manager|LDAP Cache Information|/debug/pprof/|Routes|Properties|PHP-FPM Status Page|[^<]*(?:phpinfo\(\)|// Werkzeug Debugger))</title>|` +
		`(?:<\?xml[^>]*>\s*)?<(?:status>|httpd:manager ))`)
	escaped = regexp.MustCompile(`%[[:xdigit:]]{2}`)
)

// A PrivatePageError names a page that a program keeps for its own machine, and would show to visitors.
type PrivatePageError struct{ Path string }

func (e *PrivatePageError) Error() string {
	return "the program would show visitors " + e.Path + ", a page that it keeps for localhost"
}

// pathOf returns a target's path as the visitor spelt it.
func pathOf(target string) string {
	_, rest := message.SplitTarget(strings.TrimSpace(target))
	return rest[:strings.IndexAny(rest+"?", "?#")]
}

func plainPath(spelt string) string {
	spelt = escaped.ReplaceAllStringFunc(spelt, func(escape string) string {
		letter, _ := url.PathUnescape(escape) // the pattern admits nothing else
		return letter
	})
	return strings.ToLower(strings.ReplaceAll(spelt, `\`, "/"))
}

// pagesAt returns the private pages that a target may lead to, and for which its answer is therefore searched. It is generous,
// since servers differ in how they read a path. But a common word counts only as the whole path, which is all that its server answers to.
func pagesAt(target string) (pages []page) {
	spelt := plainPath(pathOf(target))
	cleaned := path.Clean("/" + spelt)
	for _, page := range privatePages {
		name := strings.TrimSuffix(page.path, "/")
		if cleaned == name || name != "/console" && (strings.Contains(spelt, name) || strings.Contains(cleaned, name)) {
			pages = append(pages, page)
		}
	}
	return pages
}

// namesAPage is false for a target whose path only starts like a page's, such as /server-information.txt.
func namesAPage(target string) bool {
	return slices.ContainsFunc(pagesAt(target), func(page page) bool {
		return strings.Contains(path.Clean("/"+plainPath(pathOf(target)))+"/", path.Clean(page.path)+"/")
	})
}

// mentionsPage reports whether any word of a text may lead to a private page.
func mentionsPage(text []byte) bool {
	return slices.ContainsFunc(strings.Fields(string(text)), func(word string) bool { return pagesAt(word) != nil })
}

// showsAny reports whether a text is the start of one of the pages. A site that answers any path with its front page
// shows none, whatever has been posted there. Elsewhere returns what a path gives that nobody has made.
func showsAny(text []byte, pages []page, elsewhere func() []byte) bool {
	const alike = 32 // bytes, in which a server's own page differs from a site's
	hasSign := func(text []byte) bool {
		return slices.ContainsFunc(pages, func(page page) bool { return page.sign.Match(text) })
	}
	if !hasSign(text) {
		return false
	} else if !bytes.HasPrefix(bytes.TrimSpace(text), []byte("<")) || ownStart.Match(text) {
		return true
	}
	other := elsewhere()
	return !hasSign(other) || !bytes.HasPrefix(other, text[:min(len(text), alike)])
}

// askedPages is what is kept of a request that may lead to private pages. It has nothing by which a program could know its visitor.
type askedPages struct {
	pages []page
	path  string // in its plainest form
	named bool   // see namesAPage
	query bool
	hosts []string
}

// own returns the page in whose usual place the path is, if any.
func (a *askedPages) own() []page {
	return slices.DeleteFunc(slices.Clone(a.pages), func(p page) bool { return !strings.HasPrefix(a.path+"/", path.Clean(p.path)+"/") })
}

// isVariant reports whether a query or a further part of the path may change a page beyond recognition.
func (a *askedPages) isVariant() bool {
	return slices.ContainsFunc(a.own(), func(p page) bool { return a.query || a.path != path.Clean(p.path) })
}

func pagesAskedBy(request *message.Head, mask mask) *askedPages {
	pages := pagesAt(request.Target)
	if pages == nil {
		return nil
	}
	inTarget, _ := message.SplitTarget(strings.TrimSpace(request.Target))
	hosts := slices.Compact(strings.Fields(string(mask.hide([]byte(inTarget + " " + strings.Join(request.Values("Host"), " "))))))
	if len(hosts) == 0 {
		hosts = []string{anyHost}
	}
	return &askedPages{
		pages: pages, path: string(mask.hide([]byte(path.Clean("/" + plainPath(pathOf(request.Target)))))),
		named: namesAPage(request.Target), query: strings.Contains(request.Target, "?"), hosts: hosts,
	}
}
