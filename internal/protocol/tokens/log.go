package tokens

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
)

// Head identifies a log. Its Hash is the SHA-256 of the previous head's and of the last entry.
type Head = checkpoint.Tokens

func encodeHead(head Head) *wire.TokenLogHead {
	return &wire.TokenLogHead{Length: head.Length, Hash: head.Hash[:]}
}

// decodeHead converts a field of a message that has passed Validate.
func decodeHead(head *wire.TokenLogHead) Head {
	return Head{Length: head.GetLength(), Hash: round.Hash(head.GetHash())}
}

// Log is an immutable list of entries. The zero value is empty.
type Log struct {
	entries []Entry
	// hashes[index] is the Head.Hash of the log that ends with entries[index].
	hashes []round.Hash
}

func (l Log) getHead() Head {
	if len(l.hashes) == 0 {
		return Head{}
	}
	return Head{Length: uint32(len(l.hashes)), Hash: l.hashes[len(l.hashes)-1]}
}

// startsWith reports whether the log of head is l or a prefix of it.
func (l Log) startsWith(head Head) bool {
	return int(head.Length) <= len(l.entries) && l.getPrefix(head.Length).getHead() == head
}

func (l Log) getPrefix(length uint32) Log { return Log{l.entries[:length], l.hashes[:length]} }

func (l Log) appendEntries(added ...Entry) Log {
	hashes, hash := slices.Clip(l.hashes), l.getHead().Hash
	for _, entry := range added {
		hash = sha256.Sum256(slices.Concat(hash[:], entry.encode()))
		hashes = append(hashes, hash)
	}
	return Log{append(slices.Clip(l.entries), added...), hashes}
}

// encodePage returns the entries after previous, which l starts with, as far as one message takes them.
func (l Log) encodePage(previous Head) *wire.TokenLogPage {
	entries := l.entries[previous.Length:]
	return &wire.TokenLogPage{
		Head: encodeHead(l.getHead()), Previous: encodeHead(previous), Entries: encodeEntries(entries[:min(len(entries), wire.MaxTokenPageEntries)]),
	}
}

// appendPage returns the log that ends with page, or false if l lacks the entries before it.
func (l Log) appendPage(page *wire.TokenLogPage) (_ Log, isLinked bool) {
	previous := decodeHead(page.Previous)
	entries, err := decodeEntries(page.Entries)
	if err != nil || !l.startsWith(previous) {
		return Log{}, false
	}
	return l.getPrefix(previous.Length).appendEntries(entries...), true
}

// listRevocationsAfter returns the revoking entries of l after its common prefix with other.
func (l Log) listRevocationsAfter(other Log) []Entry {
	index := 0
	for index < min(len(l.hashes), len(other.hashes)) && l.hashes[index] == other.hashes[index] {
		index++
	}
	return slices.DeleteFunc(slices.Clone(l.entries[index:]), func(entry Entry) bool { return !entry.revokesToken() })
}

func (l Log) buildTable() *Table {
	table := &Table{}
	for _, entry := range l.entries {
		table.applyToken(entry.Token)
	}
	return table
}

// verifyEntries checks the entries from index first on. Each takes a signature check.
func (l Log) verifyEntries(file *network.File, first uint32) error {
	table := l.getPrefix(first).buildTable()
	for offset, entry := range l.entries[first:] {
		if !table.isChangedBy(entry.Token) || !table.hasAuthorized(file, entry) {
			return fmt.Errorf("entry %d of the token log changes nothing, or lacks the operator's signature", int(first)+offset)
		}
		table.applyToken(entry.Token)
	}
	return nil
}
