package api_test

import (
	"encoding/json"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

var (
	selectorPattern = regexp.MustCompile(`\b(colonnade_\w+)(?:\{([^}]*)\})?`)
	matcherPattern  = regexp.MustCompile(`(\w+)(?:=~|!~|!=|=)\\?"([^"\\]*)`)
)

// TestMonitoringFilesNameOnlyExportedSeries checks metric names, and the label
// values that the files select.
func TestMonitoringFilesNameOnlyExportedSeries(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		network := devnettest.Create(t, 0, 1)
		_, stopPublisher := network.StartNode(network.GetOptions(0))
		network.StartNode(network.GetOptions(1))
		devnettest.WaitForAcceptance(t, network.Nodes[1], 1)
		_, publisherMetrics := sendRequest(t, network.Nodes[0], http.MethodGet, "/metrics", "")
		stopPublisher()
		var metrics []byte
		devnettest.WaitUntil(t, "the member reports a problem", func() bool {
			_, metrics = sendRequest(t, network.Nodes[1], http.MethodGet, "/metrics", "")
			return strings.Contains(string(metrics), "\ncolonnade_problem{")
		})
		metrics = append(metrics, publisherMetrics...)
		for _, path := range []string{"../../../deploy/prometheus/alerts.yml", "../../../deploy/grafana/colonnade.json", "dashboard/traffic.js"} {
			text, err := os.ReadFile(path)
			require.NoError(t, err)
			require.True(t, !strings.HasSuffix(path, ".json") || json.Valid(text), path)
			selectors := selectorPattern.FindAllStringSubmatch(string(text), -1)
			require.NotEmpty(t, selectors, path)
			for _, selector := range selectors {
				require.True(t, regexp.MustCompile(`\n`+selector[1]+`[{ ]`).Match(metrics), "%s names %s", path, selector[1])
				for _, matcher := range matcherPattern.FindAllStringSubmatch(selector[2], -1) {
					requireLabelValues(t, metrics, selector[1], matcher[1], matcher[2])
				}
			}
		}
	})
}

func requireLabelValues(t *testing.T, metrics []byte, metricName, label, alternatives string) {
	for value := range strings.SplitSeq(alternatives, "|") {
		switch label {
		case "instance": // Prometheus adds it.
		case "code", "severity": // A series exists only while its problem does.
			source, err := os.ReadFile(map[string]string{"code": "../../protocol/health/kinds.go", "severity": "../../protocol/health/health.go"}[label])
			require.NoError(t, err)
			require.True(t, strings.Contains(string(source), `"`+value+`"`), "problem %s %s is unknown", label, value)
		default:
			require.True(t, regexp.MustCompile(`\n`+metricName+`\{[^}]*\b`+label+`="`+value+`"`).Match(metrics), "%s has no %s=%s", metricName, label, value)
		}
	}
}
