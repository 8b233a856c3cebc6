package network

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

func newTestFile(t testing.TB) (*File, string) {
	file, err := New(round.Hash{1}, bytes.Repeat([]byte{2}, 32), bytes.Repeat([]byte{3}, 32), Settings{})
	require.NoError(t, err)
	require.NoError(t, file.SetBootstrapNode(BootstrapNode{PublicKey: bytes.Repeat([]byte{4}, 32), Addresses: []string{ConvertAddress("127.0.0.1:7594")}}))
	text, err := file.Encode()
	require.NoError(t, err)
	return file, string(text)
}

func TestSavedFileLoadsWithItsDefaults(t *testing.T) {
	file, text := newTestFile(t)
	file.Path = filepath.Join(t.TempDir(), FileName)
	require.NoError(t, file.Save())
	loaded, err := Load(file.Path)
	require.NoError(t, err)
	require.Equal(t, file, loaded)
	require.EqualValues(t, 129_600, loaded.RetentionRounds)
	require.Equal(t, 12*time.Second, loaded.Interval)
	_, err = Parse([]byte("\ufeff" + strings.ReplaceAll(text, "\n", "\r\n")))
	require.NoError(t, err)

	registry, err := loaded.ReadRegistry()
	require.NoError(t, err)
	require.Nil(t, registry)
	require.NoError(t, os.WriteFile(file.GetSiblingPath(RegistryFileName), []byte("damaged"), 0o600))
	_, err = loaded.ReadRegistry()
	require.ErrorContains(t, err, RegistryFileName)
}

func TestErrorsNameTheKeyOrLine(t *testing.T) {
	_, text := newTestFile(t)
	for _, testCase := range [][3]string{
		{"version = 1", "version = 2", "version is 2"},
		{"max_blobs = 48", "max_blobs = 257", "max_blobs is 257"},
		{"max_blobs", "max_blob", `line 7: unknown key "max_blob"`},
		{"stripe_rows = 8", "", "stripe_rows is 0"},
		{"'kzg'", "'md5'", `scheme is "md5"`},
		{"'12s'", "'12'", "line 9"},
		{"'18d'", "'1s'", "retention is 1s"},
		{"stake_per_group = 32", "stake_per_group = 0", "stake_per_group is 0"},
		{"registry_key", "#", "registry_key"},
		{"0x0202", "0x02", "line 4"},
		{"udp/7594", "udp/70000", "bootstrap entry 1: address"},
	} {
		_, err := Parse([]byte(strings.Replace(text, testCase[0], testCase[1], 1)))
		require.ErrorContains(t, err, testCase[2])
	}
}

func TestConvertAddress(t *testing.T) {
	require.Equal(t, "/ip6/::1/udp/9/quic-v1", ConvertAddress("[::1]:9"))
	require.Equal(t, "/dns/node.example/udp/9/quic-v1", ConvertAddress("node.example:9"))
	require.Error(t, ValidateAddress(ConvertAddress("node.example")))
}

func FuzzParse(f *testing.F) {
	_, text := newTestFile(f)
	f.Add([]byte(text))
	f.Fuzz(func(t *testing.T, text []byte) {
		if file, err := Parse(text); err == nil {
			require.Positive(t, file.RetentionRounds)
			require.Positive(t, file.CountStripes(file.MaxRows))
			_, err = file.Encode()
			require.NoError(t, err)
		}
	})
}
