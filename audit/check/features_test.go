package check

import (
	"io"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/audit/record"
)

// addFeatures has router 1 deliver a file to router 0's inbox at 60 s, by way of router 2. One guest joins router 0 at 60 s,
// and another tries at 80 s. At 100 s router 0 restores its folder as of 70 s. The GET is a crowd's, and part of a visit.
func addFeatures(r *record.Record) {
	const s = time.Second
	parcel := record.Parcel{ID: "ParcelAAAAAAAAAAAAAAAA", Size: 100}
	r.Sendings = []record.Sending{{Parcel: parcel, Begin: 60 * s, End: 61 * s, Sender: 1, Via: "send", Outcome: record.Delivered}}
	r.Finds = []record.Find{
		{Place: record.Received, Parcel: parcel.ID, Body: record.Consume(parcel.Content())},
		{Place: record.Appeared, Parcel: parcel.ID, Body: record.Consume(parcel.Content())},
		{Place: record.Relayed, Router: 2, Body: record.Body{Bytes: 400}},
	}
	r.Invitations = []record.Invitation{{Begin: 50 * s, End: 50 * s, Lasts: time.Hour}}
	r.Joinings = []record.Joining{{Begin: 60 * s, End: 70 * s, Guests: 2, Joined: 1, Heard: 900}, {Begin: 80 * s, End: 90 * s, Guests: 1}}
	g, _ := addFolder(r)
	r.Restorations = []record.Restoration{{At: 70 * s, Copy: record.Copy{Begin: 100 * s, End: 101 * s, Host: g.Host, Files: map[string]record.Body{g.File: g.Body}}}}
	q := &r.Requests[get]
	q.Visit, q.Document = "a", 1
	q.Body, r.Arrivals[get].At = record.Consume(q.Payload()), (q.Begin+q.Answered)/2
}

func queue(r *record.Record) {
	pause(r, 0, 59*time.Second, 62*time.Second)
	r.Sendings[0].Outcome, r.Finds, r.Joinings = record.Queued, nil, nil
}

func loseFolder(r *record.Record) {
	addFaults(r, record.Fault{At: 75 * time.Second, Kind: record.LostFolder})
	back := &r.Restorations[0]
	back.At, back.Begin, back.End = 0, 85*time.Second, 86*time.Second
}

