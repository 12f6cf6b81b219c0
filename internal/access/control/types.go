// Package control is the protocol between a running router and its member's
// other programs, over a Unix socket inside the router's directory.
//
// A connection carries one request and one reply, each a line of JSON. After
// a dial or an accept it goes on to carry a mesh stream (see Conn).
package control

import (
	"context"
	"io"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/stream"
)

// Version is sent with every request. A router refuses any other.
const Version = 1

// Release is the program's version, which is that of the changelog's newest entry.
const Release = "0.7.0"

// Status is all that a router tells about itself. It names no router beyond
// direct friends.
type Status struct {
	Network string `json:"network"`
	Listen  string `json:"listen"` // the tunnels' UDP address, as bound
	// PublicAddresses are where friends may reach this router, as they and the gateway say.
	PublicAddresses []string    `json:"public_addresses,omitempty"`
	Gateway         string      `json:"gateway,omitempty"`   // what came of asking it for a port, in plain words
	TCPError        string      `json:"tcp_error,omitempty"` // why friends whose UDP is blocked cannot dial us
	Proxy           string      `json:"proxy"`               // as bound; empty if there is none
	PID             int         `json:"pid"`
	UptimeSeconds   int64       `json:"uptime_s"`
	StaysOn         bool        `json:"stays_on,omitempty"` // it has run for a day without sleeping
	Friends         []Friend    `json:"friends"`
	Routes          int         `json:"routes"` // blocks that can be asked for: all that are known, or 0 while the router cannot read
	Doors           int         `json:"doors"`
	Claims          int         `json:"claims"`
	CaughtUp        bool        `json:"caught_up"` // we hold all that some friend knew when its tunnel came up
	Blocks          []Block     `json:"blocks"`
	Follows         []Following `json:"follows,omitempty"`
	// ClockBehind is how many seconds the machine's clock is behind its witnesses'. It is 0 until they have answered.
	ClockBehind  int64 `json:"clock_behind_s,omitempty"`
	ClockChecked bool  `json:"clock_checked,omitempty"` // they have
	// Untold counts what the member has withdrawn, other than the links of Blocks, and the mesh has yet to save.
	Untold int `json:"untold_withdrawals,omitempty"`
	// UntoldDark counts those of Untold that wait for the rest of the mesh, because of --stay-dark.
	UntoldDark int      `json:"untold_dark,omitempty"`
	Counters   Counters `json:"counters"`
	Efforts    Efforts  `json:"efforts"`
	Volume     Volume   `json:"volume"`
	// Problems are the router's own troubles in plain words: a full disk, a
	// forward whose port is taken, a configuration that did not load.
	Problems []string `json:"problems"`
	// OtherRelease is set by a Client whose router runs another Release, as it does between an upgrade and a restart.
	OtherRelease bool `json:"other_release,omitempty"`
}

// Friend is the state of one tunnel.
type Friend struct {
	Name          string  `json:"name"`
	Up            bool    `json:"up"`
	Suspect       bool    `json:"suspect"`           // answers are overdue
	Address       string  `json:"address,omitempty"` // where it was last heard from
	Carrier       Carrier `json:"carrier,omitempty"`
	RTTMillis     float64 `json:"rtt_ms"`
	MinRTTMillis  float64 `json:"min_rtt_ms"`
	Rate          int     `json:"rate"` // estimated capacity, bytes a second
	SentBytes     uint64  `json:"sent_bytes"`
	ReceivedBytes uint64  `json:"received_bytes"`
	SentPackets   uint64  `json:"sent_packets"`
	LostPackets   uint64  `json:"lost_packets"`
	Outages       uint64  `json:"outages"` // the times that traffic had to leave this link
	Queue         Queue   `json:"queue"`
	LookupError   string  `json:"lookup_error,omitempty"` // its host name does not resolve
	Problem       Problem `json:"problem,omitempty"`
	PeerVersion   int     `json:"peer_version,omitempty"`     // its wire version, once heard from
	Heard         bool    `json:"heard"`                      // ever, since this router started
	SinceSeconds  int64   `json:"since_s"`                    // since Up last changed
	StaysOn       bool    `json:"stays_on,omitempty"`         // in the last day it was never away for an hour
	InCommon      bool    `json:"friend_in_common,omitempty"` // a friend who is up has proved to be its friend too
	Duplicate     bool    `json:"duplicate,omitempty"`        // two running routers seem to share its key
	Copied        bool    `json:"copied,omitempty"`           // it says the same of ours
	Routeless     bool    `json:"routeless,omitempty"`        // it is up and offers no route, as past its monthly cap
	Drops         bool    `json:"drops,omitempty"`            // it has lately dropped all that it should pass on
	DeadEnd       bool    `json:"dead_end,omitempty"`         // it is in first_hop_friends, and reaches the mesh only through this router
	Apart         bool    `json:"apart,omitempty"`            // this router is past its cap, and serves no site to that friend's part of the mesh
}

