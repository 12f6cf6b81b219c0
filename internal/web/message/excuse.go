package message

import (
	"net/http"
	"slices"
)

// An excuse is a page that wick gives in a site's place. It says so in this field (RFC 9209), since it must never pass for the site's file.
const excuseField, excuser = "Proxy-Status", "wick"

// Excuse is http.Error for a page that stands in a site's place.
func Excuse(w http.ResponseWriter, text string, status int) {
	w.Header().Set(excuseField, excuser)
	http.Error(w, text, status)
}

// IsExcuse reports whether an answer is from Excuse or Page. A site that says so falsely spoils only its own answer.
func IsExcuse(answer http.Header) bool { return slices.Contains(answer[excuseField], excuser) }
