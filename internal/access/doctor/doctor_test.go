package doctor

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/member/home"
)

func TestEachFaultGivesOneFinding(t *testing.T) {
	down := func(f control.Friend) func(*control.Status) {
		return func(s *control.Status) {
			f.Name = "ada"
			// The symptoms of having no friend up must stay unsaid.
			s.Friends, s.CaughtUp, s.Doors, s.Blocks = []control.Friend{f}, false, 0, []control.Block{{Name: "essays"}}
		}
	}
	ailing := func(service control.Service) func(*control.Status) {
		return func(s *control.Status) {
			s.Blocks[0].Reachable, s.Blocks[0].Services = false, []control.Service{service}
		}
	}
	for _, c := range []struct {
		fault  func(*control.Status)
		step   Step
		severe bool
		want   string
	}{
		{func(s *control.Status) { s.Friends = nil }, Friends, true, "wick friend add"},
		{func(s *control.Status) { s.StaysOn, s.Friends[0].StaysOn = true, true }, Friends, false, "also stay on"},
		{down(control.Friend{Problem: control.NoAnswer}), Friends, true, "added your card"},
		{down(control.Friend{Problem: control.NoAnswer}), Friends, true, "only inside their own network"},
		{down(control.Friend{Problem: control.NoAnswer, InCommon: true}), Friends, true, "you have a friend in common"},
		{down(control.Friend{Problem: control.NoAddress, InCommon: true}), Friends, true, "you have a friend in common"},
		{down(control.Friend{Problem: control.NoAnswer, Heard: true}), Friends, true, "stopped answering"},
		{down(control.Friend{Problem: control.NoAddress}), Friends, true, "UDP port 7465"},
		{down(control.Friend{Problem: control.NoAddress, LookupError: "no such host"}), Friends, true, "does not resolve"},
		{down(control.Friend{Problem: control.OneWay}), Friends, true, "firewall"},
		{down(control.Friend{Problem: control.OtherNetwork}), Friends, true, "another network"},
		{down(control.Friend{Problem: control.OtherVersion, PeerVersion: 99}), Friends, true, "version (99)"},
		{down(control.Friend{Problem: control.OtherVersion, PeerVersion: 1}), Friends, true, "ada has not upgraded"},
		{ailing(control.Service{Port: 80, Address: 1, Source: "/srv/essays", Trouble: control.Missing}), Blocks, true, "wick unserve essays 80"},
		{func(s *control.Status) {
			s.Blocks[0].Services = []control.Service{{Port: 80, NamelessVisitors: true}, {Port: 81, NamelessVisitors: true}}
		}, Blocks, false, "sudo wick visitors"},
		{ailing(control.Service{Source: "/srv/essays", Trouble: control.Unreadable}), Blocks, true, "cannot read /srv/essays"},
		{ailing(control.Service{Source: "/srv/in", Inbox: true, Trouble: control.Full}), Blocks, true, "Nothing can be delivered to essays"},
		{ailing(control.Service{Source: "127.0.0.1:8080", Trouble: control.NotListening}), Blocks, true, "Start that program"},
		{ailing(control.Service{Trouble: control.PrivatePage, Detail: "/server-status"}), Blocks, true, "/server-status"},
		{func(s *control.Status) {
			s.Blocks[0].Services = []control.Service{{Source: "unix:/run/drop.sock", ResetsOthers: true}}
		}, Blocks, false, "unix:/run/drop.sock cannot show that an upload was cut off"},
		{down(control.Friend{Problem: control.Flapping}), Friends, true, "resting"},
		{func(s *control.Status) { s.Friends = append(s.Friends, control.Friend{Name: "ben"}) }, Friends, false, "ben"},
		{func(s *control.Status) { s.Friends[0].Duplicate = true }, Friends, false, "identity of ada"},
		{down(control.Friend{Problem: control.OneWay, Copied: true}), Router, true, "wick renew"},
		{func(s *control.Status) { s.Volume.Capped = true }, Router, false, "monthly_gb"},
		{func(s *control.Status) { s.Problems = []string{"the disk is full"} }, Router, true, "disk is full"},
		{func(s *control.Status) { s.Friends[0].Routeless, s.Doors, s.Blocks[0].Reachable = true, 1, false }, Mesh, true, "monthly cap"},
		{func(s *control.Status) {
			s.Friends = append(s.Friends, control.Friend{Name: "ben", Up: true, Routeless: true})
		}, Mesh, false, "through ben"},
		{func(s *control.Status) { s.Friends[0].DeadEnd = true }, Mesh, false, "do not go by ada"},
		{func(s *control.Status) { s.Friends[0].Drops = true }, Mesh, false, "by way of ada arrived"},
		{func(s *control.Status) {
			s.Friends[0].Apart, s.Blocks[0].Reachable, s.Blocks[0].InPart = true, false, true
		}, Mesh, true, "only through ada"},
		{func(s *control.Status) { s.CaughtUp = false }, Mesh, false, "learning"},
		{func(s *control.Status) { s.Doors = SmallMesh - 1 }, Mesh, false, "too small to hide in"},
		{func(s *control.Status) { s.Blocks[0].Superseded = true }, Blocks, true, "wick rekey essays"},
		{func(s *control.Status) { s.Blocks[0].Crowded = true }, Blocks, false, "wick second-router invite essays"},
		{func(s *control.Status) { s.Blocks[0].Saved = false }, Blocks, false, "saved the claim on essays"},
		{func(s *control.Status) { s.Blocks = slices.Repeat([]control.Block{{Name: "b", Saved: true}}, 300) }, Blocks, true, "b, b, b and 297 more"},
	} {
		state := &home.State{Friends: []home.Friend{{Name: "ada", Addresses: []string{"192.168.1.5:7465"}}}}
		status := control.Status{
			Listen: "[::]:7465", CaughtUp: true, Doors: SmallMesh,
			Friends: []control.Friend{{Name: "ada", Up: true}},
			Blocks:  []control.Block{{Name: "essays", Saved: true, Reachable: true}},
		}
		if got := warnings(status, state, nil); len(got) != 0 {
			t.Fatalf("a healthy router has %+v", got)
		}
		c.fault(&status)
		got := warnings(status, state, nil)
		if len(got) != 1 || got[0].Step != c.step || got[0].Severe != c.severe || !strings.Contains(got[0].Problem+got[0].Remedy, c.want) {
			t.Errorf("want %q, got %+v", c.want, got)
		}
	}
}

