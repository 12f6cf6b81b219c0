package play

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"lanternwick.org/wick/audit/plan"
	"lanternwick.org/wick/audit/record"
)

// take carries out one step of the plan.
func (r *router) take(ctx context.Context, step plan.Step) error {
	switch step.Do {
	case plan.Kill:
		r.note(record.Kill, 0, "")
		r.end(os.Kill)
	case plan.Stop:
		r.stop()
	case plan.Start:
		r.restarted.Store(true)
		return r.start(ctx)
	case plan.Pause:
		r.note(record.Pause, 0, "")
		return r.current().process.Signal(syscall.SIGSTOP)
	case plan.Resume:
		defer r.note(record.Resume, 0, "")
		return r.current().process.Signal(syscall.SIGCONT)
	case plan.Cut:
		r.note(record.Cut, step.Other, "")
		r.lastCut = r.clock.now()
		r.wires[[2]int{r.id, step.Other}].cuts.Add(1)
	case plan.Mend:
		r.wires[[2]int{r.id, step.Other}].cuts.Add(-1)
		r.note(record.Mend, step.Other, "")
	case plan.WrongClock:
		if r.SkewedWick != "" {
			r.note(record.WrongClock, 0, (time.Duration(step.Other) * time.Second).String())
			r.launch = []string{"env", fmt.Sprintf("CLOCK_OFFSET=%d", step.Other), r.SkewedWick}
		}
	case plan.AwaitReader:
		r.awaitReader(ctx)
	case plan.NewCard:
		return r.takeNewCard(ctx, step.Other)
	case plan.Rekey:
		if err := r.restore(ctx, step.Other); err != nil {
			return err
		}
		r.alongside(func(ctx context.Context) { r.rekey(ctx, step.Other) })
	case plan.Recover:
		return r.recover(ctx, step.Other)
	case plan.Renew:
		r.rekey(ctx, r.id)
	case plan.Claim:
		r.claimAnother()
	case plan.Furnish:
		return r.furnish(ctx)
	case plan.KeysOff:
		return r.takeKeysOff(ctx)
	case plan.TakeStock:
		return r.takeStock(ctx)
	case plan.Browse, plan.Linger, plan.Skim:
		r.browse(ctx, step.Other, step.Do)
	case plan.Rewrite:
		return r.edit(record.Edit{File: folderFiles[changingFiles].name, Size: folderFiles[changingFiles].size})
	case plan.RevokeAbort:
		return r.revokeAndAbort(ctx)
	case plan.Mirror:
		r.keepMirroring(ctx, step.Other)
	case plan.Revoke:
		r.revoke(ctx)
	case plan.ClosePort:
		r.closePort(ctx)
	case plan.Retire:
		return r.retire(ctx, step.Other)
	default:
		r.read(ctx, step)
		return errors.Join(r.useFeature(ctx, step), r.harmDisk(ctx, step))
	}
	return nil
}

// useFeature carries out the steps for restores, inboxes and invitations.
func (r *router) useFeature(ctx context.Context, step plan.Step) error {
	switch step.Do {
	case plan.CopyFolder:
		return r.copyFolder(ctx)
	case plan.Settle:
		return r.settle(ctx)
	case plan.OldFolder:
		return r.putFolderBack()
	case plan.AwaitCard:
		_, err := r.notices.await(ctx, r.machineOf(step.Other), "new-card-"+routerName(step.Other))
		return err
	case plan.Republish:
		return r.serveFolder(ctx, "new-invitation-")
	case plan.Rejoin:
		return r.follow(ctx, step.Other, "new-invitation-", r.holding("copy"))
	case plan.FetchBack:
		r.fetchBack(ctx)
	case plan.Recall:
		r.keepRecalling(ctx)
	case plan.LoseInbox:
		return r.loseInbox()
	case plan.RecoverInbox:
		return r.recoverInbox(ctx)
	case plan.RenewInbox:
		return r.insist(ctx, "rekey", inboxName)
	case plan.RetireRelay:
		return r.insist(ctx, "second-router", "remove", inboxName, routerName(step.Other))
	case plan.Invite:
		return r.invite(ctx)
	case plan.Withdraw:
		return r.withdraw(ctx)
	case plan.Join:
		r.clients.Go(func() {
			if err := r.beJoined(ctx, step.Other); err != nil {
				r.note(record.Crash, 0, "the audit cannot bring guests: "+err.Error())
			}
		})
	}
	return nil
}

