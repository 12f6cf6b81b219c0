package message

import (
	"net/url"
	"strings"
	"testing"
)

// In these, # is the name that changes, and ! the same name where it must stay.
var renamings = []string{
	"Location: http://#", "Location: //7.#:81/a?b=http://!/", "Content-Location: HTTP://#?a", "Hx-Redirect: http://#/a",
	"Location: http://other.wick/?http://!", "Location: http://!@other.wick/", "Location: http://!:80@other.wick/",
	"Location: http://!.other.wick/", "Location: http://x!/", "Location: /!/", "Location: mailto://!",
	"Access-Control-Allow-Origin: http://#", "Location: http://#./a", "Set-Cookie: a=b; Domain=#.", "Location: http://!../",
	"Set-Cookie: a=!; Path=/!; Domain=#", "Set-Cookie: domain=!;DOMAIN = .#; HttpOnly", "Set-Cookie: a=http://!/; Domain=!.other.wick",
	"Refresh: 3; URL='http://#'", "Refresh: 0;http://#/a", "Refresh: 0; url=http://other.wick/?0;url=http://!/",
	`Link: <http://#/a.css>; rel=preload; title="!", <//#>; rel=next`, "Link: <http://other.wick/?<http://!/>; rel=preload",
	"Content-Security-Policy: default-src # *.#:* ws://#/a; img-src http://#;report-uri http://other.wick/! http://!@other.wick/ /?!",
	`Permissions-Policy: camera=(self "http://7.#")`,
	"Server: !", `Www-Authenticate: Digest realm="!"`,
}

func TestOnlyHostsAreRenamed(t *testing.T) {
	for _, field := range renamings {
		name, value, _ := strings.Cut(strings.ReplaceAll(field, "!", "bare.wick"), ": ")
		got, _ := Rename("bare.wick", "secret.wick")(name, strings.ReplaceAll(value, "#", "bare.wick"))
		if want := strings.ReplaceAll(value, "#", "secret.wick"); got != want {
			t.Errorf("%s: got %s, want %s", name, got, want)
		}
	}
}

func FuzzARenamedRedirectLeadsToTheSite(f *testing.F) {
	f.Add("http://a.bare.wick:81/?bare.wick")
	f.Fuzz(func(t *testing.T, value string) {
		got, _ := Rename("bare.wick", "secret.wick")("Location", value)
		if to, err := url.Parse(got); got != value && err == nil && !strings.HasSuffix(to.Hostname(), "secret.wick") {
			t.Errorf("%q became %q", value, got)
		}
	})
}

func TestAServersOwnPortBecomesTheOneThatItWasAskedFor(t *testing.T) {
	for _, c := range []struct{ asked, inner, field, want string }{
		{"a.wick", "8080", "Location: http://A.wick:8080/b/?c=http://a.wick:8080", "http://A.wick/b/?c=http://a.wick:8080"},
		{"a.wick:81", "8080", "Refresh: 0; url=//a.wick:8080", "0; url=//a.wick:81"},
		{"[fd00::1]", "8080", "Link: <http://[fd00::1]:8080/b>; rel=next", "<http://[fd00::1]/b>; rel=next"},
		{"a.wick:81", "80", "Content-Security-Policy: img-src http://a.wick https://a.wick a.wick:80", "img-src http://a.wick:81 https://a.wick a.wick:81"},
		{"a.wick:81", "80", "Set-Cookie: a=b; Domain=a.wick", "a=b; Domain=a.wick"},
		{"a.wick", "8080", "Link: <//a.wick:80801>, <//7.a.wick:8080>, <//b.wick:8080>, <//a.wick:8080@b.wick>", "<//a.wick:80801>, <//7.a.wick:8080>, <//b.wick:8080>, <//a.wick:8080@b.wick>"},
	} {
		name, value, _ := strings.Cut(c.field, ": ")
		if got, _ := MovePort(c.asked, c.inner)(name, value); got != c.want {
			t.Errorf("%+v: got %s", c, got)
		}
	}
}
