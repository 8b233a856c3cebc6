package scenario

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/operator/provision"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/sampling"
)

// FullSizeMemberCount is the member count at which no scaling rule applies.
const FullSizeMemberCount = 6000

const (
	defaultMemberCoreCount = 2
	// defaultStarveColumnCount leaves a member with its samples one column short of a rebuild.
	defaultStarveColumnCount = round.DataColumnCount - 1 - sampling.SampleCount
)

// Overrides replace values of a file. A zero field keeps the file's value.
type Overrides struct {
	MemberCount        int
	Scale              int
	RoundCount         int
	Seed               *uint64
	Scheme             string
	Dissemination      string
	AreRatesConfigured *bool
}

// Resolve returns the plan of f. Equal arguments give equal plans on any host.
func (f *File) Resolve(overrides Overrides) (*Plan, error) {
	f = f.applyOverrides(overrides)
	if err := f.validate(); err != nil {
		return nil, err
	}
	rowCount := f.RowCount / f.Scale
	plan := &Plan{
		Name: strings.TrimSuffix(filepath.Base(f.source.path), ".toml"), Description: f.Description,
		Seed: f.Seed, Scheme: f.Scheme, Design: f.getDesign(), Scale: f.Scale,
		RowCount: rowCount, StripeRows: min(rowCount, max(1, f.ChunkRowCount/f.Scale)), Interval: f.RoundInterval.Duration,
		RetentionRounds: uint64(f.RetentionRounds), StakePerGroup: uint64(f.StakePerGroup), PreloadedRounds: uint64(f.PreloadedRounds),
		WarmUp: f.WarmUp.Duration, Geography: Geography{f.MinRoundTrip.Duration, f.MaxRoundTrip.Duration}, Checks: f.Checks,
		AreRatesConfigured: f.AreRatesConfigured,
	}
	if err := f.resolveNodes(plan); err != nil {
		return nil, err
	}
	lastRelease := time.Duration(f.RoundCount-1) * plan.Interval
	plan.End = lastRelease + f.Settle.Duration
	timeline := newTimeline(plan)
	timeline.addEvents(f.Events, lastRelease)
	plan.Faults = timeline.listFaults()
	registry, err := plan.SignRegistry(0)
	if err != nil {
		return nil, err
	}
	plan.Network.Registry = registry
	if err := f.resolveRounds(plan, timeline); err != nil {
		return nil, err
	}
	f.resolveClients(plan)
	if err := f.resolveLinks(plan); err != nil {
		return nil, err
	}
	return plan, nil
}

// applyOverrides returns a copy of f, in which errors no longer attribute an
// overridden value to a line.
func (f *File) applyOverrides(overrides Overrides) *File {
	result := *f
	result.MemberCount = cmp.Or(overrides.MemberCount, f.MemberCount)
	result.Scale = cmp.Or(overrides.Scale, f.Scale)
	result.RoundCount = cmp.Or(overrides.RoundCount, f.RoundCount)
	result.Seed = *cmp.Or(overrides.Seed, &f.Seed)
	result.AreRatesConfigured = *cmp.Or(overrides.AreRatesConfigured, &f.AreRatesConfigured)
	result.Scheme = cmp.Or(overrides.Scheme, f.Scheme)
	result.Dissemination = cmp.Or(overrides.Dissemination, f.Dissemination)
	result.source.lines = map[string]int{}
	for key, line := range f.source.lines {
		if strings.ContainsAny(key, ".[") {
			result.source.lines[key] = line
		}
	}
	return &result
}

func (f *File) getDesign() core.Design {
	return cmp.Or(core.Design(f.Dissemination), core.DefaultDesign)
}

func (c Class) isRemainder() bool { return c.Share == 0 && c.Count == 0 }

// getClasses returns the classes, of which exactly one takes the remaining members.
func (f *File) getClasses() []Class {
	if slices.ContainsFunc(f.Classes, Class.isRemainder) {
		return f.Classes
	}
	return append([]Class{{Name: string(RoleMember)}}, f.Classes...)
}

// scaleFullCustody returns the count and link of the full-custody nodes. Below
// full size their total uplink per member stays what it is at full size.
func (f *File) scaleFullCustody() (int, Link) {
	section, link := f.FullCustody, f.scaleLink(f.FullCustody.Link)
	if section.Count <= section.MinCount {
		return section.Count, link
	}
	exactCount := float64(section.Count) * min(1, float64(f.MemberCount)/FullSizeMemberCount)
	count := max(section.MinCount, int(math.Ceil(exactCount)))
	link.UplinkBitsPerSecond = int64(float64(link.UplinkBitsPerSecond) * exactCount / float64(count))
	return count, link
}

