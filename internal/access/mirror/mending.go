package mirror

import (
	"os"
	"path/filepath"
	"sync"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
)

// mendingWait is how long a first holder may take to notice a mirror in its folder, and to leave readers to a follower.
const mendingWait = 30 * time.Second

// tellOfMending keeps the MendingFile fresh until it is stopped. If that fails, the site gives no list, and Sync says so.
func (m *Mirror) tellOfMending() (stop func()) {
	path, stopped := filepath.Join(m.Folder, filelist.MendingFile), make(chan struct{})
	var touching sync.WaitGroup
	touching.Go(func() {
		for {
			_ = os.Mkdir(filepath.Dir(path), 0o777)
			if os.Chtimes(path, time.Time{}, time.Now()) != nil { // a share may have another clock
				_ = os.WriteFile(path, nil, 0o666)
			}
			select {
			case <-stopped:
				_ = os.Remove(path)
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
