package folder

import (
	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/member/home"
)

// Agreed makes Handler.Allowed of a member's agreement, which is asked for anew each time.
func Agreed(agreement func() *home.Agreement) func(string, int64, func(filelist.Sum) bool) bool {
	return func(place string, size int64, is func(filelist.Sum) bool) bool {
		allowed, _ := agreement().Find(place, size, func(sum home.Key) bool { return is(filelist.Sum(sum)) })
		return allowed
	}
}

// Version returns what an agreement keeps of the file.
func (t Telling) Version() home.AllowedFile {
	return home.AllowedFile{Place: home.Path(t.Place), Size: t.Size, Sum: home.Key(t.Sum)}
}

// Unagreed returns the telling files that the member has not agreed to: those that are held back, and those that are
// served only because they were before.
func (s Survey) Unagreed(agreement *home.Agreement) (heldBack, inherited []Telling) {
	for _, file := range s.Telling {
		allowed, inheritance := agreement.Find(file.Place, file.Size, func(sum home.Key) bool { return filelist.Sum(sum) == file.Sum })
		if file.HeldBack {
			heldBack = append(heldBack, file)
		} else if (inheritance || !allowed) && !file.Traces.Within(agreement.Names) {
			inherited = append(inherited, file)
		}
	}
	return heldBack, inherited
}
