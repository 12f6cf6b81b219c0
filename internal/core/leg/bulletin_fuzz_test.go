package leg

import (
	"reflect"
	"testing"
)

func FuzzBulletin(f *testing.F) {
	f.Add([]byte{})
	f.Add(Bulletin{Marks: []Mark{{1, 2, 3}, {2, 3, 1}}}.Encode())
	f.Add(Bulletin{Partial: true, Marks: []Mark{{2, 3, 1}}, Hellos: [][]byte{{1, 2, 3}, []byte("hello")}}.Encode())
	f.Fuzz(func(t *testing.T, record []byte) {
		b := ReadBulletin(record)
		if again := ReadBulletin(b.Encode()); len(b.Marks) <= MaxMarks && !reflect.DeepEqual(again, b) {
			t.Errorf("%x is read as %v, and then as %v", record, b, again)
		}
	})
}

func TestMarksComeBeforeHellos(t *testing.T) {
	sent := Bulletin{Marks: []Mark{{1, 2, 3}}, Hellos: [][]byte{[]byte("hello")}}
	record := sent.Encode()
	if got := ReadBulletin(record); !reflect.DeepEqual(got, sent) || Mark(record[ControlReplySize:]) != sent.Marks[0] {
		t.Errorf("%x is read as %v", record, got)
	}
}
