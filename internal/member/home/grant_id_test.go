package home

import (
	"crypto/sha256"
	"encoding/hex"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
)

// A grant's ID is stored, and notices derive from it. It hashes Go's syntax for its parts, so it would
// change with the type of a field, or with package fmt. Here each text is spelled out.
func TestGrantIDsKeepTheirForm(t *testing.T) {
	b := Block{Address: claim.Address{1}, Legs: 1}
	zeros := func(n int) string { return strings.Repeat("00", n) }
	for text, id := range map[string]string{
		`"friend", "` + zeros(32) + `"`:                                           friendID(Key{}),
		`"invitation", "` + zeros(len(Pass{})) + `"`:                              invitationID(Pass{}),
		`"friend's invitation", []uint8{0xab` + strings.Repeat(", 0x0", 31) + `}`: Invitation{Secret: Key{0xab}}.grantID(),
		`"block", "HOST"`:                                      blockID(b.Address),
		`"reader", "HOST", "Zoë \"Z\"\u00a0"`:                  readerID(b.Address, "Zoë \"Z\"\u00a0"),
		`"inbox offer", "HOST"`:                                inboxOfferID(b.Address),
		`"inbox", "HOST", "/in"`:                               serviceID(b.Address, Service{Inbox: Inbox{Folder: "/in"}}),
		`"port", "HOST", 0x50, false, 0x0, "C:\\site\xff", ""`: serviceID(b.Address, Service{Port: 80, Folder: "C:\\site\xff"}),
		`"port", "HOST", 0x35, true, 0x2, "", "localhost:53"`:  serviceID(b.Address, Service{Port: 53, UDP: true, Host: 2, Target: "localhost:53"}),
		`"legs", "HOST", 1`:                                    b.exposureID(FewerLegs),
		`"all-guards", "HOST"`:                                 b.exposureID(WideLeg),
		`"depot", "HOST"`:                                      b.exposureID(Depot),
		`"stay-dark", "HOST"`:                                  b.exposureID(CutOff),
		`"after-handshake", "HOST"`:                            b.exposureID(SlotKeys),
		`"list", "ID"`:                                         grantID(listOpening, "ID"),
		`"idle", "ID"`:                                         grantID(idle, "ID"),
		`"batch", "ID", "b"`:                                   grantID("batch", "ID", Batch{ID: "b"}.ID),
		`"nickname", "n", "h"`:                                 Nickname{Name: "n", Host: "h"}.grantID(),
		`"subscription", "h"`:                                  Subscription{Host: "h"}.grantID(),
		`"forward", "localhost:22", "h", 0x16, false`:          Forward{Listen: "localhost:22", Host: "h", Port: 22}.grantID(),
	} {
		sum := sha256.Sum256([]byte("[]interface {}{" + strings.ReplaceAll(text, "HOST", b.Address.Host()) + "}"))
		if id != hex.EncodeToString(sum[:12]) {
			t.Errorf("the ID of %s has changed", text)
		}
	}
}
