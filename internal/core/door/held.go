package door

import "lanternwick.org/wick/internal/core/leg"

// held is the splices whose hellos wait for a way, by the name that they ask for, oldest first.
type held map[leg.Name][]*splice

func (h held) add(j *splice) {
	if !j.held {
		j.held, h[*j.holds] = true, append(h[*j.holds], j)
	}
}

// wake says that a name has a new tether, or that one of its tethers has a new leg.
func (h held) wake(name leg.Name) {
	for _, j := range h[name] {
		j.held = false
		j.part.loop.Wake(&j.task)
	}
	delete(h, name)
}

func (j *splice) waits() bool {
	return !j.over && j.reply == nil && j.part.loop.Now() < j.began+j.patience()
}

// trim forgets a name's oldest splices, as far as they wait no more.
func (h held) trim(name leg.Name) {
	list := h[name]
	for len(list) > 0 && !list[0].waits() {
		list[0], list = nil, list[1:]
	}
	h[name] = list
	if len(list) == 0 {
		delete(h, name)
	}
}
