package node_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"flag"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/node/daemon"
	"github.com/cobalt-relay/colonnade/internal/node/publisher"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

const (
	expectationsFileName = "expected.json"
	// fixtureGroupCount lets the only member certify rounds.
	fixtureGroupCount = round.DataColumnCount
	publishedText     = "This text was published before the nodes stopped."
	idempotencyKey    = "fixture"
	queuedText        = "This text was in the publisher's queue."
)

var newFixturePath = flag.String("write-fixture", "", "new directory for TestWriteFixture, such as testdata/version2")

// fixtureExpectations is what the version that wrote a fixture reported.
type fixtureExpectations struct {
	NodeID            identity.NodeID `json:"node_id"`
	AdvertisedColumns []int           `json:"advertised_columns"`
	Reference         round.Reference `json:"reference"`
	AcceptedAt        time.Time       `json:"accepted_at"`
	// IdempotencyKey is that of Reference, if it has one.
	IdempotencyKey string `json:"idempotency_key"`
}

// largeDisk has room for any custody count.
type largeDisk struct{ vfs.FS }

func (largeDisk) GetFreeBytes(string) (int64, error) { return 1 << 50, nil }

// TestWriteFixture writes the data directories of a publisher and a member. Add a
// fixture when a format changes, and never rewrite one. Its keys are test keys.
//
//	go test ./internal/node -run TestWriteFixture -args -write-fixture testdata/version4
func TestWriteFixture(t *testing.T) {
	if *newFixturePath == "" {
		t.Skip("-write-fixture is not set")
	}
	nodes := devnettest.CreateLayout(t, devnet.Layout{MemberCount: 1, Scheme: "kzg", Interval: 4 * time.Second, MaxRows: 1})
	clockOffset := time.Until(time.Date(2025, 1, 1, 0, 0, 0, 0, time.UTC)) // The rounds lie in the past of any test run.
	startNode := func(index int) (*daemon.Daemon, func()) {
		options := nodes.GetOptions(index)
		options.FS = largeDisk{vfs.OS}
		options.Now = func() time.Time { return time.Now().Add(clockOffset) }
		return nodes.StartNode(options)
	}
	active, stopPublisher := startNode(0)
	member, stopMember := startNode(1)
	require.NoError(t, member.OfferGroupCount(t.Context(), fixtureGroupCount))
	published, err := active.Publish(t.Context(), publisher.Request{IdempotencyKey: idempotencyKey}, bytes.NewReader([]byte(publishedText)))
	require.NoError(t, err)
	reference := published.Reference
	verdict := devnettest.WaitForAcceptance(t, nodes.Nodes[1], reference.Round.Number)
	status, err := member.GetStatus(t.Context())
	require.NoError(t, err)
	devnettest.WaitForAcceptance(t, nodes.Nodes[1], reference.Round.Number+1)
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	_, err = active.Publish(ctx, publisher.Request{}, bytes.NewReader([]byte(queuedText)))
	require.ErrorContains(t, err, "stays queued")
	stopPublisher()
	stopMember()

	require.NoError(t, os.CopyFS(*newFixturePath, os.DirFS(filepath.Dir(nodes.NetworkFile))))
	// The nodes must read the registry from their stores.
	for _, name := range []string{"registry.bin", "registry.key"} {
		require.NoError(t, os.Remove(filepath.Join(*newFixturePath, name)))
	}
	text, err := json.MarshalIndent(fixtureExpectations{status.NodeID, status.AdvertisedColumns, reference, time.Time(verdict.AcceptedAt), idempotencyKey}, "", "  ")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(*newFixturePath, expectationsFileName), append(text, '\n'), 0o600))
}

// copyFixture returns a copy with private file modes, which Git does not keep.
func copyFixture(t *testing.T, fixture string) string {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(fixture)))
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		return os.Chmod(path, 0o600)
	}))
	return directory
}

func TestDataDirectoriesOfEarlierVersions(t *testing.T) {
	t.Parallel()
	fixtures, err := filepath.Glob("testdata/version*")
	require.NoError(t, err)
	require.NotEmpty(t, fixtures)
	for _, fixture := range fixtures {
		t.Run(filepath.Base(fixture), func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) { checkFixture(t, copyFixture(t, fixture)) })
		})
	}
}

