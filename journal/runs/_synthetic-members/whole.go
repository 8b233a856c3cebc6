package readertest

import "github.com/cobalt-relay/colonnade/internal/format/wire"

func (s *Synthetic) answerRegistry(request *wire.RegistryRequest) []wire.Control {
	return wire.NewRegistryPages(request.RequestId, 0, s.Registry.EncodeUpdate(nil), false)
}
