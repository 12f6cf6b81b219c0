package tunnel

import (
	"time"

	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/tunnel/rate"
)

// Friends pass a release's files in hellos, so that one who is too late for a tunnel can still get the program.
// These two messages are therefore the same in every version. Endpoints only carry them, and the asker repeats what is lost.

const (
	// PieceSize is the length of all pieces of a file but the last. Any past its end are empty, as are those of a file that is not offered.
	PieceSize = 400
	// PiecesWanted is how many one Want can ask for.
	PiecesWanted = 64
	// pieceRate is the most bytes a second that pieces take, for all friends together.
	pieceRate = 1e6 / 8
)

// A Want asks for pieces of a file.
type Want struct {
	File  [32]byte // its SHA-256, or zeros for the release's list of files
	First uint32   // the number of a piece
	Which uint64   // bit i asks for piece First+i
}

// A Piece says what the bytes that follow it are.
type Piece struct {
	File   [8]byte // as the Want's begins
	Number uint32
}

// Releases is told what friends say of releases. Its methods must not wait, or call the Endpoint.
type Releases interface {
	Wanted(PeerID, Want)
	// Got is only lent the bytes.
	Got(_ PeerID, _ Piece, bytes []byte)
}

// SetReleases lets the Endpoint hear Wants and Pieces.
func (e *Endpoint) SetReleases(r Releases) { e.releases = r }

// SendWant does nothing unless the friend is up, or has been heard with another version.
func (e *Endpoint) SendWant(now time.Duration, id PeerID, w Want) {
	e.sendOfRelease(now, id, kindWant, fixed.Append(nil, &w))
}

// SendPiece returns how long to wait before the next. Pieces count against the rate limit, and leave half of it to the tunnels.
func (e *Endpoint) SendPiece(now time.Duration, id PeerID, piece Piece, bytes []byte) time.Duration {
	e.sendOfRelease(now, id, kindPiece, append(fixed.Append(nil, &piece), bytes...))
	if e.rateLimit == 0 {
		return rate.SendingTime(maxHelloSize, pieceRate)
	}
	e.limiter.Charge(now, maxHelloSize, e.rateLimit)
	return rate.SendingTime(maxHelloSize, min(pieceRate, e.rateLimit/2))
}

func (e *Endpoint) sendOfRelease(now time.Duration, id PeerID, kind helloKind, body []byte) {
	switch p := e.byID[id]; {
	case p == nil:
	case p.up:
		p.sendHello(now, p.way, kind, 0, body)
	case p.mismatchAt != longAgo:
		p.sendHello(now, p.mismatchWay, kind, 0, body)
	}
}

func (p *peer) receiveOfRelease(h hello) bool {
	releases := p.endpoint.releases
	if releases == nil || p.invited != nil {
		return false
	}
	if h.kind == kindWant {
		var w Want
		_, ok := fixed.Cut(h.body, &w)
		if ok {
			releases.Wanted(p.id, w)
		}
		return ok
	}
	var piece Piece
	bytes, ok := fixed.Cut(h.body, &piece)
	if ok = ok && len(bytes) <= PieceSize; ok {
		releases.Got(p.id, piece, bytes)
	}
	return ok
}
