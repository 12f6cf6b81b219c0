package launch

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"

	"lanternwick.org/wick/internal/access/program"
)

const (
	wickPackage = "lanternwick.org/wick/cmd/wick"
	spareRoutes = "lanternwick.org/wick/internal/access/program.SpareRoutes"
)

var built string // the folder that holds the program

// Wick builds the wick program for a package's tests, once, and returns its path. It spares the routes if those tests do.
// It must first be called from a test, since only then does the test cache see what it reads.
var Wick = sync.OnceValues(func() (path string, err error) {
	if err := noteSources(); err != nil {
		return "", err
	}
	if built, err = os.MkdirTemp("", "wick-test"); err != nil {
		return "", err
	}
	path = filepath.Join(built, "wick.exe") // the suffix is for Windows, and harmless elsewhere
	_, err = Output(exec.Command("go", "build", "-ldflags=-X "+spareRoutes+"="+program.SpareRoutes, "-o", path, wickPackage))
	return path, err
})

// RemoveWick removes what Wick has built. TestMain calls it last.
func RemoveWick() { _ = os.RemoveAll(built) }

// noteSources shows the test cache that results depend on the program's source, which it cannot see through "go build".
func noteSources() error {
	folders, err := Output(exec.Command("go", "list", "-deps", "-f", "{{if and .Module .Module.Main}}{{.Dir}}{{end}}", wickPackage))
	for folder := range strings.Lines(folders) {
		if _, err := os.ReadDir(strings.TrimSpace(folder)); err != nil {
			return err
		}
	}
	return err
}
