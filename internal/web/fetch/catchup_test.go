package fetch

import (
	"context"
	"io"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/web/takeover"
)

// A missed stream learns only after a silence that its holder is missing.
type missed struct {
	*scripted
	silence time.Duration
	other   Stream
}

func (m *missed) ReadOrMiss(p []byte) (int, error) {
	if m.text == "" {
		time.Sleep(m.silence)
		m.silence = 0
	}
	return m.scripted.ReadOrMiss(p)
}

func (m *missed) DialAnother([]byte, ...Stream) Stream { return m.other }

func (*missed) AwaitHolder(ctx context.Context, patience takeover.Patience) error {
	if patience.Found.IsZero() {
		<-ctx.Done()
		return ctx.Err()
	}
	time.Sleep(time.Until(patience.Found.Add(session.LongSilence)))
	return takeover.ErrMissing
}

// A lagging stream brings its first piece at once, and the rest when that is due.
type lagging struct {
	*scripted
	due, deadline time.Time
	begun         bool
}

func (l *lagging) SetReadDeadline(t time.Time) error {
	l.deadline = t
	return nil
}

func (l *lagging) ReadOrMiss(p []byte) (int, error) {
	if l.begun && !l.deadline.IsZero() && l.deadline.Before(l.due) {
		time.Sleep(time.Until(l.deadline))
		return 0, os.ErrDeadlineExceeded
	} else if l.begun {
		time.Sleep(time.Until(l.due))
	}
	l.begun = true
	return l.scripted.ReadOrMiss(p)
}

func TestAfterALongOutageAnAnswerMayCatchUpForAsLongAsItsReaderWaits(t *testing.T) {
	const answer, silence = "HTTP/1.1 200 OK\r\n\r\n" + film, time.Minute
	for lag, finishes := range map[time.Duration]bool{24 * time.Second: true, 26 * time.Second: false} {
		synctest.Test(t, func(t *testing.T) {
			s := &script{replies: []reply{{without(10, answer), takeover.ErrMissing}, whole(answer)}, piece: 7}
			own, found := &missed{scripted: s.dial(0), silence: silence}, time.Now().Add(silence)
			own.other = &lagging{scripted: s.dial(1), due: found.Add(lag)}
			conn := Follow(own)
			_, _ = io.WriteString(conn, aGet)
			got, err := io.ReadAll(conn)
			if finishes != (err == nil) || finishes != (string(got) == answer) || time.Since(found) > session.LongSilence {
				t.Errorf("with a lag of %v the program has %q and %v, after %v", lag, got, err, time.Since(found))
			}
		})
	}
}

// A queued stream never gets its turn to send a hello.
type queued struct{ *lagging }

func (queued) AwaitHandshake(ctx context.Context) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestASearchThatWaitsForItsTurnIsNoReasonToGiveUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		answer := sized("", film)
		s := &script{replies: []reply{{without(10, answer), takeover.ErrMissing}, {}, whole(answer)}, piece: 7}
		waiting := queued{&lagging{begun: true, due: time.Now().Add(time.Hour)}}
		own := &searchedTwice{missed: missed{scripted: s.dial(0), other: waiting}}
		waiting.scripted, own.next = s.dial(1), s.dial(1)
		conn := Follow(own)
		_, _ = io.WriteString(conn, aGet)
		if got, err := io.ReadAll(conn); string(got) != answer {
			t.Errorf("the program has %q and %v", got, err)
		}
	})
}

type searchedTwice struct {
	missed
	next Stream
}

func (s *searchedTwice) DialAnother([]byte, ...Stream) (other Stream) {
	other, s.other = s.other, s.next
	return other
}

// A greeted stream has found its holder.
type greeted struct{ *lagging }

func (greeted) AwaitHandshake(context.Context) error { return nil }

func TestAHolderThatIsFoundLateStillHasTimeToAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		answer, turn := sized("", film), time.Now().Add(session.LongSilence-time.Second)
		s := &script{replies: []reply{{without(10, answer), takeover.ErrMissing}, whole(answer)}, piece: 7}
		own := &missed{scripted: s.dial(0)}
		other := &lagging{scripted: s.dial(1), begun: true, due: turn.Add(2 * time.Second)}
		own.other, other.dialled = greeted{other}, turn
		conn := Follow(own)
		_, _ = io.WriteString(conn, aGet)
		if got, err := io.ReadAll(conn); string(got) != answer {
			t.Errorf("the program has %q and %v", got, err)
		}
	})
}

// A retired stream has taken its request, is silent for a time, and is then missing until a newer claim has had its half minute.
type retired struct{ *missed }

func (retired) AwaitHolder(ctx context.Context, _ takeover.Patience) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(30 * time.Second):
		return session.ErrReplaced
	}
}

func TestARequestOutlastsTheLossOfTheHolderThatTookItOver(t *testing.T) {
	for _, silence := range []time.Duration{time.Second, session.LongSilence} {
		synctest.Test(t, func(t *testing.T) {
			s := &script{replies: []reply{gone(""), {"", takeover.ErrMissing}, whole(anEmptyAnswer)}, piece: 7, repetition: session.AtAnyHolder}
			own := &searchedTwice{missed: missed{scripted: s.dial(0), other: retired{&missed{scripted: s.dial(1), silence: silence}}}, next: s.dial(1)}
			conn, began := Follow(own), time.Now()
			_, _ = io.WriteString(conn, aGet)
			if got, err := io.ReadAll(conn); string(got) != anEmptyAnswer || time.Since(began) > silence+10*time.Second {
				t.Errorf("after a silence of %v and %v in all, the program has %q and %v", silence, time.Since(began), got, err)
			}
		})
	}
}
