package upgrade

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"encoding/hex"
	"slices"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/member/home"
)

// Until 0.4.0 a first holder numbered each folder's lists. All numbers of one of its runs ended in the same mark,
// so that it could tell its own from those of a time that it had lost. The lowest bit did not count.
const marks = 1 << 24

// Numbers are what a holder keeps of one folder's numbers, to place followers and mirrors that upgrade later.
type Numbers struct {
	Port home.Port `json:"port"`
	Seal home.Key  `json:"seal,omitzero"`
	Tag  string    `json:"tag,omitempty"` // of its list

	// The holder's files have come from each number up to Settled, and from those that lead to the last of one of its Runs.
	Settled uint64   `json:"settled,omitempty"`
	Runs    []uint64 `json:"runs,omitempty"`

	// Whole says that a first holder has imported a list, and so knows what its folder lacks.
	Whole bool `json:"whole,omitempty"`

	// A follower's files are from Oldest to Latest, and it has imported them under Run.
	Oldest uint64      `json:"oldest,omitempty"`
	Latest uint64      `json:"latest,omitempty"`
	Run    edition.Run `json:"run,omitzero"`
}

func (n Numbers) owns(number uint64) bool {
	number &^= 1
	return number <= n.Settled || slices.ContainsFunc(n.Runs, func(last uint64) bool {
		return number <= last && number%marks == last&^1%marks
	})
}

// Join has a first holder join what a follower has imported, as far as their numbers place it, and returns the first holder's from then on.
func Join(h *edition.Holder, d edition.Difference, first, follower []Numbers) ([]Numbers, error) {
	behind, ahead := place(first, follower)
	ahead = slices.DeleteFunc(ahead, func(n Numbers) bool { return h.Edition().Covers(edition.Stamp{Run: n.Run, Count: 1}) })
	if err := h.Join(d, behind...); err != nil {
		return first, err
	}
	for _, theirs := range ahead {
		if h.Edition().Covers(edition.Stamp{Run: theirs.Run, Count: 1}) {
			h.Outdate(folderAt(theirs.Port), d)
			first = slices.Clone(first)
			first[slices.IndexFunc(first, theirs.isOf)].Settled = theirs.Latest // it now has those files
		}
	}
	return first, nil
}

func (n Numbers) isOf(first Numbers) bool { return n.Port == first.Port && n.Seal == first.Seal }

// place returns the runs of a follower that is merely behind, and its folders that are ahead of a first holder of 0.3.
// Followers of 0.4.0 have bins, which tell the later version by themselves.
func place(first, follower []Numbers) (behind []edition.Run, ahead []Numbers) {
	for _, theirs := range follower {
		switch at := slices.IndexFunc(first, theirs.isOf); {
		case at < 0 || theirs.Latest == 0:
		case first[at].Whole && first[at].owns(theirs.Latest):
			behind = append(behind, theirs.Run)
		case !first[at].Whole && !first[at].owns(theirs.Latest):
			ahead = append(ahead, theirs)
		}
	}
	return behind, ahead
}

// JudgeToken places a mirror of a folder whose last list was from before the upgrade. It is known if these numbers'
// first holder has made the token, and ahead if the mirror has had files that this holder's have not come from.
func JudgeToken(all []Numbers, port home.Port, token string) (known, ahead bool) {
	for _, n := range all {
		if had, ok := unseal(n.Seal, token); ok && n.Port == port {
			same := had.tag != "" && had.tag == n.Tag
			return true, !same && (!n.owns(had.latest) || n.Latest != 0 && had.latest > n.Oldest)
		}
	}
	return false, false
}

// GiveUp returns the numbers of a first holder whose member has confirmed a folder. No mirror is ahead of that.
// A follower that has yet to join may still be.
func GiveUp(all []Numbers, port home.Port) []Numbers {
	all = slices.Clone(all)
	for i := range all {
		if all[i].Port == port {
			all[i] = Numbers{Port: port, Seal: all[i].Seal, Settled: 1<<64 - 1}
		}
	}
	return all
}

// A span is what a list's token said: the number of its latest file, and its tag.
type span struct {
	latest uint64
	tag    string
}

func unseal(seal home.Key, token string) (_ span, ok bool) {
	key := claim.Derive(seal, "wick edition key 1")
	block, _ := aes.NewCipher(key[:]) // neither fails with these sizes
	gcm, _ := cipher.NewGCMWithRandomNonce(block)
	sealed, err := hex.DecodeString(token)
	if err != nil {
		return span{}, false
	}
	plain, err := gcm.Open(nil, nil, sealed, nil)
	if err != nil || len(plain) < 16 {
		return span{}, false
	}
	return span{binary.BigEndian.Uint64(plain[8:]), string(plain[16:])}, true
}
