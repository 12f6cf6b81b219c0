package message

import (
	"regexp"
	"strings"
)

// Each of these has one group, which is a host.
const (
	hostName = `([a-z0-9*_.-]+)`
	// After the host of an address comes nothing that could make it a user's name.
	inAddress = `(?:https?:|wss?:)?//` + hostName + `(?::\d+)?`
)

var (
	wholeAddress = regexp.MustCompile(`(?i)^` + inAddress + `(?:[/?#]|$)`)

	// hostsIn finds the hosts in the fields that are more than one address.
	hostsIn = map[string]*regexp.Regexp{
		"Set-Cookie": regexp.MustCompile(`(?i);\s*domain\s*=\s*` + hostName),
		"Refresh":    regexp.MustCompile(`(?i)^[\d.]*[;,\s]+(?:url\s*=\s*)?['"]?` + inAddress + `(?:[/?#]|['"]?$)`),
		"Link":       regexp.MustCompile(`(?i)<` + inAddress + `(?:[/?#][^>]*)?>|<[^>]*>`),

		"Content-Security-Policy":             policySources,
		"Content-Security-Policy-Report-Only": policySources,
		"Permissions-Policy":                  regexp.MustCompile(`(?i)"` + inAddress + `/?"`),
	}
	policySources = regexp.MustCompile(`(?i)(?:(?:https?|wss?)://)?` + hostName + `(?::[\d*]+)?(?:/[^\s;,]*)?(?:[;,]|$|\s)|\S+`)
)

// Rename returns the Edit for the replies of a site that was told the host name told, where its reader
// knows it as known. Subdomains stay. It changes the name only where that is a host: anywhere
// else, such as in the query of another site's address, it would give a secret link away.
func Rename(told, known string) Edit {
	return func(name, value string) (string, bool) {
		if len(value) < len(told) {
			return value, true
		}
		hosts := hostsIn[name]
		if hosts == nil {
			hosts = wholeAddress
		}
		var renamed strings.Builder
		done := 0
		for _, match := range hosts.FindAllStringSubmatchIndex(value, -1) {
			start, end := match[2], match[3]
			if start >= 0 && strings.HasSuffix("."+strings.ToLower(value[start:end]), "."+told) {
				renamed.WriteString(value[done:end-len(told)] + known)
				done = end
			}
		}
		return renamed.String() + value[done:], true
	}
}
