package homepage

import (
	"cmp"
	"context"
	"net/url"
	"os"
	"path/filepath"
	"strings"
)

// A choice is one step of choosing a folder. A browser's own dialog would not tell the page its path.
type choice struct {
	Path, Parent string
	Folders      []subfolder
	Files        []string
	Beyond       int
	Err          error
}

type subfolder struct{ Name, Path string }

// typedPath starts from the member's home folder, since no shell has read it.
func typedPath(typed string) string {
	typed = strings.Trim(typed, ` "`)
	if filepath.IsAbs(typed) {
		return typed
	}
	own, _ := os.UserHomeDir() // without one it starts in the working folder
	return filepath.Join(own, strings.TrimPrefix(typed, "~"))
}

func completePath(_ context.Context, _ Member, form url.Values) error {
	form.Set("path", typedPath(form.Get("path")))
	return nil
}

// Choice starts at the member's home folder.
func (v *view) Choice() choice {
	path, pathErr := filepath.Abs(typedPath(v.Field("at")))
	entries, err := os.ReadDir(path)
	c := choice{Path: path, Parent: filepath.Dir(path), Err: cmp.Or(pathErr, err)}
	for _, entry := range entries {
		switch {
		case strings.HasPrefix(entry.Name(), "."):
		case entry.IsDir():
			c.Folders = append(c.Folders, subfolder{entry.Name(), filepath.Join(path, entry.Name())})
		default:
			c.Files = append(c.Files, entry.Name())
		}
	}
	c.Files, c.Beyond = firstFiles(c.Files)
	return c
}

// NewInbox returns the folder that is suggested for a first inbox.
func (*view) NewInbox() string {
	own, _ := os.UserHomeDir()
	return filepath.Join(own, "wick-inbox")
}

// NeedsPhrase reports whether the member has moved their keys onto paper.
func (v *view) NeedsPhrase() bool {
	ring, err := v.member.Dir.Keyring()
	return err == nil && ring.Removed
}
