package holders

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
)

// Port is the TCP port on which a block's holders talk. No member can publish or dial it.
const Port = 0

const (
	maxQuestion = 1 << 10
	maxAnswer   = 16 << 20 // about 100,000 readers
	proofLabel  = "wick holder proof 1"
)

// A question starts each exchange.
type question struct {
	Key   home.Key `json:"key"`
	Proof []byte   `json:"proof"` // Key's signature of the current claim, so that a retired holder cannot repeat it
	// Files says that the connection is to go on as HTTP, for the folder.
	Files bool `json:"files,omitempty"`
	// Back is all that a first holder says, when it has returned and wants to be asked again.
	Back bool `json:"back,omitempty"`
	// More is the port of the folder that is meant, unless that is the main one. Links go with that.
	More home.Port `json:"more,omitzero"`
	// Forgotten are some of the readers whom the first holder has lost with its disk.
	Forgotten []home.Reminder `json:"forgotten,omitempty"`
	position
}

// An answer follows each question.
type answer struct {
	Refusal string    `json:"refusal,omitempty"`
	Key     home.Key  `json:"key,omitzero"`  // the answering follower's; zero for the first holder
	Port    home.Port `json:"port,omitzero"` // of the folder that the edition is of
	position
	// Floor is one that the mesh was given, perhaps under a serving key that the asker never had. Release 0.3.1 leaves it out.
	Floor uint64 `json:"floor,omitempty"`
	// LastTag goes with that. It is the tag that the holder has stored, even if it has lost those files.
	LastTag string `json:"last_tag,omitempty"`
	// Void is a floor that does not bind the asker: it is from another past than the asker's files, which may be the later ones.
	Void uint64 `json:"void,omitempty"`
	// Again says that the first holder has lost the asker's files, and that they are of this very folder, even if it was unpublished since.
	Again bool `json:"again,omitempty"`
	// Origin is the past from which the files have come. Release 0.3.1 leaves it out.
	Origin past `json:"origin,omitzero"`
	// Overtaken says that the asker has counted past a follower which is up, and has files that the first holder has lost.
	Overtaken bool `json:"overtaken,omitempty"`
	// Shared is left out if the asker has it, or has a later one.
	Shared *home.Shared `json:"shared,omitempty"`
}

func (a *answer) fromFirst() bool { return a.Key == home.Key{} }

// comesFrom reports whether the holder's files have come from those with a number, or it cannot say.
func (a *answer) comesFrom(number uint64) bool { return a.Origin.mayLead(number, a.latest()) }

func prove(secret home.Key, current *claim.Claim) (home.Key, []byte) {
	signer := claim.NewSigner(secret)
	proof := signer.Sign(proofLabel, current[:])
	return home.Key(signer.Public()), proof[:]
}

func (q *question) proves(current *claim.Claim) bool {
	return len(q.Proof) == len(claim.Signature{}) && claim.PublicKey(q.Key).Signed(claim.Signature(q.Proof), proofLabel, current[:])
}

// send writes JSON after its length.
func send(w io.Writer, message any) error {
	text, err := json.Marshal(message)
	if err == nil {
		_, err = w.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(text))), text...))
	}
	return err
}

// receive reads one message and nothing after it.
func receive(r io.Reader, limit uint32, message any) error {
	var size uint32
	if err := binary.Read(r, binary.BigEndian, &size); err != nil {
		return err
	} else if size > limit {
		return errors.New("another holder has sent too long a message")
	}
	text, err := io.ReadAll(io.LimitReader(r, int64(size)))
	if err != nil {
		return err
	}
	return json.Unmarshal(text, message)
}
