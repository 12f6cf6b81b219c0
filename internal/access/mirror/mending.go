package mirror

import (
	"os"
	"path"
	"path/filepath"
	"sync"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
)

// mendingWait is how long a first holder may take to notice a mirror in its folder, and to leave readers to a follower.
const mendingWait = 30 * time.Second

// tellOfMending keeps the MendingFile fresh until it is stopped. If that fails, the site gives no list, and Sync says so.
func (m *Mirror) tellOfMending() (stop func()) {
	file, stopped := filepath.Join(m.Folder, filelist.MendingFile), make(chan struct{})
	var touching sync.WaitGroup
	touching.Go(func() {
		for {
			_ = os.Mkdir(filepath.Dir(file), 0o777)
			if os.Chtimes(file, time.Time{}, time.Now()) != nil { // a share may have another clock
				_ = os.WriteFile(file, nil, 0o666)
			}
			select {
			case <-stopped:
				_ = os.Remove(file)
				return
			case <-time.After(time.Second):
			}
		}
	})
	return func() {
		close(stopped)
		touching.Wait()
	}
}

// spareEdit leaves a file in its place, and keeps the site's version too: a restore that was cut off looks just like an edit.
func (p *pass) spareEdit(theirs, name string) error {
	p.record.Lock() // under which all names change
	defer p.record.Unlock()
	to, err := p.moveAside(theirs, name)
	if err != nil {
		return err
	}
	if p.result.Edits == nil {
		p.result.Edits = map[string]string{}
	}
	p.result.Edits[name], p.touched[path.Dir(to)] = to, true
	p.meter.files.Add(1)
	return nil
}
