package home

import (
	"os"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/store"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newDir(t testing.TB) *Dir {
	t.Helper()
	return must(Create(t.TempDir(), config.Default()))
}

func put(t *testing.T, d *Dir, name, text string) {
	t.Helper()
	if err := os.WriteFile(d.Path(name), []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
}

func wantError(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got error %v, want one with %q", err, want)
	}
}

var sampleConfig = config.Config{
	Version: 2, Network: "lanternwick", Listen: ":7465", PublicAddresses: []string{"home.example.org:7465"},
	Proxy: "127.0.0.1:7466", UplinkMbit: 20, LimitMbit: 2.5, MonthlyGB: 500, FirstHopFriends: []string{"ada"}, DepotMiB: 1024,
}

func TestConfigReadsTheSameHoweverSaved(t *testing.T) {
	text := string(must(os.ReadFile("testdata/v1/config.toml")))
	windows := strings.ReplaceAll(text, "\n", "\r\n")
	d := newDir(t)
	for name, saved := range map[string]string{
		"as written":     text,
		"CRLF":           windows,
		"CR":             strings.ReplaceAll(text, "\n", "\r"),
		"BOM":            "\ufeff" + windows,
		"UTF-16":         must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(windows)),
		"Latin-1 note":   "# caf\xe9\n" + text,
		"no-break space": strings.ReplaceAll(text, " = ", "\u00a0=\u00a0"),
		"no final line":  strings.TrimSpace(text),
		"upper case":     strings.NewReplacer("network =", "Network =", `"lanternwick"`, `" Lanternwick"`).Replace(text),
	} {
		put(t, d, store.ConfigFile, saved)
		if got, err := d.Config(); err != nil || !reflect.DeepEqual(got, sampleConfig) {
			t.Errorf("%s: got %+v, %v", name, got, err)
		}
	}
}

func TestMistakesNameTheirLine(t *testing.T) {
	d := newDir(t)
	for mistake, want := range map[string]string{
		`listn = ":1"`:            `no setting "listn"`,
		`proxy = 127.0.0.1:7466`:  `like this: proxy = "127.0.0.1:7466"`,
		`proxy = "127.0.0.1"`:     "not HOST:PORT",
		`listen = ":70000"`:       "1 to 65535",
		`limit_mbit = "5 Mbit"`:   "wrong kind",
		`limit_mbit = 2,5`:        "like this: limit_mbit = 5",
		`monthly_gb = -1`:         "not a number from 0",
		`monthly_gb = nan`:        "not a number from 0",
		`network = “lanternwick”`: "like this",
		`uplink_mbit = 2`:         "write it once",
		`[tunnel]`:                `no setting "tunnel"`,
		`just words`:              "NAME = VALUE",
	} {
		put(t, d, store.ConfigFile, "\ufeff# a comment\r\nuplink_mbit = 1\r\n"+mistake+"\r\n")
		_, err := d.Config()
		wantError(t, err, "config.toml, line 3: ")
		wantError(t, err, want)
	}
}

func TestAnEmptiedConfigNeverPassesForTheDefaults(t *testing.T) {
	d := newDir(t)
	for _, left := range []string{"", "\ufeff\r\n", "# The settings of a wick router. Change one"} {
		put(t, d, store.ConfigFile, left)
		_, err := d.Config()
		wantError(t, err, "is empty")
		_, err = d.Set(must(config.Find("uplink_mbit")), "5")
		wantError(t, err, "is empty")
		if now := string(must(os.ReadFile(d.Path(store.ConfigFile)))); now != left {
			t.Errorf("%q has become %q", left, now)
		}
	}
}

func TestSetKeepsTheMembersOwnText(t *testing.T) {
	d := newDir(t)
	put(t, d, store.ConfigFile, "# mine\nfirst_hop_friends = [\n 'x',\n] # trusted\n# limit_mbit = 9\nproxy = 'broken'\n")
	_, err := d.Set(must(config.Find("limit-mbit")), "5")
	wantError(t, err, "line 6: proxy")
	must(d.Set(must(config.Find("proxy")), "8080"))
	must(d.Set(must(config.Find("first_hop_friends")), "Ada, ben"))
	_, err = d.Set(must(config.Find("proxy")), "x\"\nlisten = \"")
	wantError(t, err, "HOST:PORT")
	if settings := must(d.Set(must(config.Find("limit_mbit")), "0.5")); settings.LimitBytesPerSecond() != 62500 {
		t.Errorf("limit is %d", settings.LimitBytesPerSecond())
	}
	const kept = "# mine\nfirst_hop_friends = [\"ada\", \"ben\"] # trusted\n# limit_mbit = 9\nproxy = \"127.0.0.1:8080\"\n"
	if text := string(must(d.configText())); !strings.HasPrefix(text, kept) {
		t.Errorf("config.toml is now:\n%s", text)
	}
}
