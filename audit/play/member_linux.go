package play

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"lanternwick.org/wick/audit/record"
)

// claimWait is how long a member waits under faults to hear that a claim is saved.
const claimWait = "15s"

func blockName(block int) string { return fmt.Sprintf("b%d", block) }

// create makes the router, posts its card under a title, and adds its friends.
func (r *router) create(ctx context.Context, title string) error {
	card, err := r.wick(ctx, "init", "--network", "audit", "--listen", r.tunnels().String(), "--proxy", r.proxy())
	if err != nil {
		return err
	}
	if err := r.notices.post(title+"-"+routerName(r.id), []byte(card)); err != nil {
		return err
	}
	for _, friend := range r.plan.Friends(r.id) {
		if err := r.befriend(ctx, friend, "card"); err != nil {
			return err
		}
	}
	return nil
}

func (r *router) befriend(ctx context.Context, friend int, title string) error {
	card, err := r.notices.await(ctx, r.machineOf(friend), title+"-"+routerName(friend))
	if err == nil {
		_, err = r.wick(ctx, "friend", "add", routerName(friend), string(card), "--at", r.wires[[2]int{r.id, friend}].address.String())
	}
	return err
}

// claimOwn claims the router's block, and posts its host name and a backup.
func (r *router) claimOwn(ctx context.Context) error {
	name := blockName(r.id)
	host, err := r.sign(ctx, "claim", name, "--public", "--legs", strconv.Itoa(r.plan.Legs[r.id]), "--wait", setUpLimit.String())
	if err != nil {
		return err
	}
	backup := filepath.Join(r.notices.dir, name)
	if _, err := r.wick(ctx, "backup", backup+".age", name, "--key-file", backup+".key"); err != nil {
		return err
	}
	return r.notices.post(name, []byte(host))
}

// becomeReady serves the router's blocks, and waits until it can reach all blocks.
func (r *router) becomeReady(ctx context.Context) error {
	if err := r.serve(ctx, r.id); err != nil {
		return err
	}
	for block, second := range r.plan.Second {
		if second == r.id {
			if err := r.restore(ctx, block, "--no-keys"); err != nil {
				return err
			}
		}
	}
	for _, host := range r.hosts {
		for r.ask(request{Op: "ping", Name: host}, &struct{}{}) != nil {
			if !sleep(ctx, pollGap) {
				return fmt.Errorf("router %d cannot reach %s before any fault", r.id, host)
			}
		}
	}
	return nil
}

// sign runs claim or rekey, and records what came of it.
func (r *router) sign(ctx context.Context, verb, name string, flags ...string) (string, error) {
	begin := r.clock.now()
	host, err := r.wick(ctx, append([]string{verb, name}, flags...)...)
	return host, errors.Join(err, r.noteHolding(begin, name, err == nil))
}

// claimAnother claims a block that serves nothing. It may well fail.
func (r *router) claimAnother() {
	r.alongside(func(ctx context.Context) {
		_, _ = r.sign(ctx, "claim", "new-"+rand.Text()[:10], "--public", "--wait", claimWait)
	})
}

func (r *router) restore(ctx context.Context, block int, flags ...string) error {
	name := blockName(block)
	backup := filepath.Join(r.Out, routerName(r.id)+"-"+name)
	for _, ending := range []string{".age", ".key"} {
		content, err := r.notices.await(ctx, r.machineOf(block), name+ending)
		if err != nil {
			return err
		}
		if err := os.WriteFile(backup+ending, content, 0o600); err != nil {
			return err
		}
	}
	begin := r.clock.now()
	if _, err := r.wick(ctx, append([]string{"restore", backup + ".age", "--key-file", backup + ".key"}, flags...)...); err != nil {
		return err
	}
	return errors.Join(r.serve(ctx, block), r.noteHolding(begin, name, false))
}

func (r *router) serve(ctx context.Context, block int) error {
	target := r.serviceAddress(block).String()
	_, tcpErr := r.wick(ctx, "serve", blockName(block), strconv.Itoa(servicePort), target)
	_, udpErr := r.wick(ctx, "serve", blockName(block), strconv.Itoa(servicePort), target, "--udp")
	return errors.Join(tcpErr, udpErr)
}

// noteHolding records the claim that state.json has under a name, if any.
func (r *router) noteHolding(begin record.Time, name string, saved bool) error {
	end := r.clock.now()
	text, err := os.ReadFile(filepath.Join(r.dir, "state.json"))
	if err != nil {
		return err
	}
	var state struct {
		Blocks []struct{ Name, Host, Claim string }
	}
	if err := json.Unmarshal(text, &state); err != nil {
		return err
	}
	for _, b := range state.Blocks {
		if signed, err := hex.DecodeString(b.Claim); strings.EqualFold(b.Name, name) && err == nil && len(signed) == record.ClaimSize {
			r.record.Add(record.Entry{Holding: &record.Holding{
				Begin: begin, End: end, Router: r.id, Host: b.Host, Claim: record.ClaimOf([record.ClaimSize]byte(signed)), Saved: saved,
			}})
			return nil
		}
	}
	if saved {
		r.note(record.Crash, 0, name+" was reported saved, and is not in state.json")
	}
	return fmt.Errorf("router %d has no block %s", r.id, name)
}
