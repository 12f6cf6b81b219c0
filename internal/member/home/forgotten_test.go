package home

import (
	"slices"
	"testing"
)

func TestAnOldDiskRecallsOnlyLinksThatItMadeAndHasNotRevoked(t *testing.T) {
	_, b := holder(t, AsBefore)
	old := b.Clone()
	var reminders []Reminder
	add := func(name string) {
		reminders = append(reminders, Reminder{name, Pass(must(b.AddReader(name, Mesh{})).Pass)})
	}
	add("ada")
	add("ben")
	add("mallory")
	b.RemoveReader("ben")
	b.RemoveReader("mallory")
	add("ben")
	reminders = append(reminders, Reminder{"eve", Pass{1}}, Reminder{"eve", reminders[0].Pass})
	if !old.Recall(reminders, told(b)) || old.Recall(reminders, told(b)) {
		t.Error("it does not say whether it has changed")
	}
	if b.Links.pause(); !slices.Equal(old.Links.Readers, b.Links.Readers) {
		t.Errorf("it has %+v, and not %+v", old.Links.Readers, b.Links.Readers)
	}
}
