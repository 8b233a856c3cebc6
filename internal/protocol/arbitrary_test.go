package protocol_test

import (
	"cmp"
	"crypto/ed25519"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/cobalt-relay/colonnade/internal/format/commitment/commitmenttest"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/seal"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// listMessageTypes returns every type of package wire, so a new one is fuzzed without a change here.
var listMessageTypes = sync.OnceValue(func() (types []protoreflect.MessageType) {
	for messageType := range protoregistry.GlobalTypes.RangeMessages {
		if _, ok := messageType.Zero().Interface().(wire.Message); ok && messageType.Descriptor().FullName().Parent() == "colonnade.v1" {
			types = append(types, messageType)
		}
	}
	slices.SortFunc(types, func(a, b protoreflect.MessageType) int {
		return cmp.Compare(a.Descriptor().Name(), b.Descriptor().Name())
	})
	return types
})

// drawArbitraryMessage returns a message of any type, whose identifiers are usually id.
func (s *script) drawArbitraryMessage(id uint64) wire.Message {
	message := choose(s, listMessageTypes()...).New()
	s.fillMessage(message, id)
	return message.Interface().(wire.Message)
}

func (s *script) fillMessage(message protoreflect.Message, id uint64) {
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		if field.IsList() {
			list := message.Mutable(field).List()
			for range choose(s, 0, 1, 1, 3) {
				list.Append(s.drawValue(field, list.NewElement(), id))
			}
		} else if s.drawIndex(8) > 0 {
			message.Set(field, s.drawValue(field, message.NewField(field), id))
		}
	}
}

func isIdentifier(field protoreflect.FieldDescriptor) bool {
	_, isInteger := field.Default().Interface().(uint64)
	return isInteger && (strings.HasSuffix(field.TextName(), "_id") || strings.HasSuffix(field.TextName(), "nonce"))
}

func (s *script) drawValue(field protoreflect.FieldDescriptor, zero protoreflect.Value, id uint64) protoreflect.Value {
	switch zero.Interface().(type) {
	case protoreflect.Message:
		s.fillMessage(zero.Message(), id)
		return zero
	case protoreflect.EnumNumber:
		return protoreflect.ValueOf(protoreflect.EnumNumber(s.drawIndex(10)))
	case bool:
		return protoreflect.ValueOf(choose(s, true, false))
	case uint32:
		return protoreflect.ValueOf(choose(s, 1, 2, uint32(s.drawColumn()), 1000, math.MaxUint32))
	case uint64:
		if isIdentifier(field) {
			return protoreflect.ValueOf(id)
		}
		return protoreflect.ValueOf(s.drawNumber())
	case []byte:
		return protoreflect.ValueOf(s.drawBytes(field.TextName()))
	default:
		return zero
	}
}

func (s *script) drawBytes(name string) []byte {
	switch isPlausible := s.drawIndex(4) > 0; {
	case isPlausible && strings.Contains(name, "hash"):
		return s.drawRound().Header.Hash[:]
	case isPlausible && strings.Contains(name, "header"):
		return s.revealHeader(s.drawRound())
	case isPlausible && strings.Contains(name, "columns"):
		return s.drawColumns()
	case isPlausible && name == "attestations":
		return commitmenttest.GeneratePayload(byte(s.drawIndex(256)), seal.AttestationBytes)
	case isPlausible && name == "short_attestations":
		return commitmenttest.GeneratePayload(byte(s.drawIndex(256)), seal.ShortAttestationBytes)
	case isPlausible && name == "group_counts":
		return []byte{round.ColumnCount}
	case isPlausible && name == "aggregates":
		return commitmenttest.GeneratePayload(byte(s.drawIndex(256)), seal.GetAggregatesBytes(1))
	case isPlausible && strings.HasPrefix(name, "receipt"):
		return commitmenttest.GeneratePayload(byte(s.drawIndex(256)), seal.StorageReceiptBytes)
	case isPlausible && name == "signature":
		return commitmenttest.GeneratePayload(byte(s.drawIndex(256)), ed25519.SignatureSize)
	case isPlausible && name == "signatures":
		return commitmenttest.GeneratePayload(byte(s.drawIndex(256)), wire.ReportSignatureBytes)
	case isPlausible && name == "seals":
		return commitmenttest.GeneratePayload(byte(s.drawIndex(256)), seal.Bytes)
	default:
		return commitmenttest.GeneratePayload(byte(s.drawIndex(256)), choose(s, 0, 1, 8, 16, 32, round.TermBytes, s.drawIndex(256)))
	}
}

// sendArbitraryMessage sends to the machine a message from any peer, or one that has the
// identifier of a recent request.
func (s *script) sendArbitraryMessage() {
	peer, id := s.ids[s.drawIndex(nodeCount)], uint64(1+s.drawIndex(4))
	if len(s.sent) > 0 && s.drawIndex(2) == 0 {
		send := s.sent[max(0, len(s.sent)-1-s.drawIndex(16))]
		for field, value := range send.Message.ProtoReflect().Range {
			if isIdentifier(field) {
				peer, id = send.Peer, value.Uint()
			}
		}
	}
	s.mayBeBanned[peer] = true
	s.deliver(core.PeerConnected{Peer: peer})
	s.receive(peer, s.drawArbitraryMessage(id))
}

// setExtremeRates gives extreme uplinks and downlinks to all other nodes.
func (s *script) setExtremeRates() {
	records, rates := s.listRecords(), []int64{0, 1, linkBitsPerSecond, math.MaxInt64}
	for _, record := range records {
		if record.NodeID != s.machine.Config.NodeID {
			record.UplinkBitsPerSecond, record.DownlinkBitsPerSecond = choose(s, rates...), choose(s, rates...)
		}
	}
	s.step(core.DirectoryChanged{Directory: membership.NewDirectory(records)})
}

// FuzzArbitraryMessages mixes the operations of FuzzMachine with messages of every type
// and records with extreme rates. The harness checks each action. No peer is honest,
// so the machine need not accept any round.
func FuzzArbitraryMessages(f *testing.F) {
	network := newFixture(f)
	for seed := range byte(40) {
		f.Add(commitmenttest.GeneratePayload(seed, 1000<<(seed%6)))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		s := newScript(t, network, input)
		for len(s.input) > 0 {
			switch operation := s.drawIndex(128); {
			case operation == 0:
				s.setExtremeRates()
			case operation < 48:
				s.sendArbitraryMessage()
			default:
				s.runOperation()
			}
		}
		s.run(2*interval, s.answerHonestly)
	})
}

func TestArbitraryMessagesIncludeAValidOneOfEveryType(t *testing.T) {
	s, isValid := newScript(t, newFixture(t), commitmenttest.GeneratePayload(1, 500_000)), map[string]bool{}
	for len(s.input) > 0 {
		if message := s.drawArbitraryMessage(1); message.Validate() == nil {
			isValid[wire.GetTypeName(message)] = true
		}
	}
	for _, messageType := range listMessageTypes() {
		require.Contains(t, isValid, string(messageType.Descriptor().Name()))
	}
}
