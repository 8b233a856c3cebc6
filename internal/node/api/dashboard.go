package api

import (
	"crypto/sha256"
	"embed"
	"encoding/base64"
	"fmt"
	"net/http"
	"strings"
	"sync"

	"github.com/cobalt-relay/colonnade/internal/web/httpserver"
)

var (
	//go:embed dashboard/index.html
	dashboardMarkup string
	//go:embed dashboard/dashboard.css
	dashboardStyle string
	//go:embed dashboard/*.js
	dashboardScripts embed.FS
)

// joinDashboardScripts returns the scripts in the order in which they must run.
func joinDashboardScripts() string {
	var joined strings.Builder
	for _, name := range []string{"page", "health", "publisher", "rounds", "traffic", "coverage", "main"} {
		text, _ := dashboardScripts.ReadFile("dashboard/" + name + ".js") // The files are embedded.
		joined.Write(text)
	}
	return joined.String()
}

// buildDashboard returns the page with its style and script inlined, and a
// content security policy that allows only those two and requests to the node.
var buildDashboard = sync.OnceValues(func() (page []byte, policy string) {
	dashboardScript := joinDashboardScripts()
	getSource := func(text string) string {
		digest := sha256.Sum256([]byte(text))
		return "'sha256-" + base64.StdEncoding.EncodeToString(digest[:]) + "'"
	}
	inliner := strings.NewReplacer("<style></style>", "<style>"+dashboardStyle+"</style>", "<script></script>", "<script>"+dashboardScript+"</script>")
	policy = fmt.Sprintf("default-src 'none'; style-src %s; script-src %s; connect-src 'self'; img-src data:; "+
		"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'",
		getSource(dashboardStyle), getSource(dashboardScript))
	return []byte(inliner.Replace(dashboardMarkup)), policy
})

func getDashboard(writer http.ResponseWriter, _ *http.Request) error {
	page, policy := buildDashboard()
	writer.Header().Set("Content-Security-Policy", policy)
	writer.Header().Set("Cache-Control", "no-cache")
	return httpserver.WriteBody(writer, "text/html; charset=utf-8", page)
}
