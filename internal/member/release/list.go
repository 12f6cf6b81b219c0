// Package release checks the files of a release that come from a friend, and keeps those that a member offers. It runs none of them.
package release

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// The names of a release's list of checksums: as packaging/release writes it, and after a signature as "signify -S -e" does.
const (
	plainList  = "SHA256SUMS"
	signedList = "SHA256SUMS.sig"
)

// A Hash is the SHA-256 of a file. Zeros stand for the list.
type Hash = [sha256.Size]byte

// A List is a release's checksums, with or without a signature before them.
type List []byte

// A File is one that a List names.
type File struct {
	Name, Version string
	System        string // such as "linux-arm64", "windows-amd64.exe" or "arm64.deb"
	Hash          Hash
}

// split takes off signify's two lines: a comment, and the signature.
func (l List) split() (signature string, sums []byte) {
	if lines := bytes.SplitN(l, []byte("\n"), 3); len(lines) == 3 && bytes.HasPrefix(l, []byte("untrusted comment: ")) {
		return string(lines[1]), lines[2]
	}
	return "", l
}

// Name is that of the list's own file.
func (l List) Name() string {
	if signature, _ := l.split(); signature != "" {
		return signedList
	}
	return plainList
}

// Checksum is that of SHA256SUMS, and so vouches for the whole release.
func (l List) Checksum() Hash {
	_, sums := l.split()
	return sha256.Sum256(sums)
}

// fileLine allows no name that could leave a folder or disturb a terminal.
var fileLine = regexp.MustCompile(`(?m)^([0-9a-f]{64})  (wick[-_](\d{1,6}\.\d{1,6}\.\d{1,6}(?:~[a-z0-9]+)?)[-_]([a-z0-9][a-z0-9.-]*))$`)

// Files skips lines of any other form.
func (l List) Files() (files []File) {
	_, sums := l.split()
	for _, line := range fileLine.FindAllStringSubmatch(string(sums), -1) {
		hash, _ := hex.DecodeString(line[1]) // the pattern has checked it
		files = append(files, File{line[2], line[3], line[4], Hash(hash)})
	}
	return files
}

// plainLine is what sha256sum writes by default for a file of the same folder.
var plainLine = regexp.MustCompile(`^(?:[0-9a-f]{64}  [^/\\\r]+|#.*|)$`)

// checkForm fails for a list that a friend's router would misread. It cannot be written anew here, since that would change its checksum.
func (l List) checkForm() error {
	const remedy = `in that folder, run "sha256sum wick-VERSION-* wick_VERSION_* > SHA256SUMS", with this release's version, and sign it again if it was signed`
	_, sums := l.split()
	for i, line := range strings.Split(string(sums), "\n") {
		if !plainLine.MatchString(line) {
			return fmt.Errorf("line %d of the list has a form that routers do not read, such as that of --binary or --tag, a path, or a line ending of Windows: %s", i+1, remedy)
		}
	}
	versions := map[string]string{}
	for _, file := range l.Files() {
		if other, met := versions[file.System]; met && other != file.Version {
			return fmt.Errorf("the list names two releases, %s and %s: %s", other, file.Version, remedy)
		}
		versions[file.System] = file.Version
	}
	return nil
}

// Newer returns the file for a system, unless that is no later than a version.
func (l List) Newer(system, version string) (File, error) {
	files := l.Files()
	i := slices.IndexFunc(files, func(f File) bool { return f.System == system })
	if i < 0 {
		return File{}, fmt.Errorf("that release has no file for %s", system)
	} else if compareVersions(files[i].Version, version) <= 0 {
		return File{}, fmt.Errorf("that release is %s, which is no newer than your %s", files[i].Version, version)
	}
	return files[i], nil
}

// compareVersions orders as Debian does, where 0.7.0~dev comes before 0.7.0.
func compareVersions(a, b string) int {
	parse := func(version string) (numbers []int, draft string) {
		version, draft, _ = strings.Cut(version, "~")
		for part := range strings.SplitSeq(version, ".") {
			number, _ := strconv.Atoi(part)
			numbers = append(numbers, number)
		}
		return numbers, cmp.Or(draft, "~") // which follows all letters and digits
	}
	aNumbers, aDraft := parse(a)
	bNumbers, bDraft := parse(b)
	return cmp.Or(slices.Compare(aNumbers, bNumbers), cmp.Compare(aDraft, bDraft))
}

// A Voucher refuses a List that is not the one that a member trusts.
type Voucher func(List) error

// ByChecksum trusts the list whose Checksum is given in hexadecimal.
func ByChecksum(text string) (Voucher, error) {
	want, err := hex.DecodeString(text)
	if err != nil || len(want) != sha256.Size {
		return nil, errors.New("a checksum has 64 digits and letters from a to f")
	}
	return func(l List) error {
		if l.Checksum() != Hash(want) {
			return errors.New("that release does not have the checksum that you gave, so it is another one or has been altered")
		}
		return nil
	}, nil
}

// ByKey trusts any list that is signed with a public key of signify's.
func ByKey(text string) (Voucher, error) {
	key := fromSignify(text, ed25519.PublicKeySize)
	if key == nil {
		return nil, errors.New("a key has 56 characters and begins with RW: it is the second line of its .pub file")
	}
	return func(l List) error {
		signature, sums := l.split()
		if !ed25519.Verify(key, sums, fromSignify(signature, ed25519.SignatureSize)) {
			return errors.New("that release is not signed with the key that you gave, or has been altered")
		}
		return nil
	}, nil
}

// fromSignify returns the key or signature that follows "Ed" and the key's number, or nil.
func fromSignify(text string, size int) []byte {
	const head = 2 + 8
	raw, err := base64.StdEncoding.DecodeString(text)
	if err != nil || len(raw) != head+size || string(raw[:2]) != "Ed" {
		return nil
	}
	return raw[head:]
}
