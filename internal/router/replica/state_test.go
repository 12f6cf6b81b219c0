package replica

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// The rules for imports cannot see these.
func TestThePackageHasNoClockOrGoroutine(t *testing.T) {
	impure := regexp.MustCompile(`(?m)\btime\.(Now|Since|Until|After|Sleep|New|Tick)|^\s*go `)
	for _, name := range must(filepath.Glob("*.go")) {
		if found := impure.Find(must(os.ReadFile(name))); found != nil && !strings.HasSuffix(name, "_test.go") {
			t.Errorf("%s has %q", name, found)
		}
	}
}
