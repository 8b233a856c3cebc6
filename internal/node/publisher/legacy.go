package publisher

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// Releases up to 0.5.0 have kept one file for each submission, and their acknowledgements in lines of JSON.
// Open moves the files into the submission log. It reads the lines at each start until they have expired.
const (
	legacyLedgerNameFormat = "acknowledged-%010d.jsonl"
	// queuePositionKey is the state in which format version 1 kept the newest signed round.
	queuePositionKey = "publisher-checkpoint"
	tokenIDBase      = 36
)

// legacyLine is stored as the CRC-32 of its JSON text in 8 hex digits, a space, that text and a line feed.
type legacyLine struct {
	WrittenAt        time.Time               `json:"written_at"`
	Acknowledgements []legacyAcknowledgement `json:"records"`
	Totals           map[string]Volume       `json:"totals"`
	// Undeleted names files that have left the queue.
	Undeleted []string `json:"undeleted"`
}

type legacyAcknowledgement struct {
	Sequence            uint64          `json:"sequence"`
	Namespace           string          `json:"namespace"`
	Digest              round.Hash      `json:"digest"`
	Key                 round.Hash      `json:"key"`
	Reference           round.Reference `json:"reference"`
	IsDurabilityReduced bool            `json:"is_durability_reduced"`
	// UncheckedRound is set if IsDurabilityReduced is unknown.
	UncheckedRound round.ID `json:"unchecked_round"`
	IsRetry        bool     `json:"is_retry"`
	// PendingRounds is set in a tentative acknowledgement.
	PendingRounds []round.ID `json:"pending_rounds"`
	// IsForeign is set if the submission did not pass through this queue.
	IsForeign bool `json:"is_replicated"`
}

func decodeLegacyLine(text []byte) (line legacyLine, ok bool) {
	_, body, _ := bytes.Cut(bytes.TrimSuffix(text, []byte("\n")), []byte(" "))
	ok = bytes.Equal(fmt.Appendf(nil, "%08x %s\n", crc32.ChecksumIEEE(body), body), text) && json.Unmarshal(body, &line) == nil
	return line, ok
}

// parseFileName parses SEQUENCE.AFTER_ROUND.IS_KEY_GENERATED.TOKEN_ID-DIGEST-KEY-NAMESPACE. Format
// version 2 has only SEQUENCE before DIGEST, and version 1 nothing after it.
func parseFileName(name string, length int64) (parsed publishing.Submission, ok bool) {
	fields := strings.SplitN(name, "-", 4)
	if len(fields) == 2 {
		fields = append(fields, round.Hash{}.String(), round.DefaultNamespace)
	}
	upload := strings.Split(fields[0], ".")
	if len(upload) == 1 {
		upload = append(upload, "0", "f")
	}
	if len(upload) == 3 {
		upload = append(upload, "0")
	}
	if len(fields) != 4 || len(upload) != 4 {
		return parsed, false
	}
	parsed = publishing.Submission{Namespace: fields[3], Length: length}
	var sequenceError, roundError, keyError error
	parsed.Sequence, sequenceError = strconv.ParseUint(upload[0], 10, 63)
	parsed.AfterRound, roundError = strconv.ParseUint(upload[1], 10, 64)
	_, keyError = strconv.ParseBool(upload[2])
	tokenID, tokenError := strconv.ParseUint(upload[3], tokenIDBase, 64)
	parsed.TokenID = tokens.ID(tokenID)
	err := errors.Join(sequenceError, roundError, keyError, tokenError, round.CheckNamespace(parsed.Namespace),
		parsed.Digest.UnmarshalText([]byte(fields[1])), parsed.Key.UnmarshalText([]byte(fields[2])))
	return parsed, err == nil
}

// readFirstQueuedSequence returns the sequence before which format version 1 has answered all submissions.
// It is 0 if there is no position or it is damaged.
func readFirstQueuedSequence(states store.Store) (uint64, error) {
	var position struct{ Start struct{ Sequence uint64 } }
	encoded, err := states.ReadState(queuePositionKey)
	if store.IsMissingOrDamaged(err) {
		return 0, nil
	}
	if err == nil {
		err = json.Unmarshal(encoded, &position)
	}
	if err != nil {
		return 0, fmt.Errorf("read %s: %w", queuePositionKey, err)
	}
	return position.Start.Sequence, nil
}

// legacyQueue is what the directory holds in the earlier formats.
type legacyQueue struct {
	// queued is in order. finishedPaths are the files of the other submissions.
	queued           []*storedSubmission
	finishedPaths    []string
	acknowledgements []publishing.LegacyAcknowledgement
	totals           map[string]Volume
	ledgerPaths      []string
	hasRecentLine    bool
}

