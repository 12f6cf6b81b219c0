package takeover

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/session"
)

var start = time.Unix(1000, 0)

// play follows an outage in which each try takes a second and ends alike. It returns the steps, by the seconds at which they begin.
func play(f Facts, tried error, limit int) string {
	var o Outage
	var steps []string
	names := map[Action]string{End: "end", Fail: "fail", Repeat: "repeat", FindTaker: "find", Await: "await"}
	f.HeardAt = start
	for now := start; len(steps) < limit; {
		var step Step
		step, o = Decide(o, f, now)
		f.Tried = nil
		final := step.Action == End || step.Action == Fail || step.Action == Await && step.Until.IsZero()
		if final || step.Action == Repeat || step.Action == FindTaker {
			steps = append(steps, fmt.Sprint(names[step.Action], "@", now.Sub(start).Seconds()))
		}
		switch {
		case final && !step.Patience.Found.IsZero():
			return strings.Join(steps, " ") + fmt.Sprintf(" found@%v long=%v", step.Patience.Found.Sub(start).Seconds(), step.Patience.Long)
		case final:
			return strings.Join(steps, " ")
		case step.Action == Repeat || step.Action == FindTaker:
			t := o.Try(f, now)
			now = now.Add(time.Second)
			t.Err, t.GreetedAt, f.Tried = tried, now, &t
		case step.Action != Look:
			now = step.Until
		}
	}
	return strings.Join(steps, " ")
}

func TestEachOutageTakesItsSteps(t *testing.T) {
	gone, nobody := session.ErrGone, session.ErrUnreachable
	for name, c := range map[string]struct {
		facts Facts
		tried error
		want  string
	}{
		"an idle connection's holder stops":  {Facts{Lost: gone, Idle: true}, nil, "end@0"},
		"an upload's holder stops":           {Facts{Lost: gone}, nil, "fail@0"},
		"an upload's holder is missing":      {Facts{}, nil, "await@0"},
		"a feed's holder is missing":         {Facts{Asks: true}, nil, "find@0 await@1 found@0 long=true"},
		"a datagram's holder is missing":     {Facts{Datagrams: true}, nobody, "find@0 find@1.5 find@3.5 find@6.5 find@11.5 find@16.5 find@21.5 find@26.5"},
		"another answer differs":             {Facts{Asks: true, Repeats: true, Begun: true}, ErrDiffers, "repeat@0 await@1 found@0 long=false"},
		"another answer may differ":          {Facts{Asks: true, Repeats: true, Begun: true}, ErrAlike, "repeat@0 await@1 found@0 long=true"},
		"another holder may have had it":     {Facts{Asks: true, Repeats: true}, session.ErrUnanswered, "repeat@0 await@1 found@1 long=true"},
		"a lost answer differs":              {Facts{Lost: gone, Asks: true, Repeats: true, Begun: true}, ErrDiffers, "repeat@0 fail@1"},
		"nobody finishes a program's answer": {Facts{Lost: gone, Asks: true, Repeats: true, Begun: true}, nobody, "repeat@0 repeat@1.5 repeat@3.5 repeat@5 fail@6"},
		"nobody begins an answer":            {Facts{Lost: gone, Asks: true, Repeats: true}, nobody, "repeat@0 repeat@1.5 repeat@3.5 repeat@6.5 repeat@11.5 repeat@16.5 repeat@21.5 fail@25"},
		"a holder is not ready yet":          {Facts{Lost: gone, Asks: true, Repeats: true, Begun: true}, errors.Join(nobody, session.ErrNotYet), "repeat@0 repeat@1.5 repeat@3.5 repeat@6.5 repeat@11.5 repeat@16.5 repeat@21.5 fail@25"},
		"its holder was sought for minutes":  {Facts{Lost: nobody, Asks: true, Repeats: true}, nobody, "repeat@0 fail@1"},
	} {
		if got := play(c.facts, c.tried, 8); got != c.want {
			t.Errorf("%s: the steps are %q, want %q", name, got, c.want)
		}
	}
}

func TestAHolderThatWasBackDuringATryEndsTheOutage(t *testing.T) {
	f := Facts{Asks: true, Repeats: true, Written: 100}
	step, o := Decide(Outage{}, f, start)
	if step.Action != Repeat || step.Taken != 99 {
		t.Fatalf("the first step is %+v", step)
	}
	f.Tried = &Try{Err: ErrDiffers, Returned: true}
	if step, o = Decide(o, f, start); step.Action != Look || o != (Outage{}) {
		t.Errorf("the next step is %+v, in %+v", step, o)
	}
}

func TestAFoldersDownloadWaitsAsLongForARebootAsForAPowerCut(t *testing.T) {
	download := Facts{Lost: session.ErrGone, Asks: true, Repeats: true, Begun: true, ToFolder: true}
	for tried, want := range map[error]time.Duration{session.ErrUnreachable: session.LongestOutage, session.ErrRefused: 0} {
		_, last, _ := strings.Cut(play(download, tried, 100), "fail@")
		if took, err := time.ParseDuration(last + "s"); err != nil || took < want || took > want+30*time.Second {
			t.Errorf("after tries that end in %q, it fails at %q s", tried, last)
		}
	}
}
