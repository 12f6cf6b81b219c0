package folder

import (
	"bytes"
	"net/http"
	"path"
	"regexp"
	"strings"
)

// contentType states only what is known of a file. A browser believes the header before the page's own word,
// so it names an encoding only if the whole text is in it, and the text itself names no other.
func contentType(name string, content *content) string {
	extension := strings.ToLower(path.Ext(withoutQuery(name)))
	kind, known := contentTypes[extension]
	if !known {
		kind, _, _ = strings.Cut(http.DetectContentType(content.head()), ";")
		switch {
		case kind == "application/zip": // so are most documents
			kind = "application/octet-stream"
		case strings.HasPrefix(kind, "text/") && extension != "": // a text that starts with a tag is still no page
			kind = "text/plain"
		}
	}
	if !strings.HasPrefix(kind, "text/") || !content.utf8 {
		return kind
	}
	if kind == "text/html" || kind == "text/xml" || kind == "text/css" {
		if own := declaration.FindSubmatch(content.head()); own != nil && !bytes.EqualFold(own[1], []byte("utf-8")) {
			return kind
		}
	}
	return kind + "; charset=utf-8"
}

var declaration = regexp.MustCompile(`(?i)(?:<meta\s[^>]*charset\s*=|^<\?xml\s[^>]*encoding\s*=|^@charset)\s*["']?([\w-]+)`)

// contentTypes stands in for package mime, whose answers come from the operating system and so identify it.
var contentTypes = map[string]string{
	".7z":          "application/x-7z-compressed",
	".aac":         "audio/aac",
	".apk":         "application/vnd.android.package-archive",
	".asc":         "text/plain",
	".atom":        "application/atom+xml",
	".avi":         "video/x-msvideo",
	".avif":        "image/avif",
	".azw3":        "application/vnd.amazon.mobi8-ebook",
	".bib":         "text/plain",
	".bmp":         "image/bmp",
	".bz2":         "application/x-bzip2",
	".cbr":         "application/vnd.comicbook-rar",
	".cbz":         "application/vnd.comicbook+zip",
	".css":         "text/css",
	".csv":         "text/csv",
	".djvu":        "image/vnd.djvu",
	".doc":         "application/msword",
	".docm":        "application/vnd.ms-word.document.macroEnabled.12",
	".docx":        "application/vnd.openxmlformats-officedocument.wordprocessingml.document",
	".dot":         "application/msword",
	".dotx":        "application/vnd.openxmlformats-officedocument.wordprocessingml.template",
	".eml":         "message/rfc822",
	".eps":         "application/postscript",
	".epub":        "application/epub+zip",
	".fb2":         "application/x-fictionbook+xml",
	".flac":        "audio/flac",
	".gif":         "image/gif",
	".gmi":         "text/plain",
	".gpx":         "application/gpx+xml",
	".gz":          "application/gzip",
	".heic":        "image/heic",
	".heif":        "image/heif",
	".htm":         "text/html",
	".html":        "text/html",
	".ico":         "image/x-icon",
	".ics":         "text/calendar",
	".jpeg":        "image/jpeg",
	".jpg":         "image/jpeg",
	".js":          "text/javascript",
	".json":        "application/json",
	".jxl":         "image/jxl",
	".kml":         "application/vnd.google-earth.kml+xml",
	".log":         "text/plain",
	".m3u":         "audio/x-mpegurl",
	".m3u8":        "application/vnd.apple.mpegurl",
	".m4a":         "audio/mp4",
	".m4b":         "audio/mp4",
	".m4v":         "video/mp4",
	".map":         "application/json",
	".markdown":    "text/plain",
	".mbox":        "application/mbox",
	".md":          "text/plain",
	".mjs":         "text/javascript",
	".mkv":         "video/x-matroska",
	".mobi":        "application/x-mobipocket-ebook",
	".mov":         "video/quicktime",
	".mp3":         "audio/mpeg",
	".mp4":         "video/mp4",
	".mpeg":        "video/mpeg",
	".mpg":         "video/mpeg",
	".numbers":     "application/vnd.apple.numbers",
	".odf":         "application/vnd.oasis.opendocument.formula",
	".odg":         "application/vnd.oasis.opendocument.graphics",
	".odp":         "application/vnd.oasis.opendocument.presentation",
	".ods":         "application/vnd.oasis.opendocument.spreadsheet",
	".odt":         "application/vnd.oasis.opendocument.text",
	".oga":         "audio/ogg",
	".ogg":         "audio/ogg",
	".ogv":         "video/ogg",
	".opus":        "audio/ogg",
	".org":         "text/plain",
	".otf":         "font/otf",
	".ott":         "application/vnd.oasis.opendocument.text-template",
	".pages":       "application/vnd.apple.pages",
	".pdf":         "application/pdf",
	".png":         "image/png",
	".pps":         "application/vnd.ms-powerpoint",
	".ppsx":        "application/vnd.openxmlformats-officedocument.presentationml.slideshow",
	".ppt":         "application/vnd.ms-powerpoint",
	".pptm":        "application/vnd.ms-powerpoint.presentation.macroEnabled.12",
	".pptx":        "application/vnd.openxmlformats-officedocument.presentationml.presentation",
	".ps":          "application/postscript",
	".rar":         "application/vnd.rar",
	".rss":         "application/rss+xml",
	".rst":         "text/plain",
	".rtf":         "application/rtf",
	".shtml":       "text/html",
	".srt":         "text/plain",
	".svg":         "image/svg+xml",
	".tar":         "application/x-tar",
	".tex":         "text/plain",
	".text":        "text/plain",
	".tgz":         "application/gzip",
	".tif":         "image/tiff",
	".tiff":        "image/tiff",
	".torrent":     "application/x-bittorrent",
	".tsv":         "text/tab-separated-values",
	".ttf":         "font/ttf",
	".txt":         "text/plain",
	".vcf":         "text/vcard",
	".vtt":         "text/vtt",
	".wasm":        "application/wasm",
	".wav":         "audio/wav",
	".webm":        "video/webm",
	".webmanifest": "application/manifest+json",
	".webp":        "image/webp",
	".woff":        "font/woff",
	".woff2":       "font/woff2",
	".wpd":         "application/vnd.wordperfect",
	".xhtml":       "application/xhtml+xml",
	".xls":         "application/vnd.ms-excel",
	".xlsm":        "application/vnd.ms-excel.sheet.macroEnabled.12",
	".xlsx":        "application/vnd.openxmlformats-officedocument.spreadsheetml.sheet",
	".xltx":        "application/vnd.openxmlformats-officedocument.spreadsheetml.template",
	".xml":         "text/xml",
	".xsl":         "text/xml",
	".xz":          "application/x-xz",
	".zip":         "application/zip",
	".zst":         "application/zstd",
}
