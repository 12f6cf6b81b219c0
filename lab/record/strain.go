package record

// Strains is what held traffic up on a machine's lines and routers in the second before At. It lists
// only the worst, to keep the journal small.
type Strains struct {
	At Millis `json:"at"`
	// Spread is how much earlier than At some routers were asked. Their figures are that much older.
	Spread   Millis         `json:"spread,omitempty"`
	Lines    []LineStrain   `json:"lines,omitempty"`
	Routers  []RouterStrain `json:"routers,omitempty"`
	Outages  []int          `json:"outages,omitempty"`   // every line that its router stopped using, once for each time
	UnreadUS int64          `json:"unread_us,omitempty"` // the mean wait of a datagram for its router
	Efforts                 // of all its routers
}

// LineStrain is about one direction of a link; see workload.Line.
type LineStrain struct {
	Line int `json:"l"`
	// The first three are the mean times that the sending router needed to get rid of a request, a
	// page and one MiB of a download. A page's leaves out what the line's rate accounts for.
	Request  Millis `json:"r,omitempty"`
	Page     Millis `json:"p,omitempty"`
	Download Millis `json:"d,omitempty"`
	Buffer   Millis `json:"b,omitempty"` // the longest wait in the line's own queue
	Spike    Millis `json:"s,omitempty"` // the longest that it held a packet besides
	Dropped  int    `json:"x,omitempty"` // the percentage of packets lost
	Busy     int    `json:"u,omitempty"` // the percentage of its rate that was used
	Silent   bool   `json:"t,omitempty"` // the tunnel went down, or its answers were overdue
}

// RouterStrain is about one router.
type RouterStrain struct {
	Router  int    `json:"r"`
	Unread  Millis `json:"u,omitempty"` // the mean wait of a datagram for it
	Disk    Millis `json:"d,omitempty"` // how long its visitors waited for its disk, in all
	Starved Millis `json:"s,omitempty"` // and how long it held its own fetches back
	Efforts
}

// Efforts is what node.Counts rose by: what routers did to get round failures and slowness.
type Efforts struct {
	Hellos    uint64 `json:"hellos,omitempty"`
	Retries   uint64 `json:"retries,omitempty"`
	Stalls    uint64 `json:"stalls,omitempty"`
	Controls  uint64 `json:"controls,omitempty"`
	Probes    uint64 `json:"probes,omitempty"`
	Condemned uint64 `json:"condemned,omitempty"`
	Copies    uint64 `json:"copies,omitempty"`

	Openings    uint64 `json:"openings,omitempty"`
	SecondTrips uint64 `json:"second_trips,omitempty"`
}

// Add counts f as well.
func (e *Efforts) Add(f Efforts) { *e = e.Combine(f, func(a, b uint64) uint64 { return a + b }) }

// Combine applies a function to each count of e and f.
func (e Efforts) Combine(f Efforts, with func(a, b uint64) uint64) Efforts {
	return Efforts{
		with(e.Hellos, f.Hellos), with(e.Retries, f.Retries), with(e.Stalls, f.Stalls), with(e.Controls, f.Controls),
		with(e.Probes, f.Probes), with(e.Condemned, f.Condemned), with(e.Copies, f.Copies),
		with(e.Openings, f.Openings), with(e.SecondTrips, f.SecondTrips),
	}
}

// Doors is what a router's disk said of its guards and entries from a time on, best first.
type Doors struct {
	At      Millis `json:"at"`
	Router  int    `json:"router"`
	Guards  []Leg  `json:"guards"`
	Entries []Leg  `json:"entries"`
}

// Heralds lists the routers whose doors a block's beacon named at time 0.
type Heralds struct {
	Block   int   `json:"block"`
	Routers []int `json:"routers"`
}

// Leg is the router that has a door, and the friend by which it is reached, or -1.
type Leg [2]int

// Door returns the router at the leg's far end.
func (l Leg) Door() int { return l[0] }

// FirstHop returns the friend, or -1.
func (l Leg) FirstHop() int { return l[1] }

func (Strains) kind() string { return "strains" }
func (Doors) kind() string   { return "doors" }
func (Heralds) kind() string { return "heralds" }