// countShare returns count, or else share of total rounded to at least one.
func countShare(share float64, count, total int) int {
	if share == 0 {
		return count
	}
	return max(1, int(math.Round(share*float64(total))))
}

func (f *File) resolveNodes(plan *Plan) error {
	publisher := Node{
		Class: string(RolePublisher), Role: RolePublisher, Link: f.scaleLink(f.Publisher.Link),
		CoreCount: f.Publisher.CoreCount, OfferedGroupCount: round.ColumnCount,
	}
	plan.addNodes(1, publisher)
	publisher.Class = ClassStandby
	plan.addNodes(f.Publisher.StandbyCount, publisher)
	fullCount, fullLink := f.scaleFullCustody()
	plan.addNodes(fullCount, Node{
		Class: string(RoleFull), Role: RoleFull, Link: fullLink, CoreCount: f.FullCustody.CoreCount, OfferedGroupCount: round.ColumnCount,
	})
	remainingCount := f.MemberCount
	for index, class := range f.Classes {
		remainingCount -= countShare(class.Share, class.Count, f.MemberCount)
		if remainingCount < 0 {
			return f.source.newError(fmt.Sprintf("class[%d]", index), "brings the classes to more than members = %d", f.MemberCount)
		}
	}
	for _, class := range f.getClasses() {
		count := countShare(class.Share, class.Count, f.MemberCount)
		if class.isRemainder() {
			count = remainingCount
		}
		plan.addNodes(count, Node{
			Class: class.Name, Role: RoleMember, Behavior: class.Behavior, Link: f.scaleLink(class.Link), Stake: uint64(class.Stake),
			CoreCount: cmp.Or(class.CoreCount, defaultMemberCoreCount), HasHardDisk: class.HasHardDisk,
			OfferedGroupCount: cmp.Or(class.GroupCount, custody.MinGroupCount),
		})
	}
	return plan.provisionNetwork(f.Identities == identitiesRandom)
}

func (p *Plan) addNodes(count int, node Node) {
	node.Behavior = cmp.Or(node.Behavior, BehaviorHonest)
	node.Stake = cmp.Or(node.Stake, custody.MinGroupCount*p.StakePerGroup)
	node.GroupCount = custody.GetStakeGroupCount(node.Stake, p.StakePerGroup)
	node.GroupCount = max(node.GroupCount, min(node.OfferedGroupCount, node.GetConsentedCount()))
	for classIndex := range count {
		node.Index, node.Name = len(p.Nodes), fmt.Sprintf("%s-%d", node.Class, classIndex)
		node.Position = drawPosition(p.NewRandom("position", node.Index))
		p.Nodes = append(p.Nodes, node)
	}
}

// GetConsentedCount returns the node's limit in the first registry. The offer of a hostile class has no consent.
func (n *Node) GetConsentedCount() int {
	if n.Behavior == BehaviorHonest || n.OfferedGroupCount <= n.GroupCount {
		return round.ColumnCount
	}
	return n.GroupCount
}

func drawPosition(random *rand.Rand) Position { return Position{random.Float64(), random.Float64()} }

func (p *Plan) provisionNetwork(hasRandomIdentities bool) (err error) {
	options := provision.Options{Seed: provision.NewSeed(p.Seed), HasRandomIdentities: hasRandomIdentities, Settings: network.Settings{
		Scheme: p.Scheme, MaxRows: p.RowCount, StripeRows: p.StripeRows, Interval: p.Interval,
		Retention: time.Duration(p.RetentionRounds) * p.Interval, StakePerGroup: p.StakePerGroup,
	}}
	for _, node := range p.Nodes {
		options.Nodes = append(options.Nodes, provision.NodeOptions{
			Name: node.Name, GroupCount: node.GroupCount, IsPublisher: node.Role == RolePublisher,
			UplinkBitsPerSecond: cmp.Or(p.GetRateCaps(node.Link).Uplink, core.InitialLinkRate),
			HasTypicalRates:     p.GetRateCaps(node.Link).Uplink == 0,
		})
	}
	p.Network, err = provision.Generate(options)
	if err != nil {
		return fmt.Errorf("generate network: %w", err)
	}
	for index, provisioned := range p.Network.Nodes {
		node := &p.Nodes[index]
		node.Key, node.ID, node.Columns = provisioned.PrivateKey, provisioned.NodeID, custody.GetColumns(provisioned.NodeID, node.GroupCount)
	}
	return nil
}

