package cli

import (
	"encoding/base64"
	"errors"
	"io"
	"mime"
	"mime/multipart"
	"mime/quotedprintable"
	"net/mail"
	"net/textproto"
	"strings"

	"golang.org/x/net/html"

	"lanternwick.org/wick/internal/member/card"
)

// maxMail is more than mail servers carry.
const maxMail = 64 << 20

// readLine finds a card or an invitation in a text, or in standard input if that is "" or "-".
func readLine[T any](a *app, text, what string, parse func(string) (T, error)) (line T, err error) {
	if text == "" || text == "-" {
		text, err = a.readPasted("Paste "+what+", and press Enter (twice to give up):", maxMail, func(text string) bool {
			_, err := findLine(text, parse)
			return err == nil || errors.Is(err, card.ErrTypo)
		})
	}
	if err != nil {
		return line, err
	}
	return findLine(text, parse)
}

// findLine returns what the first reading holds, or else the first reason that says more than that there is nothing.
func findLine[T any](text string, parse func(string) (T, error)) (none T, _ error) {
	if len(text) > maxMail {
		return parse(text) // which refuses it
	}
	_, missing := parse("")
	failure := missing
	for _, reading := range readings(text) {
		found, err := parse(reading)
		if err == nil || errors.Is(err, card.ErrSeveral) || errors.Is(err, card.ErrSeveralInvitations) {
			return found, err
		}
		if errors.Is(failure, missing) {
			failure = err
		}
	}
	return none, failure
}

// readings returns the ways to read a pasted text: as a whole mail, as it is, and as a piece of a mail's source.
func readings(text string) (all []string) {
	source := strings.TrimSpace(text)
	if strings.HasPrefix(source, "From ") { // a mailbox's separator
		_, source, _ = strings.Cut(source, "\n")
	}
	// A line of chat, "Ada: ...", also passes for a header.
	message, err := mail.ReadMessage(strings.NewReader(source))
	if err == nil && message.Header.Get("Content-Type")+message.Header.Get("Content-Transfer-Encoding") != "" {
		all = append(all, mailText(textproto.MIMEHeader(message.Header), message.Body, 0))
	}
	unquoted, _ := io.ReadAll(quotedprintable.NewReader(strings.NewReader(text))) // what precedes a fault may be enough
	return append(all, text, string(unquoted))
}

// mailText returns the text in a mail or one of its parts, and passes over what it cannot read.
func mailText(header textproto.MIMEHeader, body io.Reader, depth int) string {
	const deepest = 10
	switch strings.ToLower(header.Get("Content-Transfer-Encoding")) {
	case "base64":
		body = base64.NewDecoder(base64.StdEncoding, body)
	case "quoted-printable":
		body = quotedprintable.NewReader(body)
	}
	var text strings.Builder
	switch kind, parameters, _ := mime.ParseMediaType(header.Get("Content-Type")); {
	case depth > deepest:
	case strings.HasPrefix(kind, "multipart/"):
		parts := multipart.NewReader(body, parameters["boundary"])
		for part, err := parts.NextRawPart(); err == nil; part, err = parts.NextRawPart() {
			text.WriteString(mailText(part.Header, part, depth+1) + "\n")
		}
	case kind == "message/rfc822":
		if forwarded, err := mail.ReadMessage(body); err == nil {
			return mailText(textproto.MIMEHeader(forwarded.Header), forwarded.Body, depth+1)
		}
	case kind == "text/html":
		for tokens := html.NewTokenizer(body); tokens.Next() != html.ErrorToken; {
			if token := tokens.Token(); token.Type == html.TextToken {
				text.WriteString(token.Data)
			}
		}
	case kind == "" || strings.HasPrefix(kind, "text/"):
		_, _ = io.Copy(&text, body)
	}
	return text.String()
}
