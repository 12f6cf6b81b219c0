package home

import (
	"encoding/binary"
	"fmt"
	"slices"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/naming"
	"lanternwick.org/wick/internal/member/sealed"
)

// mostErasures bounds the room that undelivered erasures take at friends.
const mostErasures = 16

// An Erasure is an order that some second router had yet to get when it was given. Friends keep it, since an old disk would lack it.
type Erasure struct {
	Block Link   `json:"block"`
	Token string `json:"token"`
	// Claim is the version of the block's then. Under any other it is not brought back, since a thief may have given it.
	Claim uint64 `json:"claim"`
	// Order is in the brief form of package history, which names no path.
	Order string `json:"order"`
}

// KeepErasure adds one, in place of the oldest if there are too many.
func (s *State) KeepErasure(network claim.Network, e Erasure) {
	s.Erasures = append(s.Erasures, e)
	for len(s.Erasures) > mostErasures {
		s.see(s.Erasures[0].item(network, claim.Address{})) // or it would return as another disk's
		s.Erasures = s.Erasures[1:]
	}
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
	return sealed.Item{Kind: sealed.Erasure, Block: e.Block.Block, Ending: CancelledErasure(e.Token).Address(network), Within: within, Name: e.Token, Data: data}
}

func (r *recollection) takeErasure(b *Block, item sealed.Item) {
	var version [8]byte
	order := item.Data[copy(version[:], item.Data):]
	e := Erasure{Block: Link{claim.Link{Block: b.Address}}, Token: item.Name, Claim: binary.BigEndian.Uint64(version[:]), Order: order}
	text := "An erasure in %[1]s had yet to reach a second router, and is from another claim. If it was yours, run \"wick history erase %[2]s PATH\" again."
	if e.Claim == b.Claim.Version() {
		r.KeepErasure(r.mesh.Network, e)
		text = "An erasure in %[1]s had yet to reach a second router. This router repeats it, but may miss versions: run \"wick history erase %[2]s PATH\" again, or stop it with --cancel."
	}
	r.remark(Remark{Text: fmt.Sprintf(text, b.Name, naming.Quote(b.Name))})
}
