package folder

import (
	"errors"
	"io/fs"
	"net/http"
)

// Only a walk finds an edit that the system does not report. Where that is too slow to keep followers in step, they have the first holder look at each page that is asked for.

// slowWalk is the longest walk with which Watch stamps any edit within sweptWithin.
const slowWalk = sweptWithin / 4

// serveStamped tells a follower whether a page is as the edition has it.
func (v *view) serveStamped(w http.ResponseWriter, name string) {
	t, err := v.resolve(name, 0)
	defer t.close()
	if t.content == aDirectory {
		_, _, err = v.children(t)
	}
	if !v.stamped.Covers(v.holder.Edition().Vector()...) {
		w.WriteHeader(http.StatusConflict)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		v.refuse(w, err)
	}
}

// learnOf reports false if the first holder has a change to a page, and a follower cannot get that.
func (v *view) learnOf(name string) bool {
	if v.Copy == nil || v.peer || Paces(&v.holder)[v.Folder] <= slowWalk {
		return true
	}
	var current bool
	v.errand.aside(elsewhere, func() {
		site := v.site()
		current = !site.HasChanged(v.ctx, name) || site.CatchUp(v.ctx)
	})
	v.refresh()
	return current
}
