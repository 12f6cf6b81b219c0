package replica

import (
	"bytes"
	"encoding/json"
	"os"
	"reflect"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/core/edition"
)

// eachField calls do for each stored field within a value, with its name in JSON. Of a list it takes the first item.
func eachField(v reflect.Value, do func(name string, v reflect.Value)) {
	switch {
	case v.Kind() == reflect.Slice && v.Len() > 0:
		eachField(v.Index(0), do)
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			if name, _, _ := strings.Cut(v.Type().Field(i).Tag.Get("json"), ","); name != "" {
				do(name, v.Field(i))
				eachField(v.Field(i), do)
			}
		}
	}
}

// The sample has a value for every field, so a new field fails here until the sample and the manual have it.
func TestStoredNotesKeepTheirFormAndAreDocumented(t *testing.T) {
	var sample bytes.Buffer
	text, err := os.ReadFile("testdata/notes.json")
	if err != nil || json.Compact(&sample, text) != nil {
		t.Fatal("the sample cannot be read:", err)
	}
	var read, written edition.Holder
	read.SetMemo("holders", sample.String())
	notes := NotesOf(&read)
	if notes.Keep(&written); written.Memo("holders") != sample.String() {
		t.Errorf("the sample is written back as\n%s", written.Memo("holders"))
	}
	manual, err := os.ReadFile("../../../docs/stored-formats.md")
	if err != nil {
		t.Fatal(err)
	}
	_, section, _ := strings.Cut(string(manual), "### A holder's notes")
	section, _, _ = strings.Cut(section, "\n#")
	eachField(reflect.ValueOf(notes), func(name string, v reflect.Value) {
		if v.IsZero() {
			t.Errorf("the sample lacks %q", name)
		}
		if !strings.Contains(section, "`"+name+"`") {
			t.Errorf("the manual lacks %q", name)
		}
	})
}
