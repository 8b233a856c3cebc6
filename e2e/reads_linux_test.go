package e2e

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/client"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/net/transport/netnstest"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/operator/provision"
)

const (
	homeMbit          = 25
	datacenterMbit    = 1000
	readMemberCount   = 48
	readBootstrapSize = 8
)

// readInterface is one way for a user to fetch, from a host with a home link.
type readInterface struct {
	name  string
	host  *netnstest.Host
	fetch func(*testing.B, round.Reference) []byte
}

// BenchmarkReadInterfaces fetches through the CLI, HTTP and the Go client from
// nodes of the product binary, on links that the kernel shapes without delay.
// BenchmarkShapedReads in internal/read/reader adds round-trip times.
func BenchmarkReadInterfaces(b *testing.B) {
	hosted, members := startReadNetwork(b)
	data, whole := hosted.nodes[0].publishRandomData(b, 1, network.DefaultMaxRows*round.RowPayloadBytes)
	for _, member := range members {
		member.waitForAcceptance(b, whole.Round.Number)
	}
	const smallOffset, smallBytes = 1_000_000, 100_000
	small := round.Reference{Round: whole.Round, Offset: smallOffset, Length: smallBytes, Digest: sha256.Sum256(data[smallOffset:][:smallBytes])}

	host, member := hosted.internet.AddHost(netnstest.NoNAT), members[len(members)-1]
	hosted.internet.ShapeLink(host, homeMbit*1e6)
	for _, reader := range []readInterface{
		{"cli", host, func(b *testing.B, reference round.Reference) []byte {
			path := filepath.Join(b.TempDir(), "output")
			runInHost(b, host, "fetch", reference.String(), "--network", hosted.file, "--output", path)
			fetched, err := os.ReadFile(path)
			require.NoError(b, err)
			return fetched
		}},
		{"http", member.host, func(b *testing.B, reference round.Reference) []byte {
			response, err := member.sendGet("/v1/data/" + reference.String())
			require.NoError(b, err)
			defer response.Body.Close()
			fetched, err := io.ReadAll(response.Body)
			require.NoError(b, err)
			return fetched
		}},
		{"go", host, func(b *testing.B, reference round.Reference) []byte {
			return fetchWithNewClient(b, host, hosted.file, reference)
		}},
	} {
		b.Run("round/"+reader.name, reader.measureFetch(whole))
		b.Run("100KB/"+reader.name, reader.measureFetch(small))
	}
}

// startReadNetwork starts the publisher, one full-custody node, and members that cover the columns evenly.
func startReadNetwork(b *testing.B) (hosted *hostedNetwork, members []*hostedNode) {
	hosted = createHostedNetwork(b, "--scheme=kzg")
	addShapedNode := func(planned provision.Node, mbit int64, flags ...string) *hostedNode {
		added := hosted.addNode(netnstest.NoNAT, planned.PrivateKey, append(flags, fmt.Sprint("--uplink-mbit=", mbit), fmt.Sprint("--downlink-mbit=", mbit))...)
		hosted.internet.ShapeLink(added.host, mbit*1e6)
		return added
	}
	addShapedNode(provision.Node{}, datacenterMbit, "--publisher-key-file", filepath.Join(hosted.directory, network.PublisherKeyFileName))
	addShapedNode(provision.Node{}, datacenterMbit, "--group-count=128")
	options := provision.Options{Seed: provision.NewSeed(1)}
	for index := range readMemberCount {
		options.Nodes = append(options.Nodes, provision.NodeOptions{Name: fmt.Sprint("member-", index)})
	}
	provisioned, err := provision.Generate(options)
	require.NoError(b, err)
	for _, planned := range provisioned.Nodes {
		members = append(members, addShapedNode(planned, homeMbit))
	}
	hosted.startNodes(members[:readBootstrapSize]...)
	for _, started := range hosted.nodes {
		started.waitForCondition(b, "node knows all others", func(status node.Status) bool { return status.DirectoryRecordCount == len(hosted.nodes) })
	}
	return hosted, members
}

func fetchWithNewClient(b *testing.B, host *netnstest.Host, networkPath string, reference round.Reference) []byte {
	parsed, err := client.ParseReference(reference.String())
	require.NoError(b, err)
	var opened *client.Client
	host.Enter(func() { opened, err = client.Open(networkPath, client.Options{}) })
	require.NoError(b, err)
	defer opened.Close()
	var output bytes.Buffer
	require.NoError(b, opened.Fetch(b.Context(), parsed, &output))
	return output.Bytes()
}

// getReceivedBytes returns all bytes that the host has received, with packet headers.
func getReceivedBytes(b *testing.B, host *netnstest.Host) float64 {
	output, err := host.NewCommand("cat", "/sys/class/net/uplink/statistics/rx_bytes").Output()
	require.NoError(b, err)
	byteCount, err := strconv.ParseFloat(strings.TrimSpace(string(output)), 64)
	require.NoError(b, err)
	return byteCount
}

func (r readInterface) measureFetch(reference round.Reference) func(*testing.B) {
	return func(b *testing.B) {
		var durations []time.Duration
		initialBytes := getReceivedBytes(b, r.host)
		for b.Loop() {
			startedAt := time.Now()
			fetched := r.fetch(b, reference)
			durations = append(durations, time.Since(startedAt))
			require.EqualValues(b, reference.Digest, sha256.Sum256(fetched))
		}
		payloadBytes := float64(b.N) * float64(reference.Length)
		b.ReportMetric(100*8*payloadBytes/b.Elapsed().Seconds()/(homeMbit*1e6), "payload-%-of-downlink")
		b.ReportMetric((getReceivedBytes(b, r.host)-initialBytes)/payloadBytes, "link-B/B")
		b.ReportMetric(slices.Max(durations).Seconds(), "slowest-s")
	}
}
