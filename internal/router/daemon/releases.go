package daemon

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/bits"
	"time"

	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/internal/member/release"
)

const (
	// A friend is asked again after a silence of wantGap, and given up after wantTries of those in a row.
	wantGap   = time.Second
	wantTries = 20
)

// releases is the router's part in passing releases between friends. The lock guards it.
type releases struct {
	wanted  map[tunnel.PeerID]tunnel.Want // each friend's latest, until it is being answered
	asked   signal
	awaited map[tunnel.PeerID]*awaited
}

// awaited is the answer to one Want of ours.
type awaited struct {
	tunnel.Want // Which has the pieces that are missing
	pieces      [tunnel.PiecesWanted][]byte
	// Since the last look, some piece has come, and the latest had others behind it.
	heard, coming bool
	answered      signal // the last piece that was asked for has come
}

func (r *releases) Wanted(id tunnel.PeerID, w tunnel.Want) {
	r.wanted[id] = w
	r.asked.raise()
}

func (r *releases) Got(id tunnel.PeerID, piece tunnel.Piece, content []byte) {
	a := r.awaited[id]
	if a == nil || piece.File != [8]byte(a.File[:]) {
		return
	}
	if i := piece.Number - a.First; a.Which>>i&1 != 0 {
		a.Which &^= 1 << i
		a.pieces[i], a.heard, a.coming = bytes.Clone(content), true, a.Which>>i != 0
		if !a.coming {
			a.answered.raise()
		}
	}
}

// keepOffering answers friends' Wants, one at a time.
func (d *Daemon) keepOffering() {
	for d.releases.asked.pause(d.running, never) {
		d.engine.Lock()
		wanted := d.releases.wanted
		d.releases.wanted = map[tunnel.PeerID]tunnel.Want{}
		d.engine.Unlock()
		for id, w := range wanted {
			d.answerWant(id, w)
		}
	}
}

func (d *Daemon) answerWant(id tunnel.PeerID, w tunnel.Want) {
	var capped bool
	if d.With(func(time.Duration, *node.Node) { capped = d.volume.capped }); capped { // a friend's fetch is not the member's own traffic
		return
	}
	span, err := release.ReadOffered(d.dir.Path(release.Offered), w.File, int64(w.First)*tunnel.PieceSize, tunnel.PiecesWanted*tunnel.PieceSize)
	if err != nil {
		d.log.Debug("cannot read the release that is offered", "error", err)
		return
	}
	for left := w.Which; left != 0; left &= left - 1 {
		i, pause := bits.TrailingZeros64(left), time.Duration(0)
		content := span[min(i*tunnel.PieceSize, len(span)):min((i+1)*tunnel.PieceSize, len(span))]
		d.With(func(now time.Duration, n *node.Node) {
			pause = n.Tunnels().SendPiece(now, id, tunnel.Piece{File: [8]byte(w.File[:]), Number: w.First + uint32(i)}, content)
		})
		if !sleep(d.running, pause) {
			return
		}
	}
}

// ReadRelease implements control.ReleaseReader.
func (d *Daemon) ReadRelease(ctx context.Context, name string, file [32]byte, offset uint32) ([]byte, error) {
	a := &awaited{Want: tunnel.Want{File: file, First: offset / tunnel.PieceSize, Which: 1<<tunnel.PiecesWanted - 1}, answered: newSignal()}
	id, err := d.await(name, a)
	if err != nil {
		return nil, err
	}
	defer func() {
		d.engine.Lock()
		defer d.engine.Unlock()
		delete(d.releases.awaited, id)
	}()
	for silences, whole := 0, false; silences < wantTries; silences++ {
		d.With(func(now time.Duration, n *node.Node) {
			// While pieces keep coming, as on a slow line, asking again would only bring them twice.
			if whole = a.Which == 0; !whole && !a.coming {
				n.Tunnels().SendWant(now, id, a.Want)
			}
			a.coming = false
			if a.heard {
				silences, a.heard = 0, false
			}
		})
		if whole {
			span := bytes.Join(a.pieces[:], nil)
			return span[min(int(offset%tunnel.PieceSize), len(span)):], nil
		}
		if !a.answered.pause(ctx, wantGap) {
			return nil, ctx.Err()
		}
	}
	return nil, fmt.Errorf("%s does not answer: their router is off, out of reach, past its monthly cap, or older than wick 0.7", name)
}

func (d *Daemon) await(name string, a *awaited) (tunnel.PeerID, error) {
	d.engine.Lock()
	defer d.engine.Unlock()
	f := d.friends[name]
	if f == nil {
		return 0, fmt.Errorf("the router does not talk to %s just now", name)
	} else if d.releases.awaited[f.ID] != nil {
		return 0, errors.New("another command is fetching a release from that friend")
	}
	d.releases.awaited[f.ID] = a
	return f.ID, nil
}