func checkFixture(t *testing.T, directory string) {
	var expected fixtureExpectations
	text, err := os.ReadFile(filepath.Join(directory, expectationsFileName))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, &expected))
	time.Sleep(time.Until(expected.AcceptedAt.AddDate(2, 0, 0)))
	loadOptions := func(name string) node.Options {
		dataDirectory := filepath.Join(directory, "nodes", name)
		config, err := node.LoadConfig(dataDirectory)
		require.NoError(t, err)
		config.APIAddress = "127.0.0.1:0"
		return node.Options{DataDirectory: dataDirectory, Config: config, FS: largeDisk{vfs.OS}, Sockets: memnet.Get(t)}
	}
	memberOptions, publisherOptions := loadOptions("member-0"), loadOptions("publisher")

	member, _ := devnettest.StartNode(t, memberOptions)
	checkIsolatedMember(t, member, expected)

	if expected.IdempotencyKey != "" {
		clockOffset := time.Until(expected.AcceptedAt.Add(time.Hour))
		publisherOptions.Now = func() time.Time { return time.Now().Add(clockOffset) }
	}
	active, _ := devnettest.StartNode(t, publisherOptions)
	storedHeader, err := member.ReadHeader(t.Context(), expected.Reference.Round)
	require.NoError(t, err)
	if storedHeader.Term.IsZero() {
		confirmPendingLaunch(t, active)
	}
	if expected.IdempotencyKey != "" {
		require.Equal(t, expected.Reference, publishText(t, active, expected.IdempotencyKey, publishedText))
		// The retry's upload counts as queued until its deletion, which can follow the reply.
		devnettest.WaitUntil(t, "the usage counts each text once", func() bool {
			usages, err := active.ListTokens()
			require.NoError(t, err)
			require.LessOrEqual(t, int(usages[0].PublishedBytes), len(publishedText)+len(queuedText))
			return int(usages[0].PublishedBytes+usages[0].QueuedBytes) == len(publishedText)+len(queuedText)
		})
	}

	// The queued text is the only payload of the first later round that has rows.
	queued := round.Reference{Length: int64(len(queuedText)), Digest: sha256.Sum256([]byte(queuedText))}
	next := expected.Reference.Round.Number + 1
	devnettest.WaitUntil(t, "the queued text is released", func() bool {
		header, err := member.ReadHeader(t.Context(), round.ID{Number: next})
		if err != nil {
			return false
		}
		queued.Round, next = header.ID, next+1
		return header.RowCount() > 0
	})
	file, err := network.Load(filepath.Join(directory, network.FileName))
	require.NoError(t, err)
	clientConn, err := memnet.Get(t).ListenUDP("127.0.0.1:0")
	require.NoError(t, err)
	client, err := reader.Open(reader.Options{Network: file, PacketConn: clientConn})
	require.NoError(t, err)
	defer client.Close()
	for expectedText, reference := range map[string]round.Reference{publishedText: expected.Reference, queuedText: queued} {
		var output bytes.Buffer
		require.NoError(t, client.Fetch(t.Context(), reference, &output))
		require.Equal(t, expectedText, output.String())
	}

	// The member of version 1 has too few columns to certify a round.
	require.NoError(t, member.OfferGroupCount(t.Context(), fixtureGroupCount))
	_, err = client.ReadBundle(t.Context(), publishText(t, active, "", "This text is new."))
	require.NoError(t, err)
}

func publishText(t *testing.T, active *daemon.Daemon, idempotencyKey, text string) round.Reference {
	published, err := active.Publish(t.Context(), publisher.Request{IdempotencyKey: idempotencyKey}, bytes.NewReader([]byte(text)))
	require.NoError(t, err)
	return published.Reference
}

// confirmPendingLaunch takes the operator's step in an upgrade from a version without terms.
func confirmPendingLaunch(t *testing.T, active *daemon.Daemon) {
	devnettest.WaitUntil(t, "a launch is pending", func() bool {
		status, err := active.GetStatus(t.Context())
		require.NoError(t, err)
		return status.Publisher.PendingLaunch != nil
	})
	var registryVersion uint64
	require.NoError(t, active.Inspect(t.Context(), func(machine *protocol.Machine) { registryVersion = machine.Discovery.GetRegistry().GetHead().Version }))
	require.NoError(t, active.ConfirmLaunch(t.Context(), registryVersion, active.GetNetwork().GetConfigurationVersion()))
}

// checkIsolatedMember checks a member that has no peer to learn anything from.
func checkIsolatedMember(t *testing.T, member *daemon.Daemon, expected fixtureExpectations) {
	status, err := member.GetStatus(t.Context())
	require.NoError(t, err)
	require.Equal(t, expected.NodeID, status.NodeID)
	require.Len(t, expected.AdvertisedColumns, status.RequiredGroupCount)
	require.Equal(t, expected.AdvertisedColumns, status.AdvertisedColumns)
	require.Equal(t, 2, status.DirectoryRecordCount)
	require.NoError(t, member.Inspect(t.Context(), func(machine *protocol.Machine) { assert.NotNil(t, machine.Discovery.GetRegistry()) }))
	for _, problem := range status.Problems {
		require.NotEqual(t, health.NotRegistered.Code, problem.Code)
	}
	verdict := devnettest.WaitForAcceptance(t, devnet.Node{Name: "member-0", APIURL: member.API.GetURL()}, expected.Reference.Round.Number)
	require.True(t, expected.AcceptedAt.Equal(time.Time(verdict.AcceptedAt)))
	header, err := member.ReadHeader(t.Context(), expected.Reference.Round)
	require.NoError(t, err)
	if !header.Term.IsZero() {
		_, err = member.ReadCertificate(t.Context(), header.ID)
		require.NoError(t, err)
	}
	for _, column := range expected.AdvertisedColumns {
		chunk, err := member.ReadColumn(t.Context(), header.ID, column)
		require.NoError(t, err)
		_, err = member.Codec.Verify(header, []round.Chunk{chunk})
		require.NoError(t, err)
	}
}
