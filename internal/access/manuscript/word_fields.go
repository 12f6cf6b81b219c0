package manuscript

import "strings"

var (
	// typedFields show what the writer has put there herself. Any other may show a property of the file or the computer.
	typedFields = setOf("HYPERLINK REF NOTEREF SEQ CITATION BIBLIOGRAPHY ADDIN")
	// silentFields show nothing if they have no result. Word draws any other from its instruction.
	silentFields = setOf("XE TC TA RD PRIVATE SET ASK ADDIN HYPERLINK")
)

// A field has an instruction, and may then have a result.
type field struct {
	instruction      string
	hasResult, shown bool
}

// isTyped reports whether a field's result is taken, and otherwise tells of it.
func (r *wordReader) isTyped(instruction string, hasResult bool) bool {
	kind, _, _ := strings.Cut(strings.ToUpper(strings.TrimSpace(instruction)), " ")
	switch {
	case !hasResult && silentFields[kind]:
	case !hasResult, !typedFields[kind]:
		r.tell(filledIn)
		return false
	case kind == "HYPERLINK":
		r.tell(targets)
	}
	return true
}

// followField reports whether an element is a field's own, or lies in one that is not shown.
func (r *wordReader) followField(e *element) bool {
	last := len(r.fields) - 1
	switch kind := e.get("fldCharType"); {
	case e.name == "fldChar" && kind == "begin":
		r.fields = append(r.fields, field{})
	case last < 0:
		return e.name == "instrText"
	case e.name == "fldChar" && kind == "separate":
		r.fields[last].hasResult = true
		r.fields[last].shown = r.isTyped(r.fields[last].instruction, true) && (last == 0 || r.fields[last-1].shown)
	case e.name == "fldChar":
		if !r.fields[last].hasResult {
			r.isTyped(r.fields[last].instruction, false)
		}
		r.fields = r.fields[:last]
	case e.name == "instrText":
		if len(r.fields[last].instruction) < 100 { // only its first word counts
			r.fields[last].instruction += e.words()
		}
	default:
		if !r.fields[last].shown && r.fields[last].hasResult && e.name == "t" {
			r.tell(filledIn) // in each paragraph that it spans
		}
		return !r.fields[last].shown
	}
	return true
}
