package publishing

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
)

func TestMetadataSizesAreBounded(t *testing.T) {
	metadata := &wire.RoundMetadata{Keys: []*wire.RetryKey{{EntryIndex: 1<<21 - 1, Hash: make([]byte, 32)}}}
	require.Equal(t, retryKeyBytes, proto.Size(metadata))
	largest := Submission{Namespace: strings.Repeat("n", 64), Key: round.Hash{1}}
	require.LessOrEqual(t, largest.getEntryBytes()+emptyMetadataBytes, MaxOverheadBytes)
}

func FuzzDecodeTrailer(f *testing.F) {
	header := &round.Header{ID: round.ID{Number: 7}, DataBytes: 1000}
	entry := round.IndexEntry{Namespace: "rollup", Reference: round.Reference{Round: header.ID, Offset: 900, Length: 100}}
	index := entry.AppendEncoding(nil)
	entry.Namespace = round.ReservedNamespace
	seed, err := proto.Marshal(&wire.RoundMetadata{
		Keys:          []*wire.RetryKey{{Hash: make([]byte, 32)}},
		Tokens:        []*wire.TokenEntry{{Name: round.DefaultNamespace, Hash: make([]byte, 32)}},
		InheritedKeys: []*wire.InheritedKey{{Round: 1, Hash: make([]byte, 32)}},
	})
	require.NoError(f, err)
	f.Add(entry.AppendEncoding(index), seed)
	f.Fuzz(func(t *testing.T, index, encoded []byte) {
		entries, extent, _ := splitIndex(header, index)
		require.LessOrEqual(t, extent.End(), header.DataBytes)
		metadata, _ := decodeMetadata(encoded, len(entries))
		for _, key := range metadata.GetKeys() {
			require.Less(t, int(key.EntryIndex), len(entries))
			require.Len(t, key.Hash, len(round.Hash{}))
		}
		for _, key := range metadata.GetInheritedKeys() {
			require.Len(t, key.Hash, len(round.Hash{}))
		}
		for _, token := range metadata.GetTokens() {
			require.Len(t, token.Hash, len(round.Hash{}))
		}
	})
}
