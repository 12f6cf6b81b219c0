package cli

import (
	"testing"

	"lanternwick.org/wick/internal/member/home"
)

func FuzzSize(f *testing.F) {
	for _, typed := range []string{"500kB", " 1.5 GiB ", "0", "99999999999999999999TB"} {
		f.Add(typed)
	}
	f.Fuzz(func(t *testing.T, typed string) {
		var s, again size
		if s.Set(typed) != nil {
			return
		}
		err := again.Set(s.String())
		if s < 1 || s > home.MaxInboxRoom || again != s {
			t.Errorf("%q is read as %d, and that as %d, %v", typed, s, again, err)
		}
	})
}
