package metadata

import (
	"net/url"
	"slices"
	"strings"
)

// An editor that inserts a picture, a link or a template often writes down where that lay on the disk.
// Nobody sees such an address, and the home folder in it has the name of the writer's account.

// addressStart stands before an address in HTML, XML, CSS and Markdown.
const addressStart = `(?:=\s*["']?|url\(["']?|\]\(<?|\]:[ \t]*<?)`

var (
	onDisk  = lazily(`(?i)` + addressStart + `(?:file:[/\\]*(?:localhost/)?(?:[a-z]:[/\\]+)?|[a-z]:[/\\]+)\z`)
	fromTop = lazily(addressStart + `/\z`)
	// inHome has the account, and then any folder that a home has and a site's /home or /Users does not.
	inHome = lazily(`\A[/\\]+([^/\\"<>\n]{1,100})[/\\]+(Desktop|Documents|Downloads|Pictures|Library|Dropbox|\.\w)?`)

	commonHomes = []string{"public", "shared", "default", "all users"}
)

func (s *search) accounts(text []byte, markdown bool) {
	found := accountsIn(text)
	if markdown && found != nil { // what it shows as code is not hidden
		found = accountsIn(fencedCode().ReplaceAll(text, nil))
	}
	if found != nil {
		s.perhaps(found...)
	}
}

func accountsIn(text []byte) (names []string) {
	const startReach = 32
	for _, homes := range []string{"Users", "users", "home"} {
		for rest := range after(text, homes) {
			end := len(text) - len(rest) - len(homes)
			if !has(rest, 0, "/", `\`) || len(names) > maxNames {
				continue
			}
			before, home := text[max(0, end-startReach):end], inHome().FindSubmatch(rest)
			if home == nil || !onDisk().Match(before) && (home[2] == nil || !fromTop().Match(before)) {
				continue
			}
			name, err := url.PathUnescape(string(home[1]))
			if err != nil {
				name = string(home[1])
			}
			if !slices.Contains(names, name) && !slices.Contains(commonHomes, strings.ToLower(name)) {
				names = append(names, name)
			}
		}
	}
	return names
}
