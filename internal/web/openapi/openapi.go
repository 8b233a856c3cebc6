// Package openapi holds the description of every HTTP route of nodes and gateways.
package openapi

import (
	_ "embed"
	"net/http"

	"github.com/cobalt-relay/colonnade/internal/web/httpserver"
)

// Description is the OpenAPI document.
//
//go:embed openapi.json
var Description []byte

// GetDescription serves Description.
func GetDescription(writer http.ResponseWriter, _ *http.Request) error {
	return httpserver.WriteBody(writer, httpserver.ContentTypeJSON, Description)
}