// Queue says how long traffic has waited to go to a friend, whoever it is for. Each transfer counts
// by its size so far: up to 4 KiB, up to 80 KiB, or more.
type Queue struct {
	Requests  Wait `json:"requests"`
	Pages     Wait `json:"pages"`
	Downloads Wait `json:"downloads"`
}

// Wait is the time that transfers spent waiting, summed over them, and the frames that they sent.
type Wait struct {
	Time   time.Duration `json:"ns"`
	Frames uint64        `json:"frames"`
}

// Problem is the likeliest reason why a tunnel is down.
type Problem string

// The reasons that one side of a tunnel can tell apart.
const (
	NoAddress    Problem = "no-address" // we wait to be dialled, and have not been
	NoAnswer     Problem = "no-answer"  // the friend is off, unreachable, or has not added us
	OneWay       Problem = "one-way"    // we hear the friend, who does not hear us
	OtherNetwork Problem = "other-network"
	OtherVersion Problem = "other-version"
	Flapping     Problem = "flapping" // the link failed so often that it is held down for a while
)

// Carrier says what a tunnel runs on, if that is not the router's UDP port.
type Carrier string

// The carriers that a tunnel falls back on.
const (
	SparePort Carrier = "spare_port"
	TCP       Carrier = "tcp"
)

// Block is the state of one of the member's own blocks.
type Block struct {
	Name       string `json:"name"`
	Host       string `json:"host"`      // what a reader types; it is secret unless the block is public
	BareHost   string `json:"bare_host"` // without any secret, as every member can work it out
	Saved      bool   `json:"saved"`
	Reachable  bool   `json:"reachable"`
	Superseded bool   `json:"superseded"` // a better claim exists, so this router no longer serves it
	// InPart says that it can be reached from only a part of the mesh, and so is not Reachable; see Friend.Apart.
	InPart bool `json:"in_part,omitempty"`
	// Dark says that it is not served because most of the mesh is out of reach, and it has --stay-dark.
	Dark bool `json:"dark,omitempty"`
	// GuardFull says that it cannot be reached because its guard takes no more of this router's blocks.
	GuardFull bool `json:"guard_full,omitempty"`
	// Crowded says that within the last hour it has had more visitors than its path could carry.
	Crowded bool `json:"crowded,omitempty"`
	// NarrowLeg says that a router on the way to its guard has under 20 Mbit/s.
	NarrowLeg bool `json:"narrow_leg,omitempty"`
	// DepotBytes is how much of it its guard keeps, if it has --depot. DepotRefused says that the guard takes no more.
	DepotBytes   int  `json:"depot_bytes,omitempty"`
	DepotRefused bool `json:"depot_refused,omitempty"`
	// Holders are the routers that this one has invited to serve the block too.
	Holders []Holder `json:"holders,omitempty"`
	// Untold counts the revocations that the mesh has yet to save, and so to tell other holders of.
	Untold int `json:"untold_revocations,omitempty"`
	// LacksChanges says that the site has had changes which its first holder lacks, in any of its folders.
	LacksChanges bool `json:"lacks_changes,omitempty"`
	// Services are checked afresh for each Status. A block is not Reachable while all of them are in trouble.
	Services []Service `json:"services,omitempty"`
}

