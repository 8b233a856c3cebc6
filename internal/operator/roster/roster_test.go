package roster

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/network"
)

func TestConcurrentUpdatesKeepEveryName(t *testing.T) {
	file := &network.File{Path: filepath.Join(t.TempDir(), network.FileName)}
	var group sync.WaitGroup
	for index := range byte(4) {
		group.Go(func() {
			assert.NoError(t, Update(t.Context(), file, func(stored *Roster) error {
				stored.SetPerson(identity.NodeID{index}, Person{Name: "name"})
				return nil
			}))
		})
	}
	group.Wait()
	stored, err := Load(file)
	require.NoError(t, err)
	require.Len(t, stored.Members, 4)

	file.NetworkID[0] = 1
	_, err = Load(file)
	require.ErrorContains(t, err, "is the roster of network")
	require.NoError(t, os.WriteFile(file.GetSiblingPath(FileName), []byte("{"), 0o600))
	require.ErrorContains(t, Update(t.Context(), file, func(*Roster) error { return nil }), "restore it")
}

func TestDownSinceIsTheFirstFailureAfterTheLastSighting(t *testing.T) {
	stored, id := &Roster{Members: map[identity.NodeID]Member{}}, identity.NodeID{1}
	getHour := func(hour int) time.Time { return time.Date(2030, 1, 1, hour, 0, 0, 0, time.UTC) }
	for hour, isUp := range []bool{false, true, false, false} {
		stored.RecordCheck(id, isUp, getHour(hour))
	}
	require.Equal(t, Member{LastSeenAt: getHour(1), DownSince: getHour(2)}, stored.Members[id])
	stored.RecordCheck(id, true, getHour(5))
	stored.RecordCheck(id, false, getHour(4))
	require.Equal(t, Member{LastSeenAt: getHour(5)}, stored.Members[id])
}

func TestCellsStayTextInSpreadsheets(t *testing.T) {
	for _, text := range []string{"=1+1", "+49 30 1", "-a", "@a", "\t=1", "0.5.0", "007", "0", "1e5", "TRUE", "Mar 5", "SEPT1"} {
		require.Equal(t, "'"+text, QuoteCell(text))
		require.Equal(t, text, UnquoteCell(QuoteCell(text)))
	}
	for _, text := range []string{"", "José", "李", "v0.5.0", "a1@example.org", "0xab12", "May"} {
		require.Equal(t, text, QuoteCell(text))
	}
	require.Equal(t, "'t Hart", UnquoteCell("'t Hart"))
	require.Equal(t, "'t Hart", UnquoteCell(QuoteCell("'t Hart")))
}
