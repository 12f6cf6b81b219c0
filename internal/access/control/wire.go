package control

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"time"

	"lanternwick.org/wick/internal/core/claim"
)

const (
	opStatus       = "status"
	opProbe        = "probe"
	opWatch        = "watch"
	opReload       = "reload"
	opWaitSaved    = "wait-saved"
	opWaitCaughtUp = "wait-caught-up"
	opWaitKept     = "wait-kept"
	opWaitWarned   = "wait-warned"
	opBlocks       = "blocks"
	opClaims       = "claims"
	opPing         = "ping"
	opDial         = "dial"
	opOpen         = "open"
	opListen       = "listen"
	opConfirm      = "confirm"
	opKeepers      = "keepers"
	opDialKeeper   = "dial-keeper"
	opMending      = "mending"
	opDeliver      = "deliver"
	opCollect      = "collect"
	opAccept       = "accept"
	opReadRelease  = "read-release"

	maxRequest = 16 << 10
	// claimsBatch is how many addresses fit well within a request.
	claimsBatch = 512
)

type request struct {
	Version  int      `json:"version"`
	Op       string   `json:"op"`
	Network  string   `json:"network,omitempty"`
	Name     string   `json:"name,omitempty"` // a host or a block
	Holder   string   `json:"holder,omitempty"`
	Port     uint16   `json:"port,omitempty"`
	Receipt  bool     `json:"receipt,omitempty"`
	Visit    string   `json:"visit,omitempty"`  // see stream.WithVisit
	Strict   bool     `json:"strict,omitempty"` // see stream.WithStrictEnds
	Path     []byte   `json:"path,omitempty"`   // it may not be UTF-8
	Listener uint64   `json:"listener,omitempty"`
	Blocks   [][]byte `json:"blocks,omitempty"`
	File     [32]byte `json:"file,omitzero"`
	Offset   uint32   `json:"offset,omitempty"`
}

type reply struct {
	Error    *failure      `json:"error,omitempty"`
	Status   Status        `json:"status,omitzero"`
	Release  string        `json:"release,omitempty"` // with Status
	Claims   [][]byte      `json:"claims,omitempty"`
	Blocks   [][]byte      `json:"blocks,omitempty"`
	RTT      time.Duration `json:"rtt_ns,omitempty"`
	WasHeld  bool          `json:"was_held,omitempty"`
	Unwarned int           `json:"unwarned,omitempty"`
	Keepers  Keepers       `json:"keepers,omitzero"`
	Mending  Mending       `json:"mending,omitzero"`
	Bytes    []byte        `json:"bytes,omitempty"`
	Listener uint64        `json:"listener,omitempty"`
	Reader   string        `json:"reader,omitempty"`
	Speech   claim.Speech  `json:"speech,omitempty"` // of the port that was dialled
	Taken    uint64        `json:"taken,omitempty"`  // in that: how many of the client's bytes it covers

	Collection Collection `json:"collection,omitzero"`
}

// JSON spells a byte slice in base64, but a byte array as a list of numbers.
func packBlocks(blocks []claim.Address) [][]byte {
	raw := make([][]byte, len(blocks))
	for i := range blocks {
		raw[i] = blocks[i][:]
	}
	return raw
}

func unpackBlocks(raw [][]byte) []claim.Address {
	blocks := make([]claim.Address, len(raw))
	for i := range raw {
		copy(blocks[i][:], raw[i])
	}
	return blocks
}

func writeLine(w io.Writer, message any) error {
	return json.NewEncoder(w).Encode(message)
}

// readRequest needs a reader whose buffer holds maxRequest bytes.
func readRequest(r *bufio.Reader) (request, error) {
	var req request
	line, err := r.ReadSlice('\n')
	if err == nil {
		err = json.Unmarshal(line, &req)
	}
	if err != nil {
		return req, fmt.Errorf("unreadable control request: %w", err)
	}
	if req.Version != Version {
		return req, fmt.Errorf("this command speaks control version %d and the router %d; restart the router after an upgrade", req.Version, Version)
	}
	return req, nil
}
