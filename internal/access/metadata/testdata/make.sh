#!/bin/sh
# Makes saved.tar.gz, whose files are saved by real programs. Those in clean/ name nobody, and those in telling/ do.
# It needs LibreOffice, exiftool, ffmpeg, ImageMagick, pandoc, cjxl, pdfattach, qpdf, zip, 7z, bzip2 and xz.
set -eu
out=$(cd "$(dirname "$0")" && pwd)/saved.tar.gz
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"
mkdir clean telling
name='Ada Byron' # nine bytes, so that its length is a line feed in some formats

for kind in jpg png tif jp2 gif psd avif; do
	convert -size 16x16 xc:gray -strip "clean/plain.$kind"
	for tag in "EXIF:Artist=$name" EXIF:GPSLatitude=51.5 "XMP:Creator=$name" "XMP:Rights=$name" XMP:LocationCreatedCity=Exampleton \
		"XMP:Contributor=$name" XMP:CreatorWorkEmail=ada@example.org "IPTC:Contact=$name" "IPTC:Writer-Editor=$name" "IPTC:By-line=$name" IPTC:City=Exampleton; do
		case $kind:$tag in gif:EXIF* | gif:IPTC* | avif:IPTC*) continue ;; esac
		exiftool -q -q "-$tag" -o "telling/$(echo "${tag%=*}" | tr : -).$kind" "clean/plain.$kind"
	done
	exiftool -q -XMP:Title=Lamps -o "clean/titled.$kind" "clean/plain.$kind"
done
convert clean/plain.jpg clean/plain.webp
for tag in EXIF-Artist EXIF-GPSLatitude XMP-Rights XMP-LocationCreatedCity; do convert telling/$tag.jpg telling/$tag.webp; done
cjxl --quiet clean/plain.png clean/plain.jxl
for tag in EXIF-Artist IPTC-By-line; do cjxl --quiet --lossless_jpeg=1 telling/$tag.jpg telling/$tag.jxl; done

sound() { ffmpeg -v error -f lavfi -i anullsrc=r=8000:cl=mono -t 0.1 "$@"; }
for kind in wav avi mov mp4 m4a mp3 flac ogg opus mkv webm wma caf wv; do
	sound -metadata title=Lamps "clean/titled.$kind"
	sound -metadata "artist=$name" "telling/artist.$kind"
	sound -metadata 'artist=Ада Байрон' "telling/cyrillic.$kind"
done
sound clean/plain.aiff
sound -metadata "author=$name" telling/author.aiff
sound -c:a aac clean/plain.3gp
sound -c:a aac -metadata "author=$name" telling/author.3gp
sound -metadata "Artist=$name" telling/mixed-case.flac
sound -write_id3v1 1 -metadata "artist=$name" both.mp3
sound -id3v2_version 0 bare.mp3
{ cat bare.mp3 && tail -c 128 both.mp3; } >telling/id3v1.mp3
for kind in mov mp4 mkv; do sound -metadata location=+51.5000-000.1000/ "telling/place.$kind"; done
exiftool -q -GPSCoordinates=51.5,1.5 -o telling/listed-place.mp4 clean/titled.mp4
for tag in ItemList:Author ItemList:Copyright UserData:Author UserData:Director UserData:Copyright; do
	exiftool -q "-$tag=$name" -o "telling/$(echo $tag | tr : -).mp4" clean/titled.mp4
done
sound -movflags use_metadata_tags -metadata title=Lamps clean/keyed.mp4
sound -movflags use_metadata_tags -metadata "artist=$name" telling/keyed.mp4

