package home

import (
	"encoding/json"
	"net/netip"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/net/http/httpguts"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/store"
)

// A Service is one published port. It has a Target, a Folder or an Inbox. The last two speak HTTP.
type Service struct {
	Port uint16 `json:"port"`
	UDP  bool   `json:"udp,omitempty"`
	Host byte   `json:"host_number,omitempty"` // which of the block's addresses; see claim.HostNumber

	Folder  string `json:"folder,omitempty"`   // an absolute path
	OneFile bool   `json:"one_file,omitempty"` // Folder is a file
	// Listed lets readers list and mirror the files. Folders that were published
	// before there was that choice lack it, since their members may count on a file that nothing links to.
	Listed bool `json:"listed,omitempty"`

	Inbox Inbox `json:"inbox,omitzero"`

	Target     string     `json:"target,omitempty"` // HOST:PORT, or SocketPrefix and an absolute path
	From       netip.Addr `json:"from,omitzero"`    // where visitors seem to come from, if the member chose
	TellReader Telling    `json:"tell_reader,omitempty"`
	// ReaderField is the secret name of the header, for ByHeader alone. Without it, such a program gets no visitors.
	ReaderField string `json:"reader_field,omitempty"`
	// HTTP and Raw say what the program speaks. With neither, a visit that needs an edit is reset unless the program answers the router in HTTP.
	// Raw passes even those. It is off because a web server would then get secret links: journal/what-a-port-speaks.md.
	HTTP bool `json:"http,omitempty"`
	Raw  bool `json:"raw,omitempty"`
	// ShowLink leaves a visitor's secret link in the requests that a web server gets. It is for one that writes its
	// own address into its pages, and is off because servers log and store it: journal/visitors-address.md.
	ShowLink bool `json:"show_link,omitempty"`
	// Insist publishes a program even if it shows visitors what it keeps for its own machine. It is for a page that
	// the member has read and found harmless, and is off because most name the machine: journal/visitors-address.md.
	Insist bool `json:"insist,omitempty"`
	// AfterHandshake keeps a visitor from the program until it has shown that it is no recording. It is for a program with
	// two holders whose GET requests change something, and is off because it costs a round trip: journal/one-round-trip.md.
	AfterHandshake bool `json:"after_handshake,omitempty"`
	// InsistOn limits that to some Checks, with commas between them.
	InsistOn string `json:"insist_on,omitempty"`
}

// A Check is one reason to refuse a program.
type Check string

// The checks, by what they refuse.
const (
	PrivatePages   Check = "pages" // which a web server keeps for its own machine
	WebUnderTLS    Check = "tls"
	MailServer     Check = "mail"
	MachinesSSH    Check = "ssh"
	UnmarkedEnds   Check = "ends"      // on a Unix socket
	OtherAddresses Check = "addresses" // on which the program listens too
	LocalVisitors  Check = "local"     // whom the program would take for users of its machine
)

// Checks has all of them.
var Checks = []Check{PrivatePages, WebUnderTLS, MailServer, MachinesSSH, UnmarkedEnds, OtherAddresses, LocalVisitors}

// Lifts reports whether the member has insisted on the program in spite of a check.
func (s Service) Lifts(check Check) bool {
	return s.Insist && (s.InsistOn == "" || slices.Contains(strings.Split(s.InsistOn, ","), string(check)))
}

// Lifting returns the service with one more check lifted.
func (s Service) Lifting(check Check) Service {
	if !s.Lifts(check) {
		s.Insist, s.InsistOn = true, strings.TrimPrefix(s.InsistOn+","+string(check), ",")
	}
	return s
}

// SpeaksHTTP reports whether the member's choices say so. Nothing that a visitor or a program sends has a part in that.
func (s Service) SpeaksHTTP() bool {
	return !s.UDP && !s.Raw && (s.Target == "" || s.Port == claim.WebPort || s.HTTP || s.ShowLink || s.TellReader == ByHeader)
}

