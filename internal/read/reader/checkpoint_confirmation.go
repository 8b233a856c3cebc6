package reader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/seal"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
)

// leaderDelay is how long ConfirmCheckpoint asks only the publishers.
const leaderDelay = time.Second

// maxEmptyRoundCount bounds the headers that are read after the known checkpoint's.
const maxEmptyRoundCount = 16

var errUnconfirmed = errors.New("newer entries may exist, because no active publisher answered")

// ConfirmCheckpoint returns a checkpoint that covers every submission that was acknowledged before the call,
// or fails with ErrUnavailable. It follows ReadCheckpoint, whose sources may all be stale. The evidence is either of:
//
//   - The reply of a publisher while a quorum supports no other.
//   - The replies of half of the voters, which include one of every quorum, without one that may have been rolled back. If
//     those have voted for later rounds with data, the nodes that may have their proofs must be too few for an acknowledgement.
func (r *Reader) ConfirmCheckpoint(ctx context.Context) (*checkpoint.Checkpoint, error) {
	if err := r.waitForMembers(ctx); err != nil {
		return nil, err
	}
	c := &checkpointConfirmation{reader: r, replies: map[identity.NodeID]*wire.CheckpointReply{}}
	pollContext, cancel := context.WithCancel(ctx)
	defer cancel()
	c.stopPolls = cancel
	leaderContext, cancelLeader := r.withTimeoutCause(pollContext, leaderDelay, errNoReply)
	defer cancelLeader()
	if c.addOwnReply(ctx); !c.hasLeaderAnswered() {
		c.askNodes(leaderContext, r.getCachedMembers().ListPublishers(), c.hasLeaderAnswered)
	}
	var err error
	if !c.hasLeaderAnswered() {
		err = c.askVoters(pollContext)
	}
	known := r.getCheckpoint()
	if err = cmp.Or(context.Cause(ctx), context.Cause(r.lifetime), err); err != nil && !c.hasLeaderAnswered() {
		return nil, err
	} else if known == nil {
		return nil, errNoCheckpoint
	}
	return known, nil
}

// checkpointConfirmation collects the replies of one call of ConfirmCheckpoint.
type checkpointConfirmation struct {
	reader *Reader
	// stopPolls is called once the leader has answered.
	stopPolls func()

	mutex   sync.Mutex
	replies map[identity.NodeID]*wire.CheckpointReply
	// heldTerm is the highest term that a publisher has claimed to hold.
	heldTerm round.Term
	// laterHeaders follow the checkpoint at searchedPosition.
	laterHeaders     []*round.Header
	searchedPosition checkpoint.Position
}

// witnessGroup is a set of nodes, of which too few have answered.
type witnessGroup struct {
	description string
	nodes       []identity.NodeID
	answerCount int
	areHolders  bool
}

// isSameAs is false for a nil other.
func (g *witnessGroup) isSameAs(other *witnessGroup) bool {
	return other != nil && g.areHolders == other.areHolders && slices.Equal(g.nodes, other.nodes)
}

// askNodes asks those of nodes that have not answered, until isSufficient returns true.
func (c *checkpointConfirmation) askNodes(ctx context.Context, nodes []*membership.Record, isSufficient func() bool) {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(node *membership.Record) bool { return node == nil || c.getReply(node.NodeID) != nil })
	c.reader.Poll(ctx, Poll{Nodes: nodes}, func(_ context.Context, node *membership.Record) bool {
		if reply, err := c.reader.readProofFrom(node); err == nil {
			c.addReply(node, reply)
		}
		if c.hasLeaderAnswered() {
			c.stopPolls()
		}
		return isSufficient()
	})
}

// addOwnReply counts a node's own vote or lease, because it cannot dial itself.
func (c *checkpointConfirmation) addOwnReply(ctx context.Context) {
	r := c.reader
	if r.host.AnswerCheckpointRequest == nil {
		return
	}
	_, _ = inspectEngine(ctx, r, func(engine *fetch.Engine) (_ struct{}) { // ConfirmCheckpoint reports the end of ctx.
		host := engine.GetContext()
		if own := host.Directory.GetRecord(host.Config.NodeID); own != nil {
			r.addProof(host.Proof)
			c.addReply(own, r.host.AnswerCheckpointRequest(&wire.CheckpointRequest{IncludesVote: true}))
		}
		return
	})
}

