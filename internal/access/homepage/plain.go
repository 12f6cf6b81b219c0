package homepage

import (
	"regexp"
	"slices"
	"strings"
	"sync"
)

// The commands and the doctor speak to a terminal. The page shows what they say, so that no warning is lost,
// but in a member's words, and without the advice to type something. See journal/no-terminal.md.

// rewordings are pairs of a pattern and what takes its place.
var rewordings = []string{
	`("wick [^"]* )"[^"]*"`, "${1}X", `("wick [^"]* )"[^"]*"`, "${1}X", // on Windows, up to two arguments of a command have quotes of their own
	`Port \d+ of (.+?) leads nowhere`, "This router cannot serve $1",
	`Read them to your friend, who must see the same.\n`, "", `(Your check words are: .*)`, "$1\nRead them to your friend, who must see the same.",
	`(?s)What you add is only on this disk[^\n]*no friend is up[^\n]*\n(.*You have joined)`, "$1", // which was so only until then
	`(?m)^(?:Sending|Waiting) .*\.\.\.\n`, "",
	`Port \d+ of `, "", ` on port \d+`, "", `, on that port`, "", ` \(here, port \d+\)`, "", `(?m)^  port `, "  ",
	`, and their port is now closed`, "",
	`A newer claim has replaced this router's on (.+?), which it no longer serves`, "Another router has taken over $1, which this one no longer serves",
	`the claim on (.+?) is written but not yet saved`, "no friend's router has heard of $1 yet",
	`No friend has yet saved the claim on`, "No friend's router has yet heard of",
	`\b(a|no|the|newer|new|its|(?:a|the|its|your) first) claim\b`, "$1 registration", `you claim with`, "you make with",
	`the newest claim on`, "the newest registration of", `to learn the mesh's claims`, "to learn the mesh", `have claimed a site`, "have made a site",
	`Ports, readers' links`, "Folders, readers' links", `(?:Its port for friends|Its proxy port) cannot be opened`, "The router cannot open its connection",
	`commands cannot reach it`, "this page cannot reach it", `another command has`, "something else has", `Run the same command again`, "Try again",
	`is unlisted: its link is secret`, "has a secret link",
	`Give a member's invitation to "wick join".*`, "Accept an invitation, or make one, under Friends.",
	`Make friends with members whose routers also stay on: .*`, "Make friends with members whose routers also stay on.",
	`Compare the check words that "wick friend list" shows.*`, "Compare your check words, under Friends.",
	`Afterwards compare your check words, which "wick friend list" shows`, "Afterwards compare your check words on this page",
	`prints it with: wick invite NAME`, "makes it under Friends", `prints it with: wick second-router invite NAME`, "makes it under Your sites",
	`ask for the output of: wick .*`, "ask for a new one", `first run: wick friend remove .*`, "first remove that friend",
	`who gives it to "wick join"`, "who opens wick and pastes it there",
	`who pastes it into "wick browse -"`, "who pastes it into wick's search box",
	`Members paste it into "wick browse -"`, "Readers paste it into wick's search box",
	`Whoever first runs "wick second-router join INVITATION FOLDER" with it has\s`, "Whoever first pastes it under Your sites has ",
	`Clean them, or run "wick allow .*`, "Your sites has a button for each.",
	`Start it with "wick run".*`, "Close this browser, and open wick again.",
	`cannot read what "wick send" brings`, "cannot read what wick's own Send button brings",
	`, for instance with mat2`, "", ` You need not repeat the command\.?`, "", `run (?:the|the same|this) command again`, "try again",
	` The packaged service [^.]*\.`, "", `, (?:or|and|which) (?:run )?"wick [^"]*"[^.\n]*`, "",
}

var (
	reword = sync.OnceValue(func() (patterns []*regexp.Regexp) {
		for pair := range slices.Chunk(rewordings, 2) {
			patterns = append(patterns, regexp.MustCompile(pair[0]))
		}
		return patterns
	})
	// technical matches a command, a flag, a setting or a port.
	technical = sync.OnceValue(func() *regexp.Regexp {
		return regexp.MustCompile(`"(?:sudo )?(?:wick|chmod) [^"]*"|(?:^| )--[a-z]|\b(?:[Tt]he|[Tt]heir|that|a|from|UDP|TCP) ports?\b|\b(?:this|that|the) command\b|\b(?:first_hop_friends|monthly_gb|limit_mbit)\b`)
	})
	// A piece is a sentence or a clause, with what ends it.
	piece = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`(?s)(?:"[^"\n]*"|.)*?(?:[.:;] +|\n|\z)`) })
)

// plain keeps of each sentence the clauses before the first that is technical. The member's own names in it stay as they are.
func plain(text string, names ...string) string {
	hide, show := shields(text, names)
	return show.Replace(withoutTechnical(hide.Replace(text)))
}

func withoutTechnical(text string) string {
	for i, pattern := range reword() {
		text = pattern.ReplaceAllString(text, rewordings[2*i+1])
	}
	var kept, sentence string
	cut := false
	for _, clause := range piece().FindAllString(text, -1) {
		if !cut && technical().MatchString(clause) {
			if cut = true; sentence != "" {
				sentence = strings.TrimRight(sentence, ":;, ") + ". "
			}
		} else if !cut {
			sentence += clause
		}
		if end := strings.TrimRight(clause, " "); !strings.HasSuffix(end, ":") && !strings.HasSuffix(end, ";") {
			if cut && strings.HasSuffix(end, "\n") && kept+sentence != "" && (sentence != "" || !strings.HasSuffix(kept, "\n")) {
				sentence += "\n"
			}
			kept, sentence, cut = kept+sentence, "", false
		}
	}
	return strings.TrimSpace(kept + sentence)
}

// sentence is plain for a message that must not come out empty, and that may start as an error does.
func sentence(text string, names ...string) string {
	if text = plain(text, names...); text == "" {
		return "This page has no button for that. The manual tells what to do, or ask a friend who knows wick."
	}
	return text
}
