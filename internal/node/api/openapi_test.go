package api

import (
	"encoding/json"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/protocol/confirmation"
	"github.com/cobalt-relay/colonnade/internal/protocol/coverage"
	"github.com/cobalt-relay/colonnade/internal/protocol/election"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
	"github.com/cobalt-relay/colonnade/internal/web/altda"
	"github.com/cobalt-relay/colonnade/internal/web/httpserver"
	"github.com/cobalt-relay/colonnade/internal/web/openapi"
	"github.com/cobalt-relay/colonnade/internal/web/readapi"
)

type description struct {
	Paths map[string]map[string]struct {
		Security []any
	}
	Components struct {
		Schemas map[string]struct {
			Required   []string
			Properties map[string]any
		}
	}
}

func parseDescription(t *testing.T) (parsed description) {
	require.NoError(t, json.Unmarshal(openapi.Description, &parsed))
	return parsed
}

func TestOpenAPIDescribesExactlyTheRoutes(t *testing.T) {
	needsToken, describedNeedsToken := map[string]bool{}, map[string]bool{}
	for _, route := range append((&Server{reads: newReadHandlers(nil)}).listRoutes(), new(altda.Server).ListRoutes()...) {
		if strings.HasSuffix(route.Path, "...}") {
			continue // It only explains a refusal.
		}
		needsToken[route.Method+" "+strings.TrimSuffix(route.Path, "{$}")] = route.Method != http.MethodGet || route.Path == TokensPath || route.Path == profilePath
	}
	for path, operations := range parseDescription(t).Paths {
		for method, operation := range operations {
			describedNeedsToken[strings.ToUpper(method)+" "+path] = len(operation.Security) > 0
		}
	}
	require.Equal(t, needsToken, describedNeedsToken)
}

func TestOpenAPIDescribesExactlyTheReplyFields(t *testing.T) {
	schemas := parseDescription(t).Components.Schemas
	for name, reply := range map[string]any{
		"Node": node.Status{}, "Problem": health.Problem{}, "Round": Round{}, "Header": Header{}, "Trace": confirmation.Trace{},
		"Bundle": certificate.Bundle{}, "BundledRound": certificate.BundledRound{},
		"Entry": readapi.Entry{}, "Page": readapi.Page{}, "LatestRound": readapi.LatestRound{},
		"Column": Column{}, "Publication": Publication{}, "BatchPublication": BatchPublication{}, "BatchEntry": BatchEntry{}, "Error": Error{}, "Probe": httpserver.Probe{},
		"PublisherStatus": node.PublisherStatus{}, "NewToken": NewToken{}, "TokenList": TokenList{}, "TokenStatus": node.TokenStatus{},
		"PendingLaunch": election.PendingLaunch{}, "Coverage": coverage.Report{}, "Counts": coverage.Counts{}, "ColumnCoverage": coverage.Column{},
		"Committee": coverage.Committee{}, "Sealing": coverage.Sealing{}, "Risk": coverage.Risk{},
		"Quorum": coverage.Quorum{}, "Margin": coverage.Margin{}, "Failure": coverage.Failure{}, "Cell": coverage.Cell{},
	} {
		var fields, required []string
		for _, field := range reflect.VisibleFields(reflect.TypeOf(reply)) {
			key, options, _ := strings.Cut(field.Tag.Get("json"), ",")
			if key == "-" || field.Anonymous {
				continue
			}
			fields = append(fields, key)
			if options == "" {
				required = append(required, key)
			}
		}
		require.ElementsMatch(t, fields, slices.Collect(maps.Keys(schemas[name].Properties)), name)
		require.ElementsMatch(t, required, schemas[name].Required, name)
	}
}
