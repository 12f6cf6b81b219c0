package tun

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAnotherUserCannotPingAnUnlistedSite(t *testing.T) {
	start(t)
	for _, groups := range []string{"0 65534", "1 0"} { // the second leaves only raw sockets
		must(t, os.WriteFile("/proc/sys/net/ipv4/ping_group_range", []byte(groups), 0))
		for _, user := range []uint32{0, 65534} {
			ping := exec.Command("ping", "-n", "-c1", "-W20", resolve(t, unlisted.ShortHost()).String())
			ping.Dir, ping.SysProcAttr = "/", &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: user, Gid: user}, AmbientCaps: []uintptr{unix.CAP_NET_RAW}}
			if err := ping.Run(); (err == nil) != (user == 0) {
				t.Errorf("the ping of user %d, with the groups %s: %v", user, groups, err)
			}
		}
	}
}
