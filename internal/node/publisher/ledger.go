package publisher

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
)

const (
	segmentNameFormat = "acknowledged-%010d.jsonl"
	// segmentDuration is how long a segment takes new lines.
	segmentDuration = publishing.RetryWindow / 4
	// recordLifetime has a margin for a corrected clock.
	recordLifetime = publishing.RetryWindow * 5 / 4
)

// ledgerLine is one write to the ledger. It is stored as the CRC-32 of the JSON
// text in 8 hex digits, a space, that text and a line feed.
type ledgerLine struct {
	WrittenAt time.Time                    `json:"written_at"`
	Records   []publishing.Acknowledgement `json:"records"`
	// Totals replaces what earlier lines say of these namespaces. The first line of
	// a segment has all of them.
	Totals map[string]Volume `json:"totals"`
	// Undeleted names the files that have left the queue, but whose deletion has failed so far.
	Undeleted []string `json:"undeleted,omitempty"`
}

type segment struct {
	number    uint64
	createdAt time.Time
}

// ledger is the log of recent acknowledgements, and of each namespace's total. A
// segment is never appended to after a restart or an error, so a torn line is its last.
type ledger struct {
	options Options
	totals  atomic.Pointer[map[string]Volume]

	mutex    sync.Mutex
	segments []segment
	// writtenBytes is the size of the last segment, or 0 if a new one is due.
	writtenBytes int64
	unwritten    []publishing.Acknowledgement
	undeleted    []string
}

// openLedger reads the segments among entries and returns their lines.
func openLedger(options Options, entries []fs.FileInfo) (l *ledger, lines []ledgerLine, err error) {
	l, totals := &ledger{options: options}, map[string]Volume{}
	for _, entry := range entries {
		var found segment
		if _, err := fmt.Sscanf(entry.Name(), segmentNameFormat, &found.number); err != nil || filepath.Base(l.getPath(found)) != entry.Name() {
			continue
		}
		content, err := vfs.ReadFile(options.FS, l.getPath(found))
		if err != nil {
			return nil, nil, err
		}
		for text := range bytes.Lines(content) {
			if line, ok := decodeLine(text); ok {
				lines, found.createdAt = append(lines, line), line.WrittenAt
				maps.Copy(totals, line.Totals)
			}
		}
		l.segments = append(l.segments, found)
	}
	l.totals.Store(&totals)
	return l, lines, nil
}

func frameLine(body []byte) []byte {
	return fmt.Appendf(nil, "%08x %s\n", crc32.ChecksumIEEE(body), body)
}

func decodeLine(text []byte) (line ledgerLine, ok bool) {
	_, body, _ := bytes.Cut(bytes.TrimSuffix(text, []byte("\n")), []byte(" "))
	ok = bytes.Equal(frameLine(body), text) && json.Unmarshal(body, &line) == nil
	return line, ok
}

func (l *ledger) getPath(target segment) string {
	return filepath.Join(l.options.Directory, fmt.Sprintf(segmentNameFormat, target.number))
}

// getTotals returns a map that is never modified.
func (l *ledger) getTotals() map[string]Volume { return *l.totals.Load() }

// addToTotals needs Publisher.mutex, so that GetUsage counts each submission once.
func (l *ledger) addToTotals(finished []publishing.Submission) {
	totals := maps.Clone(l.getTotals())
	for _, submission := range finished {
		total := totals[submission.Namespace]
		total.addSubmission(submission.Length)
		totals[submission.Namespace] = total
	}
	l.totals.Store(&totals)
}

// appendRecords durably stores records, and the totals of the namespaces of finished.
func (l *ledger) appendRecords(records []publishing.Acknowledgement, finished []publishing.Submission) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.unwritten = append(l.unwritten, records...)
	if len(l.unwritten) == 0 {
		return nil
	}
	return l.appendLine(finished)
}

// deleteFiles deletes the named queue files, and those whose deletion failed earlier. It
// records the ones that remain, so that no start queues them again.
func (l *ledger) deleteFiles(names []string) (err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.undeleted = append(l.undeleted, names...)
	remaining := slices.DeleteFunc(slices.Clone(l.undeleted), func(name string) bool {
		removeError := vfs.RemoveIfExists(l.options.FS, filepath.Join(l.options.Directory, name))
		err = cmp.Or(err, removeError)
		return removeError == nil
	})
	if syncError := l.options.FS.SyncDirectory(l.options.Directory); syncError != nil {
		return errors.Join(err, syncError)
	}
	if l.undeleted = remaining; err != nil {
		err = errors.Join(err, l.appendLine(nil))
	}
	return err
}

func (l *ledger) appendLine(finished []publishing.Submission) error {
	totals := l.getTotals()
	line := ledgerLine{WrittenAt: l.options.Now(), Records: l.unwritten, Totals: map[string]Volume{}, Undeleted: l.undeleted}
	for _, submission := range finished {
		line.Totals[submission.Namespace] = totals[submission.Namespace]
	}
	var last segment
	if len(l.segments) > 0 {
		last = l.segments[len(l.segments)-1]
	}
	if l.writtenBytes == 0 || line.WrittenAt.Sub(last.createdAt) > segmentDuration {
		last = segment{number: last.number + 1, createdAt: line.WrittenAt}
		l.segments, l.writtenBytes, line.Totals = append(l.segments, last), 0, totals
	}
	if err := l.writeLine(last, line); err != nil {
		l.writtenBytes = 0
		return fmt.Errorf("record acknowledgements: %w", err)
	}
	l.unwritten = nil
	return l.deleteExpired(line.WrittenAt)
}

func (l *ledger) writeLine(target segment, line ledgerLine) error {
	body, err := json.Marshal(line)
	if err != nil {
		return err
	}
	file, err := l.options.FS.OpenFile(l.getPath(target), os.O_WRONLY|os.O_CREATE)
	if err != nil {
		return err
	}
	lineBytes, err := file.WriteAt(frameLine(body), l.writtenBytes)
	err = errors.Join(err, file.Sync(), file.Close())
	if err == nil && l.writtenBytes == 0 {
		err = l.options.FS.SyncDirectory(l.options.Directory)
	}
	l.writtenBytes += int64(lineBytes)
	return err
}

func (l *ledger) deleteExpired(now time.Time) error {
	for len(l.segments) > 1 && now.Sub(l.segments[0].createdAt).Abs() > recordLifetime+segmentDuration {
		if err := vfs.RemoveIfExists(l.options.FS, l.getPath(l.segments[0])); err != nil {
			return err
		}
		l.segments = l.segments[1:]
	}
	return nil
}
