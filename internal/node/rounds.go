package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/backfill"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/serving"
	"github.com/cobalt-relay/colonnade/internal/store"
)

const proofPollInterval = 50 * time.Millisecond

// The refusals of ReadHeader and ReadColumn.
var (
	ErrBackfilling  = errors.New("node has no good copy yet and is fetching one")
	ErrNotCustodied = errors.New("node does not advertise this column")
	ErrUnknownRound = errors.New("no such header is known")
	ErrExpired      = errors.New("round is outside the retention window")
)

var refusals = map[wire.ColumnStatus]error{
	wire.ColumnStatus_COLUMN_STATUS_BACKFILLING:   ErrBackfilling,
	wire.ColumnStatus_COLUMN_STATUS_NOT_CUSTODIED: ErrNotCustodied,
	wire.ColumnStatus_COLUMN_STATUS_UNKNOWN_ROUND: ErrUnknownRound,
	wire.ColumnStatus_COLUMN_STATUS_EXPIRED:       ErrExpired,
}

// VerdictStatus is what a node reports about a round.
type VerdictStatus string

// The three verdicts.
const (
	VerdictPending     VerdictStatus = "pending"
	VerdictAccepted    VerdictStatus = "accepted"
	VerdictUnavailable VerdictStatus = "unavailable"
)

// RoundState is a node's verdict on a round. Hash and ReleasedAt are zero while
// no header is stored.
type RoundState struct {
	round.ID
	Status     VerdictStatus
	ReleasedAt time.Time
	// SampledAt is when the node had its custody columns and samples, or zero.
	SampledAt time.Time
	// Verdict is set if Status is VerdictAccepted.
	Verdict store.Verdict
	// Variants lists the header hashes if there are several.
	Variants []round.Hash
}

// GetRound returns the verdict on a round, ErrExpired, or ErrBackfilling if the store cannot tell. Acceptance is read
// from the store, so it is durable. Asking starts the sampling of a round from
// before the node joined.
func (n *Node) GetRound(ctx context.Context, number round.Number) (RoundState, error) {
	return n.GetVariant(ctx, round.ID{Number: number})
}

// GetVariant is GetRound for the header with id.Hash, unless that is zero. A header that is not stored gives ErrBackfilling.
func (n *Node) GetVariant(ctx context.Context, id round.ID) (RoundState, error) {
	number := id.Number
	view, err := n.getView(ctx)
	if err != nil {
		return RoundState{}, err
	}
	state, err := n.readRoundState(view, id)
	if err != nil || state.Status == VerdictAccepted {
		return state, err
	}
	if err := n.Inject(ctx, backfill.VerdictRequested{Number: number}); err != nil {
		return state, err
	}
	if len(state.Variants) <= 1 && n.disk.HasLostVerdict(number) {
		return RoundState{}, fmt.Errorf("round %d has lost its verdict with its log: %w", number, ErrBackfilling)
	}
	err = n.Inspect(ctx, func(machine *protocol.Machine) {
		if len(state.Variants) > 1 || machine.Headers.IsEquivocated(number) ||
			state.SampledAt.IsZero() && machine.Rounds.IsUnavailable(number) {
			state.Status = VerdictUnavailable
		}
	})
	return state, err
}

func (n *Node) readRoundState(view serving.View, id round.ID) (RoundState, error) {
	number := id.Number
	state := RoundState{ID: round.ID{Number: number}, Status: VerdictPending}
	// A header can be lost or restored during the listing. A quarantined round can be above view.NewestRound.
	mayHaveVerdict, wasUnsynced := n.disk.MayHaveVerdict(number), n.disk.HasUnsyncedEntries(number)
	stored, err := n.findRound(view, number)
	variant, isStored := view.SelectVariant(n.Store, stored, id.Hash)
	if !isStored {
		unproven, _ := serving.SelectVariant(stored, round.Hash{})
		mayHaveVerdict = mayHaveVerdict || unproven.IsAccepted
		switch {
		case number < view.FloorRound: // The store's bound follows the floor only at the next pruning.
			err = fmt.Errorf("round %d: %w", number, ErrExpired)
		case err == nil && (mayHaveVerdict || n.disk.MayHaveVerdict(number)):
			err = n.refuseUnreadRound(number, store.ErrNotFound)
		case err == nil && id.Hash != (round.Hash{}):
			err = fmt.Errorf("round %d has no stored header %s: %w", number, id.Hash, ErrBackfilling)
		}
		return state, err
	}
	state.Hash, state.ReleasedAt, state.SampledAt = variant.Hash, variant.ReleasedAt, variant.SampledAt
	if stored.IsEquivocated() {
		for _, other := range stored.Variants {
			state.Variants = append(state.Variants, other.Hash)
		}
	}
	if variant.IsAccepted {
		state.Verdict, err = n.Store.ReadVerdict(state.ID)
		if err != nil {
			return state, n.refuseUnreadRound(number, err)
		}
		state.Status, state.SampledAt = VerdictAccepted, cmp.Or(state.SampledAt, state.Verdict.AcceptedAt)
	} else if wasUnsynced || n.disk.HasUnsyncedEntries(number) {
		return state, n.refuseUnreadRound(number, store.ErrNotFound)
	}
	return state, nil
}

// GetSamplingTime returns RoundState.SampledAt of an accepted round.
func (n *Node) GetSamplingTime(accepted core.RoundAccepted) time.Time {
	_, variant, _ := store.FindVariant(n.Store, accepted.Header.ID)
	return cmp.Or(variant.SampledAt, accepted.Verdict.AcceptedAt)
}

