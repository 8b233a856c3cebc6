package registrar

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/operator/roster"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
)

// Each sheet has one volunteer with stake 512, and must be read so or refused.
func TestOrdinarySheetsAreNotMisread(t *testing.T) {
	for _, text := range []string{
		"Volunteer 2027,,\nName,Email,Stake\nAna,ana@example.org,512",
		"Name, first name;Email;Stake\nDiaz, Ana;ana@example.org;512",
		"Name,Email,Stake\nAna,ana@example.org,512\nTotal,1,512",
	} {
		sheet, err := ParseInviteesCSV(strings.NewReader(text), 0)
		knownbug.ExpectFailure(t, "W726", func(t testing.TB) {
			require.True(t, err != nil || len(sheet.Invitees) == 1 && sheet.Invitees[0].Stake == 512, "%q gives %v", text, sheet.Invitees)
		})
	}
	sheet, err := ParseInviteesCSV(strings.NewReader("First name,Last name\nAna,Diaz\nAlice,Sum"), 0)
	require.NoError(t, err)
	knownbug.ExpectFailure(t, "W726", func(t testing.TB) {
		require.Contains(t, sheet.Invitees, roster.Invitation{Person: roster.Person{Name: "Alice Sum"}})
	})
	members, err := parseTestCSV("Node ID,Stake,Notes\n$1,1,024,")
	knownbug.ExpectFailure(t, "W726", func(t testing.TB) { require.True(t, err != nil || members[0].Stake == 1024) })
}
