package browser

import (
	"encoding/json"
	"net/url"
	"os"
	"path/filepath"
	"strings"
)

// maxSecure keeps the list of hosts within what Linux allows one argument.
const maxSecure = 500

var chromiumFlags = []string{
	// Loopback and link-local addresses would otherwise go around the proxy, which refuses them.
	"--proxy-bypass-list=<-loopback>",
	"--webrtc-ip-handling-policy=disable_non_proxied_udp", "--force-webrtc-ip-handling-policy=disable_non_proxied_udp",
	"--disable-quic",
	// These two search the local network, the second for names that a page chooses.
	"--disable-features=MediaRouter,WebRtcHideLocalIpsWithMdns",
	"--lang=en-US", "--accept-lang=en-US,en",
	"--no-first-run", "--no-default-browser-check", "--no-pings",
	"--disable-background-networking", "--disable-component-update", "--disable-sync", "--disable-breakpad",
}

var chromiumPreferences = map[string]any{
	"webrtc.ip_handling_policy": "disable_non_proxied_udp",
	"enable_referrers":          false,
	"intl.accept_languages":     "en-US,en",
	"intl.selected_languages":   "en-US,en",
	// Chromium searches for a typed name whose top-level domain it does not know. This search opens the name.
	"default_search_provider_data.template_url_data": map[string]any{"short_name": "wick", "keyword": "wick", "url": "http://{searchTerms}"},
	"search.suggest_enabled":                         false,
	"history.saving_disabled":                        true, // it would be a log of secret links
	"net.network_prediction_options":                 2,    // never
	"https_upgrades.policy.upgrades_enabled":         false,
	"https_only_mode_enabled":                        false,
	"https_first_balanced_mode_enabled":              false,
	"safebrowsing.enabled":                           false,
	"translate.enabled":                              false,
}

func prepareChromium(profile string, s Session) ([]string, error) {
	args := append([]string{
		"--user-data-dir=" + profile,
		"--proxy-server=http://" + s.Proxy.String(),
		"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE " + s.Proxy.Addr().String(),
	}, chromiumFlags...)
	var origins []string
	if link, err := url.Parse(s.Link); err == nil && link.Port() != "" {
		origins = append(origins, "http://"+link.Host)
	}
	for _, host := range s.Secure[:min(len(s.Secure), maxSecure)] {
		origins = append(origins, "http://"+host, "*."+host)
	}
	if len(origins) > 0 {
		args = append(args, "--unsafely-treat-insecure-origin-as-secure="+strings.Join(origins, ","))
	}
	return args, mergePreferences(filepath.Join(profile, "Default", "Preferences"))
}

// mergePreferences keeps the user's other choices. Like Chromium, it starts afresh if the file is unreadable.
func mergePreferences(path string) error {
	all := map[string]any{}
	if old, err := os.Open(path); err == nil {
		decoder := json.NewDecoder(old)
		decoder.UseNumber()
		if decoder.Decode(&all) != nil || all == nil {
			all = map[string]any{}
		}
		old.Close()
	}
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
