package httpserver

import (
	"net/http"
	"slices"
	"strings"
)

// allowOrigins lets the web pages of origins, or with "*" of any origin, call handler. It never
// allows credentials: a page passes its token itself.
func allowOrigins(handler http.Handler, origins []string) http.Handler {
	if len(origins) == 0 {
		return handler
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		origin, header := request.Header.Get("Origin"), writer.Header()
		header.Add("Vary", "Origin")
		isAllowed := origin != "" && len(origin) <= maxEchoedBytes && slices.ContainsFunc(origins, func(allowed string) bool { return allowed == "*" || strings.EqualFold(allowed, origin) })
		if isAllowed {
			header.Set("Access-Control-Allow-Origin", origin)
			header.Set("Access-Control-Expose-Headers", "Accept-Ranges, Colonnade-Error, Colonnade-Error-Message, Content-Range, ETag, Retry-After")
		}
		if !isAllowed || request.Method != http.MethodOptions {
			handler.ServeHTTP(writer, request)
			return
		}
		header.Set("Access-Control-Allow-Methods", "GET, HEAD, POST")
		header.Set("Access-Control-Allow-Headers", "Authorization, Cache-Control, Content-Type, Idempotency-Key, If-Match, If-None-Match, If-Range, Last-Event-ID, Range")
		header.Set("Access-Control-Max-Age", "3600")
		writer.WriteHeader(http.StatusNoContent)
	})
}
