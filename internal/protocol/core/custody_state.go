package core

// CustodyState says how far a node can rely on Context.Custody. Its disk may be new or an old snapshot, so
// at each start its peers may know a higher advertisement. Accepting a round with fewer columns than
// that would break the node's promise.
//
// Package discovery owns the state. Two of its checks advance it, from left to right. The recovery
// asks the first peers for this node's record, and a timeout can end it. The record check waits
// until most of a sample of the members have shown their copy, and no timeout ends it. The row says what
// the node risks until then:
//
//	                      during the recovery          during the record check   afterwards
//	new or copied disk    CustodyProvisionalUnknown    CustodyUnknown            CustodyConfirmed
//	any other disk        CustodyProvisionalDeferred   CustodyDeferred           CustodyConfirmed
//	no column at risk     CustodyProvisional           CustodyUnconfirmed        CustodyConfirmed
//
// A node with every column is in the last row, and so is one with any other disk and a supplied directory.
// There are two further transitions:
//
//   - CustodyDeferred becomes CustodyUnconfirmed once a live round is sealed and a quorum of voters has shown
//     its copy of the record, because the network can go on while most of the sample is down for good.
//   - When a peer shows a record with a higher custody after the recovery, the state returns to the
//     first column. It leaves it once that record is durable.
//
// CustodyRecovered reports each transition out of the first two rows.
type CustodyState uint8

// The custody states. See the table at CustodyState.
const (
	CustodyConfirmed CustodyState = iota
	CustodyUnconfirmed
	CustodyDeferred
	CustodyUnknown
	CustodyProvisional
	CustodyProvisionalDeferred
	CustodyProvisionalUnknown
)

// IsConfirmed reports whether peers know no higher advertisement. Until then, the node
// pins no custody count in a round, and lowers none.
func (s CustodyState) IsConfirmed() bool { return s == CustodyConfirmed }

// IsProvisional reports whether Context.Custody may be about to be replaced. The node then stores no round.
func (s CustodyState) IsProvisional() bool {
	return s == CustodyProvisional || s == CustodyProvisionalDeferred || s == CustodyProvisionalUnknown
}

// IsUnknown reports whether the disk is no evidence of the advertisement. The node then reports no advertised columns.
func (s CustodyState) IsUnknown() bool { return s == CustodyUnknown || s == CustodyProvisionalUnknown }

// DefersAcceptance reports whether the node may lack advertised columns. It then accepts no round.
func (s CustodyState) DefersAcceptance() bool {
	return s.IsUnknown() || s == CustodyDeferred || s == CustodyProvisionalDeferred
}
