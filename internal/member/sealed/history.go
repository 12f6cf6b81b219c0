package sealed

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"golang.org/x/crypto/cryptobyte"
)

// mostSteps is how many changes of one setting an old disk may have missed.
const mostSteps = 32

// A History orders the values of a setting with no clock or counter, since an old disk can trust neither.
// Each step is a hash of the one before and of a value, so a later history has the last step of an earlier one.
type History struct {
	Steps []uint32 `json:"steps"`
	Value string   `json:"value"` // that of the last step
	// Here is the value on this router. It differs while the member has not agreed to one that has returned.
	Here string `json:"here"`
}

// After returns the history once the setting has some value here.
func (h History) After(value string) History {
	if len(h.Steps) > 0 && (value == h.Here || value == h.Value) {
		h.Here = value
		return h
	}
	sum := sha256.Sum256(append(binary.BigEndian.AppendUint32(nil, h.last()), value...))
	steps := append(slices.Clone(h.Steps), binary.BigEndian.Uint32(sum[:]))
	return History{steps[max(len(steps)-mostSteps-1, 0):], value, value}
}

func (h History) last() uint32 {
	if len(h.Steps) == 0 {
		return 0
	}
	return h.Steps[len(h.Steps)-1]
}

// Item returns the history of a setting as friends keep it.
func (h History) Item(name string) Item {
	var b cryptobyte.Builder
	b.AddUint8(uint8(len(h.Steps)))
	for _, step := range h.Steps {
		b.AddUint32(step)
	}
	return Item{Kind: Setting, Name: name, Data: string(b.BytesOrPanic()) + h.Value}
}

// Latest returns the last history of a setting that continues this one, if the items have any.
// One that has branched off does not: what the member has chosen on this disk stays.
func (h History) Latest(name string, items []Item) (_ History, later bool) {
	for more := true; more; {
		more = false
		for _, item := range items {
			if item.Kind != Setting || item.Name != name {
				continue
			}
			if other := historyIn(item); slices.Contains(other.Steps, h.last()) && !slices.Contains(h.Steps, other.last()) {
				h.Steps, h.Value, later, more = other.Steps, other.Value, true, true
				items = slices.DeleteFunc(slices.Clone(items), func(other Item) bool { return other == item })
				break
			}
		}
	}
	return h, later
}

func historyIn(item Item) (h History) {
	s, count := cryptobyte.String(item.Data), uint8(0)
	if !s.ReadUint8(&count) {
		return History{}
	}
	h.Steps = make([]uint32, count)
	for i := range h.Steps {
		if !s.ReadUint32(&h.Steps[i]) {
			return History{}
		}
	}
	h.Value = string(s)
	return h
}
