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

// AsksShared reports whether the answer to a request may be one that other readers get too.
func AsksShared(request *message.Head) bool {
	return request.Method == http.MethodGet && request.Length == 0 && !slices.ContainsFunc(request.Fields, isPersonal)
}

// AnswersShared reports whether the answer to such a request has a whole body that is nobody's own.
func AnswersShared(answer *message.Head) bool {
	return answer.Length > 0 && answer.Status == http.StatusOK && !slices.ContainsFunc(answer.Fields, isPersonal) &&
		!slices.ContainsFunc(answer.Tokens("Cache-Control"), unshared.MatchString)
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
