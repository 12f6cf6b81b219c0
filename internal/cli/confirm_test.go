package cli

import (
	"testing"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/member/home"
)

func TestAConfirmationTellsOfErasingJustWhereRoomIsAskedFor(t *testing.T) {
	state := &home.State{Blocks: []home.Block{{Name: "site", Services: []home.Service{{Port: 80, Folder: "/essays"}, {Port: 8000, Folder: "/films"}}}}}
	bins := []control.BinReport{{Port: 80, Erasures: 1}, {Port: 8000, Cramped: true}}
	status := control.Status{Blocks: []control.Block{{Name: "site", Holders: []control.Holder{{}, {Bins: bins}}}}}
	if asksForRoom(status, state, "/essays") || !asksForRoom(status, state, "/films") {
		t.Error("it names the wrong folder")
	}
}