// refuseUnreadRound returns the refusal for a read of a round that failed with cause.
func (n *Node) refuseUnreadRound(number round.Number, cause error) error {
	if oldest, _ := n.Store.GetBounds(); number < oldest {
		return fmt.Errorf("round %d: %w", number, ErrExpired)
	}
	n.requestRepair(number, cause)
	return fmt.Errorf("round %d is unreadable: %w", number, ErrBackfilling)
}

// isRoundAccepted reports whether the store has a verdict on a header of number that is neither superseded
// nor revoked. The machine learns only later of a round that returns from a quarantine.
func (n *Node) isRoundAccepted(number round.Number) bool {
	rounds, _ := n.Store.ListRounds(number, number) // MayHaveVerdict reports an unreadable round.
	if len(rounds) == 0 {
		return false
	}
	variant, _ := serving.SelectVariant(rounds[0], round.Hash{})
	if !variant.IsAccepted {
		return false
	}
	header, err := n.Store.ReadHeader(round.ID{Number: number, Hash: variant.Hash})
	return err == nil && !n.GetNetwork().IsHeaderRevoked(header)
}

// findRound returns what is stored for number, which may be nothing, or a refusal.
func (n *Node) findRound(view serving.View, number round.Number) (store.Round, error) {
	if number > view.NewestRound && !n.isRoundAccepted(number) {
		return store.Round{}, nil // The publisher stores a round before its release.
	}
	rounds, err := n.Store.ListRounds(number, number)
	if oldest, _ := n.Store.GetBounds(); number < oldest {
		return store.Round{}, fmt.Errorf("round %d: %w", number, ErrExpired)
	}
	if err != nil {
		return store.Round{}, n.refuseUnreadRound(number, err)
	}
	if len(rounds) == 0 {
		return store.Round{}, nil
	}
	return rounds[0], nil
}

// ReadHeader returns a stored header or a refusal. A zero id.Hash selects the
// chain's variant.
func (n *Node) ReadHeader(ctx context.Context, id round.ID) (*round.Header, error) {
	view, err := n.waitForView(ctx, id)
	if err != nil {
		return nil, err
	}
	stored, err := n.findRound(view, id.Number)
	if err != nil {
		return nil, err
	}
	refusal := refusals[view.ClassifyMissingHeader(id.Number)]
	if variant, isStored := view.SelectVariant(n.Store, stored, id.Hash); isStored {
		header, err := n.Store.ReadHeader(round.ID{Number: id.Number, Hash: variant.Hash})
		if err != nil {
			return nil, n.refuseUnreadRound(id.Number, err)
		}
		if n.GetNetwork().IsHeaderRevoked(header) { // The key rotation may have arrived after view.
			return nil, fmt.Errorf("round %d: %w", id.Number, refusal)
		}
		return header, nil
	}
	if err := n.Inject(ctx, serving.RepairNeeded{Number: id.Number, UnseenHash: id.Hash}); err != nil {
		return nil, err
	}
	return nil, fmt.Errorf("round %d: %w", id.Number, refusal)
}

// maxColumnReads bounds the API's running reads. On a hard disk, each fsync of a new round waits for all of them.
const maxColumnReads = 2

// ReadColumn returns a whole column from the node's own disk or a refusal, by
// the rules that apply to peers. id is as in ReadHeader.
func (n *Node) ReadColumn(ctx context.Context, id round.ID, column int) (round.Chunk, error) {
	view, err := n.waitForView(ctx, id)
	if err == nil && view.IsCustodyUnconfirmed && !custody.GetColumns(view.NodeID, view.Custody.GetCount(id.Number)).Has(column) {
		if err = n.WaitForCustody(ctx); err == nil {
			view, err = n.waitForView(ctx, id)
		}
	}
	if err != nil {
		return round.Chunk{}, err
	}
	select {
	case n.columnReads <- struct{}{}:
	case <-ctx.Done():
		return round.Chunk{}, ctx.Err()
	}
	result := view.ReadColumn(n.Store, id, column)
	<-n.columnReads
	if result.Repair != nil {
		n.requestRepair(result.Repair.Number, result.Repair.Err)
	}
	if result.Status != wire.ColumnStatus_COLUMN_STATUS_SERVED {
		return round.Chunk{}, fmt.Errorf("round %d, column %d: %w", id.Number, column, refusals[result.Status])
	}
	chunk := result.Column.Chunk()
	chunk.Round, chunk.Column = result.Round, column // A round without rows has no stored chunk.
	return chunk, nil
}

func (n *Node) getView(ctx context.Context) (view serving.View, err error) {
	err = n.Inspect(ctx, func(machine *protocol.Machine) { view = machine.Serving.GetView() })
	return view, err
}

// waitForView is getView, but delays a read of id by number while the round's stored headers await their proof.
func (n *Node) waitForView(ctx context.Context, id round.ID) (view serving.View, err error) {
	for {
		isAwaited := false
		err = n.Inspect(ctx, func(machine *protocol.Machine) {
			view = machine.Serving.GetView()
			isAwaited = id.Hash == (round.Hash{}) && machine.Headers.IsProofAwaited(store.Range{First: id.Number, Last: id.Number})
		})
		if err != nil || !isAwaited {
			return view, err
		}
		time.Sleep(proofPollInterval)
	}
}

// requestRepair ignores the reader's context, because the store reports damage only once.
func (n *Node) requestRepair(number round.Number, cause error) {
	// Inject fails only on a stopped node, whose next start scans the store.
	_ = n.Inject(context.Background(), serving.RepairNeeded{Number: number, Err: cause})
}
