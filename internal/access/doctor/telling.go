package doctor

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/member/naming"
)

// tellingWarnings names the files with an author or a place that the member has not agreed to, once for each folder.
func tellingWarnings(blocks []control.Block) (findings []Finding) {
	var told []string
	for _, b := range blocks {
		for _, s := range b.Services {
			if slices.Contains(told, s.Source) {
				continue
			}
			told = append(told, s.Source)
			remedy := fmt.Sprintf("Clean them, or run \"wick allow %s\" to publish them as they are.", naming.Quote(s.Source))
			if s.HeldBack.Count > 0 {
				problem := fmt.Sprintf("Readers of %s do not get these files, which name an author or a place: %s.", b.Name, fileNames(s.HeldBack))
				findings = append(findings, Finding{Blocks, false, problem, remedy})
			}
			if s.Inherited.Count > 0 {
				problem := fmt.Sprintf("Readers of %s still get these files, as before the upgrade, although they name an author or a place: %s.", b.Name, fileNames(s.Inherited))
				findings = append(findings, Finding{Blocks, false, problem, remedy + " With --undo it holds them back."})
			}
		}
	}
	return findings
}

func fileNames(files control.TellingFiles) string {
	const most = 20
	var names []string
	for _, name := range files.Names[:min(most, len(files.Names))] {
		names = append(names, strconv.QuoteToGraphic(name))
	}
	if more := files.Count - len(names); more > 0 {
		names = append(names, fmt.Sprintf("and %d more, which \"wick allow --list\" shows", more))
	}
	return strings.Join(names, ", ")
}
