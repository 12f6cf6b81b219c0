package hiding

import (
	"net/http"
	"regexp"
	"slices"

	"lanternwick.org/wick/internal/web/message"
)

var (
	// personal matches the fields that make a request or its answer one reader's own.
	personal = regexp.MustCompile(`(?i)cookie|authoriz|authentic`)
	unshared = regexp.MustCompile(`(?i)private|no-store`)
)

func isPersonal(f message.Field) bool { return personal.MatchString(f.Name) }

// SharedPath returns what a request asks for, if its answer may be one that other readers get too, or else "".
func SharedPath(request *message.Head) string {
	if request.Method != http.MethodGet || request.Length != 0 || slices.ContainsFunc(request.Fields, isPersonal) {
		return ""
	}
	_, path := message.SplitTarget(request.Target)
	return path
}

// ShelfName returns the name under which the body of an answer to a SharedPath may be kept on shelves, or else "".
func ShelfName(path string, answer *message.Head) string {
	if path == "" || answer.Length <= 0 || answer.Status != http.StatusOK && answer.Status != http.StatusPartialContent ||
		slices.ContainsFunc(answer.Fields, isPersonal) || slices.ContainsFunc(answer.Tokens("Cache-Control"), unshared.MatchString) {
		return ""
	}
	return path + " " + answer.Get("Content-Range")
}

// IsShared reports whether the fields of an answer leave its body to be kept for all readers.
func IsShared(fields http.Header) bool {
	for name := range fields {
		if personal.MatchString(name) {
			return false
		}
	}
	return !slices.ContainsFunc(fields.Values("Cache-Control"), unshared.MatchString)
}
