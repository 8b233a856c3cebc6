package wire

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// A decoded entry of a list takes about 100 bytes of memory, even if it was encoded in minEntryBytes.
// So a message may have baseEntryCount entries, and one more for each bytesPerEntry of its size.
const baseEntryCount, bytesPerEntry, minEntryBytes = 512, 16, 2

// checkEntryCount keeps the memory of the decoded message in proportion to body. A Chunk has no list.
func checkEntryCount(body []byte, message Message) error {
	limit := baseEntryCount + len(body)/bytesPerEntry
	if _, isChunk := message.(*Chunk); isChunk || len(body) <= minEntryBytes*limit {
		return nil
	}
	if entryCount := countEntries(body, message.ProtoReflect().Descriptor()); entryCount > limit {
		return fmt.Errorf("%d bytes have %d list entries, expected at most %d", len(body), entryCount, limit)
	}
	return nil
}

// countEntries includes the lists of nested messages, and counts a packed list as one entry.
// It stops at a malformed field, as Unmarshal does.
func countEntries(body []byte, descriptor protoreflect.MessageDescriptor) (entryCount int) {
	for len(body) > 0 {
		number, wireType, fieldBytes := protowire.ConsumeField(body)
		if fieldBytes < 0 {
			break
		}
		field := descriptor.Fields().ByNumber(number)
		if field != nil && field.IsList() {
			entryCount++
		}
		if field != nil && field.Message() != nil && wireType == protowire.BytesType {
			_, _, tagBytes := protowire.ConsumeTag(body)
			nested, _ := protowire.ConsumeBytes(body[tagBytes:])
			entryCount += countEntries(nested, field.Message())
		}
		body = body[fieldBytes:]
	}
	return entryCount
}
