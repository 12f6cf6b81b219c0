#!/bin/sh
# Makes printed.tar.gz, whose PDFs real programs have printed. Those in name/ show Jürgen Müller or 山田太郎, those in link/ show a
# secret link, and those in clean/ neither. It needs pandoc, LibreOffice, Chromium, Ghostscript and a font for Japanese.
set -eu
out=$(cd "$(dirname "$0")" && pwd)/printed.tar.gz
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"
mkdir clean name link
link=aeaaaaaaaaaaaaaaaaaab5e7boxyfbvsevgw7ikkl4kbflaaaaaaaaaaaaaeyoii7a.wick

# print FILE TITLE HTML
print() {
	echo "<!doctype html><html><head><meta charset=utf-8><title>$2</title></head><body>$3</p></body></html>" >page.html
	chromium --headless --no-sandbox --disable-gpu --disable-background-networking "--user-data-dir=$work/chromium" --no-pdf-header-footer "--print-to-pdf=$1-chromium.pdf" page.html 2>/dev/null
	pandoc page.html -o page.odt
	soffice "-env:UserInstallation=file://$work/profile" --headless --convert-to pdf page.odt >/dev/null
	mv page.pdf "$1-libreoffice.pdf"
	gs -q -sDEVICE=pdfwrite -o "$1-ghostscript.pdf" "$1-chromium.pdf"
}
print clean/essay Lamps '<p>Jürgen met a Müller at the office, and 山田 too.'
print name/essay Lamps '<p>An essay by Jürgen <b>Müller</b>.'
print name/japanese Lamps '<p>著者は山田太郎です。'
print name/title 'Jürgen Müller - poems' '<p>Lamps'
print link/plain Lamps "<p style='font-size: 8pt'>Read on at http://$link/"
print link/folded Lamps "<p style='font-size: 30pt; overflow-wrap: anywhere'>Read on at $link"
tar --owner=0 --group=0 --numeric-owner --sort=name -caf "$out" clean name link
