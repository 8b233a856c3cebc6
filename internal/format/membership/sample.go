package membership

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	// MaxUnpagedMemberCount is the size of the largest registry that is signed without pages.
	// Its whole directory is about as large as a sample.
	MaxUnpagedMemberCount = 2048
	// DrawnPageCount pages give about 64 custodians of each column.
	DrawnPageCount = 64

	pageMemberCount = 16
	// A sample adds the pages of up to maxSampledPublishers publishers and maxSampledFullCustody full-custody nodes.
	maxSampledPublishers, maxSampledFullCustody = 32, 16
	sampleDomain                                = "colonnade/directory-sample/v1"
)

// SampleSeed determines the drawn pages of a Sample. Whoever verifies the sample must choose it at random.
type SampleSeed [32]byte

// Sample is a verified part of a paged registry and of its directory. A page is a run of
// pageMemberCount members, and the registry's signature covers the digest of each. So a
// node can neither choose nor invent the drawn members, and each record that it omits shows.
//
// The encoding is: the hash of any Sections, the head, the committee list as in the registry, the member count (4 bytes,
// big-endian) and each page's digest (32). Some pages follow in ascending order, each as its
// index (4), its members, a record count (1), and each record after its length (2).
type Sample struct {
	Head        RegistryHead
	MemberCount int
	// DrawnPages holds the members of each of the DrawnPageCount pages that the seed has drawn.
	DrawnPages [][]Member
	// Directory has their records, and those of the publishers and full-custody nodes that the node added.
	Directory *Directory
}

// IsRepresentative reports whether Directory has the records of three quarters of the drawn members.
func (s *Sample) IsRepresentative() bool {
	members, recordCount := slices.Concat(s.DrawnPages...), 0
	for _, member := range members {
		if s.Directory.GetRecord(member.NodeID) != nil {
			recordCount++
		}
	}
	return 4*recordCount >= 3*len(members)
}

// IsPaged reports whether EncodeSample can be called.
func (r *Registry) IsPaged() bool { return r.GetHead().format == pagedRegistryFormat }

func countPages(memberCount int) int { return (memberCount + pageMemberCount - 1) / pageMemberCount }

// encodePageIndex returns the member count and the digest of each page.
func encodePageIndex(members []Member) []byte {
	index := binary.BigEndian.AppendUint32(nil, uint32(len(members)))
	var encoded []byte
	for page := range slices.Chunk(members, pageMemberCount) {
		encoded = appendMembers(encoded[:0], page)
		digest := sha256.Sum256(encoded)
		index = append(index, digest[:]...)
	}
	return index
}

// drawIndex returns the number below count that s gives for counter.
func (s SampleSeed) drawIndex(counter uint32, count int) int {
	digest := sha256.Sum256(binary.BigEndian.AppendUint32(slices.Concat([]byte(sampleDomain), s[:]), counter))
	return int(binary.BigEndian.Uint64(digest[:]) % uint64(count))
}

func (s SampleSeed) drawPages(pageCount int) map[int]bool {
	isDrawn := map[int]bool{}
	for counter := uint32(0); len(isDrawn) < min(pageCount, DrawnPageCount); counter++ {
		isDrawn[s.drawIndex(counter, pageCount)] = true
	}
	return isDrawn
}

// EncodeSample returns the Sample of a paged registry and of directory for seed.
func (r *Registry) EncodeSample(seed SampleSeed, directory *Directory) []byte {
	isDrawn := seed.drawPages(countPages(len(r.members)))
	isIncluded := maps.Clone(isDrawn)
	includePages := func(records []*Record, maxCount int) {
		for offset := range min(len(records), maxCount) {
			if index, isMember := r.findMember(records[(seed.drawIndex(0, len(records))+offset)%len(records)].NodeID); isMember {
				isIncluded[index/pageMemberCount] = true
			}
		}
	}
	includePages(directory.publishers, maxSampledPublishers)
	includePages(directory.fullCustody, maxSampledFullCustody)
	encoded := slices.Concat(encodeSectionsPrefix(r.sections.getHash()), r.head.Encode(), r.encodeCommitteeList(), r.pageIndex)
	for _, page := range slices.Sorted(maps.Keys(isIncluded)) {
		members := r.members[page*pageMemberCount : min(len(r.members), (page+1)*pageMemberCount)]
		encoded = append(appendMembers(binary.BigEndian.AppendUint32(encoded, uint32(page)), members), 0)
		countOffset := len(encoded) - 1
		for _, member := range members {
			if record := directory.GetRecord(member.NodeID); record != nil && (isDrawn[page] || record.getOrdinaryColumns().IsEmpty()) {
				encoded = appendRecord(encoded, record)
				encoded[countOffset]++
			}
		}
	}
	return encoded
}

