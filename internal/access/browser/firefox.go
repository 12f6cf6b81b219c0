package browser

import (
	_ "embed"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

//go:embed firefox.js
var firefoxPreferences string

func prepareFirefox(profile string, s Session) ([]string, error) {
	text := firefoxPreferences + firefoxProxy(s) + fmt.Sprintf("user_pref(\"dom.securecontext.allowlist\", %q);\n", strings.Join(s.Secure, ","))
	return []string{"--profile", profile}, os.WriteFile(filepath.Join(profile, "user.js"), []byte(text), 0o600)
}

func firefoxProxy(s Session) (text string) {
	for _, scheme := range []string{"http", "ssl"} {
		text += fmt.Sprintf("user_pref(\"network.proxy.%[1]s\", %[2]q);\nuser_pref(\"network.proxy.%[1]s_port\", %[3]d);\n", scheme, s.Proxy.Addr(), s.Proxy.Port())
	}
	return text
}
