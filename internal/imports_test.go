package internal_test

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// A rule forbids the packages that match from to import any that match to.
var rules = []struct {
	from, to string
	indirect bool // also by way of other packages
	reason   string
}{
	{`^internal/core/`, `^(os|net|sync|syscall|crypto/rand)$`, false,
		"the core has no sockets, disk, locks or randomness of its own, so the simulator runs the code that members do"},
	{`^internal/router/replica$`, `^(os|net|sync(/atomic)?|context|(crypto|math)/rand(/v2)?|internal/access/.*)$`, false,
		"holders decide without sockets, disk, locks or randomness, so that a model can search their decisions"},
	{`^internal/core/`, `^(internal/(router|member|access|harness)|lab|cmd)\b`, true,
		"the core stands alone"},
	{`^internal/core/(route|directory|flow|census|leg|doorset|door|toll)$`, `^internal/core/(owner|reader|session)$`, true,
		"nothing that a router does for others may depend on what it owns or reads"},
	{`^internal/core/route$`, `^internal/core/directory$`, true,
		"repair needs no directory, and routing work must not grow with blocks"},
	{`^internal/core/owner$`, `^internal/core/(directory|door)$`, false,
		"an owner only reads the directory; its records enter at a stranger's door"},
	{`^internal/member/`, `^internal/(router|access)/`, true,
		"what a member keeps can be read and changed with no router running"},
	{`^internal/(web/|router/engine$|stream\b)`, `^internal/access/`, true,
		"the ways in stand on the streams and the web layer, and never the reverse"},
	{`^(cmd/wick|mesh)$`, `^lab\b`, true,
		"members install nothing that records or misbehaves"},
	{`^audit\b`, `^(internal|lab)/`, true,
		"the audit shares no code with what it checks"},
}

// Pools of buffers hold no state that a protocol can see.
var allowed = map[[2]string]bool{{"internal/core/bytequeue", "sync"}: true, {"internal/core/tunnel", "sync"}: true}

func TestImportRules(t *testing.T) {
	out, err := exec.Command("go", "list", "-f", `{{.ImportPath}}|{{join .Imports " "}}|{{join .Deps " "}}|{{.Dir}}`, "../...").Output()
	if err != nil {
		t.Fatal(err)
	}
	// Go has internal packages of its own, which must not pass for ours once the module's name is gone.
	listing := strings.NewReplacer("|internal/", "|go/internal/", " internal/", " go/internal/", "lanternwick.org/wick/", "").Replace(string(out))
	for line := range strings.Lines(string(out)) {
		// The test cache cannot see what "go list" has read.
		if _, err := os.ReadDir(strings.TrimSpace(strings.SplitN(line, "|", 4)[3])); err != nil {
			t.Fatal(err)
		}
	}
	for _, rule := range rules {
		from, to, applied := regexp.MustCompile(rule.from), regexp.MustCompile(rule.to), false
		for line := range strings.Lines(listing) {
			fields := strings.Split(line, "|")
			if !from.MatchString(fields[0]) {
				continue
			}
			imports := fields[1]
			if applied = true; rule.indirect {
				imports = fields[2]
			}
			for _, name := range strings.Fields(imports) {
				if to.MatchString(name) && !allowed[[2]string{fields[0], name}] {
					t.Errorf("%s imports %s, but %s", fields[0], name, rule.reason)
				}
			}
		}
		if !applied {
			t.Errorf("no package matches %s", rule.from)
		}
	}
}
