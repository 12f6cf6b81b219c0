package folder

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"strings"
)

// sameBoundary divides several ranges of a file alike at every holder, so that one can finish another's answer.
// net/http draws a boundary at random, and writes each in one piece. No file contains its own hash.
type sameBoundary struct {
	http.ResponseWriter
	sum           [sha256.Size]byte
	drawn, chosen []byte
}

func (w *sameBoundary) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *sameBoundary) WriteHeader(status int) {
	const kind = "multipart/byteranges; boundary="
	if drawn, ok := strings.CutPrefix(w.Header().Get("Content-Type"), kind); ok && len(drawn) <= 2*len(w.sum) {
		w.drawn, w.chosen = []byte(drawn), hex.AppendEncode(nil, w.sum[:])[:len(drawn)]
		w.Header().Set("Content-Type", kind+string(w.chosen))
	}
	w.ResponseWriter.WriteHeader(status)
}

func (w *sameBoundary) Write(p []byte) (int, error) {
	if w.drawn != nil {
		p = bytes.ReplaceAll(p, w.drawn, w.chosen)
	}
	return w.ResponseWriter.Write(p)
}
