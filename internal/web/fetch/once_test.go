package fetch

import (
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/web/takeover"
)

func TestNoSecondHolderGetsARequestThatItsServiceWantsOnce(t *testing.T) {
	for _, begun := range []string{"", without(3, sized("", film))} {
		synctest.Test(t, func(t *testing.T) {
			s := &script{replies: []reply{gone(begun), whole(sized("", film))}, piece: 1 << 20, repetition: session.Nowhere}
			conn := Follow(s.dial(0))
			_, _ = io.WriteString(conn, aGet)
			if got, err := io.ReadAll(conn); string(got) != begun || !errors.Is(err, session.ErrGone) || len(s.streams) != 1 {
				t.Errorf("the program has %q and %v, from %d streams", got, err, len(s.streams))
			}
		})
	}
}

// returning is a stream whose holder is missing for a second. A second after that it reads the request and answers, or gives it back.
type returning struct {
	*scripted
	other *slow
	back  time.Time
	reads bool
}

func sleepUntil(ctx context.Context, t time.Time) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(time.Until(t)):
		return nil
	}
}

func (s *returning) DialAnother([]byte, ...Stream) Stream { return s.other }

func (s *returning) AwaitHolder(ctx context.Context, _ takeover.Patience) error {
	return sleepUntil(ctx, s.back)
}

func (s *returning) AwaitTaken(ctx context.Context, _ uint64) error {
	if err := sleepUntil(ctx, s.back.Add(time.Second)); err != nil || s.reads {
		return err
	}
	return session.ErrRefused
}

func (s *returning) ReadOrMiss(p []byte) (int, error) {
	if time.Now().Before(s.back) {
		return 0, takeover.ErrMissing
	} else if err := s.AwaitTaken(context.Background(), 0); err != nil {
		return 0, err
	}
	return s.scripted.ReadOrMiss(p)
}

// slow is a stream whose answer takes until it is due, unless it is aborted.
type slow struct {
	*scripted
	due   time.Time
	open  context.Context
	abort func()
}

func (s *slow) Abort() { s.abort() }

func (s *slow) ReadOrMiss(p []byte) (int, error) {
	if err := sleepUntil(s.open, s.due); err != nil {
		return 0, err
	}
	return s.scripted.ReadOrMiss(p)
}

func TestATakeoverGoesOnUntilTheReturningHolderHasReadTheRequest(t *testing.T) {
	for reads, want := range map[bool]string{true: sized("", "own"), false: sized("", "other")} {
		synctest.Test(t, func(t *testing.T) {
			s := &script{replies: []reply{whole(sized("", "own")), whole(sized("", "other"))}, piece: 1 << 20}
			own := &returning{scripted: s.dial(0), back: time.Now().Add(time.Second), reads: reads}
			own.other = &slow{scripted: s.dial(1), due: time.Now().Add(8 * time.Second)}
			own.other.open, own.other.abort = context.WithCancel(t.Context())
			conn := Follow(own)
			_, _ = io.WriteString(conn, aGet)
			if got, err := io.ReadAll(conn); string(got) != want || err != nil {
				t.Errorf("the holder reads it: %v; the program has %q and %v", reads, got, err)
			}
		})
	}
}
