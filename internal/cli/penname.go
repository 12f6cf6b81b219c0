package cli

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"lanternwick.org/wick/internal/access/folder"
	"lanternwick.org/wick/internal/access/metadata"
	"lanternwick.org/wick/internal/member/act"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/naming"
)

// penNames is a flag that may be repeated.
type penNames []string

func (p *penNames) String() string { return strings.Join(collect(*p, strconv.QuoteToGraphic), ", ") }
func (p *penNames) Type() string   { return "name" }

// Set drops the quotes with which messages show a name.
func (p *penNames) Set(typed string) error {
	name := strings.Trim(strings.Join(strings.Fields(typed), " "), `"“”„«» `)
	if naming.Visible(name) == "" || !utf8.ValidString(name) || utf8.RuneCountInString(name) > metadata.MaxName {
		return fmt.Errorf("a pen name has 1 to %d characters", metadata.MaxName)
	}
	*p = append(*p, name)
	return nil
}

func (a *app) allowNames(dir *home.Dir, s scope, names penNames, mesh home.Mesh) error {
	if err := dir.AllowNames(s.Folder, names, mesh); err != nil {
		return err
	}
	a.unkept = allowance
	a.printf("From now on, %s holds back no file in %s.", &names, printable(s.Folder))
	found, err := survey(dir, s.Service, nil)
	if err != nil {
		return err
	}
	for _, name := range names {
		if !slices.ContainsFunc(found.Telling, func(file folder.Telling) bool { return naming.Among(file.Traces.Authors(), name) }) {
			a.sayf("No file there has the name %s just now.", strconv.QuoteToGraphic(name))
		}
	}
	heldBack := found.HeldBack()
	a.nameTelling("Still held back:", heldBack)
	return nil
}

func (a *app) disallowNames(dir *home.Dir, s scope, names penNames) error {
	allowed, err := dir.Allowed()
	if err != nil {
		return err
	}
	has := allowed.In(s.Folder).Names
	for _, name := range names {
		if !naming.Among(has, name) {
			return fmt.Errorf("%s does not allow the name %q; it allows: %s", printable(s.Folder), name, orElse(collect(has, strconv.QuoteToGraphic), "none"))
		}
	}
	if err := act.Disallow(dir, s.Folder, func(a *home.Agreement) {
		a.Names = slices.DeleteFunc(a.Names, func(name string) bool { return naming.Among(names, name) })
	}); err != nil {
		return err
	}
	a.sayf("Files that name %s are held back again, unless you have allowed them too. Readers keep what they have already fetched.", &names)
	return nil
}
