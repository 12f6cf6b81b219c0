package message

import "net/http"

// A browser sends the AliasField when it opens a page under a secret link, and could show that page under another name instead.
// A holder that keeps links from its program then answers UseAlias, since the page's scripts could send the program the link.
const (
	AliasField = "Wick-Can-Alias"
	UseAlias   = http.StatusMisdirectedRequest
)
