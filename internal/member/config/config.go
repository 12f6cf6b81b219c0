// Package config is a router's settings, and how config.toml spells them. It reads and writes no file.
package config

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"strings"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"lanternwick.org/wick/internal/member/card"
	"lanternwick.org/wick/internal/member/store"
)

// version is that of config.toml.
const version = 2

// Config is the content of config.toml. The table in settings.go explains each field.
type Config struct {
	Version         int      `toml:"version"`
	Network         string   `toml:"network"`
	Listen          string   `toml:"listen"`
	PublicAddresses []string `toml:"public_addresses"`
	Proxy           string   `toml:"proxy"`
	ProxyPassword   string   `toml:"proxy_password"`
	UplinkMbit      float64  `toml:"uplink_mbit"`
	LimitMbit       float64  `toml:"limit_mbit"`
	MonthlyGB       float64  `toml:"monthly_gb"`
	FirstHopFriends []string `toml:"first_hop_friends"`
	DepotMiB        float64  `toml:"depot_mib"`
	Metrics         string   `toml:"metrics"`
}

// Default returns the settings that apply where config.toml is silent.
func Default() Config {
	return Config{
		Version:  version,
		Network:  "lanternwick",
		Listen:   ":7465",
		Proxy:    "127.0.0.1:7466",
		DepotMiB: 1024,
	}
}

// DepotBytes is the most that the router keeps on disk for the sites whose guard it is.
func (c Config) DepotBytes() int { return int(min(c.DepotMiB*(1<<20), math.MaxInt32)) }

// UplinkKbit is the configured upload speed; 0 means unknown.
func (c Config) UplinkKbit() int { return int(math.Ceil(c.UplinkMbit * 1e3)) }

// LimitBytesPerSecond is the cap on what the router sends; 0 means none.
func (c Config) LimitBytesPerSecond() int {
	return int(min(math.Ceil(c.LimitMbit*1e6/8), math.MaxInt32))
}

// MonthlyBytes is the cap on a calendar month's traffic; 0 means none.
func (c Config) MonthlyBytes() uint64 { return uint64(math.Ceil(c.MonthlyGB * 1e9)) }

// hasEntry reports whether a text has more than comments. A failed save must not quietly lift the member's caps and first-hop friends.
func hasEntry(text []byte) bool {
	var parser unstable.Parser
	parser.Reset(text)
	return parser.NextExpression() || parser.Error() != nil
}

// PlainText undoes what editors do to text: byte-order marks, UTF-16, other line ends and no-break spaces.
func PlainText(data []byte) ([]byte, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(unicode.UTF8.NewDecoder()), data)
	return []byte(strings.NewReplacer("\r\n", "\n", "\r", "\n", "\u00a0", " ").Replace(string(text))), err
}

// Parse reads the Text of a file, and names the line of any mistake.
func Parse(path string, text []byte) (Config, error) {
	file := struct {
		Config
		FirstRequests any `toml:"first_requests"` // which earlier releases wrote, and which no longer means anything
	}{Config: Default()}
	err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(&file)
	config := file.Config
	if config.Version > version {
		return Config{}, store.CheckVersion(path, config.Version, version)
	}
	if err != nil {
		return Config{}, explainTOML(path, text, err)
	}
	for _, s := range Settings {
		first, end := findSetting(text, s.Name)
		// The decoder matches a name in any case, but notices a repeat only in the same.
		if again, found := findSetting(text[end:], s.Name); end > 0 && found > 0 {
			return Config{}, fmt.Errorf("%s, line %d: %s is already set above; write it once, like this: %[3]s = %s",
				path, 1+bytes.Count(text[:end+again], []byte("\n")), s.Name, s.Example)
		}
		if err := s.clean(&config); err != nil {
			return Config{}, fmt.Errorf("%s, line %d: %s: %w", path, 1+bytes.Count(text[:first], []byte("\n")), s.Name, err)
		}
	}
	return config, nil
}

func explainTOML(path string, text []byte, err error) error {
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("%s, line %d: %w", path, line, unknownSetting(strings.Join(unknown.Errors[0].Key(), ".")))
	}
	syntax, ok := errors.AsType[*toml.DecodeError](err)
	if !ok {
		return fmt.Errorf("%s: %w", path, err)
	}
	number, _ := syntax.Position()
	lines := strings.Split(string(text), "\n")
	line := strings.TrimSpace(lines[min(number, len(lines))-1])
	cause := strings.TrimPrefix(syntax.Error(), "toml: ")
	if strings.HasPrefix(cause, "cannot decode") {
		cause = "the value is of the wrong kind"
	}
	name, _, _ := strings.Cut(line, "=")
	if s, err := Find(name); err == nil {
		return fmt.Errorf("%s, line %d: %s in %#q; write it once, like this: %s = %s", path, number, cause, line, s.Name, s.Example)
	}
	return fmt.Errorf("%s, line %d: %s in %#q; a line is NAME = VALUE, or a comment after #", path, number, cause, line)
}

func cleanPublic(addresses []string) (err error) {
	if len(addresses) > card.MaxAddresses {
		return fmt.Errorf("give at most %d addresses", card.MaxAddresses)
	}
	for i := range addresses {
		if addresses[i], err = card.CleanAddress(addresses[i]); err != nil {
			return err
		}
	}
	return nil
}

func checkAmount(amount float64) error {
	if !(amount >= 0 && amount <= 1e6) {
		return fmt.Errorf("%v is not a number from 0 to 1000000", amount)
	}
	return nil
}

// CheckProxy refuses a proxy that other machines could use without a password.
// Loading the configuration does not call it: such a router must still start, for its friends.
func (c Config) CheckProxy() error {
	if c.Proxy == "" || IsLoopback(c.Proxy) || c.ProxyPassword != "" {
		return nil
	}
	return fmt.Errorf("a proxy at %s is open to other machines, so it needs a password: "+
		"run \"wick set proxy_password PASSWORD\", or keep the proxy on 127.0.0.1", c.Proxy)
}

// checkPassword allows what SOCKS5 can carry. Guesses are not slowed down, so a short one is no password.
func checkPassword(password string) error {
	const fewest, mostBytes = 10, 255
	if password != "" && utf8.RuneCountInString(password) < fewest || len(password) > mostBytes {
		return errors.New("use 10 to 255 characters")
	}
	return nil
}

// Text returns the PlainText of a file in the present version, and refuses one that has been emptied.
func Text(path string, data []byte) ([]byte, error) {
	text, err := PlainText(data)
	if err == nil && !hasEntry(text) {
		return nil, fmt.Errorf("%s is empty: put back a copy, or write version = %d in it to take the defaults", path, version)
	}
	text, _ = Upgrade(text)
	return text, err
}
