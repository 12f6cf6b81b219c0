package visitors

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"slices"
	"strings"
)

const (
	hostsFile = "/etc/hosts"
	// ours ends each line that name has written.
	ours = "# added by \"wick visitors\"\n"
)

// Named reports whether the machine can look an address up without asking a name server.
func Named(ip netip.Addr) bool {
	hosts, _ := os.ReadFile(hostsFile) // then it names nothing
	for line := range strings.Lines(string(hosts)) {
		entry, _, _ := strings.Cut(line, "#")
		if words := strings.Fields(entry); len(words) > 1 && words[0] == ip.String() {
			return true
		}
	}
	return false
}

// name gives each name both families, since programs also look up the name that they have found.
func name() error {
	return editHosts(func(hosts []byte) []byte {
		if len(hosts) > 0 && !bytes.HasSuffix(hosts, []byte("\n")) {
			hosts = append(hosts, '\n')
		}
		for n, ip4, ip6 := 1, from4.Addr(), from6.Addr(); from4.Contains(ip4); n, ip4, ip6 = n+1, ip4.Next(), ip6.Next() {
			for _, ip := range []netip.Addr{ip4, ip6} {
				if line := fmt.Appendf(nil, "%s\tvisitor%d.invalid %s", ip, n, ours); !bytes.Contains(hosts, line) {
					hosts = append(hosts, line...)
				}
			}
		}
		return hosts
	})
}

func unname() error {
	return editHosts(func(hosts []byte) []byte {
		return slices.Concat(slices.DeleteFunc(slices.Collect(bytes.Lines(hosts)), func(line []byte) bool { return bytes.HasSuffix(line, []byte(ours)) })...)
	})
}

// editHosts writes in place, since containers and sandboxes mount the file itself. It is never empty meanwhile.
func editHosts(edit func([]byte) []byte) error {
	old, err := os.ReadFile(hostsFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	edited := edit(slices.Clone(old))
	if bytes.Equal(edited, old) {
		return nil
	}
	file, err := os.OpenFile(hostsFile, os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	if _, err = file.Write(edited); err == nil {
		err = errors.Join(file.Truncate(int64(len(edited))), file.Sync())
	}
	return errors.Join(err, file.Close())
}
