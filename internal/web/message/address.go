package message

import (
	"net/url"
	"regexp"
)

var percent = regexp.MustCompile(`%(?:[[:xdigit:]]{2})?`)

// EscapeStrays escapes each percent sign that begins no escape. Browsers send those as they are, and net/url refuses them.
func EscapeStrays(address string) string {
	return percent.ReplaceAllStringFunc(address, func(escape string) string {
		if escape == "%" {
			return "%25"
		}
		return escape
	})
}

// ParseAddress is url.Parse for an address as browsers write it. The result is only for reading: an address is passed on as it came.
func ParseAddress(address string) (*url.URL, error) { return url.Parse(EscapeStrays(address)) }
