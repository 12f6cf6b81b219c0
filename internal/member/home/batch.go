package home

import (
	"encoding/hex"
	"slices"

	"lanternwick.org/wick/internal/member/naming"
)

// A Batch is what the member allowed in a folder while the router could not tell whether its directory is an old copy.
// It is a grant of its own, so it outlasts the notice of an earlier change of mind, which ends the rest of the agreement.
type Batch struct {
	ID     string `json:"id"`
	Folder Path   `json:"folder"`
}

// Allow adds places and files to the agreement for a published folder.
func (d *Dir) Allow(folder string, always []Path, files []AllowedFile, mesh Mesh) error {
	return d.allow(&Agreement{Folder: Path(folder), Always: always, Files: files}, mesh)
}

// AllowNames adds pen names to it.
func (d *Dir) AllowNames(folder string, names []string, mesh Mesh) error {
	return d.allow(&Agreement{Folder: Path(folder), Names: names}, mesh)
}

func (d *Dir) allow(more *Agreement, mesh Mesh) error {
	folder, random := string(more.Folder), RandomKey()
	batch, doubt := Batch{hex.EncodeToString(random[:8]), Path(folder)}, false
	if more.size() == 0 {
		return nil
	}
	// The batch comes first: alone it allows nothing.
	if err := d.Update(func(s *State) error {
		doubt = slices.ContainsFunc(s.Grants(), func(g Grant) bool { return g.agreement == folder && g.inDoubt(mesh) })
		if doubt {
			s.Batches = append(s.Batches, batch)
		}
		return nil
	}); err != nil {
		return err
	}
	return d.Agree(folder, func(a *Agreement) {
		a.allow(more)
		if !doubt {
			return
		}
		if a.Batches == nil {
			a.Batches = map[string]*Agreement{}
		}
		a.Batches[batch.ID] = more
	})
}

func (a *Agreement) allow(more *Agreement) {
	for _, name := range more.Names {
		if !naming.Among(a.Names, name) {
			a.Names = append(a.Names, name)
		}
	}
	for _, place := range more.Always {
		if !slices.Contains(a.Always, place) {
			a.Always = append(a.Always, place)
		}
	}
	a.Add(more.Files...)
}

// without returns the files that are not among others.
func without(files, others []AllowedFile) []AllowedFile {
	sums := map[Key]bool{}
	for _, f := range others {
		sums[f.Sum] = true
	}
	return slices.DeleteFunc(slices.Clone(files), func(f AllowedFile) bool { return sums[f.Sum] })
}

// Left returns what stays of an agreement that State.Heed has ended.
func (s *State) Left(a *Agreement) *Agreement {
	left := &Agreement{Folder: a.Folder, Batches: map[string]*Agreement{}}
	for _, batch := range s.Batches {
		if part := a.Batches[batch.ID]; part != nil {
			always := slices.DeleteFunc(slices.Clone(part.Always), func(p Path) bool { return !slices.Contains(a.Always, p) })
			names := slices.DeleteFunc(slices.Clone(part.Names), func(name string) bool { return !naming.Among(a.Names, name) })
			left.allow(&Agreement{Always: always, Files: without(part.Files, without(part.Files, a.Files)), Names: names})
			left.Batches[batch.ID] = part
		}
	}
	return left
}

// dropBatches ends the batches that something is true of.
func (s *State) dropBatches(ended func(Batch) bool) { s.Batches = slices.DeleteFunc(s.Batches, ended) }
