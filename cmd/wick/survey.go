package main

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"lanternwick.org/wick/internal/access/folder"
	"lanternwick.org/wick/internal/member/home"
)

// mostLeftOut is how many names are shown for each reason. Files that give something away are all named.
const mostLeftOut = 10

// chooseFiles makes a service of a folder or file, unless that would give away the router's keys,
// and tells the member what visitors will get.
func (a *app) chooseFiles(service *home.Service, typed string) error {
	dir, err := a.open()
	if err != nil {
		return err
	}
	if typed == "" { // as a script's unset variable gives, and not a wish to publish the working folder
		return errors.New("the name of the folder is empty")
	}
	path, err := filepath.Abs(typed)
	if err != nil {
		return err
	}
	info, err := os.Stat(path)
	switch {
	case err != nil:
		return fmt.Errorf("cannot publish that: %w", err)
	case within(dir.Path(""), path):
		return fmt.Errorf("%s holds the router's directory, with its keys: publish a folder that has only what readers should see", path)
	case within(path, dir.Path("")):
		return fmt.Errorf("%s is in the router's directory, with its keys: keep what you publish elsewhere", path)
	}
	service.Folder, service.OneFile = path, !info.IsDir()

	service.Listed = true
	files := &folder.Handler{Path: path, OneFile: service.OneFile, Allowed: folder.AllowAll}
	survey, err := files.Survey(nil)
	var telling []string
	for _, file := range survey.Telling {
		telling = append(telling, fmt.Sprintf("  %s: %s", printable(file.Name), file.Traces))
	}
	if err != nil {
		return fmt.Errorf("cannot publish %s: %w", path, err)
	}
	a.sayf("Publishing %s (%s), and whatever %s.", plural(survey.Files, "file"), folder.Size(survey.Bytes),
		either(service.OneFile, "it is changed to later", "is added later"))
	for _, reason := range slices.Sorted(maps.Keys(survey.LeftOut)) {
		a.sayf("Left out (%s): %s", reason, someNames(survey.LeftOut[reason]))
	}
	if len(telling) > 0 {
		a.sayf("Readers can find an author or a place in the metadata of these files. Clean them, for instance with mat2:")
	}
	for _, line := range telling {
		a.sayf("%s", line)
	}
	return nil
}

func someNames(names []string) string {
	shown := collect(names[:min(len(names), mostLeftOut)], printable)
	if len(names) > len(shown) {
		shown = append(shown, fmt.Sprintf("and %d more", len(names)-len(shown)))
	}
	return orElse(shown, "")
}

// printable quotes a file's name if it could move a terminal's cursor.
func printable(name string) string {
	if quoted := strconv.QuoteToGraphic(name); quoted[1:len(quoted)-1] != name {
		return quoted
	}
	return name
}
