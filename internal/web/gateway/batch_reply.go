package gateway

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/web/submission"
)

// maxBatchReplyBytes covers the reply to the largest batch.
const maxBatchReplyBytes = 32 << 20

// batchReply is a publisher's reply to the batch in body. Its text is never in memory as a whole.
type batchReply struct {
	ticket              *submission.Ticket
	body                *spool
	references          []round.Reference
	isDurabilityReduced bool
}

// decodeResponse is a replyDecoder.
func (r *batchReply) decodeResponse(response *http.Response) error {
	if response.StatusCode != http.StatusOK {
		return decodeJSON(nil)(response)
	}
	// After its end, no other goroutine reads the body, and so none uses the ticket.
	if _, _, err := r.body.receiveAll(); err != nil {
		return err
	}
	defer r.ticket.EndTurn()
	r.references = nil
	decoder := json.NewDecoder(r.ticket.TakeTurns(io.LimitReader(response.Body, maxBatchReplyBytes)))
	return decodeElements(decoder, '{', func() error {
		switch name, err := decoder.Token(); {
		case err != nil:
			return err
		case name == "entries":
			return decodeElements(decoder, '[', func() error {
				var entry publication
				err := decoder.Decode(&entry)
				if r.references = append(r.references, entry.Reference); len(r.references) > round.MaxBatchEntryCount {
					return fmt.Errorf("the reply has over %d entries", round.MaxBatchEntryCount)
				}
				return err
			})
		case name == "is_durability_reduced":
			return decoder.Decode(&r.isDurabilityReduced)
		}
		return decoder.Decode(new(json.RawMessage))
	})
}

// decodeElements calls decodeElement for each element of the next value, which must start with opening.
func decodeElements(decoder *json.Decoder, opening json.Delim, decodeElement func() error) error {
	token, err := decoder.Token()
	if err == nil && token != opening {
		return fmt.Errorf("the reply has %.40v, expected %s", token, opening)
	}
	for err == nil && decoder.More() {
		err = decodeElement()
	}
	if err == nil {
		_, err = decoder.Token()
	}
	return err
}

// checkReferences fails unless the references name the entries of the body, in their order.
func (r *batchReply) checkReferences() error {
	defer r.ticket.EndTurn()
	decoder, digest, buffer := submission.NewBatchDecoder(r.ticket.TakeTurns(r.body.newReader())), sha256.New(), make([]byte, 4<<10)
	for index := 0; ; index++ {
		entry, err := decoder.NextEntry()
		if errors.Is(err, io.EOF) && index == len(r.references) && index > 0 {
			return nil
		}
		var length int64
		if digest.Reset(); err == nil {
			length, err = io.CopyBuffer(digest, entry, buffer)
		}
		if isBodyError(err) {
			return err
		}
		if err != nil || index == len(r.references) || r.references[index].Length != length || r.references[index].Digest != round.Hash(digest.Sum(buffer[:0])) {
			return newInvalidReply("has %d references, and differs from the batch at entry %d", len(r.references), index+1)
		}
	}
}
