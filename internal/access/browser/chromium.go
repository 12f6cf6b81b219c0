package browser

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"
)

var chromiumKept = []keptFiles{
	{"Default/Bookmarks", nil}, {"Default/Login Data*", nil},
	{"Default/Cookies*", nil}, {"Default/Network/Cookies*", nil},
	{"Default/Preferences", jsonWithoutSites},
	{"Local State", jsonWithoutSites}, // has the key to the cookies
}

var chromiumFlags = []string{
	"--webrtc-ip-handling-policy=disable_non_proxied_udp", "--force-webrtc-ip-handling-policy=disable_non_proxied_udp",
	"--disable-quic",
	// These two search the local network, the second for names that a page chooses.
	"--disable-features=MediaRouter,WebRtcHideLocalIpsWithMdns",
	// On a network that it finds slow, Chromium asks for eight pictures at a time, and tells pages the round trip.
	"--force-effective-connection-type=4G",
	"--disk-cache-size=67108864", // it is in memory
	"--lang=en-US", "--accept-lang=en-US,en",
	"--no-first-run", "--no-default-browser-check", "--no-pings",
	"--disable-background-networking", "--disable-component-update", "--disable-sync", "--disable-breakpad",
}

var chromiumPreferences = map[string]any{
	"webrtc.ip_handling_policy":    "disable_non_proxied_udp",
	"enable_referrers":             false,
	"profile.cookie_controls_mode": 1, // a page cannot test whether its reader is logged in elsewhere
	"intl.accept_languages":        "en-US,en",
	"intl.selected_languages":      "en-US,en",
	// Chromium searches for a typed name whose top-level domain it does not know. This search opens the name.
	"default_search_provider_data.template_url_data": map[string]any{"short_name": "wick", "keyword": "wick", "url": "http://{searchTerms}"},
	"search.suggest_enabled":                         false,
	"history.saving_disabled":                        true, // it would be a log of secret links
	"net.network_prediction_options":                 2,    // never
	"https_upgrades.policy.upgrades_enabled":         false,
	"https_only_mode_enabled":                        false,
	"https_first_balanced_mode_enabled":              false,
	"download.prompt_for_download":                   true, // or a page could leave a file on the disk
	"safebrowsing.enabled":                           false,
	"translate.enabled":                              false,
}

// chromiumProxies sends everything to the gate. Chromium asks a site for six pictures at a time unless that very host
// and port have spoken HTTP/2. So the gate speaks it, and is named after each site in turn. See journal/pictures.md.
// Downloads go by HTTP/1, since Chromium ends its HTTP/2 connections whenever the machine's address changes.
const chromiumProxies = `function FindProxyForURL(url, host) {
	var site = /^http:\/\/([^\/@]*@)?[^\/:]+\.wick(:\d+)?\//.exec(url);
	var ending = /^http:\/\/[^?#]*\/[^\/?#]*\.(\w+)([?#]|$)/.exec(url);
	var download = ending && !/^(html?|md|php|css|m?js|json|png|jpe?g|gif|webp|avif|svg|ico|woff2?)$/i.test(ending[1]);
	if (!site || download) return "PROXY gate.invalid:80";
	return "HTTPS " + (%t ? "gate.wick:80" : host + (site[2] || ":80"));
}`

func prepareChromium(profile string, s Session, g *gate) ([]string, error) {
	// Chromium asks for a password once for each name of a proxy.
	proxies := fmt.Appendf(nil, chromiumProxies, g.needsPassword())
	args := append([]string{
		"--user-data-dir=" + profile,
		"--proxy-pac-url=data:application/x-ns-proxy-autoconfig;base64," + base64.StdEncoding.EncodeToString(proxies),
		// The last rule also stops connections to loopback and link-local addresses, which no proxy script is asked about.
		fmt.Sprintf("--host-resolver-rules=MAP *.wick %s, MAP gate.invalid %s, MAP * ~NOTFOUND", g.multiplexed, g.plain),
		"--ignore-certificate-errors-spki-list=" + g.keyHash,
	}, chromiumFlags...)
	if link, err := url.Parse(s.Link); err == nil && s.Secure {
		args = append(args, fmt.Sprintf("--unsafely-treat-insecure-origin-as-secure=http://%s,http://%[2]s,*.%[2]s", link.Host, link.Hostname()))
	}
	return args, mergePreferences(filepath.Join(profile, "Default", "Preferences"))
}

// readJSON starts afresh if a text is unreadable, as Chromium does.
func readJSON(text []byte) (all map[string]any) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	if decoder.UseNumber(); decoder.Decode(&all) != nil || all == nil {
		return map[string]any{}
	}
	return all
}

// jsonWithoutSites keeps the member's settings, and drops what Chromium notes among them about each site.
func jsonWithoutSites(text []byte) []byte {
	all := readJSON(text)
	dropSites(all)
	text, _ = json.Marshal(all) // it was JSON
	return text
}

func dropSites(object map[string]any) {
	for name, value := range object {
		inner, nested := value.(map[string]any)
		if dropSites(inner); namesSite.MatchString(name) || !nested && namesSite.MatchString(fmt.Sprint(value)) {
			delete(object, name)
		}
	}
}

// mergePreferences keeps the user's other choices.
func mergePreferences(path string) error {
	old, _ := os.ReadFile(path) // there is none at first
	all := readJSON(old)
	for name, value := range chromiumPreferences {
		setNested(all, name, value)
	}
	text, err := json.Marshal(all)
	if err == nil {
		err = os.MkdirAll(filepath.Dir(path), 0o700)
	}
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o600)
}

func setNested(object map[string]any, name string, value any) {
	first, rest, nested := strings.Cut(name, ".")
	if !nested {
		object[name] = value
		return
	}
	inner, ok := object[first].(map[string]any)
	if !ok {
		inner = map[string]any{}
		object[first] = inner
	}
	setNested(inner, rest, value)
}
