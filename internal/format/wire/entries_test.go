package wire

import (
	"bytes"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// encodeDensestList returns about bodyBytes with as many entries of field as fit.
func encodeDensestList(field protoreflect.FieldDescriptor, bodyBytes int) []byte {
	tag := protowire.AppendTag(nil, field.Number(), protowire.BytesType)
	if field.IsPacked() {
		return protowire.AppendBytes(tag, make([]byte, bodyBytes))
	}
	entry := protowire.AppendBytes(tag, nil)
	return bytes.Repeat(entry, bodyBytes/len(entry))
}

func TestDecodeRefusesDenseListsWithBoundedMemory(t *testing.T) {
	for typeByte, newMessage := range constructors {
		if newMessage == nil {
			continue
		}
		fields := newMessage().ProtoReflect().Descriptor().Fields()
		for index := range fields.Len() {
			field := fields.Get(index)
			if !field.IsList() {
				continue
			}
			frame := append([]byte{byte(typeByte)}, encodeDensestList(field, MaxFrameBytes-16)...)
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			_, err := Decode(frame)
			runtime.ReadMemStats(&after)
			if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes > 10*MaxFrameBytes || err == nil {
				t.Errorf("%s: Decode allocated %d MiB, and its error is %v", field.FullName(), allocatedBytes>>20, err)
			}
		}
	}
}

func TestDecodeAcceptsTheLongestInventory(t *testing.T) {
	reply := &InventoryReply{}
	for number := range uint64(MaxInventoryRounds) {
		reply.AddRound(round.ColumnSet{number % 2})
	}
	frame, err := AppendMessage(nil, reply)
	require.NoError(t, err)
	decoded, err := Decode(frame)
	require.NoError(t, err)
	require.Len(t, decoded.(*InventoryReply).Runs, MaxInventoryRounds)
}
