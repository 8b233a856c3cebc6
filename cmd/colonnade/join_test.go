package main

import (
	"crypto/sha256"
	"encoding/csv"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/invitation"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/node/daemon"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/operator/registrar"
	"github.com/cobalt-relay/colonnade/internal/operator/roster"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
)

// startInvitingNetwork returns a launched network of four nodes with one round of data.
func startInvitingNetwork(t *testing.T) (nodes *devnettest.Network, stops []func()) {
	nodes = devnettest.Create(t, 3, 0)
	stops = nodes.StartAll()
	nodes.Publish(100)
	return nodes, stops
}

func runForOutput(t *testing.T, input string, arguments ...string) string {
	t.Helper()
	status, stdout, stderr := runWithInput(input, arguments...)
	require.Zero(t, status, stderr)
	return stdout
}

func runForCSV(t *testing.T, input string, arguments ...string) [][]string {
	t.Helper()
	rows, err := csv.NewReader(strings.NewReader(strings.TrimPrefix(runForOutput(t, input, arguments...), "\ufeff"))).ReadAll()
	require.NoError(t, err)
	return rows[1:]
}

func joinAndStart(t *testing.T, code string) (report joinReport, running *daemon.Daemon, stop func()) {
	report = runForJSON[joinReport](t, code, "join", "-", "--data-dir", filepath.Join(t.TempDir(), "node"))
	running, stop = startDaemon(t, report.DataDirectory, listenOnLoopback(t))
	return report, running, stop
}

func waitForProblem(t *testing.T, running *daemon.Daemon, kind health.Kind, message string) {
	t.Helper()
	devnettest.WaitUntil(t, "the node reports "+message, func() bool {
		problems := getNodeStatus(t, running).Problems
		return !health.HasProblem(problems, health.NotRegistered.Code) && slices.ContainsFunc(problems, func(problem health.Problem) bool {
			return problem.Code == kind.Code && strings.Contains(problem.Message, message)
		})
	})
}

func waitForAdmissionRequest(t *testing.T, running *daemon.Daemon) {
	t.Helper()
	waitForProblem(t, running, health.AwaitingAdmission, "next 'colonnade registry admit'")
}

func listAdmitted(admission registrar.Admission) (ids []identity.NodeID) {
	for _, wave := range admission.Waves {
		for _, applicant := range wave.Admitted {
			ids = append(ids, applicant.NodeID)
		}
	}
	return ids
}

// copyOperatorDirectory returns the network file of a backup with the key and any roster.
func copyOperatorDirectory(t *testing.T, networkPath string) string {
	directory := t.TempDir()
	for _, name := range []string{network.FileName, network.RegistryFileName, network.RegistryKeyFileName, roster.FileName} {
		if content, err := os.ReadFile(filepath.Join(filepath.Dir(networkPath), name)); err == nil {
			require.NoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
		}
	}
	return filepath.Join(directory, network.FileName)
}

