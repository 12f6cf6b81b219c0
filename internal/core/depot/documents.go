package depot

import (
	"io"
	"iter"
)

// Pieces cuts up a document of some size. It stops early if the document does.
func Pieces(size int, document io.Reader) iter.Seq[*Piece] {
	return func(yield func(*Piece) bool) {
		for at := 0; at < size && size <= MaxDocument; at += PieceSize {
			p := &Piece{size, at / PieceSize, make([]byte, min(size-at, PieceSize))}
			if _, err := io.ReadFull(document, p.Bytes); err != nil || !yield(p) {
				return
			}
		}
	}
}

// SourceOf returns a Source of documents that are at hand. Each round asks anew for their number, and then for each of them.
func SourceOf(count func() int, open func(i int) (size int, _ io.Reader)) Source {
	return func(func()) Round { return &atHand{count: count(), open: open} }
}

type atHand struct {
	count, opened int
	open          func(int) (int, io.Reader)
	pieces        []*Piece // that are left of the last
}

func (r *atHand) Next() (p *Piece, ended bool) {
	for ; len(r.pieces) == 0; r.opened++ {
		if r.opened == r.count {
			return nil, true
		}
		for p := range Pieces(r.open(r.opened)) {
			r.pieces = append(r.pieces, p)
		}
	}
	p, r.pieces = r.pieces[0], r.pieces[1:]
	return p, false
}

func (*atHand) Close() {}
