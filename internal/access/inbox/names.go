package inbox

import (
	"cmp"
	"fmt"
	"path"
	"regexp"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

const (
	// maxName leaves room for an ID, or a number, within the 255 bytes that disks allow.
	maxName      = 180
	maxExtension = 20
)

var (
	// devices are the names that Windows keeps for itself, whatever their extension.
	devices = regexp.MustCompile(`(?i)^(con|prn|aux|nul|conin\$|conout\$|(com|lpt)[0-9¹²³]) *(\.|$)`)
	// selfOpening are the files that a file manager acts on as soon as it shows their folder. They can make it call a server.
	selfOpening = regexp.MustCompile(`(?i)^(desktop\.ini|autorun\.inf)$|\.(lnk|url|scf|desktop|library-ms|searchconnector-ms|theme)$`)
)

// SafeName returns the name under which a file is stored: visible, safe to print, and only a name on every system.
func SafeName(sent string) string {
	name := strings.Map(func(r rune) rune {
		switch {
		case unicode.IsSpace(r):
			return ' '
		case unicode.Is(unicode.Join_Control, r): // Persian and Indic spelling needs them
			return r
		case !unicode.IsPrint(r) || strings.ContainsRune(`<>:"|?*`, r):
			return '_'
		}
		return r
	}, norm.NFC.String(sent[strings.LastIndexAny(sent, `/\`)+1:]))
	name = strings.TrimLeft(name, ". -~")
	const most = maxName - len("_.txt")
	if len(name) > most {
		stem, extension := split(name)
		name = strings.ToValidUTF8(stem[:most-len(extension)], "") + extension
	}
	name = cmp.Or(strings.TrimRight(name, ". "), "file")
	if devices.MatchString(name) {
		name = "_" + name
	}
	if selfOpening.MatchString(name) {
		name += ".txt"
	}
	return name
}

func split(name string) (stem, extension string) {
	extension = path.Ext(name)
	if len(extension) > maxExtension {
		return name, ""
	}
	return strings.TrimSuffix(name, extension), extension
}

// numbered returns the name of the nth file that is sent under one name.
func numbered(name string, n int) string {
	if n == 1 {
		return name
	}
	stem, extension := split(name)
	return fmt.Sprintf("%s (%d)%s", stem, n, extension)
}
