package release

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// These were made by signify, for files that say "new" and "deb".
const (
	key      = "RWTNUxxPUP2sZHrrMxDd1uHz4DIsdXWDuNwFuay1wDTn/XQWuyr0Ufum"
	otherKey = "RWQPze4MHCXEgrj9aavGjeYWs84aArSzAsKQ4nk+9GL7F+nfDyWKICx7"
	checksum = "d149687fd6f85bd655435f77d29bcfa1dcabbd2d8bd026292e71ab9a8bb51b62"
	sums     = "11507a0e2f5e69d5dfa40a62a1bd7b6ee57e6bcd85c67c9b8431b36fff21c437  wick-0.8.0-linux-amd64\n" +
		"9cfa1468c93fc18652e34a000f0c6614b0fa18f6f4887477ad9b0d36ca6a7eaa  wick_0.8.0_armhf.deb\n"
	signed = "untrusted comment: verify with k.pub\n" +
		"RWTNUxxPUP2sZOOvtPrc7fcUDSZ0y4VvrlM+O7X3unRLwAkuO2Jr3CPi51dR7ZKyl47/FE5IDE/aevhU4vDt5ddHhOnxDDuAHQ0=\n" + sums
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestOnlyTheListThatIsVouchedForPasses(t *testing.T) {
	byKey, byChecksum := must(ByKey(key)), must(ByChecksum(checksum))
	if byKey(List(signed)) != nil || byChecksum(List(signed)) != nil || byChecksum(List(sums)) != nil {
		t.Error("the true list is refused")
	}
	if byKey(List(sums)) == nil || must(ByKey(otherKey))(List(signed)) == nil {
		t.Error("a list passes without the key's signature")
	}
	for i := len(signed) - len(sums); i < len(signed); i++ {
		altered := List(signed)
		if altered[i] ^= 1; byKey(altered) == nil || byChecksum(altered) == nil {
			t.Errorf("byte %d can be changed", i)
		}
	}
}

func TestVersionsAreOrderedAsDebianDoes(t *testing.T) {
	ordered := []string{"0.6.0", "0.7.0~dev", "0.7.0~rc1", "0.7.0", "0.7.1", "0.10.0", "1.0.0"}
	for i, offered := range ordered {
		list := List(strings.ReplaceAll(sums, "0.8.0", offered))
		for j, own := range ordered {
			if file, err := list.Newer("armhf.deb", own); (err == nil) != (i > j) || err == nil && file.Name != "wick_"+offered+"_armhf.deb" {
				t.Errorf("with %s, %s gives %q: %v", own, offered, file.Name, err)
			}
		}
	}
}

func TestAFailedOfferLeavesTheLastOne(t *testing.T) {
	offered, folder := filepath.Join(t.TempDir(), Offered), t.TempDir()
	for name, content := range map[string]string{plainList: sums, signedList: signed, "wick-0.8.0-linux-amd64": "new"} {
		must(0, os.WriteFile(filepath.Join(folder, name), []byte(content), 0o600))
	}
	if _, files, err := Offer(offered, folder); err != nil || len(files) != 1 {
		t.Fatal(files, err)
	}
	must(0, os.WriteFile(filepath.Join(folder, "wick-0.8.0-linux-amd64"), []byte("bad"), 0o600))
	if _, _, err := Offer(offered, folder); err == nil {
		t.Error("a file is offered that does not have its checksum")
	}
	source := Source(func(file Hash, offset uint32) ([]byte, error) { return ReadOffered(offered, file, int64(offset), 2) })
	files := must(source.List(must(ByKey(key)))).Files()
	if content, err := source.Content(files[0]); string(content) != "new" {
		t.Errorf("%q: %v", content, err)
	}
	if _, err := source.Content(files[1]); err == nil || !strings.Contains(err.Error(), "does not have") {
		t.Errorf("a missing file gives %v", err)
	}
}

func TestAFileThatIsWithdrawnHalfwayIsNotCalledAltered(t *testing.T) {
	left := []byte("ne")
	source := Source(func(Hash, uint32) (more []byte, _ error) {
		more, left = left, nil
		return more, nil
	})
	if _, err := source.Content(List(sums).Files()[0]); err == nil || !strings.Contains(err.Error(), "stopped offering") {
		t.Errorf("it gives %v", err)
	}
}

func TestAFileThatIsOfferedAnewHalfwayIsNotCalledAltered(t *testing.T) {
	asks := 0
	source := Source(func(_ Hash, from uint32) ([]byte, error) {
		if asks++; asks == 2 || from >= 3 {
			return nil, nil
		}
		return []byte("new")[from:][:1], nil
	})
	if _, err := source.Content(List(sums).Files()[0]); err == nil || !strings.Contains(err.Error(), "for a moment") {
		t.Errorf("it gives %v", err)
	}
}

func TestAnEndlessListIsRefused(t *testing.T) {
	endless := Source(func(Hash, uint32) ([]byte, error) { return make([]byte, 400), nil })
	if _, err := endless.List(func(List) error { return nil }); err == nil {
		t.Error("it passes")
	}
}

func FuzzList(f *testing.F) {
	f.Add(signed)
	f.Add(strings.ReplaceAll(sums, "linux", "x/../../y"))
	vouch := must(ByKey(key))
	f.Fuzz(func(t *testing.T, text string) {
		if vouch(List(text)) == nil && !strings.HasSuffix(text, "\n"+sums) {
			t.Error("other checksums pass")
		}
		for _, file := range List(text).Files() {
			if strings.ContainsAny(file.Name, `/\:`) || compareVersions(file.Version, "0.7.0") != -compareVersions("0.7.0", file.Version) {
				t.Errorf("it names %q", file.Name)
			}
		}
	})
}

func TestAFolderThatWouldBeMisreadIsRefusedWithItsCause(t *testing.T) {
	for _, c := range []struct{ plain, signed, want string }{
		{sums, signed, "<nil>"}, {"", signed, "<nil>"}, {sums + "\n" + checksum + "  README\n", "", "<nil>"}, {"", "", "no release"},
		{strings.ReplaceAll(sums, "0.8.0", "0.9.0"), signed, "another list"},
		{sums, strings.TrimSuffix(signed, sums), "without -e"},
		{sums, "-----BEGIN PGP SIGNATURE-----\n", "no signature"},
		{strings.ReplaceAll(sums, "  ", " *"), "", "line 1"},
		{strings.ReplaceAll(sums, "\n", "\r\n"), "", "line 1"},
		{strings.ReplaceAll(sums, "wick_", "./wick_"), "", "line 2"},
		{"\ufeff" + sums, "", "line 1"},
		{"SHA256 (wick-0.8.0-linux-amd64) = " + checksum + "\n", "", "line 1"},
		{sums + strings.ReplaceAll(sums, "0.8.0", "0.9.0"), "", "two releases"},
	} {
		folder := t.TempDir()
		for name, content := range map[string]string{plainList: c.plain, signedList: c.signed, "wick-0.8.0-linux-amd64": "new"} {
			if content != "" {
				must(0, os.WriteFile(filepath.Join(folder, name), []byte(content), 0o600))
			}
		}
		if _, _, err := Offer(filepath.Join(t.TempDir(), Offered), folder); !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("%q gives %v", c, err)
		}
	}
}
