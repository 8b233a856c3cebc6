package history

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
)

func newTestHistory(hostCount int) *History {
	h := &History{Run: Run{Version: FormatVersion, Scenario: "test", HostCount: hostCount}}
	for index := range 3 {
		h.Nodes = append(h.Nodes, Node{Index: index, Host: index % hostCount})
	}
	return h
}

func TestPayloadIsReproducibleAndDistinct(t *testing.T) {
	payload := GeneratePayload(1, 2, 0, 2)
	require.Len(t, payload, 2*round.RowPayloadBytes)
	require.Equal(t, payload[:round.RowPayloadBytes], GeneratePayload(1, 2, 0, 1))
	for _, other := range [][]byte{GeneratePayload(2, 2, 0, 2), GeneratePayload(1, 3, 0, 2), GeneratePayload(1, 2, 1, 2)} {
		require.False(t, bytes.Equal(payload, other))
	}
}

func TestSaveAndLoad(t *testing.T) {
	h := newTestHistory(1)
	h.Reads = []Read{{Request: Request{At: 9, Outcome: OutcomeOK}, Node: 2, SHA256: round.Hash{1}}, {Request: Request{At: 3, Outcome: "backfilling"}}}
	h.Verdicts = []Verdict{{Node: 1, Status: "accepted", SampledColumns: []int{4, 5}}}
	for _, name := range []string{"history.jsonl", "history.jsonl.gz"} {
		path := filepath.Join(t.TempDir(), name)
		require.NoError(t, h.Save(path))
		loaded, err := Load(path)
		require.NoError(t, err)
		require.Equal(t, []Read{h.Reads[1], h.Reads[0]}, loaded.Reads)
		require.Equal(t, h.Verdicts, loaded.Verdicts)
	}
}

func TestLoadRejectsInvalidFiles(t *testing.T) {
	const run, node = `{"run":{"version":1}}` + "\n", `{"node":{"index":0}}` + "\n"
	for text, expected := range map[string]string{
		"":                                   ":1: ",
		node:                                 `:1: the first record`,
		`{"run":{"version":2}}`:              "version is 2, expected 1",
		run + "{]\n" + node:                  ":2: invalid character",
		run + `{"other":{}}`:                 ":2: unknown kind",
		run:                                  `no "node" record`,
		run + node + node:                    "missing or repeated",
		run + node + `{"read":{"node":1}}`:   "refers to node 1, expected 0 to 0",
		run + node + `{"fault":{"node":-1}}`: "refers to node -1",
	} {
		path := filepath.Join(t.TempDir(), "history.jsonl")
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		_, err := Load(path)
		require.ErrorContains(t, err, expected)
	}
}

func TestSyncedRecordsSurviveAPowerLoss(t *testing.T) {
	path := filepath.Join(t.TempDir(), "share.jsonl.gz")
	writer, err := Create(path)
	require.NoError(t, err)
	writer.Write(Record{Run: &Run{Version: FormatVersion}})
	writer.Write(Record{Acceptance: &Acceptance{At: 1}})
	require.NoError(t, writer.Sync())
	synced, err := os.ReadFile(path)
	require.NoError(t, err)
	writer.Write(Record{Acceptance: &Acceptance{At: 2}})
	require.NoError(t, writer.Close())
	whole, err := os.ReadFile(path)
	require.NoError(t, err)
	for _, content := range [][]byte{synced, whole[:len(synced)+3], append(synced, make([]byte, 4096)...)} {
		require.NoError(t, os.WriteFile(path, content, 0o600))
		share, err := LoadShare(path)
		require.NoError(t, err)
		require.Equal(t, []Acceptance{{At: 1}}, share.Acceptances)
	}
}

func TestMergeCorrectsClocksAndAccountsForFailedHosts(t *testing.T) {
	first := newTestHistory(3)
	first.Hosts = []Host{{Index: 0, End: 9000, IsFinished: true}}
	interrupted := &History{
		Run: first.Run, Acceptances: []Acceptance{{At: 3000, Node: 1}}, Reads: []Read{{Request: Request{At: 3100, End: 3200}, Node: 1}},
		Verdicts: []Verdict{{AcceptedAt: 3000}},
		Hosts:    []Host{{Index: 1, End: 100}, {Index: 1, LaunchedAt: 1500, End: 5000, ClockOffset: time.Millisecond}},
	}
	resumed := &History{Run: first.Run, Hosts: []Host{{Index: 1, LaunchedAt: 7000, End: 9000, IsFinished: true}}}
	merged, err := Merge([]*History{resumed, first, interrupted})
	require.NoError(t, err)
	require.Equal(t, []Acceptance{{At: 2000, Node: 1}}, merged.Acceptances)
	require.Equal(t, []Verdict{{AcceptedAt: 3000}}, merged.Verdicts)
	require.Equal(t, Request{At: 2100, End: 2200}, merged.Reads[0].Request)
	require.Equal(t, []Fault{
		{Node: 2, Action: scenario.ActionKill, Cause: CauseHostFailure},
		{At: 4000, End: 4000, Node: 1, Action: scenario.ActionPowerLoss, Cause: CauseHostFailure},
	}, merged.Faults)
	require.Equal(t, Host{Index: 1, LaunchedAt: 500, End: 9000, IsFinished: true}, merged.Hosts[1])

	_, err = Merge([]*History{resumed})
	require.ErrorContains(t, err, "lack that of host 0")
	resumed.Run.Seed++
	_, err = Merge([]*History{first, resumed})
	require.ErrorContains(t, err, "another run")
}

func FuzzDecodeRecords(f *testing.F) {
	f.Add(`{"run":{"version":1,"host_count":2}}` + "\n" + `{"node":{"index":0}}` + "\n" + `{"host":{"index":1,"end":5}}` + "\n" + `{"ban":{"peer":-1}}`)
	f.Fuzz(func(t *testing.T, text string) {
		h, err := decodeRecords(strings.NewReader(text))
		if err != nil || h.validate() != nil {
			return
		}
		for _, ban := range h.Bans {
			require.True(t, ban.Node >= 0 && ban.Node < len(h.Nodes) && ban.Peer < len(h.Nodes))
		}
	})
}