// read starts the requests that a step asks for, if any.
func (r *router) read(ctx context.Context, step plan.Step) {
	const endless, steady, trickle = 1 << 30, 200_000, 20_000
	var orders []record.Order
	switch step.Do {
	case plan.Burst:
		r.burst(ctx, step.Other)
	case plan.Roam:
		r.roam(ctx, step.Other)
	case plan.Throng:
		r.throng(ctx, step.Other)
	case plan.Download:
		orders = append(orders, record.Order{Kind: record.Download, Size: largestSize, Unsigned: true})
	case plan.Visit:
		for _, m := range mix {
			orders = append(orders, record.Order{Kind: m.kind, Size: m.least})
		}
	case plan.Paced:
		for _, personal := range []bool{false, true} {
			orders = append(orders, record.Order{Kind: record.Download, Size: 6 * pacedRate, Unsigned: true, Personal: personal, Paced: true})
		}
	case plan.KeptAlive:
		orders = slices.Repeat([]record.Order{{Kind: record.Download, Size: 6 * pacedRate, Unsigned: true, Paced: true, KeptAlive: true}}, 2)
	case plan.Early:
		for range 4 {
			orders = append(orders, record.Order{Kind: record.Upload, Size: 10 * echoPiece, Early: record.Accepts}, record.Order{Kind: record.Upload, Size: 20_000, Early: record.Refuses})
		}
	case plan.Knock:
		if r.hasReaders(step.Other) {
			orders = slices.Repeat([]record.Order{{Kind: record.Get, Size: 100, Link: record.Revoked}}, 3)
		}
	case plan.Steady:
		orders = append(orders, record.Order{Kind: record.Download, Size: endless, Rate: steady})
	case plan.Trickle:
		orders = append(orders, record.Order{Kind: record.Download, Size: endless, Rate: trickle})
	case plan.BackedUp:
		orders = append(orders, record.Order{Kind: record.Echo, Size: endless, Rate: steady})
	}
	ask := func() {
		for _, order := range orders {
			r.request(ctx, order, step.Other)
		}
	}
	switch {
	case step.Do == plan.Visit:
		r.whileAlone(ctx, ask)
	case step.Do == plan.Knock && orders != nil:
		r.onceRevoked(ctx, step.Other, ask)
	default:
		ask()
	}
}

func (r *router) harmDisk(ctx context.Context, step plan.Step) error {
	switch step.Do {
	case plan.CopyDisk:
		return exec.CommandContext(ctx, "cp", "-a", r.dir, r.dir+".old").Run()
	case plan.OldDisk:
		r.note(record.OldDisk, 0, "")
		return errors.Join(os.RemoveAll(r.dir), os.Rename(r.dir+".old", r.dir))
	case plan.EmptyDisk:
		r.note(record.EmptyDisk, 0, "")
		if err := os.RemoveAll(r.dir); err != nil {
			return err
		}
		return errors.Join(r.create(ctx, "new-card"), r.restore(ctx, r.id))
	case plan.SlowDisk:
		if r.Strace != "" {
			r.note(record.SlowDisk, 0, "")
			r.launch = r.onSlowDisk(r.Wick)
		}
	case plan.FillDisk:
		r.note(record.FullDisk, 0, "")
		archive, err := os.Stat(filepath.Join(r.dir, "claims.db"))
		if err != nil {
			return err
		}
		const tornAt = 50 // bytes into the next record
		return r.limitFiles(uint64(step.Other) * uint64(archive.Size()+tornAt))
	case plan.Unmount:
		return r.unmount()
	case plan.Remount:
		return r.remount()
	case plan.Crowd:
		return r.crowdDisk()
	case plan.Uncrowd:
		return os.Remove(r.ballast())
	case plan.FreeDisk:
		return r.limitFiles(unix.RLIM_INFINITY)
	}
	return nil
}

func (m *machine) onSlowDisk(program string) []string {
	const calls = "fsync,fdatasync,pwrite64"
	return []string{m.Strace, "-Dfqq", "--seccomp-bpf", "-o", os.DevNull, "--trace=" + calls, "--inject=" + calls + ":delay_enter=400ms", program}
}

// limitFiles makes writes fail as on a full disk, without needing root.
func (r *router) limitFiles(size uint64) error {
	run := r.current()
	run.diskFull.Store(size == 0)
	return unix.Prlimit(run.process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: size, Max: unix.RLIM_INFINITY}, nil)
}

// takeNewCard counts as a cut, since there is no tunnel meanwhile.
func (r *router) takeNewCard(ctx context.Context, friend int) error {
	r.note(record.Cut, friend, "new card")
	defer r.note(record.Mend, friend, "")
	if _, err := r.wick(ctx, "friend", "remove", routerName(friend)); err != nil && !unsaved(err) {
		return err
	}
	return r.befriend(ctx, friend, "new-card")
}