// VerifySample is the inverse of EncodeSample. It leaves out the records that only a later release can verify.
func VerifySample(parameters round.Parameters, registryKey ed25519.PublicKey, seed SampleSeed, encoded []byte) (*Sample, error) {
	input := cryptobyte.String(encoded)
	sample, pageDigests, err := readPageIndex(&input)
	if err == nil {
		err = sample.Head.Verify(parameters.NetworkID, registryKey)
	}
	if err != nil {
		return nil, err
	}
	isDrawn, pageCount := seed.drawPages(len(pageDigests)), 0
	var records []*Record
	// The node chooses the pages that were not drawn, and colluders with adjacent IDs can fill them.
	chosenCount := 0
	isAdmitted := func(record *Record) bool {
		if !record.IsPublisher && record.IsFullCustody() {
			chosenCount++
			return chosenCount <= maxSampledFullCustody
		}
		return record.IsPublisher
	}
	for nextPage := uint32(0); !input.Empty(); pageCount++ {
		var page uint32
		var encodedMembers []byte
		if !input.ReadUint32(&page) || page < nextPage || page >= uint32(len(pageDigests)) ||
			pageCount == DrawnPageCount+maxSampledPublishers+maxSampledFullCustody ||
			!input.ReadBytes(&encodedMembers, memberBytes*min(pageMemberCount, sample.MemberCount-int(page)*pageMemberCount)) ||
			sha256.Sum256(encodedMembers) != round.Hash(pageDigests[page]) {
			return nil, fmt.Errorf("%w: page %d of a sample is unexpected, or does not match its digest", ErrInvalidRegistry, page)
		}
		var members []Member
		for member := range slices.Chunk(encodedMembers, memberBytes) {
			members = append(members, decodeMember(member))
		}
		pageRecords, err := readPageRecords(&input, parameters, members)
		if err != nil {
			return nil, err
		}
		if isDrawn[int(page)] {
			sample.DrawnPages = append(sample.DrawnPages, members)
		} else {
			pageRecords = slices.DeleteFunc(pageRecords, func(record *Record) bool { return !isAdmitted(record) })
		}
		records, nextPage = append(records, pageRecords...), page+1
	}
	if len(sample.DrawnPages) != len(isDrawn) {
		return nil, fmt.Errorf("%w: sample has %d of the %d drawn pages", ErrInvalidRegistry, len(sample.DrawnPages), len(isDrawn))
	}
	sample.Directory = NewDirectory(records)
	return sample, nil
}

// readPageIndex returns a sample with Head and MemberCount, and the page digests, which it has checked against Head.Digest.
func readPageIndex(input *cryptobyte.String) (_ *Sample, pageDigests [][]byte, _ error) {
	sectionsHash, remaining, err := cutSectionsPrefix(*input)
	if err != nil {
		return nil, nil, err
	}
	*input = remaining
	var encodedHead, digests []byte
	input.ReadBytes(&encodedHead, RegistryHeadBytes) // Truncated input gives the zero head, which is not paged.
	head, err := DecodeRegistryHead(encodedHead)
	if err != nil {
		return nil, nil, err
	}
	body := *input
	var list cryptobyte.String
	var memberCount uint32
	if head.format != pagedRegistryFormat || !input.ReadUint16LengthPrefixed(&list) || !input.ReadUint32(&memberCount) ||
		memberCount > MaxMemberCount || !input.ReadBytes(&digests, sha256.Size*countPages(int(memberCount))) ||
		bindSections(sha256.Sum256(body[:len(body)-len(*input)]), sectionsHash) != head.Digest {
		return nil, nil, fmt.Errorf("%w: sample has no page index that matches the digest of version %d", ErrInvalidRegistry, head.Version)
	}
	return &Sample{Head: head, MemberCount: int(memberCount)}, slices.Collect(slices.Chunk(digests, sha256.Size)), nil
}

// readPageRecords returns verified records of members, in their order.
func readPageRecords(input *cryptobyte.String, parameters round.Parameters, members []Member) (records []*Record, _ error) {
	var recordCount uint8
	if !input.ReadUint8(&recordCount) || int(recordCount) > len(members) {
		return nil, fmt.Errorf("%w: record count of a sample's page is missing or above %d", ErrInvalidRecord, len(members))
	}
	for range recordCount {
		var encoded cryptobyte.String
		input.ReadUint16LengthPrefixed(&encoded) // Truncated input leaves it empty, which is invalid.
		record, err := DecodeRecord(encoded)
		if err == nil {
			err = record.Verify(parameters)
		}
		if IsOfLaterRelease(err) {
			continue
		} else if err != nil {
			return nil, err
		}
		index := slices.IndexFunc(members, func(member Member) bool { return member.NodeID == record.NodeID })
		if index < 0 {
			return nil, fmt.Errorf("%w: node %s is repeated or not in its page of the sample", ErrInvalidRecord, record.NodeID)
		}
		records, members = append(records, record.ApplyRevocation(parameters).ApplyLimit(members[index].GetConsentedCount())), members[index+1:]
	}
	return records, nil
}

// IsOfLaterRelease reports whether err is that of a record which no configuration update makes verifiable.
func IsOfLaterRelease(err error) bool {
	return errors.Is(err, round.ErrUnverifiable) && !errors.Is(err, round.ErrNewerConfiguration)
}
