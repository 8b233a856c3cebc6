package main

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/client"
	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/node/api"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/read/reader/readertest"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

func TestAcknowledgedDataOutlivesThePublisherAndTheFullCustodyNode(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	network := devnettest.Create(t, 1, 28) // So many members cover every column.
	stops := network.StartAll()
	data, publication := network.Publish(20 * round.RowPayloadBytes)
	stops[0]()
	stops[1]()
	requireStatus := func(expected int, input string, arguments ...string) string {
		t.Helper()
		status, stdout, stderr := runWithInput(input, append(arguments, "--network", network.NetworkFile)...)
		require.Equal(t, expected, status, "%s%.4000s", stderr, stdout)
		return stdout
	}
	reference := publication.Reference
	require.True(t, string(data) == requireStatus(0, "", "fetch", reference, "--output", "-"))

	document := requireStatus(0, "", "certificate", reference, "--output", "-")
	require.Contains(t, requireStatus(0, document, "verify", "-"), reference)
	for index := 0; index < len(document)-1; index += 1 + index/8 {
		changed := []byte(document)
		changed[index] ^= 1
		requireStatus(1, string(changed), "verify", "-")
	}

	forged, err := round.ParseReference(reference)
	require.NoError(t, err)
	forged.Digest[0]++
	requireStatus(1, "", "certificate", forged.String(), "--output", "-")
	requireStatus(1, "", "sample", forged.String())
	requireStatus(1, strings.Replace(document, reference, forged.String(), 1), "verify", "-")
	var earlier certificate.Bundle
	require.NoError(t, json.Unmarshal([]byte(document), &earlier))
	earlier.Version, earlier.Reference, earlier.IndexCells, earlier.Namespace = 1, forged, nil, ""
	earlierDocument, err := json.Marshal(earlier)
	require.NoError(t, err)
	requireStatus(1, string(earlierDocument), "verify", "-")
	require.NotContains(t, requireStatus(0, string(earlierDocument), "verify", "-", "--rounds-only"), forged.String())

	var verdict client.ReferenceVerdict
	require.NoError(t, json.Unmarshal([]byte(requireStatus(0, "", "sample", reference, "--json")), &verdict))
	require.True(t, verdict.IsAvailable && verdict.IsCertified)
	require.GreaterOrEqual(t, len(verdict.Rounds), 2)

	// Most of these members are not holders of the certificate.
	for _, member := range network.Nodes[2:] {
		var reply json.RawMessage
		require.NoError(t, member.GetClient().Call(t.Context(), http.MethodGet, fmt.Sprintf("/v1/rounds/%d/certificate", publication.Round), nil, &reply))
		requireStatus(0, string(reply), "verify", "-")
		// A round without a header gets the refusal of the other routes. Without a publisher, no member can prove it unknown.
		err := member.GetClient().Call(t.Context(), http.MethodGet, "/v1/rounds/9999/certificate", nil, &reply)
		require.ErrorContains(t, err, "backfilling")
	}

	for _, name := range []string{node.StoreDirectoryName, node.PublisherDirectoryName} {
		require.NoError(t, os.RemoveAll(filepath.Join(network.Nodes[0].DataDirectory, name)))
	}
	network.StartNode(network.GetOptions(0))
	_, next := network.Publish(1)
	require.Greater(t, next.Round, verdict.Rounds[len(verdict.Rounds)-1].Round)
}

func TestAvailableRoundWithoutACertificateFailsTheSample(t *testing.T) {
	t.Parallel()
	network := devnettest.Create(t, 1, 1)
	stops := network.StartAll()
	network.Publish(1)
	stops[2]()
	status, err := network.Nodes[0].GetClient().GetNode(t.Context())
	require.NoError(t, err)
	var sampled api.Round // Without the voters, it is not sealed either.
	devnettest.WaitUntil(t, "the full-custody node has the round", func() bool {
		sampled, err = network.Nodes[1].GetClient().GetRound(t.Context(), status.LatestRound+1)
		return err == nil && !time.Time(sampled.SampledAt).IsZero()
	})
	reference := round.Reference{Round: round.ID{Number: sampled.Round, Hash: sampled.HeaderHash}}.String()

	exitStatus, stdout, stderr := runWithInput("", "sample", reference, "--network", network.NetworkFile, "--timeout", "5s")
	require.Equal(t, 1, exitStatus)
	require.Contains(t, stdout, "No certificate was found", stderr)
	path := filepath.Join(t.TempDir(), "certificate.json")
	exitStatus, _, stderr = runWithInput("", "certificate", reference, "--network", network.NetworkFile, "--output", path, "--timeout", "5s")
	require.Equal(t, 1, exitStatus)
	require.Contains(t, stderr, "unavailable: no node supplied the certificate", "the stopped member may have one")
	require.NoFileExists(t, path)
}