func TestInvitedNodesAreAdmittedInWavesWithTheirNames(t *testing.T) {
	t.Parallel()
	nodes, _ := startInvitingNetwork(t)
	networkFlag, sheet := "--network="+nodes.NetworkFile, "Name;Email;Stake\n=Ada;a@example.org;320\nBo;;0\nCy;;0\nDi;;0\nEd;;0\n"
	rows := runForCSV(t, sheet, "registry", "invite", networkFlag, "--sheet", "-")
	require.Equal(t, []string{"'=Ada", "a@example.org", "320"}, rows[0][:3])
	var ids []identity.NodeID
	var stops []func()
	for _, row := range rows[:3] {
		report, running, stop := joinAndStart(t, row[4])
		waitForAdmissionRequest(t, running)
		ids, stops = append(ids, report.NodeID), append(stops, stop)
	}
	stopped := runForJSON[joinReport](t, "", "join", rows[3][4], "--data-dir", t.TempDir())
	require.Positive(t, stopped.HolderCount)
	require.Contains(t, runForOutput(t, "", "registry", "requests", networkFlag),
		"3 running, 1 not running, 0 with another node's code, 0 with an unusable code. Open invitations without a request: 1.")
	require.False(t, runForJSON[registrar.Admission](t, "", "registry", "admit", networkFlag, "--dry-run").Waves[0].IsApplied)

	admission := runForJSON[registrar.Admission](t, "", "registry", "admit", networkFlag)
	require.ElementsMatch(t, ids, listAdmitted(admission))
	require.LessOrEqual(t, len(admission.Waves[0].Admitted), len(nodes.Nodes)/2)
	require.Len(t, admission.Remaining, 1)
	require.Equal(t, stopped.NodeID, admission.Remaining[0].NodeID)
	require.Len(t, runForJSON[registrar.CommitteeDescription](t, "", "registry", "committee", networkFlag).Voters, 6)
	require.Regexp(t, ids[0].String()+" +320 +10", runForOutput(t, "", "registry", "list", networkFlag))
	nodes.Publish(200)

	repeated := runForCSV(t, sheet, "registry", "invite", networkFlag, "--sheet", "-")
	require.Len(t, repeated, 2)
	require.Equal(t, parseTestCode(t, rows[3][4]).Invitation, parseTestCode(t, repeated[0][4]).Invitation)

	require.Regexp(t, `(?s)^Members: 7 advertised.*`+ids[0].String()+` [^\n]*=Ada\n`, runForOutput(t, "", "audit", networkFlag))
	stops[0]()
	listDown := func(duration string) [][]string {
		return runForCSV(t, "", "audit", networkFlag, "--timeout", "2s", "--down-for", duration, "--csv")
	}
	require.Empty(t, listDown("1d"))
	file, err := network.Load(nodes.NetworkFile)
	require.NoError(t, err)
	require.NoError(t, roster.Update(t.Context(), file, func(stored *roster.Roster) error {
		member := stored.Members[ids[0]]
		require.NotZero(t, member.LastSeenAt)
		member.DownSince = member.DownSince.Add(-24 * time.Hour)
		stored.Members[ids[0]] = member
		return nil
	}))
	down := listDown("1d")
	require.Len(t, down, 1)
	require.Equal(t, []string{"'=Ada", "a@example.org", ids[0].String(), "unreachable"}, down[0][:4])
}

func parseTestCode(t *testing.T, text string) invitation.Code {
	code, err := invitation.ParseCode(text)
	require.NoError(t, err)
	return code
}

func TestCodeAdmitsOneNodeEvenAfterARestoreAndARemoval(t *testing.T) {
	t.Parallel()
	nodes, _ := startInvitingNetwork(t)
	networkFlag := "--network=" + nodes.NetworkFile
	code := runForOutput(t, "", "registry", "invite", "Ada", networkFlag)
	backupFlag := "--network=" + copyOperatorDirectory(t, nodes.NetworkFile)
	daemons := map[identity.NodeID]*daemon.Daemon{}
	for range 2 {
		report, running, _ := joinAndStart(t, code)
		waitForAdmissionRequest(t, running)
		daemons[report.NodeID] = running
	}
	staleRequests := filepath.Join(t.TempDir(), "requests.json")
	require.NoError(t, os.WriteFile(staleRequests, []byte(runForOutput(t, "", "registry", "requests", networkFlag, "--json")), 0o600))
	admitted := listAdmitted(runForJSON[registrar.Admission](t, "", "registry", "admit", networkFlag))
	require.Len(t, admitted, 1)
	require.True(t, runForJSON[joinReport](t, "", "join", code, "--data-dir", daemons[admitted[0]].DataDirectory).IsMember)
	runForOutput(t, "", "registry", "remove", networkFlag, admitted[0].String(), "--yes")

	requireExit(t, 1, "collect them again", "registry", "admit", backupFlag, "--requests", staleRequests)
	repeated := runForJSON[registrar.Admission](t, "", "registry", "admit", backupFlag, "--wave-size", "2")
	require.Empty(t, repeated.Waves)
	require.Equal(t, 2, registrar.Requests{Applicants: repeated.Remaining}.CountApplicants(registrar.ApplicantRefused))
	requireExit(t, 1, "has used a code", "registry", "invite", "Ada", backupFlag)
	unusedDirectory := filepath.Join(t.TempDir(), "node")
	requireExit(t, 1, "admitted a node already", "join", code, "--data-dir", unusedDirectory)
	require.NoDirExists(t, unusedDirectory)

	delete(daemons, admitted[0])
	for id, running := range daemons {
		waitForProblem(t, running, health.InvitationUnusable, "admitted a node already")
		secondCode := runForOutput(t, "", "registry", "invite", "Ada", backupFlag, "--again")
		require.Equal(t, id, runForJSON[joinReport](t, "", "join", secondCode, "--data-dir", running.DataDirectory).NodeID)
		waitForAdmissionRequest(t, running)
		runForOutput(t, "", "registry", "uninvite", "Ada", backupFlag)
		waitForProblem(t, running, health.InvitationUnusable, "revoked")
	}
}

