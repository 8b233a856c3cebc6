package textfile

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

type testDocument struct {
	Name    string     `toml:"name"`
	Count   int        `toml:"count"`
	Port    uint16     `toml:"port"`
	Rate    *float64   `toml:"rate"`
	IsOn    bool       `toml:"on"`
	Hosts   []string   `toml:"hosts"`
	Address netip.Addr `toml:"address"`
	Peers   []struct {
		Hosts []string `toml:"hosts"`
	} `toml:"peer,omitempty"`
}

func TestTOMLErrorsNameTheExpectedForm(t *testing.T) {
	const list = "a list of texts in brackets, such as ['first', 'second']"
	for text, expected := range map[string]string{
		"name = 5":                "line 1: name has the wrong form, expected a text in quotes",
		"\ncount = '5'":           "line 2: count has the wrong form, expected a whole number without quotes",
		"\nname = 500 GB":         "line 2: name has the wrong form, expected a text in quotes",
		"name = 1.5TB":            "line 1: name has the wrong form, expected a text in quotes",
		"count = 1.5":             "line 1: count has the wrong form, expected a whole number without quotes",
		"count.a = 1":             "line 1: count has the wrong form, expected a whole number without quotes",
		"[count]":                 "line 1: count has the wrong form, expected a whole number without quotes",
		"port = -1":               "line 1: port has the wrong form, expected a whole number without a sign or quotes",
		"rate = '2'":              "line 1: rate has the wrong form, expected a number without quotes",
		"on = 'true'":             "line 1: on has the wrong form, expected true or false, without quotes",
		"hosts = 'a'":             "line 1: hosts has the wrong form, expected " + list,
		"hosts = [1]":             "line 1: hosts has the wrong form, expected " + list,
		"address = []":            "line 1: address has the wrong form, expected a text in quotes",
		"peer = 1":                "line 1: peer has the wrong form, expected tables, each under a [[header]]",
		"[[peer]]\nhosts = 'a'":   "line 2: peer.hosts has the wrong form, expected " + list,
		"\nsize = 1":              `line 2: unknown key "size"`,
		"count =\u00a05":          "line 1: unexpected character U+00A0 (no-break space) at start of value",
		"\nname = \u201ca\u201d":  "line 2: unexpected character U+201C (left double quotation mark) at start of value",
		"name = '\u00e9'\u00a0\n": "line 1: expected newline but got U+00A0 (no-break space)",
	} {
		require.EqualError(t, DecodeTOML([]byte(text), new(testDocument)), expected, text)
	}
}

func FuzzDecodeTOML(f *testing.F) {
	f.Add("name = 'a'\n[[peer]]\nhosts = ['\u00a0")
	f.Fuzz(func(t *testing.T, text string) {
		if err := DecodeTOML([]byte(text), new(testDocument)); err != nil {
			require.NotContains(t, err.Error(), "textfile.testDocument")
		}
	})
}

func TestKeysThatDifferOnlyInLetterCaseAreRefused(t *testing.T) {
	for _, text := range []string{"Name = 'a'\nname = ''", "[[peer]]\n[[Peer]]", "[[peer]]\nhosts = []\nHOSTS = ['a']"} {
		require.ErrorContains(t, DecodeTOML([]byte(text), &testDocument{}), "differ only in letter case", text)
	}
	var document testDocument
	require.NoError(t, DecodeTOML([]byte("Name = 'a'\n[[peer]]\nhosts = []\n[[peer]]\nHosts = ['b']"), &document))
	require.Equal(t, []string{"a", "b"}, []string{document.Name, document.Peers[1].Hosts[0]})
}
