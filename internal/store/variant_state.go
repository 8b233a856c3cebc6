package store

import "github.com/cobalt-relay/colonnade/internal/format/round"

// VariantState says whether the network must supply a stored variant.
type VariantState uint8

const (
	// VariantRequired is in the chain, or is settled and was superseded without the operator's choice.
	VariantRequired VariantState = iota
	// VariantSuperseded was superseded before it was settled.
	VariantSuperseded
	// VariantAborted is superseded, and a launch or an update with a chosen base has followed. Its header stays valid.
	VariantAborted
	// VariantRevoked has a header that a key rotation made invalid.
	VariantRevoked
)

// GetVariantState classifies a variant that ListRounds returned for number.
// A variant with an unreadable header is neither given up nor revoked.
func GetVariantState(source Store, parameters round.Parameters, number round.Number, variant Variant) VariantState {
	if !variant.IsSuperseded && !parameters.IsKeyRevoked(0) {
		return VariantRequired
	}
	header, err := source.ReadHeader(round.ID{Number: number, Hash: variant.Hash})
	switch {
	case err == nil && parameters.IsHeaderRevoked(header):
		return VariantRevoked
	case err == nil && variant.IsSuperseded && isAborted(parameters, header, source.GetNewestHeader()):
		return VariantAborted
	case variant.IsSuperseded && !variant.IsSettled():
		return VariantSuperseded
	default:
		return VariantRequired
	}
}

// isAborted reports whether the operator may have given up header. The chain's header with the same
// number cannot show that, because a launch or a base may continue the branch of a lower term.
func isAborted(parameters round.Parameters, header, newest *round.Header) bool {
	if parameters.IsHeaderRevoked(newest) {
		return false // The store follows a revoked branch until it has a header of the new key.
	}
	version := header.Term.Configuration
	return version < parameters.LaunchVersion || version < parameters.ChosenBaseVersion && !parameters.IsAnchor[header.ID]
}
