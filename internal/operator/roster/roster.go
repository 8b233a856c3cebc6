// Package roster keeps what only the operator knows of the members: their names, their
// invitations, and when an audit last saw them. Nothing in it is signed or sent, and
// losing it loses only that knowledge, because the registry says which codes are used.
package roster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"time"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"github.com/cobalt-relay/colonnade/internal/base/sleep"
	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/invitation"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// FileName is the roster beside the network file.
const FileName = "roster.json"

const lockTimeout, lockRetryDelay = 5 * time.Second, 20 * time.Millisecond

// Person identifies a volunteer by both fields.
type Person struct {
	Name string `json:"name,omitempty"`
	// Contact is free text, such as an e-mail address.
	Contact string `json:"contact,omitempty"`
}

// NewPerson normalizes the Unicode form and the white space of both fields, and removes control characters.
func NewPerson(name, contact string) Person {
	normalizeText := func(text string) string {
		words := strings.FieldsFunc(text, func(character rune) bool { return unicode.IsSpace(character) || unicode.IsControl(character) })
		return norm.NFC.String(strings.Join(words, " "))
	}
	return Person{normalizeText(name), normalizeText(contact)}
}

// FoldCase returns the same value for all spellings of p that differ only in letter case, which are one volunteer.
func (p Person) FoldCase() Person {
	return Person{cases.Fold().String(p.Name), cases.Fold().String(p.Contact)}
}

// IsMisdecoded reports whether p was read from a file that is not Unicode.
func (p Person) IsMisdecoded() bool {
	return strings.ContainsRune(p.Name+p.Contact, unicode.ReplacementChar)
}

// Member is the entry of one node. It stays after the node's removal.
type Member struct {
	Person
	// LastSeenAt is the last audit that found the node up, and DownSince the first of the later ones that did not.
	LastSeenAt time.Time `json:"last_seen_at,omitzero"`
	DownSince  time.Time `json:"down_since,omitzero"`
}

// Invitation is an invitation that was made in this directory. It holds no secret.
type Invitation struct {
	Person
	Stake uint64 `json:"stake"`
	// IsUsed is set once a registry has shown that the code is used.
	IsUsed bool `json:"is_used,omitempty"`
}

// Roster is the content of a roster file.
type Roster struct {
	NetworkID   round.Hash                   `json:"network_id"`
	Members     map[identity.NodeID]Member   `json:"members"`
	Invitations map[invitation.ID]Invitation `json:"invitations"`
}

// Load returns the roster of file, which is empty if none is stored.
func Load(file *network.File) (*Roster, error) {
	path, loaded := file.GetSiblingPath(FileName), &Roster{NetworkID: file.NetworkID}
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, loaded)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read %s: %w; restore it, or move it away and import the sheet again", path, err)
	}
	if loaded.NetworkID != file.NetworkID {
		return nil, fmt.Errorf("%s is the roster of network %s, expected %s; keep each network file in its own directory", path, loaded.NetworkID, file.NetworkID)
	}
	if loaded.Members == nil {
		loaded.Members = map[identity.NodeID]Member{}
	}
	if loaded.Invitations == nil {
		loaded.Invitations = map[invitation.ID]Invitation{}
	}
	return loaded, nil
}

// Update calls change with the stored roster, and durably stores the result unless that fails. Concurrent commands take turns.
func Update(ctx context.Context, file *network.File, change func(*Roster) error) error {
	path := file.GetSiblingPath(FileName)
	lock, err := vfs.OS.Lock(path + ".lock")
	for deadline := time.Now().Add(lockTimeout); err != nil; lock, err = vfs.OS.Lock(path + ".lock") {
		if openError, _ := errors.AsType[*fs.PathError](err); openError != nil && openError.Op == "open" || time.Now().After(deadline) || !sleep.For(ctx, lockRetryDelay) {
			return err
		}
	}
	defer lock.Close()
	loaded, err := Load(file)
	if err == nil {
		err = change(loaded)
	}
	if err != nil {
		return err
	}
	text, err := json.MarshalIndent(loaded, "", " ")
	if err != nil {
		return err
	}
	return vfs.WriteFile(vfs.OS, path, append(text, '\n'))
}

// SetPerson stores the fields of person that are not empty.
func (r *Roster) SetPerson(id identity.NodeID, person Person) {
	member := r.Members[id]
	if person.Name != "" {
		member.Name = person.Name
	}
	if person.Contact != "" {
		member.Contact = person.Contact
	}
	r.Members[id] = member
}

// RecordCheck stores the result of an audit that started at checkedAt. It ignores a failure from before the last sighting.
func (r *Roster) RecordCheck(id identity.NodeID, isUp bool, checkedAt time.Time) {
	member, checkedAt := r.Members[id], checkedAt.UTC().Truncate(time.Second)
	if isUp {
		member.LastSeenAt, member.DownSince = checkedAt, time.Time{}
	} else if member.DownSince.IsZero() && !checkedAt.Before(member.LastSeenAt) {
		member.DownSince = checkedAt
	}
	r.Members[id] = member
}