// IsUnsaid reports whether the member has left open what a program speaks by TCP.
func (s Service) IsUnsaid() bool { return !s.UDP && !s.Raw && !s.SpeaksHTTP() }

// ContradictsItself reports whether a service is said both to speak HTTP and not to.
func (s Service) ContradictsItself() bool {
	return s.UDP && (s.HTTP || s.Raw) || s.Raw && (s.HTTP || s.Port == claim.WebPort || s.TellReader == ByHeader)
}

// SocketPrefix marks a target that is a Unix socket.
const SocketPrefix = "unix:"

// Telling is how a program learns which reader's link a visitor used. By default it does not, because either way
// changes the bytes that it gets, and only a program that expects them gains: journal/visitors-address.md.
type Telling string

// The ways to tell a program.
const (
	ByHeader        Telling = "header"
	ByProxyProtocol Telling = "proxy-protocol"
)

// Known reports whether t is one of the ways, or none.
func (t Telling) Known() bool { return t == "" || t == ByHeader || t == ByProxyProtocol }

// Socket returns the path of a target that is a Unix socket.
func (s Service) Socket() (path string, ok bool) { return strings.CutPrefix(s.Target, SocketPrefix) }

// Source returns the folder or the address behind the port.
func (s Service) Source() string { return s.Target + s.Folder + string(s.Inbox.Folder) }

// SamePort reports whether two services would take each other's place.
func (s Service) SamePort(other Service) bool {
	return s.Port == other.Port && s.UDP == other.UDP && s.Host == other.Host
}

func (s Service) malformed() bool {
	if s.IsInbox() {
		return s != Service{Port: InboxPort, Inbox: s.Inbox} || s.Inbox.Folder == "" || !s.Inbox.Valid()
	}
	_, socket := s.Socket()
	return s.Port == 0 || (s.Target == "") == (s.Folder == "") || !s.TellReader.Known() || s.ContradictsItself() ||
		s.UDP && (s.Folder != "" || socket || s.TellReader != "") || s.From.IsValid() && !s.From.IsLoopback() ||
		s.ReaderField != "" && (s.TellReader != ByHeader || !httpguts.ValidHeaderFieldName(s.ReaderField))
}

// Publish adds a service in place of any on its port.
func (b *Block) Publish(service Service) {
	b.Unpublish(service)
	b.Services = append(b.Services, service)
	if service.Folder != "" && !service.OneFile {
		b.GaveNoList = slices.DeleteFunc(b.GaveNoList, func(p Port) bool { return p == service.At() })
	}
}

// Unpublish removes the service on the port of another, and reports whether there was one.
func (b *Block) Unpublish(port Service) bool {
	before := len(b.Services) + len(b.Paused)
	for _, was := range b.AllServices() {
		if was.SamePort(port) && was.Folder != "" && !was.Listed && !slices.Contains(b.GaveNoList, port.At()) {
			b.GaveNoList = append(b.GaveNoList, port.At())
		}
	}
	b.Services, b.Paused = slices.DeleteFunc(b.Services, port.SamePort), slices.DeleteFunc(b.Paused, port.SamePort)
	return len(b.Services)+len(b.Paused) < before
}

type plainService Service

// storedService also holds the bytes of a path that is not UTF-8, which JSON would replace.
type storedService struct {
	plainService
	FolderBytes []byte `json:"folder_bytes,omitempty"`
}

// MarshalJSON implements json.Marshaler.
func (s Service) MarshalJSON() ([]byte, error) {
	stored := storedService{plainService: plainService(s)}
	if !utf8.ValidString(s.Folder) {
		stored.FolderBytes = []byte(s.Folder)
	}
	return json.Marshal(stored)
}

// UnmarshalJSON implements json.Unmarshaler.
func (s *Service) UnmarshalJSON(data []byte) error {
	var stored storedService
	err := store.Unmarshal(data, &stored)
	*s = Service(stored.plainService)
	if stored.FolderBytes != nil {
		s.Folder = string(stored.FolderBytes)
	}
	return err
}
