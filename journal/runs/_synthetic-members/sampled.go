package readertest

import (
	"sync"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
)

var directoryOnce sync.Once
var wholeDirectory *membership.Directory

func (s *Synthetic) answerRegistry(request *wire.RegistryRequest) []wire.Control {
	if len(request.SampleSeed) > 0 {
		directoryOnce.Do(func() { wholeDirectory = membership.NewDirectory(s.Records) })
		return wire.NewSamplePages(request.RequestId, 0, s.Registry.EncodeSample(membership.SampleSeed(request.SampleSeed), wholeDirectory))
	}
	return wire.NewRegistryPages(request.RequestId, 0, s.Registry.EncodeUpdate(nil), false)
}
