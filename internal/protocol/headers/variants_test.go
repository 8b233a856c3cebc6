package headers_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
)

func TestMemberWithManyOtherVariantsStoresThatOfTheChain(t *testing.T) {
	for name, test := range map[string]struct {
		variantCount int
		isSameTerm   bool
	}{
		"earlier terms": {store.MaxVariants, false}, "full store": {8 * store.MaxVariants, false},
		"equivocation": {store.MaxVariants, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := protocoltest.NewNetwork(t, 16, 2)
			publisher := network.NewSigner(network.Publisher)
			parent := publisher.ReleaseCommitted()
			// A holder would be sent the certificate, and so the header.
			members := network.Members
			for certificate.IsHolder(network.Directory, members[0].ID, parent.Number+1) {
				members = members[1:]
			}
			member := members[0]
			member.Kill()
			header := publisher.ReleaseCommitted()
			publisher.ReleaseCommitted()
			for index := range uint64(test.variantCount) {
				fields := round.HeaderFields{
					NetworkID: parent.NetworkID, Parent: parent.ID, ReleasedAt: parent.ReleasedAt, Term: parent.Term,
					CertifiedAncestors: index,
				}
				if !test.isSameTerm {
					fields.Term.Nonce -= 1 + index
				}
				variant, err := fields.Sign(publisher.Machine.Config.PublisherPrivateKey)
				require.NoError(t, err)
				require.NoError(t, member.Store.Commit(store.Batch{Header: variant}))
			}
			member.Start()
			require.True(t, network.RunUntil(3*protocoltest.Interval, func() bool {
				return protocoltest.ListStoredColumns(member, header.ID).Contains(member.Record.Columns)
			}))
		})
	}
}

// A publisher that forges the seal can treat most custodians like this one, which leaves too few copies.
func TestCustodianWithManyOtherVariantsStoresAnAcceptedRoundWithoutACertificate(t *testing.T) {
	network, isDropping := newNetworkWithoutCertificates(t)
	require.True(t, isAcceptedVariantStored(t, network, isDropping, true))
}

func TestCustodianWithHeadersOfManyOtherTermsStoresAnAcceptedRound(t *testing.T) {
	network, isDropping := newNetworkWithoutCertificates(t)
	isStored := isAcceptedVariantStored(t, network, isDropping, false)
	knownbug.ExpectFailure(t, "L728", func(t testing.TB) { require.True(t, isStored) })
}

func newNetworkWithoutCertificates(t *testing.T) (network *protocoltest.Network, isDropping []*bool) {
	network = protocoltest.NewNetwork(t, 16, 2)
	for _, node := range network.Nodes {
		isDropping = append(isDropping, &protocoltest.AddMessageFilter[*wire.CertificatePush](node).IsDropping)
	}
	return network, isDropping
}

// The members accept the round by its certificate, which the custodian cannot obtain by a request.
func TestCustodianWithManyOtherVariantsStoresAnAcceptedRoundWithoutAReceiptSet(t *testing.T) {
	network := protocoltest.NewNetwork(t, 16, 2)
	isDropping := []*bool{&protocoltest.AddMessageFilter[*wire.CertificateReply](network.Members[0]).IsDropping}
	for _, node := range slices.Concat(network.Members[1:], network.FullNodes) {
		isDropping = append(isDropping, &protocoltest.AddMessageFilter[*wire.ReceiptSet](node).IsDropping)
	}
	require.True(t, isAcceptedVariantStored(t, network, isDropping, true))
}

// isAcceptedVariantStored reports whether a custodian whose limit on variants is full stores the one that another member has accepted.
func isAcceptedVariantStored(t *testing.T, network *protocoltest.Network, isDropping []*bool, isSameTerm bool) bool {
	publisher := network.NewSigner(network.Publisher)
	parent, custodian, witness := publisher.ReleaseCommitted(), network.Members[0], network.Members[1]
	custodian.Kill()
	for _, isSet := range isDropping {
		*isSet = true
	}
	header := publisher.Release(1)
	require.True(t, network.RunUntil(protocoltest.Interval, func() bool { return witness.HasAccepted(header.ID) }))
	publisher.Kill()
	for index := range uint64(4 * store.MaxVariants) {
		fields := round.HeaderFields{NetworkID: parent.NetworkID, Parent: parent.ID, ReleasedAt: parent.ReleasedAt, Term: parent.Term, CertifiedAncestors: index}
		if !isSameTerm {
			fields.Term.Nonce -= 1 + index
		}
		variant, err := fields.Sign(publisher.Machine.Config.PublisherPrivateKey)
		require.NoError(t, err)
		require.NoError(t, custodian.Store.Commit(store.Batch{Header: variant}))
	}
	custodian.Start()
	return network.RunUntil(5*protocoltest.Interval, func() bool {
		return protocoltest.ListStoredColumns(custodian, header.ID).Contains(custodian.Record.Columns)
	})
}
