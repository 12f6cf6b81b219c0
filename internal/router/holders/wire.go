package holders

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"net"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/router/replica"
)

// Port is the TCP port on which a block's holders talk. No member can publish or dial it.
const Port = 0

const (
	maxGreeting   = 1 << 10
	maxMessage    = 16 << 20 // about 100,000 readers
	maxDifference = 1 << 30  // a million files with long names and many versions
	proofLabel    = "wick holder proof 1"

	// answerWait is how long another holder may take to answer.
	answerWait = 10 * time.Second
	// HandshakeWait is for the round trip that comes before a first answer's own.
	HandshakeWait = answerWait
)

// features has a bit for each addition to meetings that a holder understands. Two holders use only those that both have.
type features uint32

const (
	// asksArbiters says that the holder serves alone only while its arbiters agree.
	asksArbiters features = 1 << iota

	// knownFeatures are this release's.
	knownFeatures = asksArbiters
)

// A greeting starts each visit.
type greeting struct {
	Key      home.Key `json:"key"`
	Proof    []byte   `json:"proof"` // Key's signature of the current claim, so that a retired holder cannot repeat it
	Seal     home.Key `json:"seal,omitzero"`
	Period   uint64   `json:"period,omitempty"`
	Features features `json:"features,omitempty"`
	// Files is the port of a folder, if the connection is to go on as HTTP for that.
	Files home.Port `json:"files,omitzero"`
	// Collect says that it is to go on as HTTP for the deliveries that a follower has taken.
	Collect bool `json:"collect,omitempty"`
	// History says that it is to go on as HTTP for a follower's history.Keeper.
	History bool `json:"history,omitempty"`
	// Call says that the first holder is there, and wants to be visited.
	Call bool `json:"call,omitempty"`
}

// A welcome answers a greeting. Unless that asks for files, the visitor may then begin a meeting.
type welcome struct {
	Refusal  string         `json:"refusal,omitempty"`
	Key      home.Key       `json:"key,omitzero"`
	Period   uint64         `json:"period,omitempty"`
	Leader   replica.Leader `json:"leader,omitzero"`
	Features features       `json:"features,omitempty"`
}

func (w *welcome) fromFirst() bool { return w.Key == w.Leader.Key }

// A message is what either side of a meeting sends when it has news.
type message struct {
	replica.News
	// Shared is for a holder that has other links, and no later ones.
	Shared *home.Shared `json:"shared,omitempty"`
	// A message with either of these has nothing else.
	Ask  *ask  `json:"ask,omitempty"`
	Gift *gift `json:"gift,omitempty"`
}

func publicKey(secret home.Key) home.Key { return home.Key(claim.NewSigner(secret).Public()) }

func prove(secret home.Key, current *claim.Claim) (home.Key, []byte) {
	signer := claim.NewSigner(secret)
	proof := signer.Sign(proofLabel, current[:])
	return home.Key(signer.Public()), proof[:]
}

func (g *greeting) proves(current *claim.Claim) bool {
	return len(g.Proof) == len(claim.Signature{}) && claim.PublicKey(g.Key).Signed(claim.Signature(g.Proof), proofLabel, current[:])
}

// frame returns a message as JSON after its length.
func frame(message any) []byte {
	text, _ := json.Marshal(message) // none has a value that could fail
	return appendFrame(nil, text)
}

func appendFrame(to, content []byte) []byte {
	return append(binary.BigEndian.AppendUint32(to, uint32(len(content))), content...)
}

// readFrame reads nothing after it.
func readFrame(r io.Reader, limit uint32) ([]byte, error) {
	var size uint32
	if err := binary.Read(r, binary.BigEndian, &size); err != nil {
		return nil, err
	} else if size > limit {
		return nil, errors.New("another holder has sent too long a message")
	}
	var content bytes.Buffer // which grows only as bytes come
	_, err := io.CopyN(&content, r, int64(size))
	return content.Bytes(), err
}

func send(w io.Writer, message any) error {
	_, err := w.Write(frame(message))
	return err
}

func receive(r io.Reader, limit uint32, message any) error {
	text, err := readFrame(r, limit)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, message)
}

func (m *message) write(w io.Writer) error {
	text := frame(m)
	if m.Gift != nil {
		text = appendFrame(text, m.Gift.bytes)
	} else if m.Differs {
		difference, err := m.Difference.MarshalBinary()
		if err != nil {
			return err
		}
		text = appendFrame(text, difference)
	}
	_, err := w.Write(text)
	return err
}

func (m *message) read(r io.Reader) error {
	err := receive(r, maxMessage, m)
	if err == nil && m.Gift != nil {
		m.Gift.bytes, err = readFrame(r, maxGift)
	}
	if err != nil || !m.Differs {
		return err
	}
	difference, err := readFrame(r, maxDifference)
	if err != nil {
		return err
	}
	return m.Difference.UnmarshalBinary(difference)
}

// patient gives a slow line time, for as long as bytes keep coming.
type patient struct{ net.Conn }

func (c patient) Read(p []byte) (int, error) {
	if err := c.SetReadDeadline(time.Now().Add(SilentAfter)); err != nil {
		return 0, err
	}
	return c.Conn.Read(p)
}

// abrupt is a connection that is reset when it is closed. Otherwise it would go on for minutes trying to deliver its end to a holder that
// has failed. If that returns on an old disk, it ignores those hellos, so heralds pass it over, and no look reaches it.
type abrupt struct{ net.Conn }

func (c abrupt) Close() error {
	if stream, ok := c.Conn.(interface{ Abort() }); ok {
		stream.Abort()
	}
	return c.Conn.Close()
}