// A case with no check must pass them all.
var featureCases = []struct {
	check, name string
	plant       func(*record.Record)
}{
	{"", "nothing is wrong", func(*record.Record) {}},

	{"delivered", "the file is lost", func(r *record.Record) { r.Finds = r.Finds[1:] }},
	{"delivered", "it is there twice", func(r *record.Record) { r.Finds = append(r.Finds, r.Finds[0]) }},
	{"delivered", "it is there twice, though its sender heard nothing", func(r *record.Record) {
		r.Finds, r.Sendings[0].Outcome = append(r.Finds, r.Finds[0]), ""
	}},
	{"delivered", "a part of it shows", func(r *record.Record) { r.Finds[1].Body = record.Consume(io.LimitReader(r.Sendings[0].Content(), 50)) }},
	{"delivered", "it shows in another inbox", func(r *record.Record) { r.Finds[1].Router = 2 }},
	{"delivered", "a file shows that nobody sent", func(r *record.Record) { r.Finds[1].Parcel = "" }},
	{"delivered", "the outbox wrongly calls it delivered", func(r *record.Record) {
		queue(r)
		r.Sendings = append(r.Sendings, record.Sending{Parcel: r.Sendings[0].Parcel, Via: "outbox", Outcome: record.Delivered})
	}},
	{"", "it went straight to a folder that is lost", func(r *record.Record) { loseFolder(r); r.Finds = nil }},
	{"delivered", "the second router does not give it again after that", func(r *record.Record) {
		loseFolder(r)
		addFaults(r, record.Fault{At: 58 * time.Second, Kind: record.Kill}, record.Fault{At: 63 * time.Second, Kind: record.Up})
		r.Finds = nil
	}},
	{"queued", "it vanishes from the outbox", queue},
	{"", "it still waits there", func(r *record.Record) {
		queue(r)
		r.Sendings = append(r.Sendings, record.Sending{Parcel: r.Sendings[0].Parcel, Via: "outbox", Outcome: record.Queued})
	}},
	{"taken", "an inbox within reach refuses it", func(r *record.Record) { r.Sendings[0].Outcome = "" }},
	{"taken", "it is called full, and no disk is", func(r *record.Record) { r.Sendings[0].Outcome, r.Sendings[0].Error = "", "the inbox is full" }},
	{"taken", "it is called full 10 s before the disk is", func(r *record.Record) {
		s := &r.Sendings[0]
		s.Outcome, s.Error = "", "the inbox is full"
		addFaults(r, record.Fault{At: s.End + 10*time.Second, Kind: record.FullDisk, Router: s.Inbox, Detail: "the machine's"})
	}},
	{"", "it is called full as the disk fills", func(r *record.Record) { refuseOnTightDisk(r, "the inbox is full", r.Sendings[0].Inbox, 4) }},
	{"", "its sender finds no room on such a disk", func(r *record.Record) { refuseOnTightDisk(r, "no space left", r.Sendings[0].Sender, 4) }},
	{"taken", "it fails otherwise there", func(r *record.Record) { refuseOnTightDisk(r, "it was refused", r.Sendings[0].Inbox, 4) }},
	{"taken", "only the sender's disk fills", func(r *record.Record) { refuseOnTightDisk(r, "the inbox is full", r.Sendings[0].Sender, 4) }},
	{"taken", "the disk is full only much later", func(r *record.Record) { refuseOnTightDisk(r, "the inbox is full", r.Sendings[0].Inbox, 10) }},
	{"taken", "it takes 31 s", func(r *record.Record) { r.Sendings[0].End += 30 * time.Second }},
	{"sealed", "the second router has its text", func(r *record.Record) { r.Finds[2].Parcel = r.Finds[0].Parcel }},

	{"welcome", "both guests of a race join", func(r *record.Record) { r.Joinings[0].Joined = 2 }},
	{"welcome", "neither does", func(r *record.Record) { r.Joinings[0].Joined = 0 }},
	{"welcome", "a later guest joins too", func(r *record.Record) { r.Joinings[1].Joined = 1 }},
	{"welcome", "a withdrawn invitation works", func(r *record.Record) { r.Invitations[0].Withdrawn = true }},
	{"welcome", "an expired one works", func(r *record.Record) { r.Invitations[0].Lasts = 9 * time.Second }},
	{"welcome", "one works that has expired by the inviter's clock", func(r *record.Record) {
		addFaults(r, record.Fault{At: 55 * time.Second, Kind: record.WrongClock, Detail: "2h0m0s"})
	}},
	{"silent", "the later guest hears a byte", func(r *record.Record) { r.Joinings[1].Heard = 1 }},
	{"silent", "the tap is bypassed", func(r *record.Record) { r.Joinings[0].Heard = 0 }},

	{"restored", "a version from 20 s before", func(r *record.Record) { r.Restorations[0].Files["a.md"] = content(r, 0) }},
	{"", "one from 14 s before", func(r *record.Record) {
		r.Restorations[0].At, r.Restorations[0].Files["a.md"] = 64*time.Second, content(r, 0)
	}},
	{"", "one that was replaced while the first holder was paused", func(r *record.Record) {
		pause(r, 0, 49*time.Second, 58*time.Second)
		r.Restorations[0].Files["a.md"] = content(r, 0)
	}},
	{"restored", "one from 2 s after", func(r *record.Record) { r.Restorations[0].At = 48 * time.Second }},
	{"restored", "a file is left out in silence", func(r *record.Record) { r.Restorations[0].Files = nil }},
	{"", "wick names it", func(r *record.Record) { r.Restorations[0].Files, r.Restorations[0].Said = nil, "or none: a.md, b.md" }},
	{"restored", "an old folder keeps its old file", func(r *record.Record) { loseFolder(r); r.Restorations[0].Files["a.md"] = content(r, 0) }},
	{"restored", "it never gets its files back", func(r *record.Record) { loseFolder(r); r.Restorations[0].Error = "failed" }},
	{"in-step", "its old file is served", func(r *record.Record) { loseFolder(r); r.Readings[0].Body = content(r, 0) }},

	{"one-trip", "every page waits for a handshake", func(r *record.Record) { r.Arrivals[get].At = (r.Arrivals[get].At + r.Requests[get].Answered) / 2 }},
	{"depot", "the site sends every byte itself", func(r *record.Record) { r.Traces[0].Sent = int64(r.Requests[get].Bytes) }},
	{"intact", "a guard gives another document of that address", func(r *record.Record) {
		q := &r.Requests[get]
		q.Size = 40_000
		q.Body = record.Consume(q.Payload())
		q.Document += record.Paths
	}},
}

func TestInboxesInvitationsRestoresAndVisitsAreJudged(t *testing.T) {
	for _, c := range featureCases {
		r := sample(t)
		addFeatures(r)
		c.plant(r)
		if got := broken(t, r); c.check == "" && got != nil || c.check != "" && !slices.Contains(got, c.check) {
			t.Errorf("%s: broken are %v, and not %q", c.name, got, c.check)
		}
	}
}

func refuseOnTightDisk(r *record.Record, failure string, router, fullAfter int) {
	s := &r.Sendings[0]
	s.Outcome, s.Error = "", failure
	addFaults(r, record.Fault{At: s.End, Kind: record.TightDisk, Router: router, Detail: "the machine's"},
		record.Fault{At: s.End + time.Duration(fullAfter)*time.Second, Kind: record.FullDisk, Router: router, Detail: "the machine's"})
}
