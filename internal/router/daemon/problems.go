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
	if p.keep(what, err) {
		p.log.Warn(err.Error())
	}
	return err
}

// keep is note for what only the status may tell. It reports whether the failure is new.
func (p *problems) keep(what string, err error) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	_, known := p.current[what]
	if err == nil {
		delete(p.current, what)
	} else {
		p.current[what] = err.Error()
	}
	return err != nil && !known
}

func (p *problems) list() []string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return append([]string{}, slices.Sorted(maps.Values(p.current))...)
}
