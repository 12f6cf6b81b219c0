package home

import (
	"encoding/binary"
	"fmt"
	"slices"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/naming"
	"lanternwick.org/wick/internal/member/sealed"
)

// mostErasures bounds the room that undelivered erasures take at friends. There are as many further parts at most.
const mostErasures = 16

// An Erasure is an order that some second router had yet to get when it was given. Friends keep it, since an old disk would lack it.
type Erasure struct {
	Block Link   `json:"block"`
	Token string `json:"token"`
	// Part counts the briefs of one order.
	Part uint8 `json:"part,omitempty"`
	// Claim is the version of the block's then. Under any other it is not brought back, since a thief may have given it.
	Claim uint64 `json:"claim"`
	// Order is in the brief form of package history, which names no path.
	Order string `json:"order"`
}

// KeepErasure adds one, in place of the oldest of its kind if there are too many.
func (s *State) KeepErasure(network claim.Network, e Erasure) {
	isAlike := func(other Erasure) bool { return (other.Part == 0) == (e.Part == 0) }
	if others := slices.DeleteFunc(slices.Clone(s.Erasures), isAlike); len(s.Erasures)-len(others) >= mostErasures {
		oldest := slices.IndexFunc(s.Erasures, isAlike)
		s.see(s.Erasures[oldest].item(network, claim.Address{})) // or it would return as another disk's
		s.Erasures = slices.Delete(s.Erasures, oldest, oldest+1)
	}
	s.Erasures = append(s.Erasures, e)
}

// CancelErasure gives the notice of a token.
func (s *State) CancelErasure(token string) {
	s.Erasures = slices.DeleteFunc(s.Erasures, func(e Erasure) bool { return e.Token == token })
	if w := (Withdrawal{Notice: CancelledErasure(token)}); !slices.Contains(s.Withdrawn, w) {
		s.Withdrawn = append(s.Withdrawn, w)
	}
}

func (e Erasure) item(network claim.Network, within claim.Address) sealed.Item {
	data := string(binary.BigEndian.AppendUint64(nil, e.Claim)) + e.Order
	item := sealed.Item{Kind: sealed.Erasure, Block: e.Block.Block, Ending: CancelledErasure(e.Token).Address(network), Within: within, Name: e.Token, Data: data}
	if e.Part > 0 { // each item has an ending of its own, and this one ends with the first part
		item.Within, item.Name = item.Ending, fmt.Sprint(e.Token, " ", e.Part)
		item.Ending = CancelledErasure(item.Name).Address(network)
	}
	return item
}

func (r *recollection) takeErasure(b *Block, item sealed.Item) {
	var version [8]byte
	order := item.Data[copy(version[:], item.Data):]
	e := Erasure{Block: Link{claim.Link{Block: b.Address}}, Claim: binary.BigEndian.Uint64(version[:]), Order: order}
	_, _ = fmt.Sscan(item.Name, &e.Token, &e.Part) // the first part has no number
	text := "An erasure in %[1]s had yet to reach a second router, and is from another claim. If it was yours, run \"wick history erase %[2]s PATH\" again."
	if e.Claim == b.Claim.Version() {
		r.KeepErasure(r.mesh.Network, e)
		text = "An erasure in %[1]s had yet to reach a second router. This router repeats it, but may miss versions: run \"wick history erase %[2]s PATH\" again, or stop it with --cancel."
	}
	r.remark(Remark{Text: fmt.Sprintf(text, b.Name, naming.Quote(b.Name))})
}
