package client_test

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/client"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/reader/readertest"
)

func openBulkNetwork(t *testing.T, timeout time.Duration) (*readertest.Network, *client.Client) {
	n := readertest.StartNetwork(t, network.Settings{Scheme: "sha256", MaxRows: 16}, 128, 128)
	reader, err := client.Open(n.File.Path, client.Options{Timeout: timeout})
	require.NoError(t, err)
	t.Cleanup(func() { reader.Close() })
	return n, reader
}

func generateEntries(count int, label string) (entries []string) {
	for index := range count {
		entries = append(entries, strings.Repeat(fmt.Sprint(label, index, " "), 1+index%50))
	}
	return entries
}

func fetchAll(t *testing.T, reader *client.Client, values []round.Reference) (entries []string, err error) {
	references := make([]client.Reference, len(values))
	for index, value := range values {
		require.NoError(t, references[index].UnmarshalBinary(value.Encode()))
	}
	err = reader.FetchAll(t.Context(), references, func(index int, data []byte) error {
		require.Len(t, entries, index)
		entries = append(entries, string(data))
		return nil
	})
	return entries, err
}

func TestFetchAllReadsEachCellOnce(t *testing.T) {
	t.Parallel()
	n, reader := openBulkNetwork(t, 0)
	expected := generateEntries(3000, "a")
	entries, err := fetchAll(t, reader, slices.Concat(n.CommitEntries(expected[:2000]...), n.CommitEntries(expected[2000:]...)))
	require.NoError(t, err)
	require.Equal(t, expected, entries)
	// A slow source can be asked twice. One read for each entry would be 16 times the data.
	require.Less(t, n.ServedBytes.Load(), int64(3*len(strings.Join(expected, ""))))
}

func TestFetchAllTakesAnyOrderAndStopsAtAWrongDigest(t *testing.T) {
	t.Parallel()
	n, reader := openBulkNetwork(t, 0)
	contents := append(generateEntries(100, "a"), strings.Repeat("x", 300_000))
	published := n.CommitEntries(contents...)
	for _, entry := range generateEntries(140, "b") { // More rounds than one download covers.
		published, contents = append(published, n.CommitEntries(entry)...), append(contents, entry)
	}
	contents = append(contents, strings.Repeat("two rounds", 210_000))
	published = append(published, n.Publish(7, []byte(contents[241])))
	indexes := []int{0, 2, 3, 3, 1, 90, 100, 241, 5, 241, 101, 6}
	for index := range published {
		indexes = append(indexes, index)
	}
	var references []round.Reference
	var expected []string
	for _, index := range indexes {
		references, expected = append(references, published[index]), append(expected, contents[index])
	}
	entries, err := fetchAll(t, reader, references)
	require.NoError(t, err)
	require.True(t, slices.Equal(expected, entries))

	for _, index := range []int{1, 6} { // The second has several parts.
		changed := slices.Clone(references)
		changed[index].Digest[0]++
		entries, err = fetchAll(t, reader, changed)
		require.ErrorIs(t, err, client.ErrUnknown)
		require.Equal(t, expected[:index], entries)
	}
}

func TestListDataNamesTheRoundOfTheFirstUnvisitedEntry(t *testing.T) {
	t.Parallel()
	n, reader := openBulkNetwork(t, 0)
	for _, entry := range []string{"a", "b", "c"} {
		n.CommitEntries(entry)
	}
	nextRound, err := reader.ListData(t.Context(), "own", client.ListOptions{}, func(_ client.Entry, data []byte) error {
		return map[string]error{"b": io.EOF}[string(data)]
	})
	require.ErrorIs(t, err, io.EOF)
	require.EqualValues(t, 2, nextRound)
}

func TestFollowDataNeitherRepeatsNorSkipsThroughAnOutage(t *testing.T) {
	t.Parallel()
	n, reader := openBulkNetwork(t, time.Second)
	// The first round fills the queue, so the second has its own download.
	expected := slices.Concat(generateEntries(5000, "a"), generateEntries(10, "b"))
	n.CommitEntries(expected[:5000]...)
	n.CommitEntries(expected[5000:]...)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var entries []string
	failureCount := 0
	options := client.ListOptions{OnUnavailable: func(error) {
		failureCount++
		n.Withhold(round.ColumnSet{})
	}}
	err := reader.FollowData(ctx, "own", options, func(_ client.Entry, data []byte) error {
		if entries = append(entries, string(data)); len(entries) == 5000 {
			n.Withhold(round.AllColumns())
		}
		return map[int]error{len(expected): io.EOF}[len(entries)]
	})
	require.ErrorIs(t, err, io.EOF)
	require.Positive(t, failureCount)
	require.True(t, slices.Equal(expected, entries))
}

func TestListDataFromTheOldestRoundStartsWithARetainedEntry(t *testing.T) {
	t.Parallel()
	n, reader := openBulkNetwork(t, 0)
	expired := n.CommitEntries("expired")
	n.Floor.Store(2)
	n.CommitAfter(expired, "retained")
	var entries []string
	visit := func(_ client.Entry, data []byte) error {
		entries = append(entries, string(data))
		return nil
	}
	_, err := reader.ListData(t.Context(), "own", client.ListOptions{FromRound: 2}, visit)
	require.ErrorIs(t, err, client.ErrExpired)
	_, err = reader.ListData(t.Context(), "own", client.ListOptions{}, visit)
	require.NoError(t, err)
	require.Equal(t, []string{"retained"}, entries)
}
