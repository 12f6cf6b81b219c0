package homepage

import (
	"context"
	"net/http"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/doctor"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
)

func TestTheButtonTakesOffASiteAndNotAFolderThatAnotherMayShare(t *testing.T) {
	s, b := newScene(t), home.Block{Name: "circle", Address: claim.Address{7}, Services: []home.Service{{Folder: "/essays"}}}
	s.member.Examine = func(context.Context) (r doctor.Report) {
		r.State, r.Blocks = &home.State{Blocks: []home.Block{b}}, []control.Block{{Name: b.Name}}
		return r
	}
	if page := s.ask(http.MethodGet, "/SECRET/sites", "").Body.String(); !strings.Contains(page, `"unpublish?path=`+b.Host()+`&`) {
		t.Error(page)
	}
}
