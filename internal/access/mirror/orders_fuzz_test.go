//go:build unix

package mirror

import (
	"encoding/json"
	"testing"
	"time"
)

func FuzzOrders(f *testing.F) {
	sound, _ := json.Marshal(orders{Version: 2, Began: 2, Covered: coverage{Seen: []Moment{{}}}, Losses: []loss{{From: 3, Last: Moment{Time: 9}.String()}}, Erasures: []Erasure{{Path: "a"}}})
	f.Add(string(sound))
	f.Add(string(sound[:len(sound)/2]))
	f.Fuzz(func(t *testing.T, text string) {
		folder, held := t.TempDir(), false
		write(t, folder, files{ordersFile: text})
		for _, l := range readOrders(folder).Losses {
			held = held || l.covers(Version{Place: "a", End: Deleted, Until: Moment{Time: 5}}) && !l.isOver(time.Now())
		}
		if !held && !json.Valid([]byte(text)) {
			t.Errorf("the damaged orders %q let a deleted file go", text)
		}
	})
}
