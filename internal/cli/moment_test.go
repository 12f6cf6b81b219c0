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

func TestAZoneIsReadHoweverItIsWritten(t *testing.T) {
	want := time.Date(2027, 1, 7, 12, 30, 0, 999e6, time.UTC)
	typed := []string{
		"Thu Jan 07 2027 14:30:00 GMT+0200 (Eastern European Standard Time)", "Thu Jan 7 14:30:00 2027 +0200", "Thu Jan  7 14:30:00 +02 2027", "Thu Jan 7 14:30:00 GMT+2 2027",
		"Thu, 07 Jan 2027 14:30:00 +0200", "7 January 2027 at 2:30 pm GMT+2", "yesterday 14:30 UTC+2", "2027-01-07 18:00 UTC+5:30", "2027-01-07 18:00 GMT+0530", "2027-01-07 18:00 +530",
		"2027-01-07 7:30am GMT-5", "2027-01-07 07:30 UTC−05:00", "2027-01-07 07:30-05", "2027-01-07 12:30 (UTC)", "2027-01-07 12:30 z", "2027-01-07 12:30 GMT+0", "2027-01-07 13:30 cet",
		"2027-01-07T14:30:00+02:00[Europe/Athens]",
	}
	for _, zone := range []string{" GMT+2", "GMT+2", " gmt+02", " GMT +2", " GMT + 2", " GMT+02:00", " GMT+2:00", " UTC+2", " utc+0200", " UT+2", " UTC+2h", " (UTC+2)", ", GMT+2", " +2", "+02", " +0200 EET"} {
		typed = append(typed, "2027-01-07 14:30:00"+zone, "2027-01-07 14:30"+zone)
	}
	if _, err := time.LoadLocation("Europe/Athens"); err == nil {
		typed = append(typed, "2027-01-07 14:30 Europe/Athens", "2027-01-07 7:30 (America/New_York)")
	}
	for _, text := range typed {
		if got, err := parseMoment(text, momentNow); err != nil || !got.Equal(want) {
			t.Errorf("%q is read as %v, %v", text, got, err)
		}
	}
	for _, text := range []string{"2027-01-07 GMT+2", "2027-01-07 +02:00", "yesterday (UTC+2)"} {
		if got, err := parseMoment(text, momentNow); err != nil || !got.Equal(time.Date(2027, 1, 7, 21, 59, 59, 999e6, time.UTC)) {
			t.Errorf("%q is read as %v, %v", text, got, err)
		}
	}
	for _, zone := range []string{"GMT+25", "UTC+5.5", "CET+1", "EST", "CEST", "Etc/GMT+2", "Mars/Olympus", "GMT2", "UTC+", "GMT+2 +3", "Pacific Time", "GMT+2 pm"} {
		if got, err := parseMoment("2027-01-07 11:30 "+zone, momentNow); err == nil {
			t.Errorf("%q is read as %v", zone, got)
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
