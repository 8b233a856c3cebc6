package httpreply

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
)

const maxRedirectCount = 10

// ErrRedirected reports a request that a proxy has redirected instead of passing it on.
var ErrRedirected = errors.New("request was redirected")

// CheckRedirect is that of an http.Client. It refuses a redirect that turns a request into a GET, whose reply would hide the cause.
func CheckRedirect(next *http.Request, earlier []*http.Request) error {
	if method := earlier[0].Method; next.Method != method {
		return describeRedirect(method, next.Response.StatusCode, next.URL)
	}
	if len(earlier) >= maxRedirectCount {
		return fmt.Errorf("the %w %d times", ErrRedirected, maxRedirectCount)
	}
	return nil
}

func describeRedirect(method string, statusCode int, target *url.URL) error {
	return fmt.Errorf("the %s %w with status %d, which does not repeat it; use the API's URL at %s://%s", method, ErrRedirected, statusCode, target.Scheme, target.Host)
}
