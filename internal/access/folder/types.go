package folder

// contentTypes stands in for package mime, whose answers come from the operating system and so identify it.
var contentTypes = map[string]string{
	".atom":  "application/atom+xml",
	".avif":  "image/avif",
	".css":   "text/css; charset=utf-8",
	".csv":   "text/csv; charset=utf-8",
	".epub":  "application/epub+zip",
	".flac":  "audio/flac",
	".htm":   "text/html; charset=utf-8",
	".html":  "text/html; charset=utf-8",
	".js":    "text/javascript; charset=utf-8",
	".json":  "application/json",
	".m4a":   "audio/mp4",
	".md":    "text/plain; charset=utf-8",
	".mjs":   "text/javascript; charset=utf-8",
	".mp3":   "audio/mpeg",
	".mp4":   "video/mp4",
	".odt":   "application/vnd.oasis.opendocument.text",
	".rss":   "application/rss+xml",
	".svg":   "image/svg+xml",
	".txt":   "text/plain; charset=utf-8",
	".vtt":   "text/vtt; charset=utf-8",
	".xhtml": "application/xhtml+xml",
	".xml":   "text/xml",
}