func TestASilentFriendBringsUpTheGatewayAndTheTCPPort(t *testing.T) {
	status := control.Status{
		Gateway: "the gateway refused", TCPError: "address in use", Friends: []control.Friend{{Name: "ada", Problem: control.NoAnswer}},
	}
	if got := fmt.Sprint(warnings(status, &home.State{}, nil)); !strings.Contains(got, status.Gateway) || !strings.Contains(got, status.TCPError) {
		t.Errorf("got %s", got)
	}
}

func TestAnAddressLostWhileRunningIsNamed(t *testing.T) {
	got := checkAddresses(control.Status{Listen: "192.0.2.77:7465", Proxy: "127.0.0.1:7466"})
	if len(got) != 1 || !strings.Contains(got[0].Remedy, `192.0.2.77 is not an address of this machine now`) {
		t.Errorf("got %+v", got)
	}
}

func TestFullDiskIsNamed(t *testing.T) {
	if got := writeFailure("dir", fmt.Errorf("write: %w", syscall.ENOSPC)); !strings.Contains(got.Problem, "is full") {
		t.Errorf("got %+v", got)
	}
}

func TestPublic(t *testing.T) {
	for address, want := range map[string]bool{
		"example.org:1": true, "192.0.2.1:1": true, "[2001:db8::1]:1": true,
		"10.0.0.1:1": false, "100.64.0.1:1": false, "127.0.0.1:1": false, "[fd00::1]:1": false,
	} {
		if Public(address) != want {
			t.Errorf("Public(%s) = %v", address, !want)
		}
	}
}

func TestTheAdvisedMirrorLeadsToTheFoldersOwnPort(t *testing.T) {
	found := serviceWarnings([]control.Block{{
		Holders:  []control.Holder{{Step: control.InStep}},
		Services: []control.Service{{Port: 8000, Address: 2, Source: "/drafts", Trouble: control.OutOfDate}},
	}})
	if said := fmt.Sprint(found); !strings.Contains(said, `"wick mirror - '/drafts'", pasting 2.LINK:8000`) {
		t.Error(said)
	}
}

func TestAFirstHolderThatIsOutOfDateIsToldToMirrorItsFollower(t *testing.T) {
	for step, waits := range map[control.Step]bool{control.Behind: false, control.Away: true, control.Invited: true} {
		found := serviceWarnings([]control.Block{{
			Name: "essays", Holders: []control.Holder{{Name: "ben", Step: step}},
			Services: []control.Service{{Port: 80, Address: 1, Source: "/essays", Trouble: control.OutOfDate}},
		}})
		if said := fmt.Sprint(found); len(found) != 1 || strings.Contains(said, "readers wait") != waits || !waits && !strings.Contains(said, "wick mirror - '/essays'") {
			t.Errorf("with a follower that is %s: %s", step, said)
		}
	}
}
