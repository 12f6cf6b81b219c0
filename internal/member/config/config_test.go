package config

import (
	"os"
	"reflect"
	"strings"
	"testing"
)

func TestEverySettingIsDocumented(t *testing.T) {
	page := string(must(os.ReadFile("../../../docs/configuration.md")))
	for _, s := range Settings {
		if _, err := Parse("example", []byte(s.Name+" = "+s.Example)); err != nil || !strings.Contains(page, "`"+s.Name+"`") {
			t.Errorf("%s has no row in docs/configuration.md, or a bad example: %v", s.Name, err)
		}
	}
	if fields := reflect.TypeFor[Config]().NumField(); fields != len(Settings)+1 {
		t.Errorf("Config has %d fields besides the version, and Settings %d", fields-1, len(Settings))
	}
}

func TestOnlyASpelledOutHostOpensTheProxyToOthers(t *testing.T) {
	for typed, want := range map[string]string{"9": "127.0.0.1:9", ":9": "127.0.0.1:9", "0.0.0.0:9": "0.0.0.0:9", "[::]:9": "[::]:9"} {
		var c Config
		if err := must(Find("proxy")).Assign(&c, typed); err != nil || c.Proxy != want {
			t.Errorf("%q became %q, %v", typed, c.Proxy, err)
		}
	}
}

func FuzzConfig(f *testing.F) {
	f.Add(must(os.ReadFile("../home/testdata/v1/config.toml")))
	f.Add([]byte("\xff\xfea\x00=\x00"))
	f.Add([]byte("proxy.x = [{a=1}]\r[[listen]]"))
	f.Fuzz(func(t *testing.T, data []byte) {
		text, _ := PlainText(data)
		config, err := Parse("fuzz", text)
		if err != nil {
			return
		}
		written := Render(config)
		if again, err := Parse("again", written); err != nil || string(Render(again)) != string(written) {
			t.Errorf("%+v came back as %+v, %v", config, again, err)
		}
	})
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
