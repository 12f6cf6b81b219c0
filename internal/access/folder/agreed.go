package folder

import (
	"slices"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/member/home"
)

// Agreed makes Handler.Allowed of a member's agreement, which is asked for anew each time.
func Agreed(agreement func() *home.Agreement) func(string, int64, func(filelist.Sum) bool) bool {
	return func(place string, size int64, is func(filelist.Sum) bool) bool {
		return agreement().Find(place, size, func(sum home.Key) bool { return is(filelist.Sum(sum)) })
	}
}

// Version returns what an agreement keeps of the file.
func (t Telling) Version() home.AllowedFile {
	return home.AllowedFile{Place: home.Path(t.Place), Size: t.Size, Sum: home.Key(t.Sum)}
}

// HeldBack returns the telling files that the member has not agreed to.
func (s Survey) HeldBack() []Telling {
	return slices.DeleteFunc(slices.Clone(s.Telling), func(file Telling) bool { return !file.HeldBack })
}
