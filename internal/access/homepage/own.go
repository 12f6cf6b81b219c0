package homepage

import (
	"html/template"
	"net/url"
	"path/filepath"
	"slices"
	"strings"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/doctor"
	"lanternwick.org/wick/internal/access/manuscript"
	"lanternwick.org/wick/internal/access/metadata"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/naming"
)

// mostFiles are listed of an inbox, and of what a folder holds back.
const mostFiles = 200

type site struct {
	*home.Block
	Condition string
	Healthy   bool
	TakenOff  bool // it is the member's to fill, and publishes nothing
	HeldBack  []heldFile
	Beyond    int
	PenNames  []penName
	Copy      bool // this is one of its second routers
	// KeepsInbox says that it takes deliveries as such, although it publishes nothing.
	KeepsInbox bool
	Deliveries int // that wait here for the inbox

	status control.Block
}

type heldFile struct {
	Name, Path, Folder string
	Traces             metadata.Traces
	// Unallowed are the names that hold it back, if nothing else does.
	Unallowed []string
	Draft     template.URL // shows the page that it could become
	Page      string       // the name of the one that has been made of it as it is now
}

type penName struct{ Name, Folder string }

// conditions puts the doctor's terms into a member's words.
var conditions = strings.NewReplacer(
	"saved, reachable", "online", "saved, partly unreachable", "partly online", "saved, unreachable", "offline",
	"not yet saved", "waiting for a friend", "superseded", "moved to another router",
)

// Seconds returns the name and the state of each of a site's second routers.
func (v *view) Seconds(s site) (rows [][]string) {
	for _, row := range doctor.HolderRows(v.Report.State, v.Report.Status) {
		if cells := strings.Split(row, "\t"); cells[0] == s.Name {
			rows = append(rows, cells[1:])
		}
	}
	return rows
}

// Advice returns what would help the site, if it is crowded.
func (s site) Advice() []doctor.Advice { return doctor.Advise(s.Block, s.status) }

// sites reads no folder.
func (v *view) sites() (sites []site) {
	for _, status := range v.Report.Blocks {
		b := v.Report.State.Block(status.Name)
		if b == nil {
			continue
		}
		s := site{Block: b, Condition: conditions.Replace(doctor.Condition(status, v.Report.Running)), Copy: v.Report.State.Following(b.Address) != nil, Healthy: doctor.Healthy(status), status: status}
		if following := v.Report.State.Following(b.Address); following != nil {
			s.KeepsInbox = following.Offer.Inbox != home.InboxOffer{}
			if live := first(v.Report.Follows, func(f control.Following) bool { return f.Name == following.Name }); live != nil {
				s.Deliveries = live.Deliveries
			}
		}
		if b.Standing == home.Held && len(b.Services) == 0 && !s.KeepsInbox {
			s.Condition, s.Healthy = "not published", false
			s.TakenOff = len(b.Paused) == 0 && !s.Copy
		} else if !s.Healthy && s.StillServedBy() != nil {
			s.Condition += " on this computer"
		}
		sites = append(sites, s)
	}
	return sites
}

// Sites returns those that the member publishes, with what they hold back.
func (v *view) Sites() []site {
	sites := v.sites()
	allowed, _ := v.member.Dir.Allowed() // the router reports a file that cannot be read
	for i := range sites {
		s := &sites[i]
		for _, service := range s.Services {
			if service.Folder == "" {
				continue
			}
			names := allowed.In(service.Folder).Names
			for _, name := range names {
				s.PenNames = append(s.PenNames, penName{name, service.Folder})
			}
			if heldBackIn(s.status) > 0 {
				s.HeldBack = append(s.HeldBack, v.member.heldFiles(s.Name, service, names)...)
			}
		}
		s.HeldBack, s.Beyond = firstFiles(s.HeldBack)
	}
	return sites
}

// StillServedBy names the second routers that serve the site whatever becomes of this one's folder or line.
func (s site) StillServedBy() (names []string) {
	for _, h := range s.Holders {
		if h.Joined() && !s.Copy && s.Standing == home.Held && len(s.Services) > 0 {
			names = append(names, h.Name)
		}
	}
	for _, h := range s.status.Holders { // an old disk knows these only from the mesh
		if !slices.ContainsFunc(s.Holders, func(known home.Holder) bool { return known.Name == h.Name }) && len(s.Services) > 0 {
			names = append(names, h.Name)
		}
	}
	return names
}

// HearsFromASecond reports whether some second router is in touch.
func (s site) HearsFromASecond() bool {
	return slices.ContainsFunc(s.status.Holders, func(h control.Holder) bool { return h.Step != control.Away && h.Step != control.Invited })
}

// IsRevoking reports whether another router may still accept a link that has been revoked.
func (s site) IsRevoking() bool {
	return s.status.Untold > 0 || slices.ContainsFunc(s.status.Holders, func(h control.Holder) bool { return h.Unwarned })
}

// WasInbox reports whether the site's links have been given to senders, who must not get a folder to read.
func (s site) WasInbox() bool { return s.InboxKeys != home.InboxKeys{} }

// Folders returns all that "wick unpublish" takes off the site.
func (s site) Folders() (folders []string) {
	for _, service := range s.AllServices() {
		if service.Target == "" {
			folders = append(folders, service.Source())
		}
	}
	return folders
}

// Lacks reports whether the router cannot reach one of the site's folders.
func (s site) Lacks(service home.Service) bool { return s.statusOf(service.Source()).OutOfReach() }

func (s site) statusOf(source string) control.Service {
	spelt := string([]rune(source)) // as JSON spells a path that is not UTF-8
	if found := first(s.status.Services, func(status control.Service) bool { return status.Source == spelt }); found != nil {
		return *found
	}
	return control.Service{}
}

func (m Member) heldFiles(site string, service home.Service, penNames []string) (files []heldFile) {
	for _, file := range m.HeldBack(service) {
		held := heldFile{Name: file.Name, Path: service.Folder, Folder: service.Folder, Traces: file.Traces}
		if !service.OneFile {
			held.Path = filepath.Join(held.Path, file.Name)
		}
		if manuscript.Takes(file.Name) && !service.OneFile {
			held.Draft = template.URL("draft?" + url.Values{"site": {site}, "in": {service.Folder}, "path": {held.Path}, "pen": penNames}.Encode())
			held.Page = pageOf(held.Path, file.Traces.Authors())
		}
		if file.Traces.OnlyNames() {
			held.Unallowed = slices.DeleteFunc(file.Traces.Authors(), func(name string) bool { return naming.Among(penNames, name) })
		}
		files = append(files, held)
	}
	return files
}

func firstFiles[T any](files []T) (_ []T, beyond int) {
	beyond = max(len(files)-mostFiles, 0)
	return files[:len(files)-beyond], beyond
}

func heldBackIn(blocks ...control.Block) (count int) {
	for _, b := range blocks {
		for _, service := range b.Services {
			count += service.HeldBack.Count
		}
	}
	return count
}

// HeldBack counts the files of all sites that wait for the member. A document that has its page does not.
func (v *view) HeldBack() int {
	count := heldBackIn(v.Report.Blocks...)
	for _, b := range v.Report.Blocks {
		for _, service := range b.Services {
			for _, name := range service.HeldBack.Names {
				if manuscript.Takes(name) && !service.OutOfReach() && pageOf(filepath.Join(service.Source, name), service.HeldBack.Authors) != "" {
					count--
				}
			}
		}
	}
	return count
}
