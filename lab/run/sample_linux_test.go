package run

import (
	"os"
	"testing"

	"github.com/prometheus/procfs"
)

func TestTheKernelsPartOfProcessorTimeIsToldApart(t *testing.T) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		t.Fatal(err)
	}
	// Reading the figures takes both kinds of time, so both parts come to show.
	s, all, kernel := &sampler{fs: fs}, 0.0, 0.0
	for range 1_000_000 {
		if all, kernel = s.cpuSeconds(os.Getpid()); 0 < kernel && kernel < all {
			return
		}
	}
	t.Errorf("the kernel had %g s of %g", kernel, all)
}
