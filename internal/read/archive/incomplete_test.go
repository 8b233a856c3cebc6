package archive

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCertificateThatReturnsIsStored(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	reference := f.addRound("a")[0]
	header := f.tip
	for _, node := range f.Mocks {
		node.Certificates.Delete(header.Hash)
	}
	f.addRound("b")
	require.NoError(t, f.runArchiver(Options{Network: f.openReader(2 * time.Second)}))
	_, err := f.openArchive(f.file).readBundle(t.Context(), reference)
	require.ErrorIs(t, err, ErrMissing)
	require.False(t, isOmission(err))

	f.StoreCertificate(header)
	for range 2 {
		f.flush()
		require.Len(t, f.listSegmentPaths(), 2)
	}
	_, err = f.openArchive(f.file).readBundle(t.Context(), reference)
	require.NoError(t, err)
	f.requireComplete(f.file, 2)
}