func (c *checkpointConfirmation) addReply(node *membership.Record, reply *wire.CheckpointReply) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.replies[node.NodeID] = reply
	if term := round.DecodeTerm(reply.HeldTerm); node.IsPublisher && term.Publisher == round.Hash(node.NodeID) && term.Compare(c.heldTerm) > 0 {
		c.heldTerm = term
	}
}

func (c *checkpointConfirmation) getReply(id identity.NodeID) *wire.CheckpointReply {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.replies[id]
}

// hasLeaderAnswered requires the term of the known checkpoint, because a term starts with a commit, whose proof its publisher has.
func (c *checkpointConfirmation) hasLeaderAnswered() bool {
	known := c.reader.getCheckpoint()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return known != nil && !c.heldTerm.IsZero() && c.heldTerm == known.Term && c.heldTerm.Configuration >= c.reader.GetNetwork().GetConfigurationVersion()
}

// askVoters returns nil once no witnessGroup lacks answers. Each reply can raise the known checkpoint, and so change the groups.
func (c *checkpointConfirmation) askVoters(ctx context.Context) error {
	r := c.reader
	directory, err := r.GetDirectory(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := r.withTimeout(ctx, r.timeout, errUnconfirmed.Error())
	defer cancel()
	for asked, retryCount := (*witnessGroup)(nil), 0; ; {
		group := c.findLackingGroup(directory)
		if group == nil {
			return nil
		}
		if group.areHolders && c.searchLaterHeaders(ctx) {
			continue
		}
		if group.isSameAs(asked) && !group.areHolders && c.dropRepliesOfHandover() && r.waitToRetry(ctx, retryCount) == nil {
			asked, retryCount = nil, retryCount+1
			continue
		}
		if group.isSameAs(asked) || ctx.Err() != nil {
			r.startDirectoryDownload(failingDirectoryLifetime, false) // The committee or the addresses may have changed.
			return fmt.Errorf("%w: %w, and only %d of the %d %s confirmed the newest checkpoint",
				ErrUnavailable, errUnconfirmed, group.answerCount, len(group.nodes), group.description)
		}
		nodes := slices.Clone(directory.ListPublishers())
		for _, index := range r.scheduler.newRandom().Perm(len(group.nodes)) {
			nodes = append(nodes, directory.GetRecord(group.nodes[index]))
		}
		c.askNodes(ctx, nodes, func() bool { return !group.isSameAs(c.findLackingGroup(directory)) })
		asked = group
	}
}

// dropRepliesOfHandover reports whether a voter has granted a later term of another committee. It then
// drops those replies and the publishers', because that term usually starts within a second.
func (c *checkpointConfirmation) dropRepliesOfHandover() (isHandover bool) {
	known := c.reader.getCheckpoint().GetPosition().Term
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for id, reply := range c.replies {
		granted := round.DecodeTerm(reply.GrantedTerm)
		isLater := !known.IsZero() && granted.Compare(known) > 0 && granted.Committee != known.Committee
		if isHandover = isHandover || isLater; isLater || granted.IsZero() {
			delete(c.replies, id)
		}
	}
	return isHandover
}

// searchLaterHeaders reads the headers after the known checkpoint, and returns false if it has done so before.
func (c *checkpointConfirmation) searchLaterHeaders(ctx context.Context) bool {
	r, known := c.reader, c.reader.getCheckpoint().GetPosition()
	if known == c.searchedPosition {
		return false
	}
	ctx, cancel := r.withTimeoutCause(ctx, r.timeout/2, errNoReply)
	defer cancel()
	// After a failure, every round counts as one with data.
	headers, _ := r.SearchHeaders(ctx, known.Round+1, maxEmptyRoundCount, func(header *round.Header) bool { return header.Number == known.Round+1 })
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.laterHeaders, c.searchedPosition = headers, known
	return true
}

// skipEmptyRounds returns the last round up to which those after known have no data, so that no acknowledgement depends on their proofs.
// A term has one header of each number, so that holds only while no voter has voted in a later term.
func (c *checkpointConfirmation) skipEmptyRounds(known checkpoint.Position) round.Number {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	last := known.Round
	for _, reply := range c.replies {
		if checkpoint.DecodePosition(reply.SignedPosition).Term.Compare(known.Term) > 0 {
			return last
		}
	}
	for slices.ContainsFunc(c.laterHeaders, func(header *round.Header) bool {
		return header.Number == last+1 && header.Term == known.Term && header.RowCount() == 0
	}) {
		last++
	}
	return last
}

// findLackingGroup returns the voters, or the holders of a round that they may have committed, if too few have answered. Otherwise it returns nil.
func (c *checkpointConfirmation) findLackingGroup(directory *membership.Directory) *witnessGroup {
	known, committee := c.reader.getCheckpoint(), directory.GetRegistry().GetCommittee()
	if proof := c.reader.GetProof(); proof != nil && proof.Checkpoint == known {
		committee = proof.Committee
	}
	voters := &witnessGroup{description: "voters", nodes: committee.ListVoters(directory)}
	signerCount := c.reader.GetProof().CountPossibleSigners(committee, directory)
	var votedRounds, restartedRounds []round.Number
	for _, id := range voters.nodes {
		switch number, isValid := c.getVotedRound(id, known.GetPosition(), committee); {
		case !isValid:
		case c.getReply(id).IsRestarted && signerCount > 1:
			restartedRounds = append(restartedRounds, number)
		default:
			votedRounds = append(votedRounds, number)
		}
	}
	// As in an election, one voter that has not voted since its start may have returned from a snapshot.
	slices.Sort(restartedRounds)
	votedRounds = append(votedRounds, restartedRounds[min(1, len(restartedRounds)):]...)
	if voters.answerCount = len(votedRounds); !membership.IntersectsEveryQuorum(voters.answerCount, signerCount) {
		return voters
	}
	slices.Sort(votedRounds)
	last := votedRounds[(signerCount-1)/2] // No quorum has voted for a later round.
	// The holders repeat after round.ColumnCount rounds.
	for number, lastEmpty := last, c.skipEmptyRounds(known.GetPosition()); number > lastEmpty && last-number < round.ColumnCount; number-- {
		if holders := c.findPossibleHolders(directory, number); holders != nil {
			return holders
		}
	}
	return nil
}

// findPossibleHolders returns the nodes that an acknowledgement of round number with full durability may have left its proof
// with, or nil if enough of them have shown that they lack it. A node whose disk is new, or may be a snapshot, shows nothing.
func (c *checkpointConfirmation) findPossibleHolders(directory *membership.Directory, number round.Number) *witnessGroup {
	tally := seal.NewTally(directory, number)
	sources, _ := certificate.ListSources(directory, number, func(int, func(i, j int)) {})
	holders := &witnessGroup{description: fmt.Sprint("possible holders of round ", number), areHolders: true}
	for _, source := range sources {
		if reply := c.getReply(source.NodeID); !source.IsPublisher && reply.GetIsVoteIntact() && !reply.IsRestarted {
			holders.answerCount++
		} else {
			tally.AddSigner(source, round.AllColumns())
		}
		if !source.IsPublisher {
			holders.nodes = append(holders.nodes, source.NodeID)
		}
	}
	if tally.GetOutcome().Held.IsEmpty() {
		return nil
	}
	return holders
}

// getVotedRound returns the last round that a voter may have helped to commit. isValid is false unless it has answered
// with its vote, under a configuration that this reader has, and without a grant for another committee than that of known.
func (c *checkpointConfirmation) getVotedRound(id identity.NodeID, known checkpoint.Position, committee *membership.Committee) (_ round.Number, isValid bool) {
	reply := c.getReply(id)
	granted, version := round.DecodeTerm(reply.GetGrantedTerm()), reply.GetConfigurationVersion()
	isValid = reply.GetIsVoteIntact() && known.Term.Configuration <= version && version <= c.reader.GetNetwork().GetConfigurationVersion() &&
		(granted.Compare(known.Term) <= 0 || granted.Committee == committee.Hash)
	if signed := checkpoint.DecodePosition(reply.GetSignedPosition()); signed.IsNewerThan(known) {
		return signed.Round, isValid
	}
	return known.Round, isValid
}
