package play

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/base32"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"lanternwick.org/wick/audit/record"
)

// Host names are laid out as in docs/stored-formats.md.
const (
	addressSize  = 13
	secretSize   = 16
	checksumSize = 2
	shortLetters = 63
)

var hostEncoding = base32.StdEncoding.WithPadding(base32.NoPadding)

// links has what a reader types, for each link of one block.
type links map[record.Link]string

func encodeHost(label string, fields []byte) string {
	check := sha256.Sum256(append([]byte(label+"\x00"), fields...))
	return strings.ToLower(hostEncoding.EncodeToString(slices.Concat(fields, check[:checksumSize]))) + ".wick"
}

// shortForm returns a secret link as earlier releases print it.
func shortForm(host string) string {
	if !isLong(host) {
		return host
	}
	return encodeHost("wick link 1", decodeHost(host))
}

func isLong(host string) bool { return len(host) == shortLetters+3+len(".wick") }

// spelt returns a host's fields as they stand there.
func spelt(host string) []byte {
	label := strings.TrimSuffix(host, ".wick")
	raw, _ := hostEncoding.DecodeString(strings.ToUpper(label[:min(len(label), shortLetters)]))
	return raw[:max(len(raw)-checksumSize, 0)]
}

func decodeHost(host string) []byte {
	fields := spelt(host)
	if isLong(host) && len(fields) > addressSize+secretSize {
		secret := fields[addressSize:][:secretSize]
		veil := sha256.Sum256(slices.Concat([]byte("wick link veil 1\x00"), fields[:addressSize], fields[addressSize+secretSize:]))
		subtle.XORBytes(secret, secret, veil[:])
	}
	return fields
}

func hostOf(address []byte) string { return encodeHost("wick host 1", address) }
func addressOf(host string) []byte { return decodeHost(host)[:addressSize] }
func bare(host string) string      { return hostOf(addressOf(host)) }
func isSecret(host string) bool    { return len(decodeHost(host)) > addressSize }

// forge changes one bit of a secret link, and mends the checksum.
func forge(host string, at int) string {
	fields := decodeHost(host)
	fields[at] ^= 1
	return encodeHost("wick link 1", fields)
}

// guessPass changes one bit of the pass in a link as it was printed, and mends the checksum. Whoever has seen only its first letters can do no better.
func guessPass(host string) string {
	if !isLong(host) {
		return forge(host, addressSize+secretSize)
	}
	fields := spelt(host)
	fields[addressSize+secretSize] ^= 1
	check := sha256.Sum256(append([]byte("wick link 2\x00"), fields...))
	more := strings.ToLower(hostEncoding.EncodeToString(check[checksumSize:]))[:3]
	return encodeHost("wick link 2", fields)[:shortLetters] + more + ".wick"
}

// knowLinks tells the programs that have secret links from those of 0.1.
func knowLinks(programs ...string) map[string]bool {
	modern := map[string]bool{}
	for _, program := range programs {
		help, _ := exec.Command(program, "help", "claim").Output() // a missing program shows at its first use
		modern[program] = bytes.Contains(help, []byte("--public"))
	}
	return modern
}

func (r *router) makeLinks(ctx context.Context, name, main string) (all links, err error) {
	if !isSecret(main) {
		return links{record.Main: main}, nil
	}
	all = links{
		record.Main: main, record.Bare: bare(main),
		record.WrongSecret: forge(main, addressSize), record.WrongPass: guessPass(main),
		record.SecretAlone: forge(main, addressSize+secretSize),
	}
	for _, reader := range []record.Link{record.Kept, record.Revoked} {
		if all[reader], err = r.wick(ctx, "link", "add", name, string(reader)); err != nil {
			return nil, err
		}
	}
	return all, nil
}

// hasReaders leaves out blocks that change hands, where readers' links may be paused.
func (m *machine) hasReaders(block int) bool {
	return m.links[block][record.Kept] != "" && !m.plan.Inherited(block)
}

func (r *router) drawLink(block int) record.Link {
	if r.hasReaders(block) && rand.N(3) == 0 {
		return record.Kept
	}
	return record.Main
}

