package leg

import (
	"reflect"
	"slices"
	"testing"
)

func FuzzBulletin(f *testing.F) {
	f.Add([]byte{})
	f.Add(Bulletin{Marks: []Mark{{1, 2, 3}, {2, 3, 1}}}.Encode())
	f.Add(Bulletin{Shows: true, Partial: true, Marks: []Mark{{2, 3, 1}}, Hellos: [][]byte{{1, 2, 3}, []byte("hello")}}.Encode())
	f.Fuzz(func(t *testing.T, record []byte) {
		b := ReadBulletin(record)
		if again := ReadBulletin(b.Encode()); len(b.Marks) <= MaxMarks && !reflect.DeepEqual(again, b) {
			t.Errorf("%x is read as %v, and then as %v", record, b, again)
		}
		if b.Shows {
			return
		}
		var marks []Mark
		for at := ControlReplySize; at+markSize <= len(record); at += markSize {
			marks = append(marks, Mark(record[at:]))
		}
		if mark := (Mark{1, 2, 3}); b.Lists(mark) != slices.Contains(marks, mark) || len(b.Marks) != len(marks) {
			t.Errorf("%x is misread", record)
		}
	})
}

// Release 0.3.0 takes all that follows the head for marks.
func TestMarksComeBeforeHellos(t *testing.T) {
	sent := Bulletin{Shows: true, Marks: []Mark{{1, 2, 3}}, Hellos: [][]byte{[]byte("hello")}}
	record := sent.Encode()
	if got := ReadBulletin(record); !reflect.DeepEqual(got, sent) || Mark(record[ControlReplySize:]) != sent.Marks[0] {
		t.Errorf("%x is read as %v", record, got)
	}
}
