package record

import (
	"fmt"
	"io"
	"strings"
)

// Edit is a version of a file that an owner put into a published folder, or its removal.
type Edit struct {
	Begin, End Time
	Router     int
	Host, File string
	Number     int // no other edit of the folder has it
	Size       int
	Gone       bool `json:",omitempty"`
	// Named says that this version names its author, and so must be held back.
	Named bool `json:",omitempty"`
}

// Content is text that no other version shares.
func (e Edit) Content() io.Reader {
	field := "title"
	if e.Named {
		field = "author"
	}
	head := fmt.Sprintf("---\n%s: Ada Number%d\n---\n", field, e.Number)
	return io.MultiReader(strings.NewReader(head), letters{Order{ID: e.Host + head, Size: e.Size}.Payload()})
}

// NumberOf returns the number of the edit whose content begins so, or 0.
func NumberOf(head []byte) (number int) {
	_, rest, _ := strings.Cut(string(head), "Ada Number")
	_, _ = fmt.Sscan(rest, &number)
	return number
}

type letters struct{ io.Reader }

func (l letters) Read(p []byte) (int, error) {
	n, err := l.Reader.Read(p)
	for i := range n {
		p[i] = "abcdefghijklmnopqrstuvwxyz     \n"[p[i]%32]
	}
	return n, err
}

// Following says that a router has begun to follow a block's first holder, or has been retired.
type Following struct {
	At      Time
	Router  int
	Host    string
	Retired bool `json:",omitempty"`
}

// Reading is one GET of a published file. Only the Glimpses tell which holder may have answered.
type Reading struct {
	Begin, End Time
	Answered   Time `json:",omitempty"`
	Reader     int
	Host, File string
	Link       Link `json:",omitempty"`
	Missing    bool `json:",omitempty"` // the site said that there is no such file
	Body
}

// Copy is one run of `wick mirror --delete`, and the files that its folder then had.
type Copy struct {
	Begin, End Time
	Reader     int
	Host       string
	Error      string `json:",omitempty"`
	Unchecked  bool   `json:",omitempty"` // it has said that it is complete, but may be out of date
	Files      map[string]Body
}

// Glimpse is what the kernel showed of a file in a follower's copy, at some moment between two times.
type Glimpse struct {
	From, Until Time
	Router      int
	Host, File  string
	// Some program has Opened it, or else it has become the version with this Number, which is 0 for none.
	Opened bool `json:",omitempty"`
	Number int  `json:",omitempty"`
}
