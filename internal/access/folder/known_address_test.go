//go:build unix

package folder

import (
	"errors"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestASitemapGivesNoReaderTheSitesFormerAddress(t *testing.T) {
	const former = "https://lamplighter.example/"
	h := folderOf(t, map[string]string{"index.html": "<p>Lamps", "sitemap.xml": "<urlset><url><loc>" + former + "</loc></url></urlset>"})
	var breach error
	if strings.Contains(get(h, "/sitemap.xml").Body.String(), former) {
		breach = errors.New("the sitemap is served with that address")
	}
	knownbug.Expect(t, "former-address-is-only-warned-of", breach)
}
