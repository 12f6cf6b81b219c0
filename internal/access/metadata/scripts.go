package metadata

import "bytes"

// Generators copy a page's fields into its script, as an object or as JSON within a text.

var (
	// scriptAuthor follows the key "author", and has a name for its value.
	scriptAuthor = lazily(`\As?(?:_?[nN]ame)?\\*["']?\s*:\s*(\[\s*)?(?:\{\s*\\*["']?name\\*["']?\s*:\s*)?\\*["']([\p{Lu}\p{Lo}][^"\\\n]*?)\\*["']\s*[,}\]]`)
	// packageStart is in the description of a library, which a bundle may have, and whose author is a stranger.
	packageStart = lazily(`\bname"?:\s*"[@a-z][^"]*",\s*"?version"?:\s*"\d|\brepository"?:\s*\{`)
	// matterStart follows the word "matter", and leads to the object that has a page's fields.
	matterStart = lazily(`\A\\*["']?\s*[:=]\s*\{`)
)

// scriptFields finds the authors that a script has as data.
func (s *search) scriptFields(script []byte) {
	for rest := range after(script, "author") {
		before := script[:len(script)-len(rest)-len("author")]
		if s.left -= MaxName; s.spent() {
			return
		} else if len(before) == 0 || !bytes.ContainsAny(before[len(before)-1:], "\"'{, \t\n") {
			continue
		}
		if found := scriptAuthor().FindSubmatch(rest[:min(len(rest), 2*MaxName)]); found != nil && !packageStart().Match(before[max(0, len(before)-valueReach):]) {
			s.author(string(found[2]))
			s.Unnamed = s.Unnamed || len(found[1]) > 0 && !bytes.HasSuffix(found[0], []byte("]")) // the list goes on
		}
	}
}

// frontMatterIn reads all fields of the objects that are called front matter, even in a library, with which a page may be bundled.
func (s *search) frontMatterIn(script []byte) {
	for _, word := range []string{"frontmatter", "frontMatter"} {
		for rest := range after(script, word) {
			start := matterStart().Find(rest[:min(len(rest), MaxName)])
			if s.left -= valueReach; s.spent() {
				return
			} else if start != nil {
				s.fields(bytes.ReplaceAll(objectAt(rest[len(start)-1:]), []byte(`\"`), []byte(`"`)))
			}
		}
	}
}

// objectAt returns the object in braces with which a text begins.
func objectAt(text []byte) []byte {
	const longest = 8 * valueReach
	depth := 0
	for at, c := range text[:min(len(text), longest)] {
		switch c {
		case '{':
			depth++
		case '}':
			if depth--; depth == 0 {
				return text[:at+1]
			}
		}
	}
	return text[:min(len(text), longest)]
}
