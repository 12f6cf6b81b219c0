package history

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/access/mirror"
)

// BenchmarkOrder gives an order for all to a copy that has so many versions in its bin.
func BenchmarkOrder(b *testing.B) {
	for _, versions := range []int{100, 30_000} {
		b.Run(fmt.Sprint(versions), func(b *testing.B) {
			folder, batch := b.TempDir(), mirror.BinFolder+"/2027-01-01/120000.000/"
			write := func(name, text string) {
				path := filepath.Join(folder, name)
				if os.MkdirAll(filepath.Dir(path), 0o700) != nil || os.WriteFile(path, []byte(text), 0o600) != nil {
					b.Fatal("cannot write", path)
				}
			}
			var ledger strings.Builder
			for i := range versions {
				e := filelist.Entry{Name: fmt.Sprint(i%100, "/", i), Size: 1, Sum: sha256.Sum256(fmt.Append(nil, i))}
				write(batch+e.Name, "x")
				fmt.Fprintln(&ledger, mirror.Version{Entry: e, From: mirror.Moment{Time: 1}, Until: mirror.Moment{Time: 2}, End: mirror.Deleted, Place: batch + e.Name})
			}
			write(filelist.MirrorFolder+"/history/2027-01-01", ledger.String())
			write(filelist.MirrorFolder+"/record", "")
			k := &Keeper{
				Folders: func() []string { return []string{folder} }, Now: func() (time.Time, bool) { return time.Now(), true },
				Standing: func(context.Context) Standing { return Standing{Version: 1, Invitation: "first"} },
			}
			o := NewOrder("", "", Scope{}, time.Now())
			for b.Loop() {
				if err := Amend(b.Context(), SourceFor(k), Amendment{Order: &o}); err != nil || len(k.Waiting("")) != 1 {
					b.Fatal(err)
				}
			}
		})
	}
}
