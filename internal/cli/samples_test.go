package cli

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"

	"filippo.io/age"
	"github.com/rogpeppe/go-internal/testscript"

	"lanternwick.org/wick/internal/member/backup"
	"lanternwick.org/wick/internal/member/home"
)

// samples RELEASE copies what a release wrote to the folder "old".
// A restore looks for the router that made its backup, so the backups are made to name a place in the test's own folder, where none is.
func copySamples(ts *testscript.TestScript, _ bool, args []string) {
	ts.Check(os.CopyFS(ts.MkAbs("old"), os.DirFS("testdata/"+args[0])))
	setOrigins(ts, backup.Origin{Dir: ts.MkAbs("gone")})
}

// made-by DIR has the sample backups name a router as the one that made them.
func madeBy(ts *testscript.TestScript, _ bool, args []string) {
	dir, err := home.Open(ts.MkAbs(args[0]))
	ts.Check(err)
	setOrigins(ts, backup.OriginOf(dir))
}

// setOrigins changes nothing else in a backup, so each keeps its release's format.
// It passes over those that are sealed by a passphrase, or are too old to have an origin.
func setOrigins(ts *testscript.TestScript, origin backup.Origin) {
	keys, err := age.ParseIdentities(strings.NewReader(ts.ReadFile("old/key.txt")))
	ts.Check(err)
	files, err := filepath.Glob(ts.MkAbs("old/*.age"))
	ts.Check(err)
	for _, file := range files {
		plain, err := age.Decrypt(strings.NewReader(ts.ReadFile(file)), keys...)
		if err != nil {
			continue
		}
		var fields map[string]json.RawMessage
		ts.Check(json.NewDecoder(plain).Decode(&fields))
		if fields["origin"] == nil {
			continue
		}
		fields["origin"], err = json.Marshal(origin)
		ts.Check(err)
		var sealed bytes.Buffer
		w, err := age.Encrypt(&sealed, recipientOf(keys[0]))
		ts.Check(err)
		ts.Check(json.NewEncoder(w).Encode(fields))
		ts.Check(w.Close())
		ts.Check(os.WriteFile(file, sealed.Bytes(), 0o600))
	}
}

func recipientOf(key age.Identity) age.Recipient {
	if hybrid, ok := key.(*age.HybridIdentity); ok {
		return hybrid.Recipient()
	}
	return key.(*age.X25519Identity).Recipient()
}
