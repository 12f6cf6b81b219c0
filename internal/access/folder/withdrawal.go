package folder

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/access/metadata"
	"lanternwick.org/wick/internal/core/edition"
)

// When the member takes an agreement back, followers must stop serving its files, also those that no scan can read.

// searchWait bounds the search of one file that only another holder has.
const searchWait = time.Minute

// tellingMemo has a tellingKey for each published file that names an author or a place, and its namesSuffix.
func tellingMemo(f edition.Folder) string { return "telling " + strconv.Itoa(int(f)) }

func tellingKey(name string, c edition.Content) string {
	sum := sha256.Sum256(append(c.Sum[:], name...))
	return base64.RawStdEncoding.EncodeToString(sum[:9])
}

// namesSuffix has what it takes to tell whether pen names cover a file.
func namesSuffix(traces metadata.Traces) string {
	if !traces.OnlyNames() {
		return ""
	}
	return base64.RawStdEncoding.EncodeToString([]byte(traces.Names))
}

// rememberedTraces looks for a key among those of a memo.
func rememberedTraces(memo []string, key string) (_ metadata.Traces, telling bool) {
	at, _ := slices.BinarySearch(memo, key)
	if at == len(memo) || !strings.HasPrefix(memo[at], key) {
		return metadata.Traces{}, false
	}
	names, _ := base64.RawStdEncoding.DecodeString(memo[at][len(key):]) // the edition's file has a checksum
	return metadata.Traces{Author: true, Names: string(names)}, true
}

func (h *Handler) isAllowed(place string, c edition.Content) bool {
	return h.Allowed != nil && h.Allowed(place, c.Size, func(sum filelist.Sum) bool { return sum == c.Sum })
}

// unseen returns the places of the edition's names that a scan has not found. Without a sight, the whole folder is away.
func (h *Handler) unseen(e edition.Edition, s *sight) map[string]string {
	places, unread := map[string]string{}, []string{""}
	if s != nil {
		unread = sortedKeys(s.unread)
		for _, name := range s.missing {
			places[name] = s.placeOf(name)
		}
	}
	for _, prefix := range unread {
		for p := range e.Under(h.pathOf(prefix)) {
			if s == nil || !s.has(p.Name) {
				places[p.Name] = p.Name
			}
		}
	}
	return places
}

// withdraw follows each scan. It stamps a deletion of each unseen file that was telling, and is no longer allowed.
func (h *Handler) withdraw(s *sight) {
	if s != nil && len(s.scope) == 0 {
		return
	}
	holder := h.site().Holder()
	e, memo := holder.Edition(), holder.Memo(tellingMemo(h.Folder))
	was, keys, withdrawn := strings.Fields(memo), []string{}, []string{}
	if s != nil {
		for name, f := range s.found {
			if f.Traces != (metadata.Traces{}) {
				keys = append(keys, tellingKey(name, h.asKnown(holder, edition.Found{Name: name, Content: f.content()}).Content)+namesSuffix(f.Traces))
			}
		}
	}
	if len(was) > 0 {
		for name, place := range h.unseen(e, s) {
			c := e.At(h.pathOf(name)).Kept()
			if traces, telling := rememberedTraces(was, tellingKey(name, c)); telling && c.IsFile() && (h.isClean(traces) || h.isAllowed(place, c)) {
				keys = append(keys, tellingKey(name, c)+namesSuffix(traces))
			} else if telling && c.IsFile() {
				withdrawn = append(withdrawn, name)
			}
		}
	}
	if s != nil && !s.scope["."] { // the next whole scan drops those that are left over
		keys = append(keys, was...)
	}
	slices.Sort(keys)
	if next := strings.Join(slices.Compact(keys), " "); next != memo || len(withdrawn) > 0 {
		h.site().Change(func(holder *edition.Holder) {
			if holder.First() {
				holder.SetMemo(tellingMemo(h.Folder), next)
				h.stampWithdrawn(holder, withdrawn)
			}
		})
	}
}

func (h *Handler) stampWithdrawn(holder *edition.Holder, names []string) {
	for _, name := range names {
		holder.Withdraw(h.pathOf(name))
		if directory, own := path.Split(name); IsFrontPage(own) && !h.OneFile {
			front := edition.Found{Name: directory + filelist.WithheldFront, Content: contentOf(0, sha256.Sum256(nil))}
			holder.Scan(edition.Scan{Folder: h.Folder, Found: []edition.Found{front}})
		}
	}
}

// screenOthers is for the later files that only other holders have, as after an old disk. One that is telling and not
// allowed is put in doubt, and not deleted, since the member may have allowed it in the time that was lost.
// It reports whether all have been searched.
func (h *Handler) screenOthers() (finished bool) {
	unknown, doubted := h.othersFiles()
	if len(unknown) > 0 {
		ctx, cancel := context.WithTimeout(context.Background(), h.patience())
		defer cancel()
		asked := unknown
		h.searches.join(h.Stop, func(files *[]edition.Found) { *files = asked }, h.searchOthers).await(ctx)
		unknown, doubted = h.othersFiles()
	}
	if len(doubted) > 0 {
		h.site().Change(func(holder *edition.Holder) {
			for _, f := range doubted {
				if holder.First() && holder.Edition().At(h.pathOf(f.Name)).Is(f.Content) {
					holder.Scan(edition.Scan{Folder: h.Folder, Found: []edition.Found{{Name: f.Name}}, Replaced: true})
				}
			}
		})
	}
	return len(unknown) == 0
}

// othersFiles returns those of them that are not allowed, and have yet to be searched or are telling.
func (h *Handler) othersFiles() (unknown, telling []edition.Found) {
	holder := h.site().Holder()
	for name := range holder.Unsettled(h.Folder) {
		c, sure := holder.Edition().At(h.pathOf(name)).Sure()
		if !sure || c.Kind != edition.File || h.isAllowed(name, c) {
			continue
		}
		f := edition.Found{Name: name, Content: c}
		if traces, known := h.searched.Load(f); !known && h.site().Followed() {
			unknown = append(unknown, f)
		} else if known && !h.isClean(traces.(metadata.Traces)) {
			telling = append(telling, f)
		}
	}
	return unknown, telling
}

func (h *Handler) searchOthers(files *[]edition.Found) (rest time.Duration) {
	for _, f := range *files {
		if _, known := h.searched.Load(f); !known && giveWay(h.Stop) == nil {
			if traces, err := h.searchRelayed(entryOf(f.Name, f.Content)); err == nil { // the next scan asks again
				h.searched.Store(f, traces)
			}
		}
	}
	return 0
}

func (h *Handler) searchRelayed(e filelist.Entry) (metadata.Traces, error) {
	ctx, cancel := context.WithTimeout(context.Background(), searchWait)
	defer cancel()
	v := &view{Handler: h, ctx: ctx, errand: h.newErrand()}
	v.errand.enter(nil)
	defer v.errand.leave(elsewhere)
	file, err := v.relay(e, false)
	if err != nil {
		return metadata.Traces{}, err
	}
	defer file.close()
	traces, _, err := findTraces(&item{place: e.Name, errand: v.errand}, file, e.Size)
	return traces, err
}
