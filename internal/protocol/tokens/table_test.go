package tokens

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/cobalt-relay/colonnade/internal/store/storetest"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

func FuzzLoadTable(f *testing.F) {
	revoked := Table{{Name: "rollup", Hash: HashSecret("secret"), CreatedAt: time.Unix(1, 0), IsRevoked: true}}
	seed, err := proto.Marshal(&wire.TokenList{Entries: revoked.EncodeEntries()})
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		states := storetest.NewMemory()
		require.NoError(t, states.WriteState(stateKey, encoded))
		table, _, err := LoadTable(states)
		if err != nil {
			return
		}
		merged := revoked.mergeTable(table)
		record := &wire.ReservedRecord{Tokens: merged.EncodeEntries()}
		require.NoError(t, record.Validate())
		require.LessOrEqual(t, proto.Size(record), merged.GetEncodedBytes())
		token, _ := merged.findToken(HashSecret("secret"))
		require.True(t, token.IsRevoked)
	})
}
