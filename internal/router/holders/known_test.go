package holders

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestAFollowerThatReturnsAloneServesNoOldFile(t *testing.T) {
	var breach error
	synctest.Test(t, func(t *testing.T) {
		first, second, third := threeWithOneAway(t)
		first.put("later")
		second.serves("later")
		first.stop()
		second.stop()
		third.start()
		if time.Sleep(time.Minute); third.Ready() && third.read("a.txt") != "later" {
			breach = fmt.Errorf("it serves %q", third.read("a.txt"))
		}
	})
	knownbug.Expect(t, "follower-alone-serves-old-files", breach)
}

func TestAFollowerWithLostFilesKeepsThemBesideOneThatFollowedTheOldDisk(t *testing.T) {
	var breach error
	synctest.Test(t, func(t *testing.T) {
		first, second, third := threeWithOneAway(t)
		old := first.stored
		first.write("b.txt", "later")
		second.serves("one")
		first.stop()
		second.stop()
		first.stored = old
		must(0, os.Remove(filepath.Join(first.folder, "b.txt")))
		first.start()
		third.start()
		for _, text := range []string{"anew", "and again", "and once more"} {
			first.put(text)
			third.serves(text)
		}
		second.start()
		if time.Sleep(time.Minute); second.read("b.txt") != "later" {
			breach = errors.New("the only copy of a file has gone to the bin")
		}
	})
	knownbug.Expect(t, "followers-part-over-an-old-disk", breach)
}

func TestAFollowerShowsNoListingThatLacksALostFile(t *testing.T) {
	var breach error
	synctest.Test(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		first.stop()
		must(0, os.Remove(filepath.Join(second.folder, "a.txt")))
		if reply := second.get("/"); reply.Code == http.StatusOK && !strings.Contains(reply.Body.String(), "a.txt") {
			breach = errors.New("the listing lacks a.txt")
		}
	})
	knownbug.Expect(t, "listing-omits-a-lost-file", breach)
}