// intrude makes a request with a link that is no good, or soon will not be. As
// that takes long to fail, none is made near the plan's end.
func (r *router) intrude(ctx context.Context) {
	block, m := rand.N(r.plan.Routers), mix[rand.N(len(mix))]
	link := []record.Link{record.Bare, record.WrongSecret, record.WrongPass, record.SecretAlone, record.Revoked, record.Revoked}[rand.N(6)]
	if r.links[block][link] != "" && !slices.Contains(r.plan.Holds(r.id), block) && r.clock.now() < r.zero+r.plan.Length*9/10 &&
		(link.Strangers() || r.hasReaders(block)) {
		// A cookie has the holder ask for the pass. Without one, a GET shows only the common pass.
		r.request(ctx, record.Order{Kind: m.kind, Link: link, Size: m.least, Cookie: link == record.SecretAlone && rand.N(2) == 0}, block)
	}
}

// planRevocation revokes a link of this router's block, and has a long
// connection open when the router opposite does so.
func (r *router) planRevocation(ctx context.Context) {
	const lead = 2 * time.Second
	at := func(when time.Duration, block int, f func()) {
		// After a loss of power, a second revocation would hide the loss of the first.
		if when += r.zero; r.hasReaders(block) && r.clock.now() < when {
			r.clients.Go(func() {
				if r.clock.sleepUntil(ctx, when) {
					f()
				}
			})
		}
	}
	opposite := (r.id + r.plan.Routers/2) % r.plan.Routers
	at(r.plan.RevokeAt(opposite)-lead, opposite, func() {
		r.request(ctx, record.Order{Kind: record.Echo, Link: record.Revoked, Size: 100 * echoPiece}, opposite)
	})
	at(r.plan.RevokeAt(r.id), r.id, func() { r.revoke(ctx) })
}

func (r *router) revoke(ctx context.Context) {
	defer r.tellRevoked()
	if r.hasReaders(r.id) {
		r.takeBack(ctx, record.Revocation{}, []string{"link", "remove", blockName(r.id), string(record.Revoked)})
	}
}

// revokeAndAbort kills the command as soon as state.json has changed, which a slow disk leaves time for.
// If the link is then still listed, the member runs the command again.
func (r *router) revokeAndAbort(ctx context.Context) error {
	if !r.hasReaders(r.id) {
		return nil
	} else if r.Strace == "" {
		return errors.New("this plan needs strace")
	}
	defer r.tellRevoked()
	listed := func() (bool, error) {
		list, err := r.output(ctx, "", "link", "list", blockName(r.id))
		return strings.Contains(list, r.links[r.id][record.Revoked]), err
	}
	revocation := record.Revocation{Begin: r.clock.now(), Router: r.id, Host: r.hosts[r.id]}
	r.record.Add(record.Entry{Revocation: &revocation})
	if is, err := listed(); !is {
		return errors.Join(fmt.Errorf("router %d does not list its reader's link", r.id), err)
	}
	running, kill := context.WithCancel(ctx)
	go func() {
		path := filepath.Join(r.dir, "state.json")
		before, _ := os.ReadFile(path) // the command fails too
		for now := before; bytes.Equal(now, before) && sleep(running, pollGap); {
			now, _ = os.ReadFile(path)
		}
		kill()
	}()
	err := r.command(running, r.onSlowDisk(r.program()), "link", "remove", blockName(r.id), string(record.Revoked)).Run()
	kill()
	revocation.Killed = err != nil
	is, err := listed()
	if is {
		r.revoke(ctx)
	} else if err == nil {
		revocation.End = r.clock.now()
		r.record.Add(record.Entry{Revocation: &revocation})
	}
	return err
}

func (r *router) closePort(ctx context.Context) {
	unserve := []string{"unserve", blockName(r.id), strconv.Itoa(servicePort)}
	r.takeBack(ctx, record.Revocation{Port: true}, unserve, append(unserve, "--udp"))
}

func (r *router) takeBack(ctx context.Context, revocation record.Revocation, commands ...[]string) {
	revocation.Begin, revocation.Router, revocation.Host = r.clock.now(), r.id, r.hosts[r.id]
	r.record.Add(record.Entry{Revocation: &revocation})
	for _, command := range commands {
		if _, err := r.wick(ctx, command...); unsaved(err) {
			revocation.Unsaved = true
		} else if err != nil {
			return
		}
	}
	revocation.End = r.clock.now()
	r.record.Add(record.Entry{Revocation: &revocation})
}
