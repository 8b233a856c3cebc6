package scenario

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

func resolveText(t *testing.T, text string, overrides Overrides) *Plan {
	t.Helper()
	file, err := Parse("test.toml", []byte(text))
	require.NoError(t, err)
	plan, err := file.Resolve(overrides)
	require.NoError(t, err)
	return plan
}

func TestErrorsNameTheLine(t *testing.T) {
	for text, expected := range map[string]string{
		"members = 8\nmembrs = 9":         `test.toml:2: unknown key "membrs"`,
		"\n\nmembers = \"many\"":          "test.toml:3: ",
		"\nwarm_up = \"soon\"":            `test.toml:2: "soon" is not a duration`,
		"\nwarm_up = 5":                   "test.toml:2: ",
		"rounds = 2\nscale = 49":          "test.toml:2: scale is 49, expected 1 to 48",
		"\n[link.dsl]\nuplink_mbit = 1":   "test.toml:2: link.dsl.downlink_mbit is 0",
		"[[class]]\nname='a'\nlink='dsl'": `test.toml:3: class[0].link is "dsl"`,
		"[[event]]\naction='kill'\nround=1\n[[event]]\naction='kill'\nround=1\nshare=2.0": "test.toml:7: event[1].share is 2, expected 0 to 1",
		"[[event]]\naction='kill'\nround=1\nnear=[0.5]":                                   "test.toml:4: event[0].near has 1 coordinates, expected 2",
		"\n[[event]]\naction='pause'\nround=1":                                            "test.toml:2: event[0].duration is required",
		"[[release]]\nrounds=[1]\nbehavior='withhold'\ncolumns=[128]":                     "test.toml:4: release[0].columns is 128",
	} {
		_, err := Parse("test.toml", []byte(text))
		require.ErrorContains(t, err, expected)
	}
}

func TestScalingKeepsTheJobAsHard(t *testing.T) {
	for _, memberCount := range []int{24, 256, 1000} {
		plan := resolveText(t, "", Overrides{MemberCount: memberCount, Scale: 4})
		require.Equal(t, memberCount, plan.countNodes(RoleMember))
		require.Equal(t, []int{12, 2}, []int{plan.RowCount, plan.StripeRows})
		require.EqualValues(t, 25e6/4, plan.Nodes[len(plan.Nodes)-1].Link.UplinkBitsPerSecond)
		fullUplink := plan.Nodes[1].Link.UplinkBitsPerSecond * int64(plan.countNodes(RoleFull))
		require.InEpsilon(t, 40e9/6000/4, float64(fullUplink)/float64(memberCount), 1e-6)
		require.LessOrEqual(t, plan.Nodes[1].Link.UplinkBitsPerSecond, int64(1e9/4))
	}
}

func TestResolutionDependsOnlyOnTheSeed(t *testing.T) {
	const text = "members = 40\n[[event]]\naction = 'restart'\nround = 2\nshare = 0.25\nspread = '10s'"
	plan, otherSeed := resolveText(t, text, Overrides{}), uint64(2)
	require.Equal(t, plan, resolveText(t, text, Overrides{}))
	require.NotEqual(t, plan.Faults, resolveText(t, text, Overrides{Seed: &otherSeed}).Faults)
	require.Len(t, plan.Faults, 20)
}

func TestTargetsByColumnKeepCustodians(t *testing.T) {
	plan := resolveText(t, "members = 128\n[[event]]\naction = 'kill'\nround = 2\ncolumns = [7]\nkeep_custodians = 2", Overrides{})
	survivorCount := 0
	for _, node := range plan.Nodes {
		isKilled := slices.Contains(plan.Faults[0].Nodes, node.Index)
		require.True(t, !isKilled || node.Columns.Has(7) && node.Role == RoleMember)
		if node.Role == RoleMember && node.Columns.Has(7) && !isKilled {
			survivorCount++
		}
	}
	require.Equal(t, 2, survivorCount)
	require.Equal(t, 12*time.Second, plan.Faults[0].At)
}

func TestTargetsNearAPositionAreTheNearest(t *testing.T) {
	plan := resolveText(t, "members = 128\n[[event]]\naction = 'kill'\nround = 2\nshare = 0.25\nnear = [1.0, 0.5]", Overrides{})
	var killedDistances, otherDistances []float64
	for _, node := range plan.Nodes {
		distance := node.Position.getDistance(Position{1, 0.5})
		if slices.Contains(plan.Faults[0].Nodes, node.Index) {
			killedDistances = append(killedDistances, distance)
		} else if node.Role == RoleMember {
			otherDistances = append(otherDistances, distance)
		}
	}
	require.Len(t, killedDistances, 32)
	require.Less(t, slices.Max(killedDistances), slices.Min(otherDistances))
}