# flat FILE KIND BODY writes a document for LibreOffice to save in other formats.
flat() {
	{
		printf '<?xml version="1.0"?><office:document office:version="1.2" office:mimetype="application/vnd.oasis.opendocument.%s"' "$2"
		for space in office text table; do printf ' xmlns:%s="urn:oasis:names:tc:opendocument:xmlns:%s:1.0"' $space $space; done
		printf ' xmlns:draw="urn:oasis:names:tc:opendocument:xmlns:drawing:1.0" xmlns:svg="urn:oasis:names:tc:opendocument:xmlns:svg-compatible:1.0"'
		printf ' xmlns:officeooo="http://openoffice.org/2009/office" xmlns:dc="http://purl.org/dc/elements/1.1/">'
		printf '<office:body><office:%s>%s</office:%s></office:body></office:document>' "$2" "$3" "$2"
	} >"$1"
}
save() {
	folder=$1 format=$2
	shift 2
	soffice "-env:UserInstallation=file://$work/profile" --headless --convert-to "$format" --outdir "$folder" "$@" >/dev/null
}
by="<dc:creator>$name</dc:creator><dc:date>2026-01-01T00:00:00</dc:date>"
note="<office:annotation>$by<text:p>check</text:p></office:annotation>"
framed() { echo "<text:p><draw:frame svg:width=\"1cm\" svg:height=\"1cm\"><draw:image><office:binary-data>$(base64 "$1")</office:binary-data></draw:image></draw:frame></text:p>"; }
flat plain.fodt text "$(framed clean/plain.jpg)<text:p>Lamps</text:p>"
flat photo.fodt text "$(framed telling/EXIF-GPSLatitude.jpg)"
flat comment.fodt text "<text:p>Lamps$note</text:p>"
flat tracked.fodt text "<text:tracked-changes><text:changed-region text:id=\"c\"><text:insertion><office:change-info>$by</office:change-info></text:insertion></text:changed-region></text:tracked-changes>
<text:p>Lamps <text:change-start text:change-id=\"c\"/>new<text:change-end text:change-id=\"c\"/></text:p>"
cell() { echo "<table:table><table:table-row><table:table-cell>$1<text:p>Lamps</text:p></table:table-cell></table:table-row></table:table>"; }
flat plain.fods spreadsheet "$(cell '')"
flat comment.fods spreadsheet "$(cell "$note")"
flat plain.fodp presentation '<draw:page/>'
flat comment.fodp presentation "<draw:page><officeooo:annotation>$by<text:p>check</text:p></officeooo:annotation></draw:page>"
for format in odt docx rtf fodt; do
	save clean "$format" plain.fodt
	save telling "$format" comment.fodt photo.fodt
done
for format in odt docx rtf; do save telling "$format" tracked.fodt; done
pdf='pdf:writer_pdf_Export:{"ExportNotes":{"type":"boolean","value":"true"}}'
save clean "$pdf" plain.fodt
save telling "$pdf" comment.fodt
for format in ods xlsx; do save clean "$format" plain.fods && save telling "$format" comment.fods; done
for format in odp pptx; do save clean "$format" plain.fodp && save telling "$format" comment.fodp; done
exiftool -q "-Author=$name" -o telling/author.pdf clean/plain.pdf

for kind in epub fb2 docx rtf; do
	echo Lamps | pandoc -s -M title=Lamps -o "clean/book.$kind"
	[ $kind = rtf ] || echo Lamps | pandoc -s -M title=Lamps -M "author=$name" -o "telling/book.$kind"
done
echo '![](telling/EXIF-GPSLatitude.jpg)' | pandoc -s -M title=Lamps -o telling/photo.fb2

pack() { tar --owner=0 --group=0 --numeric-owner -caf "$@"; }
for kind in tar tar.gz tar.bz2; do
	pack "clean/packed.$kind" clean/plain.jpg clean/plain.docx
	pack "telling/packed.$kind" clean/plain.jpg telling/comment.docx
done
pack telling/packed.tar.xz telling/comment.docx
tar --owner=ada:1000 -cf telling/account.tar clean/plain.jpg
zip -q clean/packed.zip clean clean/plain.jpg clean/plain.docx
zip -q telling/packed.zip clean/plain.jpg telling/comment.docx
echo "Author: $name" | zip -q -z telling/comment.zip clean/plain.jpg
xz --format=lzma -9 <telling/comment.rtf >telling/packed.lzma
for file in clean/plain.png telling/EXIF-GPSLatitude.png; do
	echo "<svg><image href=\"data:image/png;base64,$(base64 $file | sed 's/$/\&#10;/' | tr -d '\n')\"/></svg>" >$file.svg
done
for file in clean/plain.docx telling/comment.docx; do
	tar --format=v7 -cf $file.v7.tar clean/plain.gif $file clean/plain.psd
	cat clean/plain.png $file >$file.png
done
exiftool -q "-Comment=Author: $name" -o telling/comment.gif clean/plain.gif
exiftool -q -Comment=Lamps -o clean/comment.gif clean/plain.gif
zip -q -P secret telling/encrypted.zip telling/comment.rtf
for method in BZip2 LZMA Deflate64; do 7z a -mm=$method telling/$method.zip telling/comment.rtf >/dev/null; done
7z a telling/packed.7z telling/comment.rtf >/dev/null

printf -- '---\nauthor: %s\n---\nLamps\n' "$name" >telling/essay.md
echo Lamps >clean/essay.md
for file in clean/essay.md clean/plain.jpg telling/essay.md telling/artist.mp3 telling/packed.tar.gz telling/EXIF-Artist.jpg; do
	pdfattach clean/plain.pdf $file $file.pdf
	qpdf --object-streams=generate $file.pdf $file.packed.pdf
	qpdf --qdf $file.pdf $file.unpacked.pdf
done

pack "$out" --sort=name clean telling
