//go:build linux

package tun

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"lanternwick.org/wick/internal/core/claim"
)

const (
	dnsPort = 53
	// dnsTTL is short because a nickname can change, and a cache is a record of what was read.
	dnsTTL = 5
	// dnsIdle ends a TCP connection that brings no query.
	dnsIdle = 10 * time.Second
	// ReverseZone is where programs ask for the name of an address in claim.Prefix.
	ReverseZone = "7.7.d.f.ip6.arpa"
)

var (
	resolvConf = "/etc/resolv.conf"
	// linkLike matches the label of a link, even a mistyped one.
	linkLike = regexp.MustCompile(`^[a-z0-9]{22,}$`)
)

// meantForMesh reports whether a name must never reach another name server. Besides those that end in
// .wick, these are the same with a search domain appended, as the C library tries them after a failure.
// Ordinary names such as www.wick.de are not among them.
func meantForMesh(host string) bool {
	for rest := "." + host + "."; ; {
		before, after, found := strings.Cut(rest, claim.Suffix+".")
		switch label := before[strings.LastIndexByte(before, '.')+1:]; {
		case !found:
			return false
		case after == "", linkLike.MatchString(label), slices.Contains(searchDomains(), strings.TrimSuffix(after, ".")):
			return true
		}
		rest = claim.Suffix[1:] + "." + after
	}
}

// namesAnAddress reports whether a name spells an address of the mesh, also with a search domain appended.
func namesAnAddress(host string) bool { return strings.Contains("."+host+".", "."+ReverseZone+".") }

// searchDomains reads the file each time, since it changes with the network.
func searchDomains() (domains []string) {
	conf, _ := os.ReadFile(resolvConf) // without it there is only the host name's domain
	hostname, _ := os.Hostname()
	_, own, _ := strings.Cut(hostname, ".")
	for line := range strings.Lines(strings.ToLower("domain " + own + "\n" + string(conf))) {
		if words := strings.Fields(line); len(words) > 1 && (words[0] == "search" || words[0] == "domain") {
			for _, domain := range words[1:] {
				domain = strings.TrimSuffix(domain, ".")
				if domain != "" {
					domains = append(domains, domain)
				}
			}
		}
	}
	return domains
}

// Zones returns the domains for which a resolver must ask the interface and nobody else, on the present network.
func Zones() []string {
	zones := []string{claim.Suffix[1:], ReverseZone}
	for _, domain := range searchDomains() {
		zones = append(zones, zones[0]+"."+domain, ReverseZone+"."+domain)
	}
	return zones
}

// zonesEvery is how soon a resolver hears of another network's search domains.
const zonesEvery = 200 * time.Millisecond

// FollowZones gives a resolver the Zones, and again after each change of network, until ctx ends. It repeats what has failed.
func FollowZones(ctx context.Context, tell func(zones []string) error) {
	var told []string
	for ticks := time.Tick(zonesEvery); ; {
		if zones := Zones(); !slices.Equal(zones, told) && tell(zones) == nil {
			told = zones
		}
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
	}
}

// answerStream replies to queries over TCP. If it did not, the C library would put them to its next name server.
func (n *names) answerStream(conn net.Conn) {
	defer conn.Close()
	for {
		_ = conn.SetDeadline(time.Now().Add(dnsIdle))
		var size uint16
		if binary.Read(conn, binary.BigEndian, &size) != nil {
			return
		}
		query := make([]byte, size)
		if _, err := io.ReadFull(conn, query); err != nil {
			return
		}
		reply := n.answer(query)
		if reply == nil {
			return
		}
		if _, err := conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(reply))), reply...)); err != nil {
			return
		}
	}
}

// answer replies to a DNS query, or returns nil if it is none. It never asks anybody else.
func (n *names) answer(query []byte) []byte {
	var parser dnsmessage.Parser
	header, err := parser.Start(query)
	if err != nil || header.Response {
		return nil
	}
	question, err := parser.Question()
	if err != nil {
		return nil
	}
	reply := dnsmessage.Message{
		Header: dnsmessage.Header{
			ID: header.ID, Response: true, OpCode: header.OpCode, Authoritative: true,
			RecursionDesired: header.RecursionDesired, RecursionAvailable: true,
		},
		Questions: []dnsmessage.Question{question},
	}
	host := strings.TrimSuffix(strings.ToLower(question.Name.String()), ".")
	switch {
	case header.OpCode != 0:
		reply.RCode, reply.Authoritative = dnsmessage.RCodeNotImplemented, false
	case !meantForMesh(host) && !namesAnAddress(host):
		// A refusal sends the C library on to its next name server.
		reply.RCode, reply.Authoritative = dnsmessage.RCodeRefused, false
	case "."+host == claim.Suffix, host == ReverseZone, question.Class != dnsmessage.ClassINET:
		// It exists: a name error would tell a caching resolver that nothing under it does (RFC 8020).
	default:
		ip, err := n.lookUp(host)
		if err != nil {
			reply.RCode = dnsmessage.RCodeNameError
		} else if question.Type == dnsmessage.TypeAAAA {
			reply.Answers = []dnsmessage.Resource{{
				Header: dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class, TTL: dnsTTL},
				Body:   &dnsmessage.AAAAResource{AAAA: ip.As16()},
			}}
		}
	}
	packed, _ := reply.Pack() // nil if the name cannot be sent back
	return packed
}
