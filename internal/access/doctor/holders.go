package doctor

import (
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/naming"
)

const checking = "checking the folder for changes"

var followerSteps = map[control.Step]string{
	control.InStep: "in step", control.Behind: "catching up", control.Away: "not heard from", control.Invited: "invited, and has not joined",
	control.Checking: checking, control.NotUpgraded: "not heard from since this router was upgraded: upgrade it too",
}

// DescribeFollowing sums up in a few words how far a follower is.
func DescribeFollowing(f control.Following) string {
	switch {
	case f.InStep:
		return "in step"
	case f.Step == control.Checking:
		return checking
	case f.Problem != "":
		return "behind: " + f.Problem
	case f.Step == control.Behind && f.BytesLeft > 0:
		return fmt.Sprintf("catching up, with %.1f MB to go", float64(f.BytesLeft)/1e6)
	case f.Step == control.Behind:
		return "catching up"
	case f.Step == control.Away && f.Serving:
		return "out of touch with the first router, and serves what it has"
	}
	return "looking for the first router"
}

// HolderRows has a row of tab-separated cells for each router that follows this one, and each block that it follows.
func HolderRows(state *home.State, status control.Status) (rows []string) {
	for _, b := range state.Blocks {
		if state.Following(b.Address) != nil {
			continue
		}
		steps := map[string]control.Step{}
		if i := slices.IndexFunc(status.Blocks, func(live control.Block) bool { return live.Name == b.Name }); i >= 0 {
			for _, h := range status.Blocks[i].Holders {
				steps[h.Name] = h.Step
				if !slices.ContainsFunc(b.Holders, func(known home.Holder) bool { return known.Name == h.Name }) {
					rows = append(rows, fmt.Sprintf("%s\t%s\t%s", b.Name, h.Name, followerSteps[h.Step]))
				}
			}
		}
		for _, h := range b.Holders {
			step, known := steps[h.Name]
			if !h.Joined() {
				step = control.Invited
			} else if !known {
				step = control.Away
			}
			rows = append(rows, fmt.Sprintf("%s\t%s\t%s", b.Name, h.Name, followerSteps[step]))
			if h.Paused {
				rows[len(rows)-1] += ", paused"
			}
		}
	}
	for _, f := range state.Follows {
		text := "stopped"
		if b := state.BlockAt(f.Link.Block); b != nil && b.Standing == home.Superseded {
			text = "retired, or shut off by a newer claim"
		} else if i := slices.IndexFunc(status.Follows, func(live control.Following) bool { return live.Name == f.Name }); i >= 0 {
			text = DescribeFollowing(status.Follows[i])
		}
		rows = append(rows, fmt.Sprintf("%s\t(this router)\t%s", f.Name, text))
	}
	return rows
}

// binWarnings tells a first holder's member what waits in the followers' bins.
func binWarnings(b control.Block) (findings []Finding) {
	name := naming.Quote(b.Name)
	for _, h := range b.Holders {
		for _, bin := range h.Bins {
			if bin.Cramped {
				findings = append(findings, Finding{
					Blocks, false, fmt.Sprintf("%s has no room for new files of %s on port %d, since it keeps earlier versions.", h.Name, b.Name, bin.Port),
					fmt.Sprintf("Have its member make room. Or, if you can do without what \"wick history %[1]s\" lists, run \"wick history erase %[1]s / --for-room\", and the oldest give way. Sealed ones go only without that flag.", name),
				})
			}
			if bin.Erasures > 0 {
				findings = append(findings, erasureWarning(h.Name, b.Name, bin.ErasesAt))
			}
		}
	}
	return findings
}

func erasureWarning(holder, block string, at time.Time) Finding {
	return Finding{
		Blocks, false, fmt.Sprintf("At %s, %s begins to erase earlier versions of %s, as the first router has ordered.", at.Local().Format(time.RFC3339), holder, block),
		fmt.Sprintf("\"wick history %[1]s\" shows which, and \"wick history erase %[1]s / --cancel\" keeps them.", naming.Quote(block)),
	}
}

func holderWarnings(status control.Status) (findings []Finding) {
	for _, b := range status.Blocks {
		findings = append(findings, binWarnings(b)...)
		for _, h := range b.Holders {
			if h.Unwarned && h.Obstacle != "" {
				findings = append(findings, Finding{
					Blocks, true, fmt.Sprintf("%s may still honour a link to %s that you have revoked. %s.", h.Name, b.Name, h.Obstacle.Explain(h.Name)),
					fmt.Sprintf("Keep this router running. That ends once %s is back, or the mesh has confirmed the news.", h.Name),
				})
			}
			if h.HoldsBack {
				findings = append(findings, Finding{
					Blocks, true, fmt.Sprintf("Readers cannot get your latest changes to %s. %s, and %s may be serving the earlier files.", b.Name, h.Obstacle.Explain(h.Name), h.Name),
					fmt.Sprintf("The changes appear once that is over, or %s is back. To show them now, whatever %[1]s shows, run \"wick confirm %s\".", h.Name, naming.Quote(b.Name)),
				})
			}
		}
	}
	for _, f := range status.Follows {
		if f.Problem != "" && f.Pending == 0 {
			remedy := fmt.Sprintf("The router keeps trying. Check that it can write to %s, and that the disk has room. "+
				"The packaged service needs a BindPaths line for that folder.", f.Folder)
			if f.Dark {
				remedy = "It is served again once the rest of the mesh is back. Only the first router's member can change that."
			} else if f.OutOfDate {
				remedy = fmt.Sprintf("It catches up once a router with the later files is back. If none will be, run \"wick confirm %s\" to serve the copy as it is.", naming.Quote(f.Name))
			}
			findings = append(findings, Finding{Blocks, false, fmt.Sprintf("The copy of %s is not in step: %s.", f.Name, f.Problem), remedy})
		}
		if !f.ErasesAt.IsZero() {
			findings = append(findings, erasureWarning("this router", f.Name, f.ErasesAt))
		}
		if len(f.SetAside) > 0 {
			var paths []string
			for _, path := range f.SetAside {
				paths = append(paths, fmt.Sprintf("%q", filepath.Join(f.Folder, path)))
			}
			findings = append(findings, Finding{
				Blocks, false, fmt.Sprintf("Files were changed in the copy of %s. The site's own are served, and the changed ones are kept as %s.", f.Name, list(paths)),
				"Make changes on the first router. Move or delete these once you have what you want of them.",
			})
		}
	}
	return findings
}
