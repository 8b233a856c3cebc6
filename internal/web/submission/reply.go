package submission

import (
	"encoding/hex"
	"fmt"
	"net/http"
	"slices"
	"strconv"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/web/httpserver"
)

const (
	entryPrefix, entrySuffix = `{"reference":"0x`, `"}`
	// entriesPerWrite bounds the text of a reply that is in memory.
	entriesPerWrite = 128
)

// WriteBatchReply sends the reply to a batch with at least one entry, as fast as the client takes it.
func (t *Ticket) WriteBatchReply(writer http.ResponseWriter, references []round.Reference, isDurabilityReduced bool) error {
	text, end := []byte(`{"entries":[`), fmt.Sprintf(`],"is_durability_reduced":%t}`+"\n", isDurabilityReduced)
	entryBytes := len(entryPrefix) + hex.EncodedLen(round.ReferenceBytes) + len(entrySuffix)
	writer.Header().Set("Content-Type", httpserver.ContentTypeJSON)
	writer.Header().Set("Content-Length", strconv.Itoa(len(text)+len(references)*(entryBytes+1)-1+len(end)))
	remainingCount := len(references)
	for part := range slices.Chunk(references, entriesPerWrite) {
		if err := t.takeTurn(); err != nil {
			return err
		}
		for _, reference := range part {
			text = append(hex.AppendEncode(append(text, entryPrefix...), reference.Encode()), entrySuffix+","...)
		}
		if remainingCount -= len(part); remainingCount == 0 {
			text = append(text[:len(text)-1], end...)
		}
		t.EndTurn()
		if _, err := writer.Write(text); err != nil {
			return err
		}
		text = text[:0]
	}
	return nil
}
