package e2e

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
)

// browser drives the newest tab of headless Chromium by the DevTools protocol, whose
// pipe transport is JSON messages that each end with a zero byte.
type browser struct {
	t                 *testing.T
	commands, replies *os.File
	reader            *bufio.Reader
	lastID            int
	sessionID         string
	// errors holds the exceptions, logged errors and policy violations seen so far.
	errors []string
}

// openBrowser skips the test if chromium is not on PATH.
func openBrowser(t *testing.T, url string) *browser {
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not on PATH")
	}
	// Chromium's child processes may still write after it exits, which t.TempDir would report.
	profileDirectory, err := os.MkdirTemp("", "colonnade-chromium-")
	require.NoError(t, err)
	command := exec.Command(path, "--headless", "--remote-debugging-pipe", "--user-data-dir="+profileDirectory,
		"--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update", "--disable-sync",
		"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")
	if os.Geteuid() == 0 {
		command.Args = append(command.Args, "--no-sandbox")
	}
	childInput, commands, err := os.Pipe()
	require.NoError(t, err)
	replies, childOutput, err := os.Pipe()
	require.NoError(t, err)
	defer childInput.Close()
	defer childOutput.Close()
	command.ExtraFiles = []*os.File{childInput, childOutput}
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		commands.Close() // Chromium exits at the end of its input.
		defer time.AfterFunc(10*time.Second, func() { _ = command.Process.Kill() }).Stop()
		_ = command.Wait()
		replies.Close()
		os.RemoveAll(profileDirectory)
	})
	b := &browser{t: t, commands: commands, replies: replies, reader: bufio.NewReader(replies)}
	b.openTab(url)
	return b
}

func (b *browser) openTab(url string) {
	b.sessionID = ""
	var target struct{ TargetID, SessionID string }
	b.callMethod("Target.createTarget", map[string]any{"url": "about:blank"}, &target)
	b.callMethod("Target.attachToTarget", map[string]any{"targetId": target.TargetID, "flatten": true}, &target)
	b.sessionID = target.SessionID
	b.callMethod("Runtime.enable", nil, new(any))
	b.callMethod("Log.enable", nil, new(any))
	b.callMethod("Page.navigate", map[string]any{"url": url}, new(any))
}

func (b *browser) callMethod(method string, parameters map[string]any, result any) {
	b.lastID++
	request, err := json.Marshal(struct {
		ID         int            `json:"id"`
		Method     string         `json:"method"`
		Parameters map[string]any `json:"params,omitempty"`
		SessionID  string         `json:"sessionId,omitempty"`
	}{b.lastID, method, parameters, b.sessionID})
	require.NoError(b.t, err)
	_, err = b.commands.Write(append(request, 0))
	require.NoError(b.t, err)
	require.NoError(b.t, b.replies.SetReadDeadline(time.Now().Add(devnettest.Timeout)))
	for {
		line, err := b.reader.ReadBytes(0)
		require.NoError(b.t, err)
		var message struct {
			ID            int
			Method        string
			Result, Error json.RawMessage
			Params        struct {
				Type  string
				Entry struct{ Source string }
			}
		}
		require.NoError(b.t, json.Unmarshal(line[:len(line)-1], &message))
		if message.Method == "Runtime.exceptionThrown" || message.Params.Type == "error" || message.Params.Entry.Source == "security" {
			b.errors = append(b.errors, string(line))
		}
		if message.ID == b.lastID {
			require.Empty(b.t, string(message.Error), method)
			require.NoError(b.t, json.Unmarshal(message.Result, result))
			return
		}
	}
}

// evaluateExpression returns a JavaScript expression's value, or nil if it throws.
func (b *browser) evaluateExpression(expression string) any {
	var reply struct{ Result struct{ Value any } }
	b.callMethod("Runtime.evaluate", map[string]any{"expression": expression, "returnByValue": true}, &reply)
	return reply.Result.Value
}

func (b *browser) waitUntil(expression string) {
	b.t.Helper()
	devnettest.WaitUntil(b.t, expression, func() bool { return b.evaluateExpression(expression) == true })
}

func (b *browser) getText(selector string) string {
	text, _ := b.evaluateExpression(fmt.Sprintf(`document.querySelector(%q).textContent`, selector)).(string)
	return text
}

// waitForText waits until the text of the first element for selector contains expected.
func (b *browser) waitForText(selector, expected string) {
	b.t.Helper()
	devnettest.WaitUntil(b.t, selector+" contains "+expected, func() bool { return strings.Contains(b.getText(selector), expected) })
}

var keyCodes = map[string]int{"Tab": 9, "Enter": 13, "Escape": 27, "End": 35, "Home": 36, "ArrowLeft": 37, "ArrowRight": 39, "ArrowDown": 40}

func (b *browser) pressKeys(keys ...string) {
	for _, key := range keys {
		for _, eventType := range []string{"keyDown", "keyUp"} {
			event := map[string]any{"type": eventType, "key": key, "windowsVirtualKeyCode": keyCodes[key]}
			if key == "Enter" {
				event["text"] = "\r"
			}
			b.callMethod("Input.dispatchKeyEvent", event, new(any))
		}
	}
}

// emulatePhone gives the tab a narrow touch screen.
func (b *browser) emulatePhone() {
	b.callMethod("Emulation.setDeviceMetricsOverride", map[string]any{"width": 390, "height": 840, "deviceScaleFactor": 1, "mobile": true}, new(any))
	b.callMethod("Emulation.setTouchEmulationEnabled", map[string]any{"enabled": true}, new(any))
}

func (b *browser) tapElement(selector string) {
	center := b.evaluateExpression(fmt.Sprintf(`((element) => {
		element.scrollIntoView({block: "center"});
		const {x, y, width, height} = element.getBoundingClientRect();
		return {x: x + width / 2, y: y + height / 2};
	})(document.querySelector(%q))`, selector))
	require.NotNil(b.t, center, selector)
	b.callMethod("Input.dispatchTouchEvent", map[string]any{"type": "touchStart", "touchPoints": []any{center}}, new(any))
	b.callMethod("Input.dispatchTouchEvent", map[string]any{"type": "touchEnd", "touchPoints": []any{}}, new(any))
}
