package holders

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/isolate"
	"lanternwick.org/wick/internal/harness/long"
)

func TestAFollowerThatServesALostDiskStillGetsChanges(t *testing.T) {
	long.Test(t)
	if !isolate.Test(t) {
		return
	}
	for _, missed := range []bool{false, true} { // a file that only the lost disk has
		play(t, func(t *testing.T) {
			first := newFirst(t)
			point := filepath.Join(first.folder, "scans")
			write := func(name string) { must(0, os.WriteFile(filepath.Join(first.folder, name), []byte(name), 0o600)) }
			must(0, os.Mkdir(point, 0o700))
			must(0, syscall.Mount("tmpfs", point, "tmpfs", 0, ""))
			write("scans/1.txt")
			write("gone.txt")
			second := first.invite()
			second.serves("one")
			if missed {
				write("scans/2.txt")
				must(0, first.files.Scan(t.Context()))
			}
			must(0, syscall.Unmount(point, syscall.MNT_DETACH))
			time.Sleep(time.Minute)

			must(0, os.Remove(filepath.Join(first.folder, "gone.txt")))
			first.put("two")
			second.serves("two")
			time.Sleep(time.Minute)
			second.serves("two")
			_, gone := os.Stat(filepath.Join(second.folder, "gone.txt"))
			_, kept := os.Stat(filepath.Join(second.folder, "scans/1.txt"))
			if relayed := first.shows("scans/1.txt"); gone == nil || kept != nil || relayed != "scans/1.txt" {
				t.Errorf("missed %v: the deleted file gives %v, and the lost one %v; the first holder shows %q", missed, gone, kept, relayed)
			}
		})
	}
}

func TestAFollowerThatWasOffServesNoOldFileOfALostDisk(t *testing.T) {
	if !isolate.Test(t) {
		return
	}
	play(t, func(t *testing.T) {
		first := newFirst(t)
		point := filepath.Join(first.folder, "scans")
		write := func(name, text string) { must(0, os.WriteFile(filepath.Join(point, name), []byte(text), 0o600)) }
		must(0, os.Mkdir(point, 0o700))
		must(0, syscall.Mount("tmpfs", point, "tmpfs", 0, ""))
		for _, name := range []string{"kept", "edited", "deleted"} {
			write(name, "old")
		}
		second := first.invite()
		second.serves("one")
		second.stop()
		for _, text := range []string{"soon", "two"} { // after which the mesh has been told that it is out of date
			first.put(text)
			time.Sleep(time.Minute)
		}
		write("edited", "new text")
		must(0, os.Remove(filepath.Join(point, "deleted")))
		time.Sleep(time.Minute)
		must(0, syscall.Unmount(point, syscall.MNT_DETACH))
		second.start().serves("two")
		for name, want := range map[string]int{"kept": http.StatusOK, "edited": http.StatusServiceUnavailable, "deleted": http.StatusNotFound} {
			reply := httptest.NewRecorder()
			second.files.ServeHTTP(reply, httptest.NewRequest(http.MethodGet, "/scans/"+name, nil))
			if reply.Code != want {
				t.Errorf("%s has status %d", name, reply.Code)
			}
		}
	})
}
