package site

import (
	"bytes"
	"compress/gzip"
	"io"
	"testing"
	"testing/iotest"

	"lanternwick.org/wick/lab/workload"
)

func bodyOf(t *testing.T, f workload.Fetch) []byte {
	t.Helper()
	body, err := io.ReadAll(io.LimitReader(Body(f), int64(f.Bytes)))
	if err != nil {
		t.Fatal(err)
	}
	return body
}

func pathOf(t *testing.T, f workload.Fetch) string {
	t.Helper()
	request, err := Request(f, "a.wick")
	if err != nil {
		t.Fatal(err)
	}
	if asked, err := Asked(request, f.Block, f.Service); err != nil || asked != f {
		t.Errorf("%+v was read as %+v (%v)", f, asked, err)
	}
	return request.URL.Path
}

func TestADocumentHasOnePathAndOneBodyForAllReaders(t *testing.T) {
	for _, text := range []bool{false, true} {
		first := workload.Fetch{ID: 1, Block: 2, Service: 1, Bytes: 1000, Document: 7, Text: text}
		second := first
		second.ID = -1
		if pathOf(t, first) != pathOf(t, second) {
			t.Errorf("%+v has two paths", first)
		}
		bytewise, _ := io.ReadAll(iotest.OneByteReader(io.LimitReader(Body(second), 1000)))
		if !bytes.Equal(bodyOf(t, first), bytewise) {
			t.Errorf("%+v has two bodies", first)
		}
	}
}

func TestNoTwoBodiesShareAPassage(t *testing.T) {
	const passage = 100
	seen := map[string]workload.Fetch{}
	for traits := range 1 << 6 {
		bit := func(i int) int { return traits >> i & 1 }
		f := workload.Fetch{Block: bit(0), Service: bit(1), ID: 1 + bit(2), Bytes: 2000, Text: bit(3) == 1}
		if bit(4) == 1 {
			f.Document, f.Bytes = f.ID, 2000+bit(5)
		} else {
			f.ID += 2 * bit(5)
		}
		pathOf(t, f)
		for body := bodyOf(t, f); len(body) >= passage; body = body[1:] {
			if other, shared := seen[string(body[:passage])]; shared {
				t.Fatalf("%+v and %+v share %q", f, other, body[:passage])
			}
			seen[string(body[:passage])] = f
		}
	}
}

func TestGzipShrinksProseToBetweenAThirdAndAHalfAndNothingElse(t *testing.T) {
	for _, size := range []int{5 << 10, 50 << 10, 1 << 20} {
		for text, want := range map[bool][2]float64{true: {1.0 / 3, 0.5}, false: {1, 1.01}} {
			var packed bytes.Buffer
			packer := gzip.NewWriter(&packed)
			_, _ = packer.Write(bodyOf(t, workload.Fetch{Bytes: size, Text: text}))
			packer.Close()
			if share := float64(packed.Len()) / float64(size); share < want[0] || share > want[1] {
				t.Errorf("%d bytes, prose %v: shrunk to %.3f", size, text, share)
			}
		}
	}
}