// Serves reports whether readers can reach the block, if only from a part of the mesh.
func (b Block) Serves() bool { return b.Reachable || b.InPart }

// Holder is the state of a router that follows this one.
type Holder struct {
	Name   string `json:"name"`
	Step   Step   `json:"state"`
	InStep bool   `json:"in_step"`
	// HasLinks says that it has stored the current claim and links, even if it lacks files.
	HasLinks bool `json:"has_links,omitempty"`
	// NothingOld says that it has every change to the folders, or serves nothing until it does.
	NothingOld bool        `json:"nothing_old,omitempty"`
	Bins       []BinReport `json:"bins,omitempty"`
	// HoldsBack says that changes wait for it, since it may be serving in a part of the mesh that this router cannot reach.
	HoldsBack bool `json:"holds_back,omitempty"`
	// Unwarned says that it may yet honour a link that has been revoked.
	Unwarned bool `json:"unwarned,omitempty"`
	// Obstacle says why either lasts, if that is known.
	Obstacle Obstacle `json:"obstacle,omitempty"`
}

// A BinReport is what waits in a follower's bin, for one folder.
type BinReport struct {
	Port uint16 `json:"port"`
	// Cramped says that the bin takes room which new files need, until the member confirms.
	Cramped bool `json:"cramped,omitempty"`
	// Erasures are yet to take effect. The first does so at ErasesAt.
	Erasures int       `json:"erasures,omitempty"`
	ErasesAt time.Time `json:"erases_at,omitzero"`
}

// IsUp reports whether the follower is in touch with this router.
func (h Holder) IsUp() bool { return h.Step == InStep || h.Step == Checking || h.Step == Behind }

// Following is the state of a block that this router serves by invitation.
type Following struct {
	Name      string   `json:"name"`
	Folder    string   `json:"folder"`
	Step      Step     `json:"state"`
	InStep    bool     `json:"in_step"`
	Serving   bool     `json:"serving"`             // it takes readers, and relays what it lacks
	Preparing bool     `json:"preparing,omitempty"` // it is getting the list of files, or comparing its copy with that
	BytesLeft int64    `json:"bytes_left,omitempty"`
	Pending   int      `json:"pending,omitempty"`  // files that the first holder has yet to hash
	Lacking   int      `json:"lacking,omitempty"`  // names that the copy does not have as the site has them
	InDoubt   int      `json:"in_doubt,omitempty"` // names that it keeps as they are, and does not serve
	Copied    bool     `json:"copied,omitempty"`   // it has had some version of every file that its disk can take
	Problem   string   `json:"problem,omitempty"`
	OutOfDate bool     `json:"out_of_date,omitempty"` // it keeps files from readers, and no holder with later ones is up
	SetAside  []string `json:"set_aside,omitempty"`   // where files lie that had been changed in the copy
	Bins      []Bin    `json:"bins,omitempty"`
	// Dark says that it does not serve because most of the mesh is out of reach, and the first holder has --stay-dark.
	Dark bool `json:"dark,omitempty"`
	// Deliveries are those that it has taken for the site's inbox, and that have yet to get there.
	Deliveries int `json:"deliveries,omitempty"`
	// ErasesAt is when the first erasure that its first holder has ordered takes effect.
	ErasesAt time.Time `json:"erases_at,omitzero"`
}

// A Bin is where a copy keeps the files that the site has dropped or replaced.
type Bin struct {
	Folder string    `json:"folder"`
	Files  int       `json:"files"`
	Bytes  int64     `json:"bytes"`
	Sealed int       `json:"sealed,omitempty"`      // further files, which count in Bytes
	More   bool      `json:"more,omitempty"`        // it has more than were counted
	Erased time.Time `json:"erased_early,omitzero"` // when files last had to go early, because the disk needed the room
}

// Step is how far a follower is from its first holder.
type Step string

