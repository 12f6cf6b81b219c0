package serve

import (
	"context"
	"encoding/base64"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
)

var commonLink = claim.Link{Block: secret.Block, Secret: secret.Secret.Gate(), Pass: claim.Pass{1}}

// namedAt is a visitor whose link comes at some time.
type namedAt struct{ time.Time }

func (n namedAt) Named() (claim.Link, bool) {
	if time.Now().Before(n.Time) {
		return commonLink, false
	}
	return secret, true
}

func (n namedAt) AwaitName(ctx context.Context) error {
	select {
	case <-time.After(time.Until(n.Time)):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func unnamedForASecond() Visitor {
	return Visitor{Link: commonLink, Naming: namedAt{time.Now().Add(time.Second)}}
}

func TestAVisitByTheCommonPassEqualsOneByTheLink(t *testing.T) {
	bare := secret.Block.Host()
	answer := reply("302", "Location: http://"+bare+"/a\r\nSet-Cookie: a=1; Domain="+bare+"\r\n")
	second := ">GET /" + base64.StdEncoding.EncodeToString([]byte(secret.Host())) + " HTTP/1.1\r\nHost: " + secret.Host() + "\r\n\r\n"
	for _, form := range []func(claim.Link) string{claim.Link.Host, claim.Link.ShortHost} {
		first := func(link claim.Link) string { return ">GET / HTTP/1.1\r\nHost: " + form(link) + "\r\n\r\n" }
		wantAnswers, wantRequests := play(t, &Site{}, first(secret), answer, shortPause, second, answer)
		answers, requests := playAs(t, &Site{}, unnamedForASecond, first(commonLink), answer, shortPause, second, answer)
		if answers != wantAnswers || requests != wantRequests || !strings.Contains(answers, form(secret)+"/a") {
			t.Errorf("the visitor got %q, and the program %q", answers, requests)
		}
	}
}

func TestAnAnswerThatNeedsNoLinkDoesNotWaitForIt(t *testing.T) {
	if got, _ := playAs(t, &Site{}, unnamedForASecond, ">"+get, ok); got != ok {
		t.Errorf("the visitor got %q", got)
	}
}
