package registrar

import (
	"crypto/sha256"
	"encoding/binary"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/invitation"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/operator/roster"
	"github.com/cobalt-relay/colonnade/internal/protocol/coverage"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
)

func TestInviteeSheets(t *testing.T) {
	expected := []roster.Invitation{{Person: roster.Person{Name: "José Díaz", Contact: "j@example.org"}, Stake: 256}, {Person: roster.Person{Name: "=Li Wei"}, Stake: 256}}
	for _, text := range []string{
		"name,email\nJosé Díaz,j@example.org\n=Li Wei",
		"\ufeffVolunteers;;\r\n\r\nStake;E-mail;Name\r\n256;j@example.org;Jose\u0301\u00a0 Díaz \r\nStake;E-mail;Name\r\n256,0;;'=Li Wei\r\n512;;Total\r\n",
		"First name\tLast name\tContact\tNode ID\nJosé\tDíaz\tj@example.org\nA\tB\t\t$1\n=Li\tWei\t\t",
	} {
		sheet, err := ParseInviteesCSV(strings.NewReader(idReplacer.Replace(text)), 256)
		require.NoError(t, err, "%q", text)
		require.Equal(t, expected, sheet.Invitees, "%q", text)
	}
	for text, expectedError := range map[string]string{
		"email\na@example.org":            "no row has the column names name",
		"name\n":                          "no volunteer",
		"name\na\nb\na":                   "row 4: \"a\" is already in row 2",
		"name,email\n,a@example.org":      "row 2: the name is empty",
		"name\nJos\xe9":                   "CSV UTF-8",
		"name\nDoe, Jane":                 "row 2: 2 cells",
		"name,stake\na,":                  "row 2: stake",
		"name,town\na,x\nb,\"\nc,\"\nd,y": "row 3: a quotation mark",
	} {
		_, err := ParseInviteesCSV(strings.NewReader(text), 0)
		require.ErrorContains(t, err, expectedError, "%q", text)
	}
}

func TestRemovedVolunteerIsNotInvitedAgainAfterTheLedgerHasForgottenTheCode(t *testing.T) {
	removed, elsewhere := roster.Person{Name: "Removed"}, roster.Person{Name: "Admitted from another directory"}
	stored := &roster.Roster{
		Members:     map[identity.NodeID]roster.Member{{1}: {Person: removed}},
		Invitations: map[invitation.ID]roster.Invitation{{}: {Person: elsewhere, IsUsed: true}},
	}
	options := InviteOptions{Invitees: []roster.Invitation{{Person: removed}, {Person: elsewhere}}, Validity: time.Hour}
	codes, skipped, err := assignInvitations(stored, generateNetwork(t, 1).Registry, options, time.Now())
	require.NoError(t, err)
	require.Empty(t, codes)
	require.Equal(t, []roster.Person{removed, elsewhere}, skipped)
}

func TestOfflineAdmissionSeatsNobodyWhileNoWaveIsSafe(t *testing.T) {
	generated, directory := generateNetwork(t, 1), t.TempDir()
	generated.File.Path = filepath.Join(directory, network.FileName)
	require.NoError(t, network.WriteRegistry(generated.File.GetSiblingPath(network.RegistryFileName), generated.Registry))
	require.NoError(t, identity.WriteKeyFile(generated.File.GetSiblingPath(network.RegistryKeyFileName), generated.RegistryKey))
	requests := Requests{RegistryHead: generated.Registry.GetHead().Encode()}
	requests.Wave = Wave{Awaited: "Most voters are down.", Seatable: []identity.NodeID{generated.Nodes[memberIndex].NodeID}}
	signer := &Registrar{Network: generated.File, IsOffline: true, Progress: t.Output()}
	_, err := signer.Admit(t.Context(), AdmitOptions{Collected: &requests})
	require.NoError(t, err)
	registry, err := generated.File.ReadRegistry()
	require.NoError(t, err)
	require.Len(t, registry.GetCommittee().Seats, nodeCount)
}

func TestPublicKeyWarningNeedsMoreThanChance(t *testing.T) {
	var random, keyLike, other []identity.NodeID
	for number := range uint64(6000) {
		id := identity.NodeID(sha256.Sum256(binary.BigEndian.AppendUint64(nil, number)))
		if random = append(random, id); id.IsValidPublicKey() {
			keyLike = append(keyLike, id)
		} else {
			other = append(other, id)
		}
	}
	listWarnings := func(lists ...[]identity.NodeID) []string {
		assessed, impact := assessment{network: &network.File{}, after: Stakes{}}, Impact{}
		for _, id := range slices.Concat(lists...) {
			assessed.after[id] = 0
		}
		assessed.checkPublicKeys(&impact)
		require.Empty(t, impact.Hazards)
		return impact.Warnings
	}
	require.Empty(t, listWarnings(random))
	require.Empty(t, listWarnings(other))
	require.Len(t, listWarnings(other, keyLike[:20]), 1, "far fewer than chance")
	require.Len(t, listWarnings(other[:1000], keyLike), 1, "far more than chance")
}

func TestWaveLeavesTwoSettledMembersForEachOther(t *testing.T) {
	createAudit := func(counts map[string]int) (result reader.Audit) {
		for state, count := range counts {
			entry := coverage.RosterEntry{State: state, Role: "member"}
			if state == coverage.StateNeverStarted {
				entry.Role = ""
			}
			result.Roster = append(result.Roster, slices.Repeat([]coverage.RosterEntry{entry}, count)...)
		}
		return result
	}
	for expectedSize, counts := range map[int]map[string]int{
		5:   {coverage.StateAudited: 9, coverage.StateLive: 1},
		2:   {coverage.StateAudited: 10, "backfilling": 1, "unreachable": 1, coverage.StateNeverStarted: 1},
		0:   {coverage.StateAudited: 10, "backfilling": 5},
		390: {coverage.StateAudited: 800, "unreachable": 200, coverage.StateUnchecked: 1000, coverage.StateNeverStarted: 10},
	} {
		wave := computeWave(createAudit(counts))
		require.Equal(t, expectedSize, wave.Size)
		require.Equal(t, expectedSize == 0, wave.Awaited != "")
	}
	pending, lost := createAudit(map[string]int{coverage.StateAudited: 10}), createAudit(map[string]int{coverage.StateAudited: 10})
	pending.Committee.PendingVersion, lost.Risks = 7, []coverage.Risk{{State: coverage.QuorumLost, Message: "No quorum."}}
	for expected, result := range map[string]reader.Audit{"version 7 has not taken over": pending, "No quorum.": lost} {
		require.Zero(t, computeWave(result).Size)
		require.Contains(t, computeWave(result).Awaited, expected)
	}
}
