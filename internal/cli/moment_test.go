package cli

import (
	"strings"
	"testing"
	"time"
)

var momentNow = time.Date(2027, 1, 8, 15, 0, 0, 0, time.FixedZone("CET", 3600))

func TestTimesAreReadAsPeopleTypeThem(t *testing.T) {
	for want, typed := range map[string][]string{
		"2027-01-07T23:59:59.999": {"yesterday", " Yesterday.\n", "2027-01-07", "2027-1-7", "2027/01/07", "2027–01–07", "7 January 2027", "jan 7, 2027", "“2027-01-07”"},
		"2027-01-07T14:30:00.999": {
			"2027-01-07T13:30:00Z", "2027-01-07t13:30:00z", "2027-01-07 14:30", "2027-01-07T14:30:00+01:00", "2027-01-07 08:30:00 -0500", "2027-01-07 13:30:00+00:00", "yesterday 14:30",
			"yesterday at 2:30pm", "Thu Jan  7 13:30:00 UTC 2027", "Thu Jan  7 14:30:00 CET 2027", "Thu, 07 Jan 2027 13:30:00 GMT", "2027-01-07 13:30 UTC",
		},
		"2027-01-07T14:30:00.25":  {"2027-01-07T13:30:00.25Z", "2027-01-07T13:30:00,250000+00:00"},
		"2027-01-08T09:00:00.999": {"9:00", "09:00:00", "9am", "today 9:00"},
		"2027-01-08T13:30:00":     {"1h30m ago", "90 minutes ago", "1.5 hours ago", "an hour and 30 min ago", "1 Hour, 30 Minutes Ago"},
		"2027-01-01T15:00:00":     {"a week ago", "7d ago", "7 days ago"},
		"2027-01-08T15:00:00":     {"now", "today", "2027-01-08", "2027-01-08T14:00:00Z"},
	} {
		for _, text := range typed {
			if got, err := parseMoment(text, momentNow); err != nil || got.In(momentNow.Location()).Format("2006-01-02T15:04:05.999") != want {
				t.Errorf("%q is read as %v, %v", text, got, err)
			}
		}
	}
}

func TestATimeThatCannotBeReadIsRefusedWithItsCause(t *testing.T) {
	for text, want := range map[string]string{
		"": "write it as", "last week": "write it as", "01/02/2027": "either way round", "2h": `"2h ago"`, "-2h": `"2h ago"`, "2 months ago": "days or weeks",
		"2027-02-30": "day is out of range", "2027-01-07 25:00": "hour is out of range", "16:00": "still to come", "2027-01-09": "still to come", "2027-01-07 14:30 IST": "several zones",
	} {
		if got, err := parseMoment(text, momentNow); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, %v", text, got, err)
		}
	}
}

func FuzzMoment(f *testing.F) {
	f.Add("1h30m ago")
	f.Add("yesterday at 2:30pm")
	f.Fuzz(func(t *testing.T, text string) {
		if got, err := parseMoment(text, momentNow); err == nil && got.After(momentNow) {
			t.Errorf("%q is read as %v", text, got)
		}
	})
}
