// Package isolate gives a test a machine of its own: its network, processes and mounts.
package isolate

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

const marker = "WICK_TEST_NAMESPACE"

// Test runs a test again in namespaces of its own, with any further flags, and reports whether this is that run.
// The first run is parallel, and is skipped without root. In the second, the network has only loopback.
func Test(t *testing.T, flags ...string) bool {
	t.Helper()
	if os.Getenv(marker) != "" {
		if err := unix.Mount("proc", "/proc", "proc", 0, ""); err != nil {
			t.Fatal(err)
		}
		if out, err := exec.Command("ip", "link", "set", "lo", "up").CombinedOutput(); err != nil {
			t.Fatalf("ip: %v: %s", err, out)
		}
		return true
	}
	if _, err := exec.LookPath("ip"); err != nil {
		t.Skip("needs ip")
	}
	t.Parallel()
	again := exec.Command(os.Args[0], append([]string{"-test.run=^" + t.Name() + "$", "-test.v"}, flags...)...)
	again.Env = append(os.Environ(), marker+"=1")
	// All that it starts ends with the namespace's first process.
	again.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWPID, Unshareflags: syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
	out, err := again.CombinedOutput()
	if again.Process == nil {
		t.Skip("needs root, for namespaces:", err)
	}
	t.Logf("%s", out)
	if err != nil {
		t.Fail()
	}
	return false
}

// Empty hides each folder behind an empty one in memory. Only the second run may call it.
func Empty(t *testing.T, folders ...string) {
	t.Helper()
	if os.Getenv(marker) == "" {
		t.Fatal("this would hide the real machine's folders")
	}
	for _, folder := range folders {
		if err := unix.Mount("tmpfs", folder, "tmpfs", 0, "mode=755"); err != nil {
			t.Fatal(folder, err)
		}
	}
}
