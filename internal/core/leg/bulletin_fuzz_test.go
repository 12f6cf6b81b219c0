package leg

import (
	"reflect"
	"testing"
)

func FuzzBulletin(f *testing.F) {
	f.Add([]byte{})
	f.Add(Bulletin{Marks: []Mark{{1, 2, 3}, {2, 3, 1}}}.Encode())
	f.Add(Bulletin{Present: Filter{7}, Marks: []Mark{{2, 3, 1}}, Hellos: [][]byte{{1, 2, 3}, []byte("hello")}}.Encode())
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

func TestAFilterNeverMissesATetherAndSoonShowsEachAbsence(t *testing.T) {
	const tethers, polls = 300, 10
	id := func(n int) ID { return ID{byte(n), byte(n >> 8)} }
	shown, total := map[int]bool{}, 0
	for salt := range byte(polls) {
		poll, sent := &Poll{Salt: [16]byte{salt}}, NewFilter(tethers)
		for n := range tethers {
			sent.Add(poll, id(n))
		}
		got := ReadBulletin(Bulletin{Present: sent}.Encode()).Present
		for n := range 2 * tethers {
			if lacks := got.Lacks(poll, id(n)); lacks && n < tethers {
				t.Fatalf("poll %d misses tether %d", salt, n)
			} else if lacks {
				shown[n], total = true, total+1
			}
		}
	}
	if len(shown) != tethers || total < tethers*polls*6/7 || !ReadBulletin(nil).Present.Lacks(new(Poll), id(0)) {
		t.Errorf("%d polls show %d of %d absences, %d times in all", polls, len(shown), tethers, total)
	}
}
