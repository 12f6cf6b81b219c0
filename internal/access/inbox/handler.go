package inbox

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
)

const (
	deliveriesPath = "/deliveries/"
	// silenceLimit outlasts the outage that a session survives.
	silenceLimit = 5 * time.Minute
)

// A Store is a Folder or a Spool. Whatever it has taken, or says that it has, survives a loss of power.
type Store interface {
	// Check reports whether the store is there.
	Check() error
	admit(home.InboxLimits) error
	checkRefused(largest int64) error
	has(ID) (bool, error)
	take(Delivery, Terms) error
	takeSealed(ID, io.Reader, Terms) error
}

// Terms are an inbox's limits and keys. A Spool's have no Secret.
type Terms struct {
	home.InboxLimits
	home.InboxKeys
	Network claim.Network
	Block   claim.Address

	kept bool // the delivery in hand has been called stored already, so only the room bounds it
	past past // of that delivery
}

// A past says whether some folder of the inbox has had a delivery.
type past int

const (
	unseen      past = iota
	perhapsSeen      // a follower has given it out, and cannot tell
	seen
)

func (t Terms) mostSealed() int64 {
	if t.kept {
		return sealedSize(t.Room)
	}
	return sealedSize(t.Largest)
}

// A Handler answers an inbox's visitors. Until the inbox is full, no answer depends on another delivery, or on which Store it has.
type Handler struct {
	Store Store
	Terms Terms
}

// Check returns why the inbox would refuse any file just now.
func (h *Handler) Check() error {
	if err := h.Store.Check(); err != nil {
		return err
	}
	return h.Store.admit(h.Terms.InboxLimits)
}

// Trouble is Check for the member, who is also told if the disk has refused a file, and would refuse the largest still.
func (h *Handler) Trouble() error {
	if err := h.Check(); err != nil {
		return err
	}
	return h.Store.checkRefused(h.Terms.Largest)
}

func (h *Handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Cache-Control", "no-store")
	text, named := strings.CutPrefix(r.URL.Path, deliveriesPath)
	id, ok := ParseID(text)
	reads := r.Method == http.MethodGet || r.Method == http.MethodHead
	switch {
	case r.URL.Path == "/" && reads:
		h.servePage(w, http.StatusOK, warning(h.Check()))
	case r.URL.Path == "/" && r.Method == http.MethodPost:
		h.takeForm(w, r)
	case named && ok && reads:
		h.describe(w, id)
	case named && ok && r.Method == http.MethodPut:
		h.takeSealed(w, r, id)
	default:
		http.Error(w, "This is an inbox. It shows nothing but its form.", http.StatusNotFound)
	}
}

// A description is what a sender learns before it sends anything.
type description struct {
	Key     home.SealingKey `json:"key"`
	Largest int64           `json:"largest"`
	Full    bool            `json:"full,omitempty"`
	// Delivered is said only by a full inbox, which would refuse the repeat. Each router knows only its own deliveries.
	Delivered bool `json:"delivered,omitempty"`
}

func (h *Handler) describe(w http.ResponseWriter, id ID) {
	err := h.Check()
	d := description{Key: h.Terms.SealingKey, Largest: h.Terms.Largest, Full: errors.Is(err, ErrFull)}
	if d.Full {
		d.Delivered, err = h.Store.has(id)
	}
	if err != nil {
		w.WriteHeader(statusOf(err))
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(d) // the sender may have left
}

func (h *Handler) takeSealed(w http.ResponseWriter, r *http.Request, id ID) {
	terms, err := h.Terms, h.Store.Check()
	if err == nil {
		if terms.kept = terms.wasKept(r, id); terms.kept && r.Header.Get(handedHeader) != "" {
			terms.past = perhapsSeen
		}
		err = h.Store.takeSealed(id, patientBody{w, r.Body}, terms)
	}
	if err != nil {
		w.WriteHeader(statusOf(err))
		return
	}
	_, _ = io.WriteString(w, id.String()) // a sender that misses it asks again
}

var refusals = map[int]error{
	http.StatusRequestEntityTooLarge: ErrTooLarge,
	http.StatusInsufficientStorage:   ErrFull,
	http.StatusUnprocessableEntity:   ErrDamaged,
	http.StatusBadRequest:            errNoFile,
}

// statusOf is all that a visitor learns of an error, whose text may name this machine's folders.
func statusOf(err error) int {
	for status, refusal := range refusals {
		if errors.Is(err, refusal) {
			return status
		}
	}
	return http.StatusServiceUnavailable
}

// A patientBody gives a slow sender time, for as long as bytes keep coming.
type patientBody struct {
	w    http.ResponseWriter
	body io.Reader
}

func (b patientBody) Read(p []byte) (int, error) {
	control := http.NewResponseController(b.w)
	_ = control.SetReadDeadline(time.Now().Add(silenceLimit)) // if that fails, so does the read
	defer func() { _ = control.SetReadDeadline(time.Time{}) }()
	return b.body.Read(p)
}
