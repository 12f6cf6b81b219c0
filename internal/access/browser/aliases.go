package browser

import (
	"bytes"
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"

	"lanternwick.org/wick/internal/core/claim"
)

// aliasesFile is in a profile, and has one link on each line.
const aliasesFile = "wick-aliases"

// aliasHost matches an alias, which is too long for a nickname, behind any subdomains.
var aliasHost = regexp.MustCompile(`^((?:[^.]+\.)*)(here-[a-z2-7]{24}\.wick)\.?$`)

// IsAlias reports whether a host name is one that a browser shows in the place of a link.
func IsAlias(host string) bool { return aliasHost.MatchString(strings.ToLower(host)) }

// aliasOf returns the name under which a browser shows the pages of a program. It is a hash of the link and of nothing else:
// one that differed between readers would let sites recognise them. See journal/aliases.md.
func aliasOf(link claim.Link) string {
	hash := claim.Derive(sha256.Sum256([]byte(link.Host())), "wick browser alias 1", nil)
	return "here-" + strings.ToLower(base32.StdEncoding.EncodeToString(hash[:15])) + claim.Suffix
}

// aliases has the links for which a browser has been given an alias since it started, or has a bookmark under one.
type aliases struct {
	mu    sync.Mutex
	links map[string]claim.Link
	file  string // in the live profile, if there is one
}

// linksIn reads an aliasesFile.
func linksIn(text []byte) map[string]claim.Link {
	links := map[string]claim.Link{}
	for line := range strings.Lines(string(text)) {
		if link, err := claim.ParseLink(line); err == nil {
			links[aliasOf(link)] = link
		}
	}
	return links
}

func textOf(links map[string]claim.Link) (text []byte) {
	for _, alias := range slices.Sorted(maps.Keys(links)) {
		text = fmt.Appendln(text, links[alias].Host())
	}
	return text
}

// keepIn takes up the aliases of a live profile, and notes new ones there.
func (as *aliases) keepIn(profile string) {
	as.mu.Lock()
	defer as.mu.Unlock()
	as.file = filepath.Join(profile, aliasesFile)
	text, _ := os.ReadFile(as.file) // there is none at first
	as.links = linksIn(text)
}

// add fails if a bookmark under the alias could not outlast the browser.
func (as *aliases) add(link claim.Link) error {
	as.mu.Lock()
	defer as.mu.Unlock()
	if _, known := as.links[aliasOf(link)]; known {
		return nil
	}
	if as.file != "" {
		// Only appending leaves every link in the file at every moment.
		file, err := os.OpenFile(as.file, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(file, "\n%s\n", link.Host())
		if err = errors.Join(err, file.Close()); err != nil {
			return err
		}
	}
	as.links[aliasOf(link)] = link
	return nil
}

// expand is a discreet.Expand for aliases.
func (as *aliases) expand(host string) string {
	as.mu.Lock()
	defer as.mu.Unlock()
	if parts := aliasHost.FindStringSubmatch(strings.ToLower(host)); parts != nil {
		if link, known := as.links[parts[2]]; known {
			return parts[1] + link.Host()
		}
	}
	return host
}

// bookmarks matches the files in which either browser has those.
var bookmarks = regexp.MustCompile(`^(?:Bookmarks|places\.sqlite(?:-wal)?)$`)

// dropUnmarkedAliases leaves only the links that a bookmark needs. The others would be a history.
func (s snapshot) dropUnmarkedAliases() {
	links := linksIn(s.data[aliasesFile])
	maps.DeleteFunc(links, func(alias string, _ claim.Link) bool {
		for name := range s.stamps {
			if bookmarks.MatchString(path.Base(name)) && bytes.Contains(s.data[name], []byte(alias)) {
				return false
			}
		}
		return true
	})
	s.data[aliasesFile] = textOf(links)
}
