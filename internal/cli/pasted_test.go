package cli

import (
	"encoding/base64"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/internal/member/card"
	"lanternwick.org/wick/internal/member/home"
)

var (
	pastedLink  = claim.BlockKey{1}.MainLink(claim.Network{})
	pastedState = &home.State{
		Nicknames: []home.Nickname{{Name: "café", Host: pastedLink.Host()}},
		Blocks:    []home.Block{{Name: "ada's essays", Address: pastedLink.Block, Links: home.Links{Main: home.Link{Link: pastedLink}}}},
	}
)

func TestLinksAreFoundInTheirWrappings(t *testing.T) {
	for _, host := range []string{pastedLink.Host(), pastedLink.ShortHost(), pastedLink.Block.Host()} {
		head, tail := host[:15], host[15:]
		for typed, port := range map[string]string{
			host + "\u200b":                                                  "",
			head + "\u00ad" + tail:                                           "",
			strings.ToUpper(host) + ".:22":                                   "22",
			host + "/essays/first.html":                                      "",
			"<http://" + host + "/>":                                         "80",
			"“http://" + host + ":8080/a?b#c”,":                              "8080",
			"[" + host + "](https://" + host + "/)":                          "443",
			"<http://" + host + "|" + host + ">":                             "80",
			"ssh://writer@" + host:                                           "22",
			"请看" + host + "。":                                                "",
			"See\n> " + head + "\r\n> " + tail + " !":                        "",
			"> <http://" + head + " > " + tail + "/>":                        "80",
			"http://" + head + "=\n" + tail + "/":                            "80",
			"https://check.example/?url=http%3A%2F%2F" + host + "%2F&data=1": "80",
		} {
			if got, err := findDestination(pastedState, typed); err != nil || got != (destination{host, port}) {
				t.Errorf("%q gives %v, %v", typed, got, err)
			}
		}
	}
	host := pastedLink.Host()
	for typed, want := range map[string]destination{
		"Cafe\u0301":                                        {host, ""},
		"http://CAFÉ.wick/menu":                             {host, "80"},
		"7.xn--caf-dma.wick:22":                             {"7." + host, "22"},
		"Ada’s essays:22":                                   {host, "22"},
		strings.TrimSuffix(host, claim.Suffix):              {host, ""},
		"[" + pastedLink.Block.IP().String() + "]:22":       {pastedLink.Block.Host(), "22"},
		pastedLink.Block.IPOf(claim.HostNumber(7)).String(): {"7." + pastedLink.Block.Host(), ""},
	} {
		if got, err := findDestination(pastedState, typed); err != nil || got != want {
			t.Errorf("%q gives %v, %v", typed, got, err)
		}
	}
	if _, err := findDestination(pastedState, host+" or "+claim.Address{}.Host()); err == nil {
		t.Error("one of two links was chosen")
	}
}

func TestMistypedLinksAreCaughtAndNotRepeated(t *testing.T) {
	host, secret := pastedLink.Host(), regexp.MustCompile(`[a-z2-7]{25}`)
	for i := range len(host) - len(claim.Suffix) {
		for _, typed := range []string{host[:i] + either(host[i] == 'q', "a", "q") + host[i+1:], host[:i] + host[i+1:], host[:i] + "0" + host[i:]} {
			got, err := findDestination(pastedState, typed)
			if err == nil && got.host != host || err != nil && (secret.MatchString(err.Error()) || strings.Contains(err.Error(), host[45:55])) {
				t.Errorf("%s gives %v, %v", typed, got, err)
			}
		}
	}
}

func TestAnAddressThatStandsInForALinkIsCalledThat(t *testing.T) {
	if _, err := findDestination(pastedState, "http://here-"+strings.Repeat("a", 24)+".wick/page"); err == nil || !strings.Contains(err.Error(), "stands in") {
		t.Error(err)
	}
}

func findCard(text string, own tunnel.PublicKey) (card.Card, error) {
	return findLine(text, func(text string) (card.Card, error) { return card.ParseReply(text, &own) })
}

func TestCardsAreFoundInMail(t *testing.T) {
	own, friend := tunnel.PublicKey{1}, tunnel.PublicKey{2}
	cardOf := func(key tunnel.PublicKey) string {
		text, err := card.Card{Network: "lanternwick", Key: key}.Encode()
		if err != nil {
			t.Fatal(err)
		}
		return text
	}
	mine, theirs := cardOf(own), cardOf(friend)
	encoded := "Content-Transfer-Encoding: base64\n\n" + base64.StdEncoding.EncodeToString([]byte("Grüße\n"+theirs)) + "\n"
	for name, text := range map[string]string{
		"reply":     fmt.Sprintf("Mine: %s\n\nYou wrote:\n> %s\n", theirs, mine),
		"mailbox":   "From ada@example.org Mon Jan  4 09:00:00 2027\nSubject: my wick card\n" + encoded,
		"forwarded": "Content-Type: message/rfc822\n\nSubject: card\n" + encoded,
		"source":    theirs[:40] + "=20\n" + theirs[40:50] + "=\n" + theirs[50:],
		"html":      "Content-Type: text/html\n\n<div>" + theirs[:40] + "<wbr>" + theirs[40:] + "</div>",
		"with a photo": "Content-Type: multipart/mixed; boundary=b\n\n--b\nContent-Type: image/png\n\n" +
			strings.Repeat("AAAA\n", card.MaxText) + "--b\n" + encoded + "--b--\n",
	} {
		if got, err := findCard(text, own); err != nil || got.Key != friend {
			t.Errorf("%s: got %v, %v", name, got, err)
		}
	}
	for text, want := range map[string]error{
		"Ada: " + theirs + "\n\nBen: " + cardOf(tunnel.PublicKey{3}): card.ErrSeveral,
		theirs[:30] + "zz" + theirs[32:] + "\n> " + mine:             card.ErrTypo,
	} {
		if _, err := findCard(text, own); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

func FuzzPasted(f *testing.F) {
	f.Add("<http://" + pastedLink.Host() + ":80/>")
	f.Add("Content-Type: multipart/mixed; boundary=b\n\n--b\nContent-Type: text/html\n\nwickcard1\n--b--\n")
	f.Fuzz(func(t *testing.T, text string) {
		_, _ = findCard(text, tunnel.PublicKey{})
		if found, err := findDestination(pastedState, text); err == nil {
			if _, err := claim.ParseLink(found.host); err != nil {
				t.Errorf("%q gives %q: %v", text, found.host, err)
			}
		}
	})
}