func TestEventsThatMissTheirNodesAreListed(t *testing.T) {
	plan := resolveText(t, `members = 8
rounds = 3
event = [
	{action = "kill", round = 1, count = 6},
	{action = "restart", round = 2, count = 2},
	{action = "wipe_disk", round = 2, offset = "1s", count = 1},
	{action = "bit_flip", round = 3},
	{action = "kill", round = 3, keep_custodians = 8, count = 1},
	{action = "restart", round = 3, offset = "1h", count = 1},
	{action = "kill", round = 4},
]`, Overrides{})
	require.ElementsMatch(t, []SkippedEvent{
		{2, EventWipeDisk, 13, "it hit 0 of 1 nodes, because other events occupy the rest"},
		{3, EventBitFlip, 24, "it hit 2 of 8 nodes, because other events occupy the rest"},
		{4, EventKill, 24, "no node matches its target and can be spared"},
		{5, EventRestart, 3624, "the run ends before it hits 1 of its 1 nodes"},
		{6, EventKill, 36, "its round is after the last one"},
	}, plan.SkippedEvents)
}

func TestReleaseGoesToTheSurvivingRecipient(t *testing.T) {
	plan := resolveText(t, `members = 16
[[event]]
action = "kill"
round = 1
class = "full"
count = 1
[[release]]
rounds = [2]
behavior = "withhold"
column_count = 64
to_class = "full"`, Overrides{})
	require.Equal(t, round.DataColumnCount, plan.Rounds[1].Columns.Len())
	require.ElementsMatch(t, []int{1, 2}, append(plan.Rounds[1].Recipients, plan.Faults[0].Nodes...))
}

func TestReleaseWithoutARecipientIsRefused(t *testing.T) {
	file, err := Parse("test.toml", []byte(`members = 16
event = [{action = "kill", round = 1, class = "full"}]
[[release]]
rounds = [2]
behavior = "withhold"
to_class = "full"`))
	require.NoError(t, err)
	_, err = file.Resolve(Overrides{})
	require.ErrorContains(t, err, "test.toml:3: release[0] has no recipient that is up at the release of round 2")
}

func TestShippedScenariosNeverStartARunningNode(t *testing.T) {
	paths, err := filepath.Glob("../../../scenarios/*.toml")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	linkPaths, err := filepath.Glob("../../../scenarios/links/*.toml")
	require.NoError(t, err)
	scalePaths, err := filepath.Glob("../../../scenarios/scale/*.toml")
	require.NoError(t, err)
	for _, path := range slices.Concat(paths, linkPaths, scalePaths) {
		file, err := Load(path)
		require.NoError(t, err)
		plan, err := file.Resolve(Overrides{MemberCount: 64})
		require.NoError(t, err)
		isStopped := map[int]bool{}
		for _, node := range plan.Nodes {
			isStopped[node.Index] = node.IsAbsent
		}
		for _, fault := range plan.Faults {
			for _, node := range fault.Nodes {
				if slices.Contains([]Action{ActionStart, ActionKill, ActionStop, ActionPowerLoss}, fault.Action) {
					require.Equal(t, fault.Action == ActionStart, isStopped[node], "%s: %+v", path, fault)
					isStopped[node] = !isStopped[node]
				}
			}
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add("[[event]]\naction = 'old_disk'\nround = 1\nage = '3s'\n[[class]]\nname = 'a'\nshare = 0.5\n[link.a]\nloss = 0.1")
	f.Fuzz(func(t *testing.T, text string) {
		file, err := Parse("test.toml", []byte(text))
		if err != nil {
			require.ErrorContains(t, err, "test.toml")
			return
		}
		if plan, err := file.Resolve(Overrides{MemberCount: 4, RoundCount: 2}); err == nil {
			require.Equal(t, 4, plan.countNodes(RoleMember))
		}
	})
}

// countNodes returns the number of nodes with a role.
func (p *Plan) countNodes(role Role) int {
	count := 0
	for index := range p.Nodes {
		if p.Nodes[index].Role == role {
			count++
		}
	}
	return count
}
