package tun

import (
	"os"
	"os/exec"
	"syscall"
	"testing"
)

func TestAnotherUserCannotPingAnUnlistedSite(t *testing.T) {
	start(t)
	must(t, os.WriteFile("/proc/sys/net/ipv4/ping_group_range", []byte("0 65534"), 0))
	for _, user := range []uint32{0, 65534} {
		ping := exec.Command("ping", "-n", "-c1", "-W20", resolve(t, unlisted.Host()).String())
		ping.Dir, ping.SysProcAttr = "/", &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: user, Gid: user}}
		if err := ping.Run(); (err == nil) != (user == 0) {
			t.Errorf("the ping of user %d: %v", user, err)
		}
	}
}
