package message

import (
	"regexp"
	"strings"
)

// Each of these has one group, which is a host.
const (
	hostName = `([a-z0-9*_.-]+|\[[0-9a-f:.]+\])`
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

// Rename returns the Edit for the answers of a site that was told the host name told, where its reader
// knows it as known. Subdomains and a final dot stay. It changes the name only where that is a host: anywhere
// else, such as in the query of another site's address, it would give a secret link away.
func Rename(told, known string) Edit {
	return editHosts(told, func(_, host, port string) string {
		if name := strings.TrimSuffix(host, "."); strings.HasSuffix("."+strings.ToLower(name), "."+told) {
			host = name[:len(name)-len(told)] + known + host[len(name):]
		}
		return host + port
	})
}

// MovePort returns the Edit for the answers of a server that listens on the port inner, and was asked for hostPort.
// Where it names that host with its own port, the port that it was asked for takes its place.
func MovePort(hostPort, inner string) Edit {
	asked := portAtEnd.ReplaceAllString(hostPort, "")
	return editHosts(asked, func(before, host, port string) string {
		unstated := port == "" && inner == "80" && plainScheme.MatchString(before)
		if strings.EqualFold(host, asked) && (port == ":"+inner || unstated) {
			port = hostPort[len(asked):]
		}
		return host + port
	})
}

var (
	portAtEnd   = regexp.MustCompile(`:\d*$`)
	portAtStart = regexp.MustCompile(`^:\d+`)
	plainScheme = regexp.MustCompile(`(?i)(?:http|ws)://$`)
)

// editHosts replaces each host, with its colon and port, in the fields that are long enough to hold the one sought.
func editHosts(sought string, edit func(before, host, port string) string) Edit {
	return func(name, value string) (string, bool) {
		if len(value) < len(sought) {
			return value, true
		}
		hosts := hostsIn[name]
		if hosts == nil {
			hosts = wholeAddress
		}
		var edited strings.Builder
		done := 0
		for _, match := range hosts.FindAllStringSubmatchIndex(value, -1) {
			if start, end := match[2], match[3]; start >= 0 {
				port := portAtStart.FindString(value[end:match[1]])
				edited.WriteString(value[done:start] + edit(value[done:start], value[start:end], port))
				done = end + len(port)
			}
		}
		return edited.String() + value[done:], true
	}
}
