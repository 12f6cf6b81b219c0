package main

import (
	"bytes"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/harness/long"
)

func TestEverySkipIsNamedAndNoFailureIsLost(t *testing.T) {
	long.Test(t)
	for _, c := range []struct {
		body, printed string
		lacking       int
		fails         bool
	}{
		{`t.Log("quiet")`, "ok  \tsample", 0, false},
		{`t.Log("first"); t.Skip("needs root")`, "NOT RUN sample.TestIt: needs root\n", 1, false},
		{`t.Run("part", func(t *testing.T) { t.SkipNow() })`, "NOT RUN sample.TestIt/part: no reason", 1, false},
		{`t.Log("=== RUN   TestIt\n    a_test.go:9: needs ip\n--- SKIP: TestIt (0.00s)")`, "NOT RUN sample.TestIt: needs ip\n", 1, false},
		{`t.Skip("known bug some-name: one\ntwo")`, "skipped sample.TestIt: known bug some-name: one\n", 0, false},
		{`t.Skip("needs -rough")`, "skipped sample.TestIt: needs -rough\n", 0, false},
		{`t.Error("wrong")`, "wrong\n", 0, true},
		{`go func() { panic("gone") }(); select {}`, "panic: gone", 0, true},
		{`t.Parallel(); <-t.Context().Done() }; func TestLater(t *testing.T) { t.Parallel(); for i := 0; i < 1<<26; i++ {}`, "panic: test timed out", 0, true},
		{`nonsense`, "nonsense", 0, true},
	} {
		dir := t.TempDir()
		for name, text := range map[string]string{
			"go.mod": "module sample\n", "a_test.go": "package a\nimport \"testing\"\nfunc TestIt(t *testing.T) { " + c.body + " }\n",
		} {
			if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		timeout := "10m"
		if strings.Contains(c.printed, "timed out") {
			timeout = "1s"
		}
		events, _ := exec.Command("go", "test", "-C", dir, "-json", "-vet=off", "-timeout", timeout).Output() // some are to fail
		var printed strings.Builder
		lacking, err := report(&printed, bytes.NewReader(events), regexp.MustCompile("^needs -"))
		if lacking != c.lacking || (err != nil) != c.fails || !strings.Contains(printed.String(), c.printed) || strings.Contains(printed.String(), "quiet") {
			t.Errorf("%s: %d lacking, error %v, and printed:\n%s", c.body, lacking, err, &printed)
		}
	}
}

func TestATestThatHangsIsShown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		events, tests := io.Pipe()
		go func() {
			_, _ = io.WriteString(tests, `{"Action":"run","Package":"sample","Test":"TestMute"}
				{"Action":"output","Package":"sample","Test":"TestIt","Output":"last words"}`)
			time.Sleep(2 * longSilence)
			tests.Close()
		}()
		var printed strings.Builder
		_, err := report(&printed, events, nil)
		for _, want := range []string{"UNFINISHED sample TestMute", "last words"} {
			if err == nil || strings.Count(printed.String(), want) != 2 { // in the silence, and at the end
				t.Errorf("error %v, and printed:\n%s", err, &printed)
			}
		}
	})
}
