package daemon

import (
	"log/slog"
	"maps"
	"slices"
	"sync"
)

// problems holds the latest failure of each thing that is retried.
type problems struct {
	log     *slog.Logger
	mu      sync.Mutex
	current map[string]string
}

// note records how an attempt went, logs a new failure, and returns err.
func (p *problems) note(what string, err error) error {
	p.mu.Lock()
	_, known := p.current[what]
	if err == nil {
		delete(p.current, what)
	} else {
		p.current[what] = err.Error()
	}
	p.mu.Unlock()
	if err != nil && !known {
		p.log.Warn(err.Error())
	}
	return err
}

func (p *problems) list() []string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return append([]string{}, slices.Sorted(maps.Values(p.current))...)
}
