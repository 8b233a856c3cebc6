package wire

func init() {
	register[AttachmentsRequest](106)
	register[AttachmentsReply](107)
}

func (*AttachmentsRequest) isControl() {}
func (*AttachmentsReply) isControl()   {}

// Validate implements Message.
func (m *AttachmentsRequest) Validate() error {
	for _, number := range m.Rounds {
		if err := checkRange("round", number, 1, maxRound); err != nil {
			return err
		}
	}
	return checkRange("round count", len(m.Rounds), 1, MaxRoundsPerRequest)
}

// Validate implements Message.
func (m *AttachmentsReply) Validate() error {
	return checkRange("attachment count", len(m.Attachments), 0, MaxRoundsPerRequest)
}