func TestRequestSurvivesAllRestartsAndIsAdmittedOffline(t *testing.T) {
	t.Parallel()
	nodes, stops := startInvitingNetwork(t)
	offlineFlag := "--network=" + copyOperatorDirectory(t, nodes.NetworkFile)
	require.NoError(t, os.Remove(filepath.Join(filepath.Dir(nodes.NetworkFile), network.RegistryKeyFileName)))
	report, running, stop := joinAndStart(t, runForOutput(t, "", "registry", "invite", "Ada", offlineFlag, "--offline"))
	waitForAdmissionRequest(t, running)
	for _, stopNode := range append(stops, stop) {
		stopNode()
	}
	nodes.StartAll()
	startDaemon(t, report.DataDirectory, listenOnLoopback(t))
	nodes.Publish(200)

	requestsPath := filepath.Join(t.TempDir(), "requests.json")
	admitOffline := func() []identity.NodeID {
		require.NoError(t, os.WriteFile(requestsPath, []byte(runForOutput(t, "", "registry", "requests", "--network", nodes.NetworkFile, "--json")), 0o600))
		return listAdmitted(runForJSON[registrar.Admission](t, "", "registry", "admit", offlineFlag, "--offline", "--requests", requestsPath))
	}
	devnettest.WaitUntil(t, "the node is admitted", func() bool { return slices.Contains(admitOffline(), report.NodeID) })
	runForOutput(t, "", "registry", "send", offlineFlag)
	devnettest.WaitUntil(t, "the next admission seats the node", func() bool {
		require.Empty(t, admitOffline())
		runForOutput(t, "", "registry", "send", offlineFlag)
		return len(runForJSON[registrar.CommitteeDescription](t, "", "registry", "committee", offlineFlag).Voters) == len(nodes.Nodes)
	})
}

func TestInterruptedAndConcurrentAdmissionsUseACodeOnce(t *testing.T) {
	t.Parallel()
	nodes, _ := startInvitingNetwork(t)
	networkFlag := "--network=" + nodes.NetworkFile
	startApplicant := func(code string) {
		_, running, _ := joinAndStart(t, code)
		waitForAdmissionRequest(t, running)
	}
	countVoters := func() int {
		return len(runForJSON[registrar.CommitteeDescription](t, "", "registry", "committee", networkFlag).Voters)
	}
	// An offline admission leaves the directory as a kill before the sending does.
	startApplicant(runForOutput(t, "", "registry", "invite", "Ada", networkFlag))
	requestsPath := filepath.Join(t.TempDir(), "requests.json")
	require.NoError(t, os.WriteFile(requestsPath, []byte(runForOutput(t, "", "registry", "requests", networkFlag, "--json")), 0o600))
	runForOutput(t, "", "registry", "admit", networkFlag, "--offline", "--requests", requestsPath, "--wave-size", "1")
	require.Empty(t, runForJSON[registrar.Admission](t, "", "registry", "admit", networkFlag).Waves)
	require.Equal(t, 4, countVoters())

	code := runForOutput(t, "", "registry", "invite", "Bo", networkFlag)
	startApplicant(code)
	startApplicant(code)
	var commands sync.WaitGroup
	for _, path := range []string{nodes.NetworkFile, copyOperatorDirectory(t, nodes.NetworkFile)} {
		commands.Go(func() {
			status, _, stderr := runWithInput("", "registry", "admit", "--network", path, "--wave-size", "2")
			assert.Zero(t, status, stderr)
		})
	}
	commands.Wait()
	require.Contains(t, runForOutput(t, "", "registry", "list", networkFlag), "member count 6.")
	require.Equal(t, 5, countVoters())
}