// The steps.
const (
	InStep      Step = "in-step"
	Behind      Step = "behind"
	Away        Step = "away"         // neither hears the other
	Invited     Step = "invited"      // only a first holder says this and the next
	NotUpgraded Step = "not-upgraded" // it has not been heard since this router was upgraded from 0.4.0 or earlier
	Checking    Step = "checking"     // it has all that is known, and the folder is still being scanned
	Looking     Step = "looking"
	TurnedDown  Step = "turned-down"
)

// Service is the present state of one published port.
type Service struct {
	Port    uint16  `json:"port"`
	UDP     bool    `json:"udp,omitempty"`
	Address byte    `json:"address"`         // which of the block's 256; its link leads to 1
	Source  string  `json:"source"`          // a path, or a program's address
	Inbox   bool    `json:"inbox,omitempty"` // it is the member's own
	Trouble Trouble `json:"trouble,omitempty"`
	Detail  string  `json:"detail,omitempty"` // the page for PrivatePage, and the reason for GivesAway
	// Inode is that of what the router sees at the path, which in a sandbox may not be what its member sees.
	Inode uint64 `json:"inode,omitempty"`
	// ResetsOthers marks a Unix socket that is given only HTTP, TLS and ssh, on a port that suggests none of them.
	ResetsOthers bool `json:"resets_other_protocols,omitempty"`
	// ResetsWeb marks a port that has reset what looked like HTTP, since its member has not said what it speaks.
	ResetsWeb bool `json:"resets_web,omitempty"`
	// NamelessVisitors marks a program whose visitors have the routes, but no names in /etc/hosts.
	NamelessVisitors bool `json:"nameless_visitors,omitempty"`
	// SetBack marks a first holder's folder whose files are older than the site has had.
	SetBack bool `json:"set_back,omitempty"`
	Telling
}

// OutOfReach reports whether the router cannot find or read what the service publishes.
func (s Service) OutOfReach() bool { return s.Trouble == Missing || s.Trouble == Unreadable }

// Telling has a folder's files that name an author or a place, and that the member has not agreed to publish.
type Telling struct {
	HeldBack TellingFiles `json:"held_back,omitzero"`
	// OwnLink has the files that are not served since they have a secret link to the site itself.
	OwnLink TellingFiles `json:"own_link,omitzero"`
}

// TellingFiles are counted, and the first thousand are named.
type TellingFiles struct {
	Count int      `json:"count"`
	Names []string `json:"names"`
	Finds []string `json:"finds,omitempty"` // what each of those gives away, in words
	// Authors are the names in those that give away nothing else.
	Authors []string `json:"authors,omitempty"`
}

// Trouble is the reason why a service turns visitors away.
type Trouble string

// The troubles of a service. They are what the router sees, which may be less than its member does.
const (
	Missing      Trouble = "missing"       // the folder or file
	Unreadable   Trouble = "unreadable"    // the folder, file or socket is closed to the router, or its disk does not answer
	NotListening Trouble = "not-listening" // the program
	PrivatePage  Trouble = "private-page"  // the program would show a page that it keeps for its own machine
	GivesAway    Trouble = "gives-away"    // the program is this machine's ssh or mail server, a web server under TLS, or the router's own port, or would take visitors for local users
	Full         Trouble = "full"          // an inbox, or what a follower keeps for one, has no room
	OutOfDate    Trouble = "out-of-date"   // the site has had later files than the folder, or may have, so its readers wait for those
)

