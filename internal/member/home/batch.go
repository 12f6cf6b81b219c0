package home

import (
	"encoding/hex"
	"slices"
)

// A Batch is what the member allowed in a folder while the router could not tell whether its directory is an old copy.
// It is a grant of its own, so it outlasts the notice of an earlier change of mind, which ends the rest of the agreement.
type Batch struct {
	ID     string `json:"id"`
	Folder Path   `json:"folder"`
}

// Allow adds places and files to the agreement for a published folder.
func (d *Dir) Allow(folder string, always []Path, files []AllowedFile, mesh Mesh) error {
	random := randomKey()
	batch, doubt := Batch{hex.EncodeToString(random[:8]), Path(folder)}, false
	if len(always)+len(files) == 0 {
		return nil
	}
	// The batch comes first: alone it allows nothing.
	if err := d.Update(func(s *State) error {
		if doubt = slices.ContainsFunc(s.Grants(), func(g Grant) bool { return g.agreement == folder && g.inDoubt(mesh) }); doubt {
			s.Batches = append(s.Batches, batch)
		}
		return nil
	}); err != nil {
		return err
	}
	return d.Agree(folder, func(a *Agreement) {
		if a.allow(always, files); !doubt {
			return
		}
		if a.Batches == nil {
			a.Batches = map[string]*Agreement{}
		}
		a.Batches[batch.ID] = &Agreement{Folder: a.Folder, Always: always, Files: files}
	})
}

func (a *Agreement) allow(always []Path, files []AllowedFile) {
	for _, place := range always {
		if !slices.Contains(a.Always, place) {
			a.Always = append(a.Always, place)
		}
	}
	a.Add(files...)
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
			left.allow(always, without(part.Files, without(part.Files, a.Files)))
			left.Batches[batch.ID] = part
		}
	}
	return left
}

// dropBatches ends the batches that something is true of.
func (s *State) dropBatches(ended func(Batch) bool) { s.Batches = slices.DeleteFunc(s.Batches, ended) }
