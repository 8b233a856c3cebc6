package wire

import "errors"

const (
	// BucketCount is the number of buckets of a directory.
	BucketCount = 256
	// DirectoryPageBytes is the payload size at which a RegistryPage or
	// RecordsPage is full.
	DirectoryPageBytes = 16 << 10
	// MaxRecordsAnswerBytes bounds the records of all pages that answer one RecordsRequest.
	MaxRecordsAnswerBytes = 256 << 10
	// MaxKnownFingerprints bounds known_fingerprints in a RecordsRequest.
	MaxKnownFingerprints = 8192
	// MaxListedChanges bounds changed_fingerprints and requested_fingerprints.
	MaxListedChanges = 2048

	maxRecordBytes       = 4096
	maxRegistryHeadBytes = 256
	sampleSeedBytes      = 32
)

func init() {
	register[DirectorySummary](32)
	register[RegistryRequest](33)
	register[RegistryPage](34)
	register[BucketsRequest](35)
	register[BucketsReply](36)
	register[RecordsRequest](37)
	register[RecordsPage](38)
}

func (*DirectorySummary) isControl() {}
func (*RegistryRequest) isControl()  {}
func (*RegistryPage) isControl()     {}
func (*BucketsRequest) isControl()   {}
func (*BucketsReply) isControl()     {}
func (*RecordsRequest) isControl()   {}
func (*RecordsPage) isControl()      {}

// Validate implements Message.
func (m *DirectorySummary) Validate() error {
	return errors.Join(checkRange("registry_head size", len(m.RegistryHead), 0, maxRegistryHeadBytes),
		checkRange("change count", len(m.ChangedFingerprints), 0, MaxListedChanges),
		checkLength("changed_buckets", m.ChangedBuckets, len(m.ChangedFingerprints)),
		checkRange("sender_record size", len(m.SenderRecord), 0, maxRecordBytes),
		checkRange("receiver_record size", len(m.ReceiverRecord), 0, maxRecordBytes))
}

// Validate implements Message.
func (m *RegistryRequest) Validate() error {
	err := checkRange("base_head size", len(m.BaseHead), 0, maxRegistryHeadBytes)
	if len(m.SampleSeed) > 0 {
		err = errors.Join(err, checkLength("sample_seed", m.SampleSeed, sampleSeedBytes))
	}
	return err
}

// Validate implements Message.
func (m *RegistryPage) Validate() error {
	if !m.IsLast {
		return checkLength("data", m.Data, DirectoryPageBytes)
	}
	return checkRange("data size", len(m.Data), 0, DirectoryPageBytes)
}

// Validate implements Message.
func (*BucketsRequest) Validate() error { return nil }

// Validate implements Message.
func (m *BucketsReply) Validate() error {
	if m.IsDeclined {
		return checkRange("digest count", len(m.Digests), 0, 0)
	}
	return checkRange("digest count", len(m.Digests), BucketCount, BucketCount)
}

// Validate implements Message.
func (m *RecordsRequest) Validate() error {
	return errors.Join(checkRange("bucket count", len(m.Buckets), 1, BucketCount),
		checkRange("requested fingerprint count", len(m.RequestedFingerprints), 0, MaxListedChanges),
		checkRange("fingerprint count", len(m.KnownFingerprints), 0, MaxKnownFingerprints))
}

// Validate implements Message.
func (m *RecordsPage) Validate() error {
	for _, record := range m.Records {
		if err := checkRange("record size", len(record), 1, maxRecordBytes); err != nil {
			return err
		}
	}
	if !m.IsLast && len(m.Records) == 0 {
		return errors.New("records is empty in a page that is not the last")
	}
	return checkRange("remaining bucket count", len(m.RemainingBuckets), 0, BucketCount)
}

// NewRegistryPages splits a registry update into the answer to a RegistryRequest.
func NewRegistryPages(requestID, configurationVersion uint64, update []byte, isDifference bool) []Control {
	var pages []Control
	for {
		size := min(len(update), DirectoryPageBytes)
		page := &RegistryPage{RequestId: requestID, Data: update[:size], IsLast: size == len(update), IsDifference: isDifference, ConfigurationVersion: configurationVersion}
		pages, update = append(pages, page), update[size:]
		if page.IsLast {
			return pages
		}
	}
}

// NewSamplePages is NewRegistryPages for a sample.
func NewSamplePages(requestID, configurationVersion uint64, sample []byte) []Control {
	pages := NewRegistryPages(requestID, configurationVersion, sample, false)
	for _, page := range pages {
		page.(*RegistryPage).IsSample = true
	}
	return pages
}
