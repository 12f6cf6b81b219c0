package inbox

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
)

func FuzzForm(f *testing.F) {
	const part = "--b\r\nContent-Disposition: form-data; name="
	f.Add(part + "nonce\r\n\r\n" + strings.Repeat("07", 32) + "\r\n" + part + "file; filename=\"../<script>\"\r\n\r\ntext\r\n--b--\r\n")
	f.Add(part + "file; filename=a\r\n\r\ncut off")
	f.Fuzz(func(t *testing.T, form string) {
		folder, h := newFolder(t)
		request, answer := httptest.NewRequest(http.MethodPost, "/", strings.NewReader(form)), httptest.NewRecorder()
		request.Header.Set("Content-Type", "multipart/form-data; boundary=b")
		h.ServeHTTP(answer, request)
		beside, _ := filepath.Glob(filepath.Join(filepath.Dir(folder.counted), "*"))
		if len(beside) != 1 || strings.Contains(answer.Body.String(), "<script") {
			t.Errorf("there are %q, and the answer is %q", beside, answer.Body)
		}
	})
}

func FuzzSpoolList(f *testing.F) {
	for _, rest := range []string{" 5 2\n", " 5 1\n", " 5 3\n", " -1 0\n", "\n\n"} {
		f.Add(ID{1}.String() + rest)
	}
	f.Fuzz(func(t *testing.T, list string) {
		var c Collector
		err := c.readList(&http.Response{StatusCode: http.StatusOK}, strings.NewReader(list))
		for _, d := range c.listed {
			if err != nil || d.size < 0 || !strings.Contains(strings.ToLower(list), d.id.String()) {
				t.Errorf("it lists %v, with the error %v", d, err)
			}
		}
	})
}

func FuzzDescription(f *testing.F) {
	sound, _ := json.Marshal(description{Largest: 5, Full: true})
	f.Add(string(sound))
	f.Add(`{"key":null,"largest":9223372036854775807}`)
	f.Fuzz(func(t *testing.T, text string) {
		var d description
		err := d.read(&http.Response{StatusCode: http.StatusOK}, strings.NewReader(text))
		if !errors.Is(err, ErrNoInbox) && (err != nil || d.Largest <= 0 || !errors.Is(d.tooLarge(), ErrTooLarge)) {
			t.Errorf("it is read as %+v, with the error %v", d, err)
		}
	})
}