func TestJoinTrustsOnlyWhatTheCodeAndTheMembersHaveSigned(t *testing.T) {
	t.Parallel()
	nodes := devnettest.Create(t, 1, 0)
	operatorFile, err := network.Load(copyOperatorDirectory(t, nodes.NetworkFile))
	require.NoError(t, err)
	served, err := network.Load(nodes.NetworkFile)
	require.NoError(t, err)
	socket := listenOnLoopback(t)
	defer socket.Close()
	unsignedAddress := network.ConvertAddress(socket.LocalAddr().String())
	served.Bootstrap[1].Addresses = append(served.Bootstrap[1].Addresses, unsignedAddress)
	served.Bootstrap = append(served.Bootstrap, network.BootstrapNode{PublicKey: served.RegistryKey, Addresses: []string{unsignedAddress}})
	require.NoError(t, served.Save())
	nodes.StartAll()
	nodes.Publish(100)
	key, err := operatorFile.ReadRegistryKey(operatorFile.GetSiblingPath(network.RegistryKeyFileName))
	require.NoError(t, err)
	createCode := func(file *network.File, validity time.Duration) string {
		return invitation.NewCode(key, file, invitation.ID{Batch: invitation.Batch{ExpiresAt: uint64(time.Now().Add(validity).Unix())}}, 0, file.Bootstrap[:1]).Encode()
	}
	dataDirectory, otherParameters := filepath.Join(t.TempDir(), "node"), *operatorFile
	otherParameters.StakePerGroup++
	requireExit(t, 1, "does not match the code", "join", createCode(&otherParameters, time.Hour), "--data-dir", dataDirectory)
	requireExit(t, 1, "has expired", "join", createCode(operatorFile, -time.Second), "--data-dir", dataDirectory)
	code := createCode(operatorFile, time.Hour)
	requireExit(t, 2, "incomplete or altered", "join", code[:len(code)-8], "--data-dir", dataDirectory)
	require.NoDirExists(t, dataDirectory)

	runForOutput(t, "", "join", code[:76], code[76:], "--data-dir", dataDirectory)
	joined, err := network.Load(filepath.Join(dataDirectory, network.FileName))
	require.NoError(t, err)
	require.Equal(t, operatorFile.GetDigest(), joined.GetDigest())
	require.ElementsMatch(t, operatorFile.Bootstrap, joined.Bootstrap)
	request, err := os.ReadFile(filepath.Join(dataDirectory, node.JoinRequestFileName))
	require.NoError(t, err)
	require.Len(t, request, 2*invitation.RequestBytes+1)
}

func TestAnnouncedReleaseReachesStatusAndVerifiesDownloads(t *testing.T) {
	t.Parallel()
	nodes, _ := startInvitingNetwork(t)
	networkFlag, apiFlag, directory := "--network="+nodes.NetworkFile, "--api="+nodes.Nodes[1].GetClient().URL, t.TempDir()
	genuinePath, checksumsPath := filepath.Join(directory, "download"), filepath.Join(directory, "SHA256SUMS")
	require.NoError(t, os.WriteFile(genuinePath, []byte("release"), 0o600))
	require.NoError(t, os.WriteFile(checksumsPath, fmt.Appendf(nil, "%x  colonnade.zip\n", sha256.Sum256([]byte("release"))), 0o600))
	requireExit(t, 1, "announced no release", "verify-release", genuinePath, apiFlag)
	requireExit(t, 2, "--date is", "registry", "announce", "v99.0.0", networkFlag, "--checksums", checksumsPath, "--date", "01/02/2030")
	for date, expected := range map[string]string{"2999-01-31": "(upgrade_announced)", "2001-01-31": "(upgrade_overdue)"} {
		runForOutput(t, "", "registry", "announce", "v99.0.0", networkFlag, "--checksums", checksumsPath, "--date", date)
		devnettest.WaitUntil(t, "the status has the announcement", func() bool {
			return strings.Contains(runForOutput(t, "", "status", apiFlag), expected+": The cooperative asks for version v99.0.0 by "+date)
		})
	}
	for _, source := range []string{apiFlag, networkFlag} {
		require.Contains(t, runForOutput(t, "", "verify-release", genuinePath, source), "is colonnade.zip of version v99.0.0")
		requireExit(t, 1, "do not install it", "verify-release", genuinePath, checksumsPath, source)
	}
	require.Regexp(t, `(?s)0 of 4 members and 0 of 3 voters are ready.*match the filter: 4\.`, runForOutput(t, "", "audit", networkFlag, "--outdated"))
	runForOutput(t, "", "registry", "announce", "--withdraw", networkFlag)
	requireExit(t, 1, "announced no release", "verify-release", genuinePath, networkFlag)
	nodes.Publish(200)
}

func TestImportStoresNamesOnlyInTheRoster(t *testing.T) {
	path, id := createNetworkFile(t), identity.NodeID{1}
	runForOutput(t, "Name,E-mail,Node ID,Stake\nAda Byron,a@example.org,"+id.String()+",0\n", "registry", "import", "-", "--network", path)
	file, err := network.Load(path)
	require.NoError(t, err)
	stored, err := roster.Load(file)
	require.NoError(t, err)
	require.Equal(t, roster.Person{Name: "Ada Byron", Contact: "a@example.org"}, stored.Members[id].Person)
	registry, err := os.ReadFile(file.GetSiblingPath(network.RegistryFileName))
	require.NoError(t, err)
	require.NotContains(t, string(registry), "Ada Byron")
}
