package round

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func signFragments(t *testing.T, parent ID, fragments ...Fragment) *Header {
	fields := HeaderFields{Parent: parent, DataBytes: 1000, Fragments: fragments, Commitments: [][]byte{{1}}}
	header, err := fields.Sign(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	require.NoError(t, err)
	return header
}

func listExtents(t *testing.T, reference Reference, headers ...*Header) (extents []Extent) {
	var position int64
	for _, header := range headers {
		extent, err := reference.Locate(header, position)
		require.NoError(t, err)
		extents, position = append(extents, extent), position+int64(extent.Length)
	}
	return extents
}

func TestLocateFollowsInterleavedFragments(t *testing.T) {
	first := signFragments(t, ID{}, Fragment{1, 100, Extent{100, 400}, 1000}, Fragment{1, 500, Extent{500, 500}, 20})
	second := signFragments(t, first.ID, Fragment{1, 500, Extent{7, 20}, 0})
	third := signFragments(t, second.ID, Fragment{1, 100, Extent{0, 1000}, 0})
	require.Equal(t, []Extent{{100, 400}, {}, {0, 1000}}, listExtents(t, Reference{Round: first.ID, Offset: 100, Length: 1400}, first, second, third))
	require.Equal(t, []Extent{{500, 500}, {7, 20}}, listExtents(t, Reference{Round: first.ID, Offset: 500, Length: 520}, first, second))
	require.Equal(t, []Extent{{0, 100}}, listExtents(t, Reference{Round: first.ID, Length: 100}, first))
	for _, contradicted := range []Reference{{Offset: 100, Length: 1401}, {Offset: 101, Length: 1399}, {Offset: 1000, Length: 1}} {
		contradicted.Round = first.ID
		_, err := contradicted.Locate(first, 0)
		require.ErrorIs(t, err, ErrContradicted)
	}
}

func TestLocatePrefersAFragmentToTheBytesThatFollowIt(t *testing.T) {
	first := signFragments(t, ID{}, Fragment{1, 0, Extent{0, 10}, 5})
	require.Equal(t, []Extent{{0, 10}}, listExtents(t, Reference{Round: first.ID, Length: 15}, first))
}

func TestLocateContinuesVersion1DataAtOffsetZero(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	first, err := SignHeader(key, Hash{}, ID{}, time.Unix(1, 0), [][]byte{{1}})
	require.NoError(t, err)
	second, err := SignHeader(key, Hash{}, first.ID, time.Unix(2, 0), [][]byte{{1}})
	require.NoError(t, err)
	require.Equal(t, []Extent{{9, RowPayloadBytes - 9}, {0, 9}}, listExtents(t, Reference{Round: first.ID, Offset: 9, Length: RowPayloadBytes}, first, second))
}
