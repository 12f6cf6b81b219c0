package history

import (
	"cmp"
	"context"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/access/mirror"
)

// fetchedAtOnce is how many sealed versions are on their way from one keeper.
const fetchedAtOnce = 8

// Restore writes a past into a folder, from the keepers that have recalled it. It is otherwise like mirror.Copy.Mend,
// and names as dropped the files that the folder has beside that past. The Key is the one that Recall had.
func Restore(ctx context.Context, c *mirror.Copy, recollections []Recollection, past Past, key *Key) (mirror.Result, error) {
	var sources []mirror.Source
	for _, r := range recollections {
		if !slices.ContainsFunc(sources, func(s mirror.Source) bool { return s.Name == r.Name }) {
			sources = append(sources, r.Source)
		}
	}
	if slices.ContainsFunc(recollections, func(r Recollection) bool { return len(r.opened) > 0 }) {
		opened := filepath.Join(c.Folder, mirror.UnsealedFolder)
		if err := cmp.Or(os.RemoveAll(opened), os.MkdirAll(opened, 0o777)); err != nil { // a restore that was killed has left it
			return mirror.Result{}, err
		}
		defer os.RemoveAll(opened) //nolint:errcheck // or else the next one does
		for _, r := range recollections {
			r.unseal(ctx, past.Files, key, opened)
		}
		local := SourceFor(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			servePart(w, r, func(sum filelist.Sum) (*os.File, error) { return os.Open(filepath.Join(opened, sum.String())) })
		}))
		local.Name = opened
		sources = slices.Insert(sources, 0, local)
	}
	result, err := c.Mend(ctx, sources, mirror.Mending{Files: past.Files, Singly: true})
	result.Dropped = past.strangersIn(c.Folder)
	return result, err
}

// unseal writes the sealed ones of some contents into a folder, each under its hash. The mending names any that fails.
func (r *Recollection) unseal(ctx context.Context, files []filelist.Entry, key *Key, folder string) {
	c, asked := clientOf(r.Source), map[filelist.Sum]bool{}
	defer c.CloseIdleConnections()
	var work errgroup.Group
	work.SetLimit(fetchedAtOnce)
	for _, e := range files {
		to := filepath.Join(folder, e.Sum.String())
		if _, absent := os.Stat(to); absent == nil || r.opened[e.Sum] == "" || asked[e.Sum] {
			continue
		}
		asked[e.Sum] = true
		work.Go(func() error {
			if c.ask(ctx, sealedPath+r.opened[e.Sum], nil, func(sealed io.Reader) error { return key.writeContent(to, sealed, e.Size) }) != nil {
				_ = os.Remove(to) // it may not have been made
			}
			return nil
		})
	}
	_ = work.Wait() // none fails
}

func (k *Key) writeContent(to string, sealed io.Reader, size int64) error {
	plain, err := k.openContent(sealed)
	if err != nil {
		return err
	}
	file, err := os.Create(to)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, io.LimitReader(plain, size+1))
	return cmp.Or(err, file.Close())
}

// strangersIn returns the files that a folder would publish, and that the past does not have.
func (past *Past) strangersIn(folder string) (names []string) {
	had := map[string]bool{}
	for _, e := range past.Files {
		had[e.Name] = true
	}
	_ = filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error { // what cannot be read is not published
		name, _ := filepath.Rel(folder, path)
		name = filepath.ToSlash(name)
		switch {
		case err != nil || name == ".":
		case entry.Name()[0] == '.' && entry.IsDir():
			return fs.SkipDir
		case entry.Name()[0] != '.' && !entry.IsDir() && !had[name] && !had[name+"/"] && !slices.Contains(past.Missing, name):
			names = append(names, name)
		}
		return nil
	})
	return names
}