func readLegacyQueue(options Options, entries []fs.FileInfo) (legacyQueue, error) {
	found := legacyQueue{totals: map[string]Volume{}}
	firstQueued, err := readFirstQueuedSequence(options.Store)
	if err != nil {
		return found, err
	}
	var lines []legacyLine
	segments := segmentWriter{options: options, nameFormat: legacyLedgerNameFormat}
	for _, number := range segments.listSegments(entries) {
		content, err := vfs.ReadFile(options.FS, segments.getPath(number))
		if err != nil {
			return found, err
		}
		for text := range bytes.Lines(content) {
			if line, ok := decodeLegacyLine(text); ok {
				lines = append(lines, line)
			}
		}
		found.ledgerPaths = append(found.ledgerPaths, segments.getPath(number))
	}
	finished := map[uint64]round.Hash{}
	for _, line := range lines {
		maps.Copy(found.totals, line.Totals)
		for _, name := range line.Undeleted {
			removed, _ := parseFileName(name, 0) // Each name is that of a queued file.
			finished[removed.Sequence] = removed.Digest
		}
		for _, acknowledgement := range line.Acknowledgements {
			if len(acknowledgement.PendingRounds) == 0 && !acknowledgement.IsForeign {
				finished[acknowledgement.Sequence] = acknowledgement.Digest
			}
		}
	}
	for _, entry := range entries {
		path := filepath.Join(options.Directory, entry.Name())
		if parsed, ok := parseFileName(entry.Name(), entry.Size()); ok && parsed.Length > 0 && parsed.Sequence >= firstQueued && finished[parsed.Sequence] != parsed.Digest {
			found.queued = append(found.queued, &storedSubmission{Submission: parsed, path: path})
		} else if ok {
			found.finishedPaths = append(found.finishedPaths, path)
		}
	}
	for _, line := range lines {
		found.addAcknowledgements(line, options.Now().Sub(line.WrittenAt) < ledgerLifetime)
	}
	return found, nil
}

// addAcknowledgements adds those of a recent line, and the tentative ones of any other, which may be all that matches a queued file.
func (q *legacyQueue) addAcknowledgements(line legacyLine, isRecent bool) {
	for _, acknowledgement := range line.Acknowledgements {
		isTentative := len(acknowledgement.PendingRounds) > 0
		if isFirst := !isTentative && !acknowledgement.IsRetry; isRecent || isTentative {
			q.acknowledgements = append(q.acknowledgements, publishing.LegacyAcknowledgement{
				Namespace: acknowledgement.Namespace, Key: acknowledgement.Key, Reference: acknowledgement.Reference, IsTentative: isTentative, IsOwn: isFirst && !acknowledgement.IsForeign,
				HasFirstReply: isFirst && acknowledgement.UncheckedRound == round.ID{}, IsDurabilityReduced: acknowledgement.IsDurabilityReduced,
			})
		}
	}
	q.hasRecentLine = q.hasRecentLine || isRecent
}

// migrateQueue moves the queued files into the log, and deletes what is no longer needed. A crash
// at any step leaves each file either under its old name or in the log, and those in the log are the first ones.
func (p *Publisher) migrateQueue(legacy legacyQueue, hasTotals bool) (migrated []*storedSubmission, _ error) {
	fileSystem := p.options.FS
	for _, stored := range legacy.queued {
		oldPath := stored.path
		stored.Sequence = p.allocateSequence()
		stored.path, stored.hasFile = p.getDataPath(stored.Sequence), true
		err := p.log.commitWrite(logWrite{added: stored}) // Without its file, the next start ignores the frame.
		if err == nil {
			err = fileSystem.Rename(oldPath, stored.path)
		}
		if err == nil {
			err = fileSystem.SyncDirectory(p.options.Directory)
		}
		if err != nil {
			return nil, err
		}
	}
	for _, path := range legacy.finishedPaths {
		if err := vfs.RemoveIfExists(fileSystem, path); err != nil {
			return nil, err
		}
	}
	if len(legacy.ledgerPaths) == 0 || legacy.hasRecentLine || !hasTotals || len(p.stored)+len(legacy.queued) > 0 {
		return legacy.queued, nil
	}
	// No finished file may outlive its acknowledgement.
	err := fileSystem.SyncDirectory(p.options.Directory)
	for index := 0; err == nil && index < len(legacy.ledgerPaths); index++ {
		err = vfs.RemoveIfExists(fileSystem, legacy.ledgerPaths[index])
	}
	return nil, err
}
