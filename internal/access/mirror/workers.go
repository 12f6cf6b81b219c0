package mirror

import "sync"

// workers run tasks, a few at a time. Those for large files hold up none for small ones.
type workers struct {
	sync.WaitGroup
	mu    sync.Mutex
	pools [2]struct {
		tasks   []func()
		running int
	}
}

func (w *workers) add(c *content, task func()) {
	pool, most := &w.pools[0], 32 // which sync files together, as a disk does in one go
	if c.large() {
		pool, most = &w.pools[1], 8
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	pool.tasks = append(pool.tasks, task)
	if pool.running == most {
		return
	}
	pool.running++
	w.Go(func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		for len(pool.tasks) > 0 {
			task := pool.tasks[0]
			pool.tasks = pool.tasks[1:]
			w.mu.Unlock()
			task()
			w.mu.Lock()
		}
		pool.running--
	})
}

// An inbox takes contents back to the pass's own goroutine.
type inbox struct {
	mu       sync.Mutex
	contents []*content
	ready    chan struct{}
}

func (i *inbox) put(c *content) {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.contents = append(i.contents, c)
	raise(i.ready)
}

func (i *inbox) take() (contents []*content) {
	i.mu.Lock()
	defer i.mu.Unlock()
	contents, i.contents = i.contents, nil
	return contents
}
