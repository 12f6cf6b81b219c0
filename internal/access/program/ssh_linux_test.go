package program

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/crypto/ssh"

	"lanternwick.org/wick/internal/harness/isolate"
	"lanternwick.org/wick/internal/member/home"
)

func TestAnSSHServerThatAnswersOutsideIsRefusedOnAnyPort(t *testing.T) {
	if !isolate.Test(t) {
		return
	}
	const outside = "192.0.2.7"
	check(t, exec.Command("ip", "address", "add", outside+"/32", "dev", "lo").Run())
	keyOf := func(n byte) ssh.Signer {
		key, err := ssh.NewSignerFromKey(ed25519.NewKeyFromSeed(append(make([]byte, 31), n)))
		check(t, err)
		return key
	}
	machines, other := keyOf(1), keyOf(2)
	machinesKeys = filepath.Join(t.TempDir(), "key.pub")
	check(t, os.WriteFile(machinesKeys, ssh.MarshalAuthorizedKey(machines.PublicKey()), 0o600))
	serve := func(address string, key ssh.Signer) {
		listener, config := listen(t, "tcp", address), &ssh.ServerConfig{NoClientAuth: true}
		config.AddHostKey(key)
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				go func() { _, _, _, _ = ssh.NewServerConn(conn, config) }()
			}
		}()
	}
	serve(outside+":22", machines)
	for port, c := range map[uint16]struct {
		hosts []string
		key   ssh.Signer
		want  error
	}{
		22:    {[]string{"127.0.0.1"}, machines, ErrMachinesSSH},
		22022: {[]string{"0.0.0.0"}, other, ErrMachinesSSH},
		22023: {[]string{"127.0.0.1", outside}, other, ErrMachinesSSH},
		22024: {[]string{"127.0.0.1"}, machines, ErrMachinesSSH},
		2222:  {[]string{"127.0.0.1"}, other, nil},
	} {
		for _, host := range c.hosts {
			serve(fmt.Sprint(host, ":", port), c.key)
		}
		p := local(home.Service{Port: port, Target: fmt.Sprint("127.0.0.1:", port)})
		conn, err := begin(t, p, wiki)
		check(t, err)
		if _, err := io.ReadFull(conn, make([]byte, len("SSH-"))); (err == nil) != (c.want == nil) {
			t.Errorf("on port %d a visitor's read ended with %v", port, err)
		}
		if err := p.Check(t.Context()); !errors.Is(err, c.want) {
			t.Errorf("on port %d the check gives %v", port, err)
		}
	}
}
