package fetch

import (
	"strings"
	"testing"

	"lanternwick.org/wick/internal/web/message"
)

func headWith(fields ...string) *message.Head {
	head := &message.Head{Start: message.Start{Status: 200, Minor: 1}, Length: 9}
	for _, field := range fields {
		name, value, _ := strings.Cut(field, ": ")
		head.Add(name, value)
	}
	return head
}

var ofHashedFile = []string{resumable + ": yes", digest + ": sha-256=:x:", `Etag: "x"`, "Last-Modified: Tue, 01 Jan 2002 00:00:00 GMT"}

func TestAFileThatHasBeenHashedMeanwhileCanFinishItsDownload(t *testing.T) {
	unhashed, hashed := headWith(), headWith(ofHashedFile...)
	for own, other := range map[*message.Head]*message.Head{unhashed: hashed, hashed: unhashed} {
		if err := new(newAnswer(own, true)).judgeHead(other); err != nil {
			t.Error(err)
		}
	}
}

func TestACompressedDownloadIsAskedForAgainOnlyInItsCoding(t *testing.T) {
	request := &message.Head{Start: message.Start{Method: "GET", Target: "/", Minor: 1}}
	request.Add("Accept-Encoding", "gzip, br")
	for own, insists := range map[*message.Head]bool{
		headWith(append([]string{"Content-Encoding: gzip"}, ofHashedFile...)...): true,
		headWith("Content-Encoding: gzip"):                                       false, // a program gets the request as it was
	} {
		if again := string(new(newAnswer(own, true)).again(request)); strings.Contains(again, "identity;q=0") != insists {
			t.Errorf("it asks %q", again)
		}
	}
}
