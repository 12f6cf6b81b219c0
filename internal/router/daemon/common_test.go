package daemon

import (
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
)

// holdUnlisted returns the links of two readers, once the owner takes early data.
func (r *router) holdUnlisted(services ...home.Service) (ada, bob string) {
	r.hold(0, services...)
	check(r.t, r.change(func(s *home.State) {
		b := &s.Blocks[0]
		b.Links.Main, b.Links.Common = home.Link{Link: claim.BlockKey{1}.MainLink(testNetwork)}, true
		for name, host := range map[string]*string{"ada": &ada, "bob": &bob} {
			link, err := b.AddReader(name, home.Mesh{})
			check(r.t, err)
			*host = link.Host()
		}
	}))
	time.Sleep(time.Minute)
	return ada, bob
}

// frontPage returns what comes of the fixed request within ten seconds, and whether its hello was taken.
func (r *router) frontPage(host string, port uint16) (answer string, early bool) {
	before := r.status().Efforts.SecondTrips
	conn, err := r.Open(r.t.Context(), host, port)
	check(r.t, err)
	defer conn.Abort()
	check(r.t, conn.SetDeadline(time.Now().Add(10*time.Second)))
	_, err = io.WriteString(conn, "GET / HTTP/1.0\r\nHost: "+host+"\r\n\r\n")
	check(r.t, err)
	got, _ := io.ReadAll(conn)
	return string(got), len(got) > 0 && r.status().Efforts.SecondTrips == before
}

func TestOnlyAPortThatNeedsNoLinkTakesTheCommonPass(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		owner, reader := pair(t, Options{})
		bare := claim.BlockKey{1}.Address(testNetwork).Host()
		target := programAt(t, func(conn net.Conn) {
			_, _ = conn.Read(make([]byte, 1000))
			_, _ = io.WriteString(conn, "HTTP/1.0 302 Found\r\nContent-Length: 0\r\nLocation: http://"+bare+"/a\r\n\r\n")
		})
		services := []home.Service{
			{Port: 80}, {Port: 81, HTTP: true}, {Port: 82}, {Port: 83, Raw: true}, {Port: 84, HTTP: true, ShowLink: true},
			{Port: 85, HTTP: true, AfterHandshake: true}, {Port: 86, HTTP: true, TellReader: home.ByHeader, ReaderField: "A-Wick-Reader"},
		}
		for i := range services {
			services[i].Target, services[i].Insist = target, true
		}
		ada, _ := owner.holdUnlisted(services...)
		for _, s := range services {
			answer, early := reader.frontPage(ada, s.Port)
			if early != (s.Port <= 81) || !strings.Contains(answer, "302") || early && !strings.Contains(answer, "http://"+ada+"/a") {
				t.Errorf("port %d has taken the hello (%v), and answers %q", s.Port, early, answer)
			}
		}
	})
}

// A router that has only heard of a revocation still has the old common pass, and its heralds have no inner gate.
func TestANoticeStopsTheCommonPassBeforeItIsHeeded(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		owner, reader := pair(t, Options{})
		ada, _ := owner.holdUnlisted(folderOn(t, 80))
		if _, early := reader.frontPage(ada, 80); !early {
			t.Fatal("a good link takes two trips")
		}
		owner.engine.Lock()
		block, service := owner.state.Blocks[0].Address, portOf(&owner.state.Blocks[0], owner.state.Blocks[0].Services[0]).service
		owner.engine.Unlock()
		owner.give(owner.noticesOf(func(s *home.State) { s.Blocks[0].RemoveReader("ada") })[0])
		time.Sleep(time.Second)
		if answer, _ := reader.frontPage(ada, 80); answer != "" {
			t.Errorf("a revoked link got %q", answer)
		}
		owner.engine.Lock()
		defer owner.engine.Unlock()
		heeded, awaited := owner.heeded, owner.notices.awaited[block]
		defer func() { owner.heeded, owner.notices.awaited[block] = heeded, awaited }()
		for _, owed := range owner.notices.owed {
			owner.heeded, owner.notices.awaited[block] = nil, append(owner.notices.awaited[block], owed.at)
		}
		if owner.servesUnnamed(block, service) {
			t.Error("it takes the common pass beside a notice that it has not heeded")
		}
	})
}
