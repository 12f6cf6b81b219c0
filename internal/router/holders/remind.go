package holders

import (
	"encoding/json"
	"math/rand/v2"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
)

// remind fills the rest of a question with readers whom the first holder has forgotten.
// They are drawn, or those that it never takes would keep out the others.
func (s *Site) remind(q *question) {
	f := s.State().Following(s.Block)
	if f == nil || s.More || q.Files {
		return
	}
	for _, i := range rand.Perm(len(f.Forgotten)) {
		longer := *q
		longer.Forgotten = append(longer.Forgotten, f.Forgotten[i])
		if text, err := json.Marshal(longer); err != nil || len(text) > maxQuestion {
			return
		}
		*q = longer
	}
}

// recall has a first holder take back the readers in a question. The follower repeats those that are not stored.
func (s *Site) recall(q *question) {
	if s.Following != nil || len(q.Forgotten) == 0 {
		return
	}
	mesh := home.Mesh{Network: s.Network, Has: func(at claim.Address) bool { return s.Version(at) != 0 }}
	if b := s.State().BlockAt(s.Block); b == nil || !new(b.Clone()).Recall(q.Forgotten, mesh) {
		return
	}
	_ = s.Update(func(state *home.State) error {
		if b := state.BlockAt(s.Block); b != nil && q.proves(&b.Claim) {
			b.Recall(q.Forgotten, mesh)
		}
		return nil
	})
}
