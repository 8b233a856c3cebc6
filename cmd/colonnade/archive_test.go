package main

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/read/listing"
)

func TestArchiveCommandServesItsLagAndFeedsTheReaders(t *testing.T) {
	t.Parallel()
	n, directory, address := startMockNetwork(t), t.TempDir(), devnettest.ReserveAddress(t)
	references := n.CommitEntries("first", "second")
	arguments := []string{"archive", "--network", n.File.Path, "--namespace=own", "--to", directory, "--timeout=2s"}
	command := newRootCommand()
	command.SetArgs(append(arguments, "--listen-address", address))
	command.SetErr(io.Discard)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var group errgroup.Group
	group.Go(func() error { return command.ExecuteContext(ctx) })
	getBody := func(path string) string {
		response, err := http.Get("http://" + address + path)
		if err != nil {
			return ""
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body) // A partial body fails the caller's check.
		return string(body)
	}
	devnettest.WaitUntil(t, "the entries are stored", func() bool { return strings.Contains(getBody("/metrics"), "colonnade_archive_entries_total 2\n") })
	devnettest.WaitUntil(t, "the archiver is ready", func() bool { return strings.Contains(getBody("/readyz"), `"ready"`) })
	require.Contains(t, getBody("/metrics"), "colonnade_archive_archived_round 1\n")
	requireExit(t, 1, "already in use", arguments...)
	cancel()
	require.NoError(t, group.Wait())

	n.Floor.Store(2)
	n.CommitEntries()
	requireExit(t, 1, "--change-namespaces", append(arguments, "--namespace=other")...)
	readFlags := []string{"--network", n.File.Path, "--archive", directory}
	for expected, reading := range map[string][]string{
		"second": {"fetch", references[1].String(), "--output=-"},
		"irs":    {"fetch", references[0].String(), "--output=-", "--offset=1", "--length=3"},
		references[0].String() + "\n" + references[1].String() + "\n": {"list", "--namespace=own"},
	} {
		status, stdout, stderr := runWithInput("", append(reading, readFlags...)...)
		require.Zero(t, status, stderr)
		require.Equal(t, expected, stdout)
	}
	later := t.TempDir()
	requireExit(t, 1, "no segment at all", "list", "--namespace=own", "--network", n.File.Path, "--archive", later)
	requireExit(t, 0, "", "archive", "--namespace=own", "--network", n.File.Path, "--to", later, "--once")
	requireExit(t, 1, "pass a later --from-round", "list", "--namespace=own", "--network", n.File.Path, "--archive", later)
	requireExit(t, 2, "--archive", "list", "--namespace=own", "--network", n.File.Path, "--archive", "ftp://127.0.0.1")
	requireExit(t, 2, "--to", "archive", "--namespace=own", "--network", n.File.Path)
}

func TestListContinuesACursorFromTheArchiveWithoutMembers(t *testing.T) {
	t.Parallel()
	n, directory := startMockNetwork(t), t.TempDir()
	first, second := n.CommitEntries("first")[0], n.CommitEntries("second")[0]
	requireExit(t, 0, "", "archive", "--namespace=own", "--network", n.File.Path, "--to", directory, "--once")
	for _, node := range n.Mocks {
		node.Stop()
	}
	for configuration, expected := range []string{second.String() + "\n", ""} {
		cursor := listing.GetCursorAfter(first.Round, round.Term{Configuration: uint64(configuration)}).Format("own")
		status, stdout, stderr := runWithInput("", "list", "--namespace=own", "--network", n.File.Path, "--archive", directory, "--cursor", cursor, "--timeout=1s")
		require.Equal(t, 1, status)
		require.Contains(t, stderr, "unavailable")
		require.Equal(t, expected, stdout)
	}
}
