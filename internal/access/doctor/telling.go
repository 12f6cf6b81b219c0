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
			if s.OwnLink.Count > 0 {
				findings = append(findings, ownLinkWarning(b.Name, s.OwnLink))
			}
			if slices.Contains(told, s.Source) {
				continue
			}
			told = append(told, s.Source)
			remedy := fmt.Sprintf("Clean them, or run \"wick allow %s\" to publish them as they are.", naming.Quote(s.Source))
			if authors := s.HeldBack.Authors; len(authors) > 0 {
				remedy += fmt.Sprintf(" They name %s. To let a pen name through for good, add --name PEN-NAME.", quoted(authors))
			}
			if s.HeldBack.Count > 0 {
				problem := fmt.Sprintf("Readers of %s do not get these files, which name an author or a place: %s.", b.Name, fileNames(s.HeldBack))
				findings = append(findings, Finding{Blocks, false, problem, remedy})
			}
		}
	}
	return findings
}

func ownLinkWarning(site string, files control.TellingFiles) Finding {
	names := quoted(files.Names)
	if more := files.Count - mostQuoted; more > 0 {
		names += fmt.Sprintf(", and %d more", more)
	}
	return Finding{
		Blocks, false,
		fmt.Sprintf("Readers of %s do not get these files, which have its secret link, since a revoked reader could keep that: %s.", site, names),
		`Let addresses within the site begin with "/". In a site generator, make "/" the base address.`,
	}
}

const mostQuoted = 20

func quoted(texts []string) string {
	var some []string
	for _, text := range texts[:min(mostQuoted, len(texts))] {
		some = append(some, strconv.QuoteToGraphic(text))
	}
	return strings.Join(some, ", ")
}

func fileNames(files control.TellingFiles) string {
	if more := files.Count - min(mostQuoted, len(files.Names)); more > 0 {
		return fmt.Sprintf("%s, and %d more, which \"wick allow --list\" shows", quoted(files.Names), more)
	}
	return quoted(files.Names)
}
