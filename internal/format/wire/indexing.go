package wire

// maxSpanBytes bounds the encoding of one checkpoint.Span.
const maxSpanBytes = 64

func init() {
	register[SpanRequest](118)
	register[SpanReport](119)
}

func (*SpanRequest) isControl() {}
func (*SpanReport) isControl()  {}

// Validate implements Message.
func (m *SpanRequest) Validate() error {
	return checkRange("size of span", len(m.Span), 0, maxSpanBytes)
}

// Validate implements Message.
func (m *SpanReport) Validate() error {
	return checkRange("size of span", len(m.Span), 0, maxSpanBytes)
}