func TestReferenceOfTermZeroNeedsNoCertificate(t *testing.T) {
	n := startMockNetwork(t)
	reference := n.Publish(0, make([]byte, round.RowPayloadBytes+1)).String()
	status, stdout, stderr := runWithInput("", "sample", reference, "--network", n.File.Path)
	require.Zero(t, status, stderr)
	require.Contains(t, stdout, "Round 2 is available")
	status, _, stderr = runWithInput("", "certificate", reference, "--network", n.File.Path, "--output", "-")
	require.Equal(t, 1, status)
	require.Contains(t, stderr, "before the network had certificates")
}

func TestSampleRefusesAWrongDigestInTermZero(t *testing.T) {
	n := startMockNetwork(t)
	forged := n.Publish(0, []byte("data"))
	forged.Digest[0]++
	requireExit(t, 1, "SHA-256", "sample", forged.String(), "--network", n.File.Path)
}

func certifyEntry(n *readertest.Network) round.Reference {
	reference := round.Reference{Round: round.ID{Number: 1}, Length: 1, Digest: sha256.Sum256([]byte{0})}
	payload := round.IndexEntry{Namespace: "own", Reference: reference}.AppendEncoding([]byte{0})
	header := n.ReleaseFields(round.HeaderFields{Term: n.GetFirstTerm(), DataBytes: 1, IndexBytes: len(payload) - 1}, payload)
	n.StoreCertificate(header)
	reference.Round = header.ID
	return reference
}

func TestVerifyLearnsARevocationFromMembersAndWorksWithoutThem(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	n := readertest.StartNetwork(t, network.Settings{Scheme: "sha256"}, round.ColumnCount)
	reference := certifyEntry(n)
	status, document, stderr := runWithInput("", "certificate", reference.String(), "--output", "-", "--network", n.File.Path)
	require.Zero(t, status, stderr)
	requireVerdict := func(expectedStatus int, expectedMessage string, flags ...string) {
		t.Helper()
		status, _, stderr := runWithInput(document, append([]string{"verify", "-", "--network", n.File.Path}, flags...)...)
		require.Equal(t, expectedStatus, status, stderr)
		require.Contains(t, stderr, expectedMessage)
		require.Equal(t, expectedStatus != 1 && expectedMessage != "", strings.Contains(stderr, "unconfirmed"), stderr)
	}
	requireVerdict(0, "")
	n.Mocks[0].SetFault(readertest.FaultNoRegistry) // A wiped node has no registry, and no update either.
	requireVerdict(3, "no member could be asked")
	n.Mocks[0].SetFault(readertest.FaultNone)

	rotated, err := n.File.SignUpdate(n.RegistryKey, network.Change{PublisherKey: identity.GetPublicKey(n.Nodes[0].PrivateKey), HasBase: true})
	require.NoError(t, err)
	n.Updated.Store(rotated)
	requireVerdict(1, round.ErrRevokedKey.Error())
	n.Mocks[0].SetFault(readertest.FaultNoRegistry)
	requireVerdict(1, round.ErrRevokedKey.Error())
	requireVerdict(0, "configuration 0 is unconfirmed", "--offline")
	n.Mocks[0].Stop()
	requireVerdict(3, "no member could be asked")
}

func TestOnlyAPipedOrMalformedDocumentHasASizeLimit(t *testing.T) {
	const maxBytes = 100
	path, document := filepath.Join(t.TempDir(), "document"), `{"updates": "`+strings.Repeat("a", 3*maxBytes)+`"}`
	require.NoError(t, os.WriteFile(path, []byte(document), 0o600))
	read, err := readDocument(nil, path, maxBytes)
	require.NoError(t, err)
	require.Equal(t, document, string(read))
	_, err = readDocument(strings.NewReader(document), standardStream, maxBytes)
	require.ErrorContains(t, err, "must be a regular file")
	require.NoError(t, os.WriteFile(path, make([]byte, 3*maxBytes), 0o600))
	_, err = readDocument(nil, path, maxBytes)
	require.ErrorContains(t, err, "not one JSON document")
}

// The client's only node withholds the other members, as a stale one of the key's thief would.
func TestResultsOfAnUnconfirmedConfigurationExitWithStatus3(t *testing.T) {
	t.Parallel()
	n := readertest.StartNetwork(t, network.Settings{Scheme: "sha256"}, round.ColumnCount, round.ColumnCount, round.ColumnCount)
	reference := certifyEntry(n).String()
	for _, mock := range n.Mocks {
		for hash, encoded := range mock.Certificates.Range {
			n.Mocks[0].Certificates.Store(hash, encoded)
		}
	}
	n.Mocks[0].SetFault(readertest.FaultOwnRecordOnly)
	n.Mocks[1].Stop()
	n.Mocks[2].Stop()
	path := filepath.Join(t.TempDir(), "certificate")
	requireExit(t, 3, "unconfirmed", "certificate", reference, "--output", path, "--network", n.File.Path, "--timeout=4s")
	requireExit(t, 0, "unconfirmed", "verify", path, "--offline", "--network", n.File.Path)
	requireExit(t, 3, "unconfirmed", "verify", path, "--network", n.File.Path)
	requireExit(t, 3, "unconfirmed", "sample", reference, "--network", n.File.Path, "--timeout=4s")
}
