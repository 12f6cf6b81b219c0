package backup

import (
	"crypto/sha256"
	"fmt"
	"os"

	"lanternwick.org/wick/internal/member/home"
)

// Origin tells where a backup was made. Its ports and paths mean something only there.
type Origin struct {
	Machine home.Key `json:"machine"` // a hash of the machine's names for itself
	Router  home.Key `json:"router"`  // a hash of the router's secret
	Dir     string   `json:"dir"`
}

// OriginOf describes a router on this machine.
func OriginOf(dir *home.Dir) Origin {
	secret := dir.Secret()
	return Origin{thisMachine(), sha256.Sum256(append([]byte("wick origin 1\x00"), secret[:]...)), dir.Path("")}
}

// thisMachine changes when the system is installed afresh.
func thisMachine() home.Key {
	name, _ := os.Hostname()
	id, _ := os.ReadFile("/etc/machine-id") // where there is none, the name must do
	return sha256.Sum256(fmt.Appendf(nil, "wick machine 1\x00%s\x00%s", name, id))
}

// Vet pauses whatever the backup might publish against the member's present wishes.
// Only the router that made it knows those, so without that router it pauses everything, and hides every block fully.
func (b *Backup) Vet() { b.vet((*home.Block).Hide) }

// VetRecent is Vet for a backup that the member says is up to date. Its blocks stay hidden as it says.
func (b *Backup) VetRecent() { b.vet(func(*home.Block) {}) }

func (b *Backup) vet(hide func(*home.Block)) {
	present := b.Origin.state()
	for i := range b.Blocks {
		block := &b.Blocks[i]
		if original := present.BlockAt(block.Address); original != nil && original.Standing == home.Held {
			block.Follow(original)
		} else {
			block.Pause()
			hide(block)
		}
	}
}

// state returns the origin's present state, which is empty if that router is not on this machine any more.
func (o Origin) state() *home.State {
	if dir, err := home.Open(o.Dir); err == nil && OriginOf(dir) == o {
		if state, err := dir.State(); err == nil {
			return state
		}
	}
	return &home.State{}
}
