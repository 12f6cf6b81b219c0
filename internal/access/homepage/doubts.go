package homepage

import (
	"html/template"
	"slices"
	"strings"

	"lanternwick.org/wick/internal/access/doctor"
	"lanternwick.org/wick/internal/member/naming"
)

// A doubt is a warning that only the member's word can end.
type doubt struct {
	Site, Problem      string
	Confirm, FetchBack template.URL // the latter only if a second router may have later files
	Erases             bool         // to confirm lets a second router erase earlier versions
}

// doubtIn finds the site of which a warning asks for the member's word. So the page has a button wherever the doctor advises that.
func (v *view) doubtIn(f doctor.Finding) *doubt {
	advises := func(command, argument string) bool {
		return argument != "" && strings.Contains(f.Problem+f.Remedy, `"wick `+command+" "+naming.Quote(argument)+`"`)
	}
	for i := range v.Report.State.Blocks {
		b := &v.Report.State.Blocks[i]
		d := &doubt{Site: b.Name, Problem: plain(f.Problem, namesOf(v.Report.State)...), Erases: advises("history", b.Name)}
		if advises("confirm", b.Name) {
			d.Confirm = v.Action("go-on", "site", b.Name, "path", b.Host())
			return d
		}
		for _, s := range b.Services {
			if advises("confirm", s.Folder) {
				d.Confirm = v.Action("go-on", "site", b.Name, "path", s.Folder)
				if advises("mirror -", s.Folder) && s.Port == 80 && !s.OneFile {
					d.FetchBack = v.Action("fetch-back", "site", b.Name, "link", b.Host(), "path", s.Folder)
				}
				return d
			}
		}
	}
	return nil
}

// Doubts returns those of all sites.
func (v *view) Doubts() (doubts []doubt) {
	for _, f := range v.Report.Warnings {
		if d := v.doubtIn(f); d != nil {
			doubts = append(doubts, *d)
		}
	}
	return doubts
}

// Trouble returns the first thing that does not work and that no button answers, or nil.
func (v *view) Trouble() *doctor.Finding {
	return first(v.Warnings(), func(f doctor.Finding) bool { return f.Severe })
}

// Warnings returns all but the doubts.
func (v *view) Warnings() []doctor.Finding {
	return slices.DeleteFunc(slices.Clone(v.Report.Warnings), func(f doctor.Finding) bool { return v.doubtIn(f) != nil })
}

// SmallMesh reports whether too few routers are known for a site's owner to hide among them.
func (v *view) SmallMesh() bool { return v.Report.Doors < doctor.SmallMesh }
