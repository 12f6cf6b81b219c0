package folder

import (
	"encoding/json"
	"math/rand/v2"
	"time"

	"lanternwick.org/wick/internal/core/edition"
)

// The first holder walks its folder for each feed or list. A follower that does not ask it takes as long, or any reader could time when it is off.

// PacesMemo is the edition's memo in which the first holder notes how long that is, for followers to keep under the same key.
const PacesMemo = "paces"

const slowestPace = time.Minute

// Paces returns how long the first holder takes to walk each large folder.
func Paces(holder *edition.Holder) map[edition.Folder]time.Duration {
	paces := map[edition.Folder]time.Duration{}
	_ = json.Unmarshal([]byte(holder.Memo(PacesMemo)), &paces) // small folders have none
	return paces
}

// notePace takes the time of a whole walk that has found little to do.
func (h *Handler) notePace(took time.Duration) {
	usual := time.Duration(h.walkTime.Load())
	usual += (took - usual) / 4
	if h.walkTime.Load() == 0 {
		usual = took
	}
	h.walkTime.Store(int64(usual))
	if !h.isLarge() && usual <= slowWalk {
		usual = 0
	}
	if told := Paces(h.site().Holder())[h.Folder]; (usual - told).Abs() > told/8+10*time.Millisecond {
		h.site().Change(func(holder *edition.Holder) {
			paces := Paces(holder)
			paces[h.Folder] = usual.Round(time.Millisecond)
			text, _ := json.Marshal(paces) // numbers cannot fail
			holder.SetMemo(PacesMemo, string(text))
		})
	}
}

// keepPace is a follower's scan.
func (h *Handler) keepPace() {
	if pace := min(Paces(h.site().Holder())[h.Folder], slowestPace); pace > 0 {
		pause(h.Stop, pace*7/8+time.Duration(rand.ExpFloat64()*float64(pace/8)))
	}
}
