package play

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"net"
	"path/filepath"
	"slices"
	"time"

	"lanternwick.org/wick/audit/record"
)

// This file speaks docs/protocol/control.md.

const (
	askLimit    = 50 * time.Second
	claimsAtOne = 512
)

type request struct {
	Version int      `json:"version"`
	Op      string   `json:"op"`
	Network string   `json:"network,omitempty"`
	Name    string   `json:"name,omitempty"`
	Port    int      `json:"port,omitempty"`
	Blocks  [][]byte `json:"blocks,omitempty"`
}

func (r *router) dialControl() (net.Conn, error) {
	return net.Dial("unix", filepath.Join(r.dir, "run", "control.sock"))
}

func exchange(conn net.Conn, replies *bufio.Reader, q request, reply any) error {
	q.Version = 1
	if err := json.NewEncoder(conn).Encode(q); err != nil {
		return err
	}
	line, err := replies.ReadBytes('\n')
	if err != nil {
		return err
	}
	var failure struct{ Error *struct{ Message string } }
	if json.Unmarshal(line, &failure) == nil && failure.Error != nil {
		return errors.New(failure.Error.Message)
	}
	return json.Unmarshal(line, reply)
}

func (r *router) ask(q request, reply any) error {
	conn, err := r.dialControl()
	if err != nil {
		return err
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(askLimit))
	return exchange(conn, bufio.NewReader(conn), q, reply)
}

// census asks about the given blocks, or about all and the router's own.
func (r *router) census(occasion record.Occasion, blocks [][]byte) (*record.Census, error) {
	c := &record.Census{Begin: r.clock.now(), Router: r.id, Occasion: occasion, Claims: map[string]record.Claim{}}
	if blocks == nil {
		var known struct{ Blocks [][]byte }
		err := r.ask(request{Op: "blocks"}, &known)
		if err != nil {
			return nil, err
		}
		if c.Own, err = r.ownBlocks(); err != nil {
			return nil, err
		}
		blocks = known.Blocks
	}
	for some := range slices.Chunk(blocks, claimsAtOne) {
		var reply struct{ Claims [][]byte }
		if err := r.ask(request{Op: "claims", Blocks: some}, &reply); err != nil {
			return nil, err
		}
		for i, signed := range reply.Claims {
			if len(signed) == record.ClaimSize && len(bytes.Trim(signed, "\x00")) > 0 {
				c.Claims[hostOf(some[i])] = record.ClaimOf([record.ClaimSize]byte(signed))
			}
		}
	}
	c.End = r.clock.now()
	return c, nil
}

func (r *router) ownBlocks() (map[string]record.OwnBlock, error) {
	var reply struct {
		Status struct {
			Blocks []struct {
				Host string
				record.OwnBlock
			}
		}
	}
	err := r.ask(request{Op: "status"}, &reply)
	own := map[string]record.OwnBlock{}
	for _, b := range reply.Status.Blocks {
		own[bare(b.Host)] = b.OwnBlock
	}
	return own, err
}

// noteCensus reports whether one run of the router answered it all.
func (r *router) noteCensus(occasion record.Occasion, blocks [][]byte) bool {
	run := r.current()
	c, err := r.census(occasion, blocks)
	if err != nil || r.current() != run {
		return false
	}
	r.record.Add(record.Entry{Census: c})
	return true
}

func (r *router) awaitCaughtUp(ctx context.Context) {
	for r.ask(request{Op: "wait-caught-up"}, &struct{}{}) != nil {
		if !sleep(ctx, pollGap) {
			return
		}
	}
	r.noteCensus(record.CaughtUp, nil)
}

// censusesAtRest returns one of each of this machine's routers, or nil unless they agree and serve what they hold.
func (m *machine) censusesAtRest() (all []*record.Census) {
	var agreed map[string]record.Claim
	for _, r := range m.routers {
		c, err := r.census(record.Final, nil)
		if err != nil || agreed != nil && !maps.Equal(agreed, c.Claims) {
			return nil
		}
		agreed, all = c.Claims, append(all, c)
		for _, b := range c.Own {
			if !b.Superseded && (!b.Saved || !b.Reachable) {
				return nil
			}
		}
	}
	return all
}
