package statuspage

import (
	"fmt"
	"html"
	"strings"
)

// markup is HTML that is safe to send. Package html/template would do the same job, but it keeps the linker from
// dropping unused methods, and every router would pay for that.
type markup string

// format is Sprintf that escapes every argument except markup and numbers.
func format(template markup, args ...any) markup {
	for i, arg := range args {
		switch arg.(type) {
		case markup, int, float64:
		default:
			args[i] = html.EscapeString(fmt.Sprint(arg))
		}
	}
	return markup(fmt.Sprintf(string(template), args...))
}

func each[T any](items []T, render func(T) markup) markup {
	var all strings.Builder
	for _, item := range items {
		all.WriteString(string(render(item)))
	}
	return markup(all.String())
}

// amount writes a quantity with a decimal prefix, such as 1.5 GB.
func amount(value float64, unit string) string {
	prefixes := []string{"", "k", "M", "G", "T"}
	for value >= 999.5 && len(prefixes) > 1 {
		value, prefixes = value/1000, prefixes[1:]
	}
	return fmt.Sprintf("%.3g %s%s", value, prefixes[0], unit)
}

// period writes a length of time in its largest fitting unit.
func period(seconds int64) string {
	const minute, hour, day = 60, 3600, 86400
	switch {
	case seconds < 2*minute:
		return fmt.Sprintf("%d s", seconds)
	case seconds < 2*hour:
		return fmt.Sprintf("%d min", (seconds+minute/2)/minute)
	case seconds < 2*day:
		return fmt.Sprintf("%d hours", (seconds+hour/2)/hour)
	default:
		return fmt.Sprintf("%d days", (seconds+day/2)/day)
	}
}
