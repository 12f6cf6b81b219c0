package control

import (
	"errors"

	"lanternwick.org/wick/internal/stream"
)

// These errors keep their identity, for errors.Is, across the socket.
var (
	ErrNotRunning  = stream.ErrNotRunning
	ErrNoSocket    = errors.New("a router holds this directory, but its control socket cannot be reached: restart it")
	ErrBadHost     = errors.New("not a link or a nickname")
	ErrUnknown     = errors.New("nobody on this network has claimed that link's site")
	ErrUnreachable = stream.ErrUnreachable
	ErrOverloaded  = stream.ErrOverloaded
	ErrOffline     = stream.ErrOffline
	ErrRefused     = stream.ErrRefused
	ErrReset       = stream.ErrReset
	ErrSuperseded  = errors.New("a newer claim on this site exists, so this router does not serve it")
	ErrStale       = errors.New("the router cannot read its state, and goes on as before")
)

var errorsByCode = map[string]error{
	"no-room-at-friends": ErrNoRoomAtFriends,
	"bad-host":           ErrBadHost,
	"unknown":            ErrUnknown,
	"unreachable":        ErrUnreachable,
	"offline":            ErrOffline,
	"refused":            ErrRefused,
	"superseded":         ErrSuperseded,
	"stale":              ErrStale,
}

// failure is an error in transit.
type failure struct {
	Code    string `json:"code,omitempty"`
	Message string `json:"message"`
}

func newFailure(err error) *failure {
	f := &failure{Message: err.Error()}
	for code, known := range errorsByCode {
		if errors.Is(err, known) && !errors.Is(errorsByCode[f.Code], known) { // the narrower one wins
			f.Code = code
		}
	}
	return f
}

func (f *failure) Error() string { return f.Message }
func (f *failure) Unwrap() error { return errorsByCode[f.Code] }
