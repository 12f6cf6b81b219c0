package home

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"lanternwick.org/wick/internal/member/sealed"
)

const historiesFile = "histories.json"

// Histories has that of each setting which has ever left its default, and that of the disk itself. Only the running router keeps them.
type Histories struct {
	Version  int                       `json:"version"`
	Settings map[string]sealed.History `json:"settings,omitempty"`
	Marks    sealed.Marks              `json:"marks,omitempty"`
}

// Histories reads them. If they are lost or damaged, they start anew, and the disk passes for an old one.
func (d *Dir) Histories() Histories {
	var h Histories
	if d.load(historiesFile, &h, formatVersion) != nil {
		return Histories{}
	}
	return h
}

// StoreHistories writes them.
func (d *Dir) StoreHistories(h Histories) error {
	d.RemoveLeftovers(historiesFile)
	h.Version = formatVersion
	return writeJSON(d.Path(historiesFile), h)
}

// sealedValue returns a setting's value as the member would type it. Of a password it only says that there is one.
func (s Setting) sealedValue(c Config) string {
	switch field := s.field(&c).(type) {
	case *[]string:
		return strings.Join(*field, ",")
	case *string:
		if field == &c.ProxyPassword && *field != "" {
			return "PASSWORD"
		}
		return *field
	default:
		return strings.TrimPrefix(s.Line(c), s.Name+" = ")
	}
}

func (h Histories) of(s Setting) sealed.History {
	if history, ok := h.Settings[s.Name]; ok {
		return history
	}
	return sealed.History{}.After(s.sealedValue(DefaultConfig()))
}

func (h Histories) with(s Setting, history sealed.History) Histories {
	if !reflect.DeepEqual(history, h.of(s)) {
		settings := map[string]sealed.History{}
		maps.Copy(settings, h.Settings)
		settings[s.Name], h.Settings = history, settings
	}
	return h
}

// After returns the histories once the router runs with some settings.
func (h Histories) After(c Config) Histories {
	for _, s := range Settings {
		if s.Name != "network" { // friends are on the same one
			h = h.with(s, h.of(s).After(s.sealedValue(c)))
		}
	}
	return h
}

// Items returns what friends keep of them.
func (h Histories) Items() (items []sealed.Item) {
	for _, name := range slices.Sorted(maps.Keys(h.Settings)) {
		items = append(items, h.Settings[name].Item(name))
	}
	return items
}

// RecallSettings takes in the settings that a later disk had, given the histories After the present ones. As much of
// each as restricts the router goes into config.toml, and the rest is left to the member. It reports whether there were any.
func (d *Dir) RecallSettings(h Histories, c Config, items []sealed.Item) (_ Histories, changed bool, _ error) {
	for _, s := range Settings {
		history, later := h.of(s).Latest(s.Name, items)
		if !later {
			continue
		}
		was := history.Here
		history.Here = s.restricted(c, history.Value)
		remark := Remark{Setting: s.Name, Here: history.Here, Text: fmt.Sprintf("The setting %s is %q again.", s.Name, history.Here)}
		if history.Here != history.Value {
			remark.Text = fmt.Sprintf("A later setting waits for your word: wick set %s %s", s.Name, Quote(history.Value))
		}
		if was != history.Value {
			if err := d.Update(func(state *State) error { state.remark(remark); return nil }); err != nil {
				return h, changed, err
			}
		}
		if was != history.Here {
			if _, err := d.Set(s, history.Here); err != nil {
				return h, changed, err
			}
		}
		h, changed = h.with(s, history), true
	}
	return h, changed, nil
}

// restricted returns the value that a setting takes without the member's word, given a later one.
// That lets nobody in, opens no port and lifts no cap.
func (s Setting) restricted(here Config, value string) string {
	later := here
	if s.Assign(&later, value) != nil {
		return s.sealedValue(here)
	}
	lower := func(here, later float64) float64 {
		if here == 0 || later != 0 && later < here {
			return later
		}
		return here
	}
	here.UplinkMbit, here.LimitMbit, here.MonthlyGB = later.UplinkMbit, lower(here.LimitMbit, later.LimitMbit), lower(here.MonthlyGB, later.MonthlyGB)
	if later.Proxy == "" {
		here.Proxy = ""
	}
	if later.Metrics == "" {
		here.Metrics = ""
	}
	both := slices.DeleteFunc(slices.Clone(later.FirstHopFriends), func(name string) bool { return !slices.Contains(here.FirstHopFriends, name) })
	if len(both) > 0 {
		here.FirstHopFriends = both
	} else if len(later.FirstHopFriends) > 0 { // an empty list would mean everybody
		here.FirstHopFriends = later.FirstHopFriends
	}
	return s.sealedValue(here)
}

// Remarks returns what the member has yet to see or decide, of all that friends have given back.
func (s *State) Remarks(c Config) (texts []string) {
	for _, r := range s.Recalled.Remarks {
		if setting, err := FindSetting(r.Setting); err != nil || setting.sealedValue(c) == r.Here {
			texts = append(texts, r.Text)
		}
	}
	return texts
}
