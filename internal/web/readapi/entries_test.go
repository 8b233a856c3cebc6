package readapi

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/listing"
)

func TestEntriesOfAnUnconfirmedPageSaySo(t *testing.T) {
	entry := listing.Entry{Reference: round.Reference{Round: round.ID{Number: 1}, Length: maxPageDataBytes}}
	for _, isUnconfirmed := range []bool{false, true} {
		var output bytes.Buffer
		page := limitData(listing.Page{Entries: []listing.Entry{entry, entry}, IsUnconfirmed: isUnconfirmed})
		require.NoError(t, new(Handlers).writePage(t.Context(), &output, "own", page, false))
		var decoded Page
		require.NoError(t, json.Unmarshal(output.Bytes(), &decoded))
		require.Equal(t, isUnconfirmed, decoded.Entries[0].IsUnconfirmed)
	}
}
