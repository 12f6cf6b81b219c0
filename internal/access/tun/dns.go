//go:build linux

package tun

import (
	"strings"

	"golang.org/x/net/dns/dnsmessage"

	"lanternwick.org/wick/internal/core/claim"
)

const (
	dnsPort = 53
	// dnsTTL is short because a nickname can change, and a cache is a record of what was read.
	dnsTTL = 5
)

// answer replies to a DNS query, or returns nil if it is none. It never asks anybody else.
func answer(query []byte, resolve func(string) (claim.Address, error)) []byte {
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
	case question.Class != dnsmessage.ClassINET || !strings.Contains("."+host+".", claim.Suffix+"."):
		// A refusal sends the C library on to its next name server. A mesh name must never get there, not
		// even with a search domain appended.
		reply.RCode, reply.Authoritative = dnsmessage.RCodeRefused, false
	case "."+host == claim.Suffix:
		// It exists: a name error would tell a caching resolver that nothing under it does (RFC 8020).
	default:
		block, err := resolve(host)
		if err != nil {
			reply.RCode = dnsmessage.RCodeNameError
		} else if question.Type == dnsmessage.TypeAAAA {
			reply.Answers = []dnsmessage.Resource{{
				Header: dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class, TTL: dnsTTL},
				Body:   &dnsmessage.AAAAResource{AAAA: block.IP().As16()},
			}}
		}
	}
	packed, _ := reply.Pack() // nil if the name cannot be sent back
	return packed
}
