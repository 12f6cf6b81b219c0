package sealed

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"golang.org/x/crypto/cryptobyte"
)

// mostSteps is how many steps of one setting an old disk may have missed. A command takes two.
const mostSteps = 64

// A History orders the values of a setting with no clock or counter, since an old disk can trust neither.
// Each step is a hash of the one before and of a value, or else one of the Choices, so a later history has the last step of an earlier one.
type History struct {
	Steps []uint32 `json:"steps"`
	Value string   `json:"value"` // that of the last step
	// Here is the value on this router. It differs while the member has not agreed to one that has returned.
	Here string `json:"here"`
	// Fingerprint tells passwords apart, whose values are all alike. It is in no step and no item.
	Fingerprint string `json:"fingerprint,omitempty"`
}

// After returns the history once the setting has some value here.
func (h History) After(value, fingerprint string) History {
	otherPassword := fingerprint != "" && h.Fingerprint != "" && fingerprint != h.Fingerprint
	if len(h.Steps) > 0 && (value == h.Here || value == h.Value) && !otherPassword {
		h.Here, h.Fingerprint = value, fingerprint
		return h
	}
	sum := sha256.Sum256(append(binary.BigEndian.AppendUint32(nil, h.last()), value...))
	return History{recent(h.Steps, binary.BigEndian.Uint32(sum[:])), value, value, fingerprint}
}

func recent(steps []uint32, more ...uint32) []uint32 {
	steps = slices.Concat(steps, more)
	return steps[max(len(steps)-mostSteps-1, 0):]
}

// Choices has a random step for each of the last commands that have changed a setting, whether or not the router ran then.
// A history that has the last of them is later than that command.
type Choices []uint32

// With returns the choices after one more command.
func (c Choices) With(random uint32) Choices {
	return append(slices.Clone(c[max(len(c)-mostSteps/2, 0):]), random)
}

// Chosen returns the history once it has the choices that have led to its value here.
func (h History) Chosen(choices Choices) History {
	first := len(choices)
	for first > 0 && !h.has(choices[first-1]) {
		first--
	}
	if first < len(choices) {
		h.Steps, h.Value = recent(h.Steps, choices[first:]...), h.Here
	}
	return h
}

func (h History) has(step uint32) bool { return slices.Contains(h.Steps, step) }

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

// Latest returns the last history of a setting that continues this one, if the items have any. One that has branched off
// counts too, as this disk's value may be one that no router ran with, unless it lacks the last choice that was made here.
func (h History) Latest(name string, items []Item, choices Choices) (_ History, later bool) {
	var others []History
	for _, item := range items {
		if item.Kind == Setting && item.Name == name {
			others = append(others, historyIn(item))
		}
	}
	for {
		others = slices.DeleteFunc(others, func(other History) bool { return h.has(other.last()) })
		at := slices.IndexFunc(others, func(other History) bool { return other.has(h.last()) })
		if at < 0 {
			at = slices.IndexFunc(others, func(other History) bool {
				return slices.ContainsFunc(other.Steps, h.has) && (len(choices) == 0 || other.has(choices[len(choices)-1]))
			})
		}
		if at < 0 {
			return h, later
		}
		// The steps of the branch that is left stay, so that it is no news when a friend gives it back.
		next := others[at]
		left := slices.DeleteFunc(slices.Clone(h.Steps[max(slices.IndexFunc(h.Steps, next.has), 0):]), next.has)
		h.Steps, h.Value, later = recent(next.Steps[:len(next.Steps)-1], append(left, next.last())...), next.Value, true
	}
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
