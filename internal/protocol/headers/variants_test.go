package headers_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store"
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
