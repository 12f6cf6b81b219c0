package holders

import (
	"fmt"
	"time"
)

// datingMemo has the Unix milliseconds since which a first holder has dated the site's changes, and the offset that it has used.
const datingMemo = "dating"

// DatesSince returns since when the site's changes have had this router's ClockOffset. Earlier ones may have another's.
func (s *Site) DatesSince() time.Time {
	since, _ := s.view().dating()
	return time.UnixMilli(since)
}

func (v *view) dating() (since int64, offset time.Duration) {
	_, _ = fmt.Sscan(v.Memo(datingMemo), &since, &offset) // it may have none
	return since, offset
}

func (s *Site) beginDating(v *view) {
	if since, offset := v.dating(); !s.first() {
		v.SetMemo(datingMemo, "")
	} else if since == 0 || offset != s.ClockOffset() {
		v.SetMemo(datingMemo, fmt.Sprintf("%d %d", time.Now().UnixMilli(), s.ClockOffset()))
	}
}
