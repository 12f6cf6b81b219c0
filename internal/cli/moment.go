package cli

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"lanternwick.org/wick/internal/member/naming"
)

const timeForms = `write it as 2027-01-08, 2027-01-08 14:30, 2027-01-08T14:30:00Z, 14:30, yesterday or "2h ago"`

var (
	spanPattern = regexp.MustCompile(`^(\d+(?:\.\d+)?|an?\b|one\b) ?(s|secs?|seconds?|m|mins?|minutes?|h|hrs?|hours?|d|days?|w|weeks?)(?:,? and |,? |$|(\d))`)
	spanUnits   = map[byte]time.Duration{'s': time.Second, 'm': time.Minute, 'h': time.Hour, 'd': 24 * time.Hour, 'w': 7 * 24 * time.Hour}
	numericDate = regexp.MustCompile(`^\d{1,2}[/.-]\d{1,2}[/.-]\d{2,4}\b`)

	dayLayouts   = []string{"2006-1-2", "2006/1/2", "2 January 2006", "2 Jan 2006", "January 2 2006", "Jan 2 2006", "Mon 2 Jan 2006", "Mon Jan 2 2006"}
	clockLayouts = []string{"15:04:05", "15:04", "3:04:05PM", "3:04PM", "3PM", "3:04:05 PM", "3:04 PM", "3 PM"}

	// A zone follows the clock, or a year after that, or else a day. Package time reads only the short names of the machine's own zone.
	zoneAfterClock = regexp.MustCompile(`(?i)^((?:.*?[ T])??\d{1,2}(?::\d\d(?::\d\d(?:[.,]\d+)?)?(?: ?[AP]M\b)?| ?[AP]M\b)(?: \d{4}\b)?),? ?(.*?)( \d{4})?$`)
	zoneAfterDay   = regexp.MustCompile(`(?i)^(.*?),? ([(\[]?(?:[+-]\d|UTC|GMT|[A-Z]+/[A-Z]).*)()$`)
	zoneOffset     = regexp.MustCompile(`(?i)^(?:UTC?|GMT|Z|ZULU)? ?(?:([+-]) ?(\d{1,2})(?::?([0-5]\d))?H?(?: ?[(\[][^)]*| [A-Z]{3,5})?)?$`)
)

// parseMoment reads a time in the past as people type it, in now's zone unless it names another.
// It returns the last moment of the day or the second that is named, so that all changes within that count.
func parseMoment(typed string, now time.Time) (time.Time, error) {
	text := strings.Trim(naming.Visible(typed), " \t\r\n\"'“”‘’.")
	text = strings.Join(strings.Fields(strings.NewReplacer("–", "-", "‑", "-", "−", "-").Replace(text)), " ")
	var start, end time.Time
	text, zone, err := cutZone(text, now.Location())
	if err == nil {
		start, end, err = readMoment(strings.ToLower(text), now.In(zone))
	}
	switch {
	case err != nil:
		return end, fmt.Errorf("%.60q is no time that wick can read: %w", typed, err)
	case start.After(now):
		return end, fmt.Errorf("%s is still to come: it is now %s", start.Format(time.RFC3339), now.Format(time.RFC3339))
	case end.After(now):
		return now, nil
	}
	return end, nil
}

// cutZone takes an offset or a region out of a time. It leaves a short name such as CET, and refuses what has a number that it cannot read.
func cutZone(text string, own *time.Location) (rest string, _ *time.Location, _ error) {
	parts := zoneAfterClock.FindStringSubmatch(text)
	if parts == nil {
		parts = zoneAfterDay.FindStringSubmatch(text)
	}
	if parts == nil || parts[2] == "" {
		return text, own, nil
	}
	rest, name := parts[1]+parts[3], strings.Trim(parts[2], "()[] ")
	if offset := zoneOffset.FindStringSubmatch(name); offset != nil {
		hours, _ := strconv.Atoi(offset[2]) // each is a number, or empty
		minutes, _ := strconv.Atoi(offset[3])
		if hours > 14 {
			return text, nil, errors.New("no zone has that offset")
		}
		east := 3600*hours + 60*minutes
		if offset[1] == "-" {
			east = -east
		}
		return rest, time.FixedZone("", east), nil
	} else if !strings.ContainsAny(name, "/+-0123456789") {
		return text, own, nil
	}
	zone, err := time.LoadLocation(name)
	if err != nil || strings.ContainsAny(name, "+-0123456789") { // Etc/GMT+2 lies two hours to the west
		return text, nil, fmt.Errorf("%.40q is no zone that it knows: put the day first, and give the offset last, as in 2027-01-08 14:30 +01:00", name)
	}
	return rest, zone, nil
}

func readMoment(text string, now time.Time) (start, end time.Time, _ error) {
	if spans, ago := strings.CutSuffix(text, " ago"); ago || text == "now" {
		for spans = strings.TrimSuffix(spans, "now"); spans != ""; {
			match := spanPattern.FindStringSubmatch(spans)
			if match == nil {
				return start, end, errors.New("count in seconds, minutes, hours, days or weeks")
			}
			count, err := strconv.ParseFloat(match[1], 64)
			if err != nil { // it is a word
				count = 1
			}
			const century = 100 * 365 * 24 * time.Hour
			now = now.Add(-time.Duration(min(count*float64(spanUnits[match[2][0]]), float64(century))))
			spans = match[3] + spans[len(match[0]):]
		}
		return now, now, nil
	}
	if numericDate.MatchString(text) {
		return start, end, errors.New("its day and month could be either way round: put the year first, as in 2027-01-08")
	} else if spanPattern.MatchString(strings.TrimPrefix(text, "-")) {
		return start, end, errors.New(`for a time before now, write it as "2h ago"`)
	}
	text = strings.NewReplacer("yesterday", now.AddDate(0, 0, -1).Format(time.DateOnly), "today", now.Format(time.DateOnly), " at ", " ", ", ", " ").Replace(text)
	return readDate(strings.ToUpper(text), now)
}

func readDate(text string, now time.Time) (start, end time.Time, _ error) {
	layouts := append([]string{time.UnixDate, time.ANSIC}, dayLayouts...) // those only to tell what is wrong
	for _, day := range dayLayouts {
		if start, err := time.ParseInLocation(day, text, now.Location()); err == nil {
			return start, start.AddDate(0, 0, 1).Add(-time.Millisecond), nil
		}
		for _, clock := range clockLayouts {
			for _, zone := range []string{"", " MST"} {
				layouts = append(layouts, day+" "+clock+zone, day+"T"+clock+zone)
			}
		}
	}
	failure := errors.New(timeForms)
	for _, candidate := range []string{text, now.Format(time.DateOnly) + " " + text} {
		for _, layout := range layouts {
			start, err := time.ParseInLocation(layout, candidate, now.Location())
			if parse, ok := errors.AsType[*time.ParseError](err); ok && strings.HasSuffix(parse.Message, "out of range") && candidate == text && strings.HasPrefix(layout, "2006") {
				failure = errors.New("its" + strings.Replace(strings.TrimPrefix(parse.Message, ":"), "out of", "is out of", 1))
			}
			if err != nil {
				continue
			}
			if zone, _ := start.Zone(); start.Location() != now.Location() {
				return start, start, fmt.Errorf("%s may stand for several zones: give the offset, as in +01:00", zone)
			} else if start.Nanosecond() > 0 {
				return start, start, nil
			}
			return start, start.Add(time.Second - time.Millisecond), nil
		}
	}
	return start, end, failure
}
