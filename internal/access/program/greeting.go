package program

import (
	"context"

	"lanternwick.org/wick/internal/stream/relay"
)

// greeted holds back a program's first words while they are judged. This covers one that was started or changed after it was published.
type greeted struct {
	relay.Wrapper
	program *Program
	spoken  bool
}

func (c *greeted) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 && !c.spoken {
		c.spoken = true
		if err := c.program.judgeFirstWords(context.Background(), p[:n]); err != nil {
			c.Abort()
			return 0, err
		}
	}
	return n, err
}

func (p *Program) judgeFirstWords(ctx context.Context, words []byte) error {
	if startsTLS(words) {
		return p.judgeTLS(ctx)
	}
	p.forgetTLS()
	return p.judgeGreeting(ctx, words)
}
