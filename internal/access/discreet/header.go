package discreet

import (
	"net/http"

	"lanternwick.org/wick/internal/web/message"
)

// Hide leaves in a request's fields only the names that the site may be told.
func (v Visit) Hide(header http.Header) {
	editAll(header, v.OtherField)
	for _, name := range Fields {
		told := v.Field(name, header.Get(name))
		header.Del(name)
		if told != "" {
			header.Set(name, told)
		}
	}
}

// Restore undoes Hide where the site repeats a name that it was told.
func (v Visit) Restore(answer http.Header, toldOrigin, origin string) {
	const allowed = "Access-Control-Allow-Origin"
	repeated := toldOrigin != "" && answer.Get(allowed) == toldOrigin
	editAll(answer, v.Back)
	if repeated {
		answer.Set(allowed, origin)
	}
}

// editAll applies an edit that drops no field.
func editAll(header http.Header, edit message.Edit) {
	for name, values := range header {
		for i := range values {
			values[i], _ = edit(name, values[i])
		}
	}
}
