package browsertest

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"regexp"
	"testing"

	"golang.org/x/net/websocket"
)

const origin = "http://test.invalid"

var listening = regexp.MustCompile(`(DevTools|WebDriver BiDi) listening on (ws://\S+)`)

// Remote returns the flags with which "chromium" or "firefox" runs without a screen, and waits for Attach.
func Remote(kind string) []string {
	flags := []string{"--headless", "--remote-debugging-port=0", "--remote-allow-origins=" + origin}
	if kind == "chromium" && os.Geteuid() == 0 {
		flags = append(flags, "--no-sandbox") // it refuses to start as root otherwise
	}
	return flags
}

// A Tab is driven by Chromium's DevTools protocol, or by WebDriver BiDi in Firefox.
type Tab struct {
	t       testing.TB
	socket  *websocket.Conn
	firefox bool
	name    string // of the session in Chromium, and of the context in Firefox
	calls   int
}

type object = map[string]any

// Attach takes over the first tab of a browser that has been started with Remote, given its standard error.
// Nothing has a time limit of its own: the end of ctx fails the test.
func Attach(ctx context.Context, t testing.TB, log io.Reader) *Tab {
	t.Helper()
	var match []string
	var said string
	for lines := bufio.NewScanner(log); match == nil; match = listening.FindStringSubmatch(lines.Text()) {
		if !lines.Scan() {
			t.Fatalf("the browser has ended:\n%s", said)
		}
		said += lines.Text() + "\n"
	}
	go func() { _, _ = io.Copy(io.Discard, log) }()
	tab, address := &Tab{t: t, firefox: match[1] != "DevTools"}, match[2]
	if tab.firefox {
		address += "/session"
	}
	var err error
	tab.socket, err = websocket.Dial(address, "", origin)
	tab.must(err)
	context.AfterFunc(ctx, func() { _ = tab.socket.Close() })
	if tab.firefox {
		tab.must(tab.call("session.new", object{"capabilities": object{}}, nil))
	}
	for tab.name = tab.findFirst(); tab.name == ""; tab.name = tab.findFirst() {
		pause()
	}
	return tab
}

func (tab *Tab) findFirst() string {
	var found struct {
		Contexts    []struct{ Context string }
		TargetInfos []struct{ TargetID, Type string }
		SessionID   string
	}
	if tab.firefox {
		tab.must(tab.call("browsingContext.getTree", object{}, &found))
	} else {
		tab.must(tab.call("Target.getTargets", object{}, &found))
	}
	if len(found.Contexts) > 0 {
		return found.Contexts[0].Context
	}
	for _, target := range found.TargetInfos {
		if target.Type == "page" && found.SessionID == "" {
			tab.must(tab.call("Target.attachToTarget", object{"targetId": target.TargetID, "flatten": true}, &found))
		}
	}
	return found.SessionID
}

func (tab *Tab) must(err error) {
	tab.t.Helper()
	if err != nil {
		tab.t.Fatal(err)
	}
}

// A refusal is the browser's answer, as opposed to a broken connection.
type refusal string

func (r refusal) Error() string { return string(r) }

func (tab *Tab) call(method string, params object, result any) error {
	tab.calls++
	request := object{"id": tab.calls, "method": method, "params": params}
	if !tab.firefox && tab.name != "" {
		request["sessionId"] = tab.name
	}
	err := websocket.JSON.Send(tab.socket, request)
	for err == nil {
		var reply struct {
			ID            int
			Result, Error json.RawMessage
			Message       string
		}
		switch err = websocket.JSON.Receive(tab.socket, &reply); {
		case reply.ID != tab.calls:
		case reply.Error != nil:
			return refusal(fmt.Sprintf("%s: %s %s", method, reply.Error, reply.Message))
		default:
			return json.Unmarshal(reply.Result, &result)
		}
	}
	return err
}

// evaluate returns "" if the script throws.
func (tab *Tab) evaluate(script string) (string, error) {
	var reply struct{ Result struct{ Value any } }
	method, params := "Runtime.evaluate", object{"expression": "(async () => String(await (" + script + ")))()", "awaitPromise": true}
	if tab.firefox {
		method, params["target"] = "script.evaluate", object{"context": tab.name}
	}
	err := tab.call(method, params, &reply)
	text, _ := reply.Result.Value.(string)
	return text, err
}

// press takes a letter, a tab or a line feed. A key that leads to another page may be refused halfway, so the caller looks at its effect.
func (tab *Tab) press(key rune) {
	special := map[rune]struct {
		name, text, webDriver string
		code                  int
	}{'\t': {"Tab", "", "\ue004", 9}, '\n': {"Enter", "\r", "\ue007", 13}}
	k, known := special[key]
	if !known {
		k.name, k.text, k.webDriver = string(key), string(key), string(key)
	}
	if tab.firefox {
		strokes := []object{{"type": "keyDown", "value": k.webDriver}, {"type": "keyUp", "value": k.webDriver}}
		_ = tab.call("input.performActions", object{"context": tab.name, "actions": []object{{"type": "key", "id": "keys", "actions": strokes}}}, nil)
		return
	}
	_ = tab.call("Input.dispatchKeyEvent", object{"type": "keyDown", "key": k.name, "text": k.text, "windowsVirtualKeyCode": k.code}, nil)
	_ = tab.call("Input.dispatchKeyEvent", object{"type": "keyUp", "key": k.name, "windowsVirtualKeyCode": k.code}, nil)
}

// Picture returns what the tab shows, as PNG.
func (tab *Tab) Picture() []byte {
	var picture struct{ Data []byte }
	if tab.firefox {
		tab.must(tab.call("browsingContext.captureScreenshot", object{"context": tab.name}, &picture))
	} else {
		tab.must(tab.call("Page.captureScreenshot", object{}, &picture))
	}
	return picture.Data
}
