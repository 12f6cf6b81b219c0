package program

import (
	"bytes"
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/crypto/ssh"
)

// machinesKeys are the public keys of the machine's own ssh server.
var machinesKeys = "/etc/ssh/ssh_host_*_key.pub"

const usualSSHPort = 22

func (p *Program) mayBeMachinesSSH() bool {
	return p.listensEverywhere() || p.isRemote() || p.listensOutside("tcp", usualSSHPort)
}

// judgeSSH is for a program that has greeted as an ssh server does, on whatever port.
func (p *Program) judgeSSH(ctx context.Context) error {
	p.greetedInSSH.Store(true)
	if p.listensEverywhere() || p.isRemote() {
		return ErrMachinesSSH
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.listensOutside("tcp", usualSSHPort) && p.keyVerdict.refuses(func() (bool, error) { return p.showsMachinesKey(ctx) }) {
		return ErrMachinesSSH
	}
	return nil
}

// showsMachinesKey asks for each kind of key that the machine has.
func (p *Program) showsMachinesKey(ctx context.Context) (bool, error) {
	paths, _ := filepath.Glob(machinesKeys) // the pattern is ours
	for _, path := range paths {
		text, _ := os.ReadFile(path) // then there is no key to parse
		if own, _, _, _, err := ssh.ParseAuthorizedKey(text); err == nil {
			if shown, err := p.showsKey(ctx, own); shown || err != nil {
				return shown, err
			}
		}
	}
	return false, nil
}

// showsKey logs in to nothing.
func (p *Program) showsKey(ctx context.Context, key ssh.PublicKey) (same bool, _ error) {
	conn, err := p.dial(ctx, "")
	if err != nil {
		return false, err
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(greetingWait))
	kinds := []string{key.Type()}
	if key.Type() == ssh.KeyAlgoRSA {
		kinds = []string{ssh.KeyAlgoRSASHA256, ssh.KeyAlgoRSA}
	}
	enough := errors.New("the key has been seen")
	_, _, _, err = ssh.NewClientConn(conn, "", &ssh.ClientConfig{HostKeyAlgorithms: kinds, HostKeyCallback: func(_ string, _ net.Addr, shown ssh.PublicKey) error {
		same = bytes.Equal(shown.Marshal(), key.Marshal())
		return enough
	}})
	if _, hasNoSuch := errors.AsType[*ssh.AlgorithmNegotiationError](err); hasNoSuch || errors.Is(err, enough) {
		err = nil
	}
	return same, err
}
