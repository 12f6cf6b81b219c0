package program

import (
	"bytes"
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/crypto/ssh"
)

// machinesKeys are the public keys of the machine's own ssh server.
var machinesKeys = "/etc/ssh/ssh_host_*_key.pub"

const usualSSHPort = 22

func (p *Program) mayBeMachinesSSH() bool {
	return p.listensEverywhere() || p.isRemote() || listensOutside("tcp", usualSSHPort)
}

// judgeSSH is for a program that has greeted as an ssh server does, on whatever port.
func (p *Program) judgeSSH(ctx context.Context) error {
	p.greetedInSSH.Store(true)
	if p.listensEverywhere() || p.isRemote() {
		return ErrMachinesSSH
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.keyVerdict.due() {
		p.keyVerdict.set(listensOutside("tcp", usualSSHPort) && p.showsMachinesKey(ctx))
	}
	if p.keyVerdict.refused {
		return ErrMachinesSSH
	}
	return nil
}

// showsMachinesKey asks for each kind of key that the machine has, and logs in to nothing.
func (p *Program) showsMachinesKey(ctx context.Context) bool {
	paths, _ := filepath.Glob(machinesKeys) // the pattern is ours
	return slices.ContainsFunc(paths, func(path string) (same bool) {
		text, _ := os.ReadFile(path) // then there is no key to parse
		own, _, _, _, err := ssh.ParseAuthorizedKey(text)
		if err != nil {
			return false
		}
		conn, err := p.dial(ctx, "")
		if err != nil {
			return false
		}
		defer conn.Close()
		_ = conn.SetDeadline(time.Now().Add(greetingWait))
		kinds := []string{own.Type()}
		if own.Type() == ssh.KeyAlgoRSA {
			kinds = []string{ssh.KeyAlgoRSASHA256, ssh.KeyAlgoRSA}
		}
		_, _, _, _ = ssh.NewClientConn(conn, "", &ssh.ClientConfig{HostKeyAlgorithms: kinds, HostKeyCallback: func(_ string, _ net.Addr, shown ssh.PublicKey) error {
			same = bytes.Equal(shown.Marshal(), own.Marshal())
			return errors.ErrUnsupported // which ends the talk
		}})
		return same
	})
}
