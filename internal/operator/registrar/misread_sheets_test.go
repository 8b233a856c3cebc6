package registrar

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/invitation"
	"github.com/cobalt-relay/colonnade/internal/operator/roster"
)

func TestOrdinarySheetsAreNotMisread(t *testing.T) {
	for text, expectedName := range map[string]string{
		"Volunteer 2027,,\nName,Email,Stake\nAna,ana@example.org,512":                    "Ana",
		"Member\nAs of May\nNo.;Volunteer;Email;Stake\n1;Ana;ana@example.org;512":        "Ana",
		"Name, first name;Email;Stake\nDiaz, Ana;ana@example.org;512":                    "Diaz, Ana",
		"Name,Email,Stake\nVolunteer 2,ana@example.org,512":                              "Volunteer 2",
		"Name,Notes; misc.,Email,Stake\nAna,,ana@example.org,512":                        "Ana",
		"Name,Email,Stake\nAna,ana@example.org,512\nTotal,1,512":                         "Ana",
		"No.,Name,Email,Stake\n1,Ana,ana@example.org,512\nSum,1,,512":                    "Ana",
		"First name,Last name,Email,Stake\nAna,Sum,ana@example.org,512":                  "Ana Sum",
		"Name,Role,Email,Stake,Disk\nAna,Volunteer,ana@example.org,512,500":              "Ana",
		"Name,Email,Stake\nAna,ana@example.org,512,\nNAME,EMAIL,STAKE\nTotal (1),,512,,": "Ana",
	} {
		sheet, err := ParseInviteesCSV(strings.NewReader(text), 0)
		require.NoError(t, err, "%q", text)
		require.Equal(t, []roster.Invitation{{Person: roster.Person{Name: expectedName, Contact: "ana@example.org"}, Stake: 512}}, sheet.Invitees, "%q", text)
	}
	sheet, err := ParseInviteesCSV(strings.NewReader("First name,Last name\nAlice,Sum\nTotal,1"), 0)
	require.NoError(t, err)
	require.Equal(t, InviteeSheet{Invitees: []roster.Invitation{{Person: roster.Person{Name: "Alice Sum"}}}, TotalRows: []uint64{3}}, sheet)
}

func TestAmbiguousSheetsAreRefused(t *testing.T) {
	for text, expectedError := range map[string]string{
		"Name, title;Town\nDiaz, Ana;Lima":                    `row 1: the header "Name,title;Town" may be delimited`,
		"Name:,Cobalt Relay\nName,Email\nAna,ana@example.org": `row 2: "Name" is a column name, but row 1 is the header`,
		"Name,Email,Stake\nAna,,512\nBo,,32\nSumme,2,544":     `row 4: "Summe" has the sum of the other stakes, 544`,
		"Name,Email,Notes\nDiaz, Ana,ana@example.org,":        `row 2: 4 cells exceed the header's 3 in "Diaz,Ana,ana@example.org,"`,
		"Name,Town,Notes\nBo,Oslo,\nDiaz, Ana,Lima,":          "row 3: 4 cells",
		"Name\nAna\n---":                                         `row 3: the name "---" has no letter`,
		"Name,Stake,Notes\nAna,1,024,":                           `row 2: "1,024" may be one stake or two cells`,
		"Name,Stake,Notes\nAna,1,024":                            `row 2: "1,024" may be`,
		"Name,Stake,Notes\nBo,32,new\nAna,2,500":                 `row 3: "2,500" may be`,
		"Name,Email\nAna,ana@example.org\nANA,Ana@Example.org\n": `row 3: "ANA" is already in row 2`,
	} {
		_, err := ParseInviteesCSV(strings.NewReader(text), 0)
		require.ErrorContains(t, err, expectedError, "%q", text)
	}
	for text, expectedError := range map[string]string{
		"Node ID,Stake,Notes\n$1,1,024,":                             `row 2: "1,024" may be`,
		"First name,Last name,Node ID,Stake\nA,B,$1,1\nAlice,Sum,,5": "row 3: node_id",
	} {
		_, err := parseTestCSV(text)
		require.ErrorContains(t, err, expectedError, "%q", text)
	}
}

func TestAnotherLetterCaseIsTheSameVolunteer(t *testing.T) {
	registry := generateNetwork(t, 1).Registry
	stored := &roster.Roster{
		Members:     map[identity.NodeID]roster.Member{{1}: {Person: roster.Person{Name: "Bo Öst"}}},
		Invitations: map[invitation.ID]roster.Invitation{},
	}
	for _, contact := range []string{"ana@example.org", "Ana@Example.org"} {
		invitees := []roster.Invitation{{Person: roster.Person{Name: "Ana", Contact: contact}}, {Person: roster.Person{Name: "BO ÖST"}}}
		_, skipped, err := assignInvitations(stored, registry, InviteOptions{Invitees: invitees, Validity: time.Hour}, time.Now())
		require.NoError(t, err)
		require.Len(t, skipped, 1)
		require.Len(t, stored.Invitations, 1)
	}
}
