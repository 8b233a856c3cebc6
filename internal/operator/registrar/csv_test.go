package registrar

import (
	"crypto/ed25519"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

var idReplacer = strings.NewReplacer("$1", identity.NodeID{0xa1}.String(), "$2", identity.NodeID{0xb2}.String())

func parseTestCSV(text string) (members []membership.Member, _ error) {
	rows, err := ParseMembersCSV(strings.NewReader(idReplacer.Replace(text)), nil)
	for _, row := range rows {
		members = append(members, row.Member)
	}
	return members, err
}

func TestCSVAsSpreadsheetsSaveIt(t *testing.T) {
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(idReplacer.Replace("node_id\tstake\r\n$1\t256\r\n$2\t4096\r\n"))
	require.NoError(t, err)
	for _, text := range []string{
		"node_id,stake\n$1,256\n$2,4096",
		"\ufeffNode ID,Stake\r\n$1,256.00\r\n\r\n,\r\n$2,\"4,096\"\r\n",
		"sep=;\nMembers;;\n\nName;Stake;Node-ID\nJos\xe9;256,0;$1\n\"a;\nb\"; 4\u202f096 ;$2;;\n",
		"node_id,stake\r$1,256\r$2,4096\r",
		utf16,
		"node_id,stake\n$1,256\n$2,4096\nTotal,4352",
		"name,node_id,stake\nTotal,$1,256\nSubtotal,,256\nb,$2,4096\nGRAND TOTAL:,2,4.352",
		"Name;Node ID;Stake\na;$1;256\nb;$2;4096\nSumme;;4352",
	} {
		members, err := parseTestCSV(text)
		require.NoError(t, err, "%q", text)
		require.Equal(t, []membership.Member{{NodeID: identity.NodeID{0xa1}, Stake: 256}, {NodeID: identity.NodeID{0xb2}, Stake: 4096}}, members, "%q", text)
	}
}

func TestCSVErrorsNameTheRow(t *testing.T) {
	for text, expected := range map[string]string{
		"":                                         "no row has the column names",
		"node_id,stake\n":                          "no member",
		"node_id,stake,stake\n$1,1,2":              "row 1: the header has several",
		"title\n\nnode_id,stake\n0x12,1":           "row 4: node_id \"0x12\"",
		"node_id,stake,x\n$1,1,\"a\nb\"\n$2":       "row 3: stake \"\"",
		"node_id,stake\n$1,1\n$1,2":                "row 3: node $1 is already in row 2",
		"node_id,stake\n$1,4,096":                  "row 2: 3 cells",
		"node_id,stake\n$1,4.096":                  "row 2: stake \"4.096\" may have",
		"node_id;stake\n$1;4,000":                  "row 2: stake \"4,000\" may have",
		"node_id,stake\n$1,4.1E+03":                "row 2: stake",
		"name,node_id,stake\na,$1,1\nb,$2,1\nc,,3": "row 4: node_id",
		"name,node_id,stake\nTotal,0x12,1":         "row 2: node_id",
		"node_id,stake\n$1,-1":                     "row 2: stake",
		"node_id,stake\n$1,1.5":                    "row 2: stake",
		"node_id;stake\n$1;4.096,000":              "row 2: stake",
		"node_id,stake\n$1,\"1\n$2,2":              "row 2: extraneous or missing",
	} {
		_, err := parseTestCSV(text)
		require.ErrorContains(t, err, idReplacer.Replace(expected), "%q", text)
	}
}

func TestCSVWithDittoMarksLosesNoRow(t *testing.T) {
	for _, text := range []string{
		"node_id\tstake\ttown\n$1\t1\t\"\n$2\t1\t\"\n",
		"town,node_id,stake\n\",$1,1\n\",$2,1\n",
		"node_id;town;stake\n$1;\";1\n$2;\";2\n",
	} {
		_, err := parseTestCSV(text)
		require.ErrorContains(t, err, "row 2: a quotation mark", "%q", text)
	}
}

func TestCSVRowWithoutANodeIDCanBeSkipped(t *testing.T) {
	var skipped []int
	skipRow := func(number int) { skipped = append(skipped, number) }
	members, err := ParseMembersCSV(strings.NewReader(idReplacer.Replace("name,node_id,stake\na,$1,1\nb,,5\nc,$2,1\nd")), skipRow)
	require.NoError(t, err)
	require.Len(t, members, 2)
	require.Equal(t, []int{3, 5}, skipped)
	_, err = ParseMembersCSV(strings.NewReader(idReplacer.Replace("name,node_id,stake\na,$1,1\n$2,,5")), skipRow)
	require.ErrorContains(t, err, "row 3: node_id")
}

func FuzzParseMembersCSV(f *testing.F) {
	f.Add("name;node_id;stake\n\"a\nb\";$1;1 024,0\nc;$2;5\n")
	f.Fuzz(func(t *testing.T, text string) {
		if members, err := parseTestCSV(text); err == nil {
			_, err = membership.SignRegistry(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), round.Hash{1}, 1, members)
			require.NoError(t, err)
		}
	})
}
