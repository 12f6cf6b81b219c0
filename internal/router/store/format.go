package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"iter"
	"slices"

	"lanternwick.org/wick/internal/core/claim"
)

// The file is a header page and then pages of cells. A cell is a record, zeros up to the greatest length of one, and a
// checksum; one with a wrong checksum is empty. No cell spans two pages.
const (
	pageSize     = 4096
	cellSize     = claim.MaxRecordSize + crc32.Size
	cellsPerPage = pageSize / cellSize

	magic   = "wick claims\n"
	version = 3
)

// Errors from Open.
var (
	ErrNotStore = errors.New("not a wick claim store; move it away, and friends will send the claims again")
	ErrVersion  = errors.New("the claim store is from another version of wick")
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// position numbers the cells from 1, so that 0 can mean none.
type position uint32

func (p position) offset() int64 {
	i := int(p - 1)
	return int64(1+i/cellsPerPage)*pageSize + int64(i%cellsPerPage*cellSize)
}

// cellsIn returns how many whole cells fit in a file of this size.
func cellsIn(size int64) position {
	size = max(size-pageSize, 0)
	return position(int(size/pageSize)*cellsPerPage + int(size%pageSize)/cellSize)
}

func header() []byte { return headerOf(version) }

func headerOf(version uint32) []byte { return binary.BigEndian.AppendUint32([]byte(magic), version) }

// checkHeader reports whether the header is whole. A crash while the file is
// created may leave any part of it as zeros, and no records.
func checkHeader(found []byte, size int64) (whole bool, err error) {
	want := header()
	if bytes.Equal(found, want) {
		return true, nil
	}
	torn := size <= pageSize
	for i, b := range found {
		torn = torn && (b == 0 || b == want[i])
	}
	switch {
	case torn:
		return false, nil
	case bytes.HasPrefix(found, []byte(magic)):
		return false, fmt.Errorf("%w: format %d, not %d", ErrVersion, binary.BigEndian.Uint32(found[len(magic):]), version)
	default:
		return false, ErrNotStore
	}
}

func appendCell(to []byte, r *claim.Record) []byte {
	to = append(r.Append(to), make([]byte, claim.MaxMastersSize-len(r.Masters))...)
	return binary.BigEndian.AppendUint32(to, crc32.Checksum(to[len(to)-claim.MaxRecordSize:], castagnoli))
}

func decodeCell(cell []byte, into *claim.Record) bool { return decodeSummed(cell[:cellSize], into) }

// decodeSummed reads a whole cell of any version.
func decodeSummed(cell []byte, into *claim.Record) bool {
	record := cell[:len(cell)-crc32.Size]
	if crc32.Checksum(record, castagnoli) != binary.BigEndian.Uint32(cell[len(record):]) {
		return false
	}
	if len(cell) != cellSize {
		record = withSpareBytes(record)
	}
	into.Decode(record)
	return true
}

// Records yields every whole record in the content of a store of any version, which need not be closed. A block may have several.
func Records(content []byte) iter.Seq[*claim.Record] {
	size := cmp.Or(oldCellSize(bytes.NewReader(content)), cellSize)
	return func(yield func(*claim.Record) bool) {
		for page := range slices.Chunk(content[min(pageSize, len(content)):], pageSize) {
			for cell := range slices.Chunk(page, size) {
				if record := new(claim.Record); len(cell) == size && decodeSummed(cell, record) && !yield(record) {
					return
				}
			}
		}
	}
}
