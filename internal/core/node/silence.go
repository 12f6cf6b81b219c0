package node

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/tunnel"
)

const (
	silenceVersion = 1
	// noteSilenceEvery is by how much a crash can make an absence seem longer.
	noteSilenceEvery = 3 * time.Second
	// A note that is older than this is not read. The directory judges the others.
	oldestNote = time.Hour
)

// silence carries over a restart which friends the router has listened for in vain, and until when. A quick restart is
// then a short outage to the directory. The time and the friends are one note, so a note that could not be replaced expires.
type silence struct {
	save func([]byte)
	unix func() int64

	recalled   []tunnel.PublicKey // by the last run, until this one has listened
	recalledAt time.Duration
	noted      []tunnel.PublicKey
	notedAt    time.Duration
}

// silenceHeader comes before the friends' keys and a CRC-32. See docs/stored-formats.md.
type silenceHeader struct {
	Version uint8
	Unix    int64
}

// recall reads the last run's note. One that is damaged, or from the future, counts as none.
func (s *silence) recall(now time.Duration, note []byte) {
	body := note[:max(len(note)-crc32.Size, 0)]
	var header silenceHeader
	keys, ok := fixed.Cut(body, &header)
	if !ok || header.Version != silenceVersion || binary.BigEndian.Uint32(note[len(body):]) != crc32.ChecksumIEEE(body) {
		return
	}
	unix := s.unix()
	if header.Unix > unix || header.Unix < unix-int64(oldestNote/time.Second) {
		return
	}
	s.recalledAt = now - time.Duration(unix-header.Unix+1)*time.Second // both clocks were rounded down
	for key := range slices.Chunk(keys, len(tunnel.PublicKey{})) {
		if len(key) == len(tunnel.PublicKey{}) {
			s.recalled = append(s.recalled, tunnel.PublicKey(key))
		}
	}
	s.noted = s.recalled
}

// noteSilence is called whenever the directory has listened. A friend who is back leaves the note at once.
func (n *Node) noteSilence() {
	s, now := &n.silence, n.loop.Now()
	var missed []tunnel.PublicKey
	for id := range n.sealedLinks {
		if n.directory.Missed(route.Friend(id)) {
			missed = append(missed, n.sealedLinks[id].sequence.Key)
		}
	}
	s.recalled = nil
	if slices.Equal(missed, s.noted) && (len(missed) == 0 || now < s.notedAt+noteSilenceEvery) {
		return
	}
	s.noted, s.notedAt = missed, now
	note := bytes.NewBuffer(fixed.Append(nil, &silenceHeader{silenceVersion, s.unix()}))
	for _, key := range missed {
		note.Write(key[:])
	}
	s.save(binary.BigEndian.AppendUint32(note.Bytes(), crc32.ChecksumIEEE(note.Bytes())))
}
