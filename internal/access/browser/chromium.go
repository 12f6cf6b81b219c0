package browser

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"lanternwick.org/wick/internal/web/message"
)

var chromiumKept = []keptFiles{
	{"Default/Bookmarks", nil}, {aliasesFile, nil}, {"Default/Login Data*", nil},
	{"Default/Cookies*", nil}, {"Default/Network/Cookies*", nil},
	{"Default/Preferences", jsonWithoutSites},
	{"Local State", jsonWithoutSites}, // has the key to the cookies
}

var chromiumFlags = []string{
	"--webrtc-ip-handling-policy=disable_non_proxied_udp", "--force-webrtc-ip-handling-policy=disable_non_proxied_udp",
	"--disable-quic",
	// These two search the local network, the second for names that a page chooses.
	"--disable-features=MediaRouter,WebRtcHideLocalIpsWithMdns",
	// With these, no form that another site sends or redirects has a cookie. See forms.
	"--enable-features=SameSiteDefaultChecksMethodRigorously,CookieSameSiteConsidersRedirectChain",
	// On a network that it finds slow, Chromium asks for eight pictures at a time, and tells pages the round trip.
	"--force-effective-connection-type=4G",
	"--disk-cache-size=67108864", // it is in memory
	"--lang=en-US", "--accept-lang=en-US,en",
	"--hide-crash-restore-bubble", // Ctrl-C passes for a crash, and no page is kept that could be restored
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
	"custom_handlers.enabled":                        true,
	// A page may start the mail program, which is outside the mesh, without a question. This handler leads nowhere instead.
	"custom_handlers.registered_protocol_handlers": []map[string]any{{"protocol": "mailto", "url": "https://mail.invalid/%s", "default": true, "is_allowed_in_incognito": true}},
	// Or Chromium blocks each download that is no text, sound or film, since its site has no TLS. The mesh encrypts every site.
	"profile.content_settings.exceptions.mixed_script": map[string]any{"http://*,*": map[string]any{"setting": 1}},
	"translate.enabled": false,
}

// chromiumLocalState leaves Chromium one profile. A guest's, or any other, would have none of the preferences.
var chromiumLocalState = map[string]any{"profile.browser_guest_enabled": false, "profile.add_person_enabled": false}

// chromiumProxies sends everything to the gate, past two limits of six requests at a time. See journal/pictures.md.
//
// One limit is lifted for a host and port that have spoken HTTP/2. So a request goes first to the greeter, as a proxy with
// the site's own name. Chromium notes that apart for each site that embeds it, so this is repeated every few seconds.
// The other limit is for each proxy, so the gate has many names.
const chromiumProxies = `var greeted, until = 0, turn = 0;
function FindProxyForURL(url, host) {
	if (Date.now() > until) greeted = {}, until = Date.now() + 5000;
	var match = /^http:\/\/([^\/@]*@)?[^\/:]+\.wick(:\d+)?\//.exec(url);
	var site = match && host + (match[2] || ":80");
	if (!site || greeted[site]) return "PROXY " + turn++ % 64 + ".gate.invalid:80";
	greeted[site] = true;
	return "HTTPS " + site;
}`

// chromiumOneProxy is for a proxy with a password, which Chromium would ask for under each name.
const chromiumOneProxy = `function FindProxyForURL() { return "PROXY 0.gate.invalid:80" }`

func prepareChromium(ctx context.Context, profile string, s Session, g *gate) ([]string, error) {
	greeter, err := startGreeter(ctx)
	if err != nil {
		return nil, err
	}
	marker, proxies := filepath.Join(profile, "marker"), chromiumProxies
	if g.needsPassword() {
		proxies = chromiumOneProxy
	}
	args := append([]string{
		"--user-data-dir=" + profile,
		"--proxy-pac-url=data:application/x-ns-proxy-autoconfig;base64," + base64.StdEncoding.EncodeToString([]byte(proxies)),
		// The last rule also stops connections to loopback and link-local addresses, which no proxy script is asked about.
		fmt.Sprintf("--host-resolver-rules=MAP *.wick %s, MAP *.gate.invalid %s, MAP * ~NOTFOUND", greeter.address, g.address),
		"--ignore-certificate-errors-spki-list=" + greeter.keyHash,
	}, chromiumFlags...)
	if link, err := message.ParseAddress(s.Link); err == nil && s.Secure {
		args = append(args, secureFlag(link))
	}
	if !s.showsOnePage() {
		args = append(args, "--load-extension="+marker)
	}
	start, err := s.startArgs(profile, g)
	return append(args, start...), errors.Join(err, writeMarker(marker), mergePreferences(profile, s), merge(filepath.Join(profile, "Local State"), chromiumLocalState))
}

func secureFlag(link *url.URL) string {
	return fmt.Sprintf("--unsafely-treat-insecure-origin-as-secure=http://%s,http://%[2]s,*.%[2]s", link.Host, link.Hostname())
}

// writeMarker writes an extension that has Chromium set the ownField, and runs savingScript. Google's own builds do not load it.
func writeMarker(folder string) error {
	const manifest = `{"manifest_version": 3, "name": "wick", "version": "1", "description": "Lets a site's later pages load sooner, and saves them whole.",
		"permissions": ["declarativeNetRequest", "downloads"], "background": {"service_worker": "saving.js"}, "host_permissions": ["http://*/*"],
		"declarative_net_request": {"rule_resources": [{"id": "own", "enabled": true, "path": "rules.json"}]}}`
	rule := func(id int, party, operation string) string {
		return fmt.Sprintf(`{"id": %d, "condition": {"urlFilter": "|http:", "domainType": %q, "excludedResourceTypes": ["websocket"]},
			"action": {"type": "modifyHeaders", "requestHeaders": [{"header": %q, %s}]}}`, id, party, ownField, operation)
	}
	// A request keeps its fields when it is redirected to another site.
	rules := "[" + rule(1, "firstParty", `"operation": "set", "value": "1"`) + "," + rule(2, "thirdParty", `"operation": "remove"`) + "]"
	return errors.Join(os.MkdirAll(folder, 0o700), os.WriteFile(filepath.Join(folder, "saving.js"), []byte(savingScript), 0o600),
		os.WriteFile(filepath.Join(folder, "manifest.json"), []byte(manifest), 0o600), os.WriteFile(filepath.Join(folder, "rules.json"), []byte(rules), 0o600))
}

// readJSON starts afresh if a text is unreadable, as Chromium does.
func readJSON(text []byte) (all map[string]any) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	if decoder.Decode(&all) != nil || all == nil {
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
		dropSites(inner)
		if namesSite.MatchString(name) || !nested && namesSite.MatchString(fmt.Sprint(value)) {
			delete(object, name)
		}
	}
}

func mergePreferences(profile string, s Session) error {
	// A download starts in this folder while the question is open. The question offers another, savefile.default_directory.
	unasked, preferences := filepath.Join(profile, "unasked"), maps.Clone(chromiumPreferences)
	preferences["download.default_directory"] = unasked
	maps.Copy(preferences, s.chromiumHome())
	return errors.Join(os.MkdirAll(unasked, 0o700), merge(filepath.Join(profile, "Default", "Preferences"), preferences))
}

// merge keeps the user's other choices.
func merge(path string, settings map[string]any) error {
	old, _ := os.ReadFile(path) // there is none at first
	all := readJSON(old)
	for name, value := range settings {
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
