// Package httpreply decodes the replies of a node's HTTP API, and describes those that another server sent in its place.
package httpreply

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
)

var (
	titlePattern = regexp.MustCompile(`(?is)<title[^>]*>(.*?)</title>`)
	tagPattern   = regexp.MustCompile(`<[^>]*>`)
)

// Refusal is the body of a node's reply with another status than 200.
type Refusal struct {
	StatusCode int    `json:"-"`
	Code       string `json:"error"`
	Message    string `json:"message"`
}

// ForeignError is a reply that no node sends, such as a proxy's error or login page.
type ForeignError struct {
	// Request is the method and the URL, after any redirects.
	Request    string
	StatusCode int
	// Server is the reply's Server header, and Text the title or the words of its body.
	Server, Text string
}

func (e *ForeignError) Error() string {
	advice := "check the URL"
	switch e.StatusCode {
	case http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		advice = "check that the node runs and that the proxy reaches it"
	case http.StatusUnauthorized, http.StatusForbidden, http.StatusProxyAuthRequired:
		advice = "check the proxy's access rules"
	case http.StatusRequestEntityTooLarge:
		advice = "raise the proxy's limit on the size of request bodies"
	}
	server := "a proxy or another server"
	if e.Server != "" {
		server += fmt.Sprintf(" (%.60q)", e.Server)
	}
	return fmt.Sprintf("%s: %s, not a Colonnade node, replied with status %d and %.200q; %s", e.Request, server, e.StatusCode, e.Text, advice)
}

// Decode reads up to maxBytes of response. It decodes a success into reply, and returns a node's refusal.
// The error is a *ForeignError if the reply is neither.
func Decode(response *http.Response, maxBytes int64, reply any) (*Refusal, error) {
	if target, err := response.Location(); err == nil && response.StatusCode/100 == 3 { // No client sends a streamed body again.
		return nil, describeRedirect(response.Request.Method, response.StatusCode, target)
	}
	// A refusal can be complete although the connection was reset after it.
	body, readError := io.ReadAll(io.LimitReader(response.Body, maxBytes))
	request := response.Request.Method + " " + response.Request.URL.Redacted()
	refusal := &Refusal{StatusCode: response.StatusCode}
	switch {
	case response.StatusCode == http.StatusOK && json.Valid(body):
		if err := json.Unmarshal(body, reply); err != nil {
			return nil, fmt.Errorf("%s: invalid reply: %w", request, err)
		}
		return nil, nil
	case response.StatusCode != http.StatusOK && json.Unmarshal(body, refusal) == nil && refusal.Code != "":
		return refusal, nil
	case readError != nil:
		return nil, fmt.Errorf("%s: read the reply with status %d: %w", request, response.StatusCode, readError)
	case response.StatusCode == http.StatusOK && int64(len(body)) == maxBytes:
		return nil, fmt.Errorf("%s: the reply exceeds %d bytes", request, maxBytes)
	}
	var title string
	if match := titlePattern.FindSubmatch(body); match != nil {
		title = string(match[1])
	}
	text := strings.Join(strings.Fields(cmp.Or(title, tagPattern.ReplaceAllString(string(body), " "))), " ")
	return nil, &ForeignError{Request: request, StatusCode: response.StatusCode, Server: response.Header.Get("Server"), Text: text}
}
