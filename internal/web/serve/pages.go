package serve

import (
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

var privatePages = []page{
	{"/server-status", regexp.MustCompile(`<h1>Apache Server Status for \S+( \(via |</h1>)|<h1>Server-Status( \(|</h1>)|` + plain + `(?m:^(Idle(Workers|Servers)|IdleSlots): \d+$)`)}, // Apache, lighttpd
	{"/server-info", regexp.MustCompile(`center">Apache Server Information</h1>`)},
	{"/balancer-manager", regexp.MustCompile(`<body><h1>Load Balancer Manager for `)},
	{"/ldap-status", regexp.MustCompile(`<h1 align=center>LDAP Cache Information</h1>`)},
	{"/server-config", regexp.MustCompile(`>Server-Features</th>`)},
	{"/nginx_status", nginxStatus}, {"/stub_status", nginxStatus}, {"/basic_status", nginxStatus},
	{"/fpm-status", regexp.MustCompile(`\Apool: .*\nprocess manager: |\A\{"pool":"[^"]*","process manager":|<th>process manager</th><td>|<process-manager>`)},
	{"/phpinfo.php", phpInfo}, {"/_profiler/phpinfo", phpInfo},
	{"/rails/info/properties", regexp.MustCompile(`<td class="name">Rails version</td>|\A\{"Rails version":`)},
	{"/console", regexp.MustCompile(` // Werkzeug Debugger</title>`)},
	{"/debug/pprof/", regexp.MustCompile(`Types of profiles available:\n<table>`)},
	{"/debug/vars", regexp.MustCompile(plain + `(?m:^"cmdline": \[)`)},
	{"/actuator/env", regexp.MustCompile(plain + `"propertySources" ?: ?\[`)},
}

var (
	nginxStatus = regexp.MustCompile(`\AActive connections: \d+`)
	phpInfo     = regexp.MustCompile(`phpinfo\(\)</title><meta name="ROBOTS"|\Aphpinfo\(\)\nPHP Version`)
	// ownStart matches how these pages begin. Nothing that is posted to a site comes first on its pages.
	ownStart = regexp.MustCompile(`\A(?:(?i:\s|<[!?][^>]*>|<(?:html|head|meta|link)\b[^>]*>|<style[^>]*>[^<]*</style>)*` +
		`<title>(?:(?:Apache )?Status|Server Information|Balancer Manager|LDAP Cache Information|/debug/pprof/|[^<]*(?:phpinfo\(\)|// Werkzeug Debugger))</title>|` +
		`Active connections: |pool: |phpinfo\(\)\n|\{\n"cmdline": |\{"activeProfiles":)`)
	escaped = regexp.MustCompile(`%[[:xdigit:]]{2}`)
)

// A PrivatePageError names a page that a program keeps for its own machine, and would show to visitors.
type PrivatePageError struct{ Path string }

func (e *PrivatePageError) Error() string {
	return "the program would show visitors " + e.Path + ", a page that it keeps for localhost"
}

// pathOf returns a target's path as the visitor spelt it, and its query.
func pathOf(target string) (spelt, query string) {
	_, rest := message.SplitTarget(strings.TrimSpace(target))
	rest, _, _ = strings.Cut(rest, "#")
	spelt, query, _ = strings.Cut(rest, "?")
	return spelt, query
}

func plainPath(spelt string) string {
	spelt = escaped.ReplaceAllStringFunc(spelt, func(escape string) string {
		letter, _ := url.PathUnescape(escape) // the pattern admits nothing else
		return letter
	})
	return strings.ToLower(strings.ReplaceAll(spelt, `\`, "/"))
}

// pagesAt returns the private pages that a target may lead to. It is generous, since servers differ in how they read a path.
// But a common word counts only as the whole path, or a server that takes one visitor at a time could serve no page that has it.
func pagesAt(target string) (pages []page) {
	spelt, _ := pathOf(target)
	spelt = plainPath(spelt)
	cleaned := path.Clean("/" + spelt)
	for _, page := range privatePages {
		name := strings.TrimSuffix(page.path, "/")
		if cleaned == name || name != "/console" && (strings.Contains(spelt, name) || strings.Contains(cleaned, name)) {
			pages = append(pages, page)
		}
	}
	return pages
}

// namesAPage is false for a path that only starts like a page's, such as /server-information.txt.
func namesAPage(spelt string, pages []page) bool {
	return slices.ContainsFunc(pages, func(page page) bool {
		return strings.Contains(path.Clean("/"+plainPath(spelt))+"/", path.Clean(page.path)+"/")
	})
}

func showsAny(text []byte, pages []page) bool {
	return slices.ContainsFunc(pages, func(page page) bool { return page.sign.Match(text) })
}

// A search looks for private pages in the start of an answer itself.
type search struct {
	pages []page
	text  []byte
}

func (s *search) finds(content []byte) bool {
	if len(content) == 0 || len(s.text) == pageStart {
		return false
	}
	s.text = append(s.text, content[:min(len(content), pageStart-len(s.text))]...)
	return showsAny(s.text, s.pages)
}