// Counters are totals since the router started.
type Counters struct {
	Updates           uint64 `json:"updates"`            // route updates sent
	RoutingBytes      uint64 `json:"routing_bytes"`      // all routing messages sent
	DirectoryBytes    uint64 `json:"directory_bytes"`    // all messages about claims and beacons sent
	DirectoryReceived uint64 `json:"directory_received"` // and the bytes of those received
	Rejected          uint64 `json:"rejected"`           // routing messages that failed a check
	SentBytes         uint64 `json:"sent_bytes"`         // UDP payload, to all friends
	ReceivedBytes     uint64 `json:"received_bytes"`
	SentDatagrams     uint64 `json:"sent_datagrams"`
	ReceivedDatagrams uint64 `json:"received_datagrams"`
	DroppedDatagrams  uint64 `json:"dropped_datagrams"` // malformed, forged, replayed or stale
	UnreadMicros      uint64 `json:"unread_us"`         // how long received datagrams waited for the router, in all; 0 if the system does not tell
	Dialled           uint64 `json:"dialled"`           // connections this member opened
	Accepted          uint64 `json:"accepted"`          // connections to its published ports
	StarvedMicros     uint64 `json:"starved_us"`        // how long its own connections were held back, in all, because earlier ones were answered late
	DiskMicros        uint64 `json:"disk_us"`           // how long visitors waited for its disk, in all
}

// Efforts are what the router has done since it started to get round failures and slowness.
type Efforts struct {
	Hellos    uint64 `json:"hellos"`    // sent as a reader
	Retries   uint64 `json:"retries"`   // those that were not the first of their connection
	Stalls    uint64 `json:"stalls"`    // those retries whose connection was answered, and then fell silent or only trickled
	Controls  uint64 `json:"controls"`  // tests of its entries
	Probes    uint64 `json:"probes"`    // tests of legs, keepalives included
	Condemned uint64 `json:"condemned"` // legs that failed such a test
	Copies    uint64 `json:"copies"`    // answers that it sent again by a herald, as a guard

	Openings    uint64 `json:"openings"`     // its connections that began with a request which may travel in a hello
	SecondTrips uint64 `json:"second_trips"` // those whose request had to follow the handshake
}

// Volume is the traffic of the calendar month (UTC) against the member's cap.
type Volume struct {
	Month     string `json:"month"` // as 2027-01
	UsedBytes uint64 `json:"used_bytes"`
	CapBytes  uint64 `json:"cap_bytes"` // 0 = no cap
	Capped    bool   `json:"capped"`    // the router has stopped carrying others' traffic
}

// Stream is a connection across the mesh.
type Stream = stream.Conn

// Listener yields the visitors of one port, which is published until Close.
type Listener interface {
	Accept() (Stream, error)
	io.Closer
}

// Router is what a running router offers. The daemon implements it, and
// Client implements it across the socket.
//
// A host is a ….wick name, possibly with subdomains, a nickname, or a mesh
// IPv6 address. A block is the local name of one of the member's blocks. A
// network is "tcp" or "udp"; a UDP stream holds datagrams, each after a 2-byte
// big-endian length (see Datagrams).
type Router interface {
	Status(ctx context.Context) (Status, error)
	// Reload reads the directory again and returns once it is in effect.
	Reload(ctx context.Context) error
	// WaitSaved returns once the block's claim and revocations are saved, or fails with
	// ErrSuperseded. It waits even while no friend is up.
	WaitSaved(ctx context.Context, block string) error
	// WaitCaughtUp returns once the router holds all that some friend knows.
	WaitCaughtUp(ctx context.Context) error
	// Blocks lists every block with a known claim.
	Blocks(ctx context.Context) ([]claim.Address, error)
	// Claims returns the best known claim on each block, or a zero Claim.
	Claims(ctx context.Context, blocks []claim.Address) ([]claim.Claim, error)
	// Ping returns the time for a fresh session to the block's holder and back.
	Ping(ctx context.Context, host string) (time.Duration, error)
	// Dial returns once the holder has accepted the connection.
	Dial(ctx context.Context, network, host string, port uint16) (Stream, error)
	Listen(ctx context.Context, network, block string, port uint16) (Listener, error)
}

// FriendUp reports whether any tunnel is up.
func (s Status) FriendUp() bool {
	return slices.ContainsFunc(s.Friends, func(f Friend) bool { return f.Up })
}

// CutOff reports whether friends are up, and none of them leads anywhere.
func (s Status) CutOff() bool {
	return slices.ContainsFunc(s.Friends, func(f Friend) bool { return f.Routeless }) &&
		!slices.ContainsFunc(s.Friends, func(f Friend) bool { return f.Up && !f.Routeless })
}