// SignRegistry returns the registry after the first faultCount faults.
func (p *Plan) SignRegistry(faultCount int) (*membership.Registry, error) {
	nodes, version := slices.Clone(p.Nodes), uint64(1)
	for _, fault := range p.Faults[:faultCount] {
		if !fault.Action.IsRegistryChange() {
			continue
		}
		version++
		for _, index := range fault.Nodes {
			if fault.Action == ActionSetStake {
				nodes[index].Stake = uint64(fault.GroupCount) * p.StakePerGroup
				nodes[index].GroupCount = max(nodes[index].GroupCount, fault.GroupCount)
			} else {
				nodes[index].IsUnregistered = fault.Action == ActionUnregister
			}
		}
	}
	var members []membership.Member
	for _, node := range nodes {
		if !node.IsUnregistered {
			members = append(members, membership.Member{NodeID: node.ID, Stake: node.Stake, MaxGroupCount: node.GetConsentedCount()})
		}
	}
	return membership.SignRegistry(p.Network.RegistryKey, p.Network.File.NetworkID, version, members)
}

func (f *File) resolveRounds(plan *Plan, timeline *timeline) error {
	plan.NamespaceCount = f.NamespaceCount
	minRowCount, random := (*cmp.Or(f.MinRowCount, &f.RowCount)*plan.RowCount+f.RowCount-1)/f.RowCount, plan.NewRandom("row count", 0)
	for index := range f.RoundCount {
		plan.Rounds = append(plan.Rounds, Round{
			Number: plan.PreloadedRounds + uint64(index) + 1, At: time.Duration(index) * plan.Interval,
			RowCount: minRowCount + random.IntN(plan.RowCount-minRowCount+1),
			Behavior: ReleaseHonest, Columns: round.AllColumns(), ColumnLimit: round.ColumnCount,
		})
	}
	for releaseIndex, release := range f.Releases {
		for _, index := range release.Rounds {
			if index > f.RoundCount {
				continue
			}
			target := &plan.Rounds[index-1]
			release.applyTo(target, plan.NewRandom("release", index), timeline)
			// An empty list would mean every node.
			if release.restrictsRecipients() && len(target.Recipients) == 0 {
				return f.source.newError(fmt.Sprintf("release[%d]", releaseIndex), "has no recipient that is up at the release of round %d", index)
			}
		}
	}
	return nil
}

func (r Release) restrictsRecipients() bool {
	return r.Behavior == ReleaseWithhold && (r.RecipientClass != "" || r.RecipientCount > 0)
}

func (r Release) applyTo(target *Round, random *rand.Rand, timeline *timeline) {
	target.Behavior, target.RevealAfter, target.SecondHeaderAfter = r.Behavior, r.RevealAfter.Duration, r.SecondHeaderAfter.Duration
	switch r.Behavior {
	case ReleaseSelective:
		target.ColumnLimit = cmp.Or(r.ColumnCount, round.DataColumnCount-1)
	case ReleaseStarve, ReleaseForge:
		target.Columns = round.NewColumnSet(r.Columns...)
		if target.Columns.IsEmpty() {
			target.Columns = timeline.plan.coverMembers(cmp.Or(r.ColumnCount, defaultStarveColumnCount))
		}
		target.ColumnLimit = target.Columns.Len()
	case ReleaseWithhold:
		target.Columns = round.NewColumnSet(r.Columns...).Union(round.NewColumnSet(random.Perm(round.ColumnCount)[:r.ColumnCount]...))
		target.ColumnLimit = target.Columns.Len()
		if r.restrictsRecipients() {
			target.Recipients, _, _ = timeline.selectNodes(Target{Class: r.RecipientClass, Count: r.RecipientCount}, interval{target.At, target.At + 1}, random)
		}
	}
}

// coverMembers returns at most columnLimit columns that contain the whole custody
// of many members. It repeatedly adds the member that needs the fewest further columns.
func (p *Plan) coverMembers(columnLimit int) (columns round.ColumnSet) {
	for {
		best := round.AllColumns()
		for index := range p.Nodes {
			if union := columns.Union(p.Nodes[index].Columns); union != columns && union.Len() < best.Len() {
				best = union
			}
		}
		if best.Len() > columnLimit || best == columns {
			return columns
		}
		columns = best
	}
}

func (f *File) resolveClients(plan *Plan) {
	for _, class := range f.Clients {
		for range class.Count + countShare(class.Share, 0, f.MemberCount) {
			plan.Clients = append(plan.Clients, Client{
				Protocol: class.Protocol, Link: f.scaleLink(class.Link), Position: drawPosition(plan.NewRandom("client", len(plan.Clients))),
				Rate: class.Rate, RoundSkew: class.RoundSkew, ColumnSkew: class.ColumnSkew,
			})
		}
	}
}
