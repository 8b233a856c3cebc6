package node

import (
	"context"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// ReadCertificate returns a round's certificate from the store or from its
// holders. id is as in ReadHeader. The errors are those of ReadHeader and reader.Reader.ReadCertificate.
func (n *Node) ReadCertificate(ctx context.Context, id round.ID) (*certificate.Bundle, error) {
	found, err := n.findCertificate(ctx, id)
	if err != nil {
		return nil, err
	}
	bundle := &certificate.Bundle{Updates: n.GetNetwork().EncodeUpdates()}
	bundle.AddCertificate(found)
	return bundle, nil
}

func (n *Node) findCertificate(ctx context.Context, id round.ID) (*certificate.Certificate, error) {
	header, err := n.ReadHeader(ctx, id)
	if err != nil {
		return nil, err
	}
	if encoded, err := n.Store.ReadCertificate(header.ID); err == nil {
		return certificate.Verify(n.GetNetwork(), encoded)
	}
	return n.Reader.ReadCertificate(ctx, header)
}
