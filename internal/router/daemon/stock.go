package daemon

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"lanternwick.org/wick/internal/access/folder"
	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/member/home"
)

// stockFolder has a file for each published folder, with what that has had.
const stockFolder = "folder-stock"

func stockName(b *home.Block, s home.Service) string {
	return filepath.Join(stockFolder, fmt.Sprintf("%.8x", sha256.Sum256(fmt.Append(nil, b.Address.Host(), " ", s.Port, s.Host, " ", s.Folder))))
}

// pruneStocks forgets the folders that are no longer published.
func pruneStocks(dir string, state *home.State) error {
	files, _ := os.ReadDir(filepath.Join(dir, stockFolder)) // there may be none yet
	wanted := map[string]bool{}
	for i := range state.Blocks {
		for _, s := range slices.Concat(state.Blocks[i].Services, state.Blocks[i].Paused) {
			wanted[filepath.Base(stockName(&state.Blocks[i], s))] = true
		}
	}
	var unwanted []string
	for _, file := range files {
		// A file that is being written has its name after a dot.
		if name, _, _ := strings.Cut(strings.TrimPrefix(file.Name(), "."), "."); !wanted[name] {
			unwanted = append(unwanted, file.Name())
		}
	}
	if len(unwanted) == 0 {
		return nil
	}
	return disk.Remove(filepath.Join(dir, stockFolder), unwanted...)
}

// An ownFolder is one that this router's member publishes.
type ownFolder struct {
	*service
	block string
}

func (d *Daemon) ownFolders() (folders []ownFolder) {
	d.engine.Lock()
	defer d.engine.Unlock()
	for p, s := range d.services {
		if s.Folder != "" && s.files.Copy == nil {
			folders = append(folders, ownFolder{s, d.blocks[p.block].Name})
		}
	}
	return folders
}

func (d *Daemon) ownFoldersAt(path string) ([]ownFolder, error) {
	folders := slices.DeleteFunc(d.ownFolders(), func(f ownFolder) bool { return f.Folder != path })
	if len(folders) == 0 {
		return nil, errors.New("the router does not serve that folder just now")
	}
	return folders, nil
}

// mostLosses is how many places of one folder a status names.
const mostLosses = 20

// describeLoss says what is wrong with a place, and what to do. A mirror cannot write to a disk that is mounted within its folder.
func describeLoss(loss *folder.LossError, mending bool, confirm string) (cause folder.Cause, remedy string) {
	const unfinished, byHand = "has not been fetched back in full yet", "copy the files back by hand, as from a follower's copy"
	switch cause, remedy = loss.Cause, "mend that"; {
	case cause != folder.Unfilled:
	case mending && loss.Place == ".":
		return unfinished, "let a \"wick mirror\" of the whole site into the published folder run to its end, or " + confirm + " to go on with the folder as it is"
	case mending:
		return unfinished, byHand + ", and then " + confirm
	case loss.Place == ".":
		remedy = "bring them back, as \"wick mirror\" into the published folder does from a follower"
	default:
		remedy = byHand
	}
	if loss.Confirmable() {
		remedy += ", or " + confirm + " to go on without those files"
	}
	return cause, remedy
}

// folderProblems tells of the folders whose files are held not to be the member's last word.
func (d *Daemon) folderProblems(ctx context.Context) (problems []string) {
	for _, f := range d.ownFolders() {
		confirm := fmt.Sprintf("run \"wick confirm %s\"", home.Quote(f.Folder))
		losses := f.files.Losses()
		if more := len(losses) - mostLosses; more > 0 {
			losses, problems = losses[:mostLosses], append(problems, fmt.Sprintf("%q has %d more places that are out of reach", f.Folder, more))
		}
		for _, loss := range losses {
			cause, remedy := describeLoss(loss, f.files.AwaitsMending(), confirm)
			problems = append(problems, fmt.Sprintf("%q %s, so followers and mirrors of %s keep what they have of it: %s",
				filepath.Join(f.Folder, loss.Place), cause, f.block, remedy))
		}
		if f.site != nil && f.site.SetBack(ctx) {
			waiting := ""
			if f.site.BelowFloor() {
				waiting = ", and this router serves none"
			}
			problems = append(problems, fmt.Sprintf("the files of %s on port %d are older than those that it has served before, as on a disk that was put back, "+
				"so followers and mirrors keep theirs%s: bring the later ones back from such a copy and move away what that lacks, or %s to go on with the folder as it is", f.block, f.Port, waiting, confirm))
		}
	}
	slices.Sort(problems)
	return slices.Compact(problems)
}

// Confirm implements control.Confirmer.
func (d *Daemon) Confirm(_ context.Context, path string) (wasHeld bool, _ error) {
	if isCopy, wasHeld := d.confirmCopies(path); isCopy {
		return wasHeld, nil
	}
	folders, err := d.ownFoldersAt(path)
	if err != nil {
		return false, err
	}
	for _, f := range folders {
		wasLost, err := f.files.Confirm()
		if err != nil {
			return false, err
		}
		wasHeld = f.site != nil && f.site.Confirm() || wasLost || wasHeld
	}
	return wasHeld, nil
}

// EditsFrom implements control.Confirmer. The whole of a folder that is set back is older than the copies.
func (d *Daemon) EditsFrom(ctx context.Context, path string) (from int64, _ error) {
	folders, err := d.ownFoldersAt(path)
	for _, f := range folders {
		if f.site != nil && f.site.SetBack(ctx) {
			return math.MaxInt64, nil
		}
		from = max(from, f.files.EditsFrom())
	}
	return from, err
}
