// Command skips reads the output of `go test -json`. It prints what `go test` would have, and
// then each test that was skipped, with the reason. With -strict, only a known bug is a good reason.
// If the tests fall silent or are ended, it prints what those that are unfinished have said.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"os/signal"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"
)

func main() {
	strict := flag.Bool("strict", false, "fail if a test is skipped for want of something")
	allow := flag.String("allow", "^$", "a pattern for reasons that pass even then")
	flag.Parse()
	signal.Ignore(os.Interrupt, syscall.SIGTERM) // the end of go test ends our input
	lacking, err := report(os.Stdout, os.Stdin, regexp.MustCompile(*allow))
	if err == nil && lacking > 0 && *strict {
		err = fmt.Errorf("%d tests were skipped, on a machine that should run them all", lacking)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

type event struct{ Action, Package, Test, Output string }

var (
	// A test that runs itself again in namespaces passes, and has the second run's skips in its log.
	skipped = regexp.MustCompile(`(?m)^ *--- SKIP: `)
	logged  = regexp.MustCompile(`(?m)^ +\w+\.go:\d+: (.*)$`)
	framing = regexp.MustCompile(`^(=== |PASS\n)`)
)

// report returns how many tests were skipped for a reason that is neither a known bug nor allowed.
func report(w io.Writer, events io.Reader, allowed *regexp.Regexp) (lacking int, err error) {
	outputs, failed := map[string]map[string]string{}, false // by package and test
	var skips []string
	printUnfinished := func() {
		for _, name := range slices.Sorted(maps.Keys(outputs)) {
			for _, test := range slices.Sorted(maps.Keys(outputs[name])) {
				fmt.Fprintf(w, "UNFINISHED %s %s\n%s", name, test, outputs[name][test])
			}
		}
	}
	for lines := json.NewDecoder(watched{events, printUnfinished}); ; {
		var e event
		if err := lines.Decode(&e); errors.Is(err, io.EOF) && len(outputs) == 0 {
			break
		} else if err != nil {
			printUnfinished()
			return 0, fmt.Errorf("the tests did not finish: %w", err)
		}
		if e.Package == "" { // the compiler's
			fmt.Fprint(w, e.Output)
			continue
		}
		if outputs[e.Package] == nil {
			outputs[e.Package] = map[string]string{}
		}
		tests := outputs[e.Package]
		switch {
		case e.Action == "run":
			tests[e.Test] += ""
		case e.Action == "output" && (strings.HasPrefix(e.Output, timedOut) || strings.Contains(tests[""], timedOut)):
			tests[""] += e.Output // it is put down to the last test that spoke, which may have passed
		case e.Action == "output" && !framing.MatchString(e.Output):
			tests[e.Test] += e.Output
		case e.Action != "pass" && e.Action != "skip" && e.Action != "fail":
		case e.Test == "":
			// What is left has failed, or was still running when the package did.
			failed = failed || e.Action == "fail"
			printLeft(w, tests)
			delete(outputs, e.Package)
		case e.Action != "fail":
			for _, reason := range reasons(tests[e.Test]) {
				skips = append(skips, fmt.Sprintf("skipped %s.%s: %s\n", e.Package, e.Test, reason))
				if !strings.HasPrefix(reason, "known bug ") && !allowed.MatchString(reason) {
					lacking++
					skips[len(skips)-1] = "NOT RUN" + strings.TrimPrefix(skips[len(skips)-1], "skipped")
				}
			}
			delete(tests, e.Test)
		}
	}
	slices.Sort(skips)
	fmt.Fprint(w, strings.Join(skips, ""))
	if failed {
		return lacking, errors.New("tests failed")
	}
	return lacking, nil
}

// printLeft ends with the package's own lines.
func printLeft(w io.Writer, tests map[string]string) {
	for _, test := range slices.Backward(slices.Sorted(maps.Keys(tests))) {
		fmt.Fprint(w, tests[test])
	}
}

// reasons returns the last thing that was logged before each skip.
func reasons(output string) (all []string) {
	for _, at := range skipped.FindAllStringIndex(output, -1) {
		reason := "no reason is given"
		if before := logged.FindAllStringSubmatch(output[:at[0]], -1); before != nil {
			reason = before[len(before)-1][1]
		}
		all = append(all, reason)
	}
	return all
}

const timedOut = "panic: test timed out"

const longSilence = 3 * time.Minute

// watched is a reader that calls silent once a read has waited for longSilence.
type watched struct {
	io.Reader
	silent func()
}

func (r watched) Read(p []byte) (int, error) {
	done := make(chan struct{})
	timer := time.AfterFunc(longSilence, func() { r.silent(); close(done) })
	n, err := r.Reader.Read(p)
	if !timer.Stop() {
		<-done
	}
	return n, err
}
