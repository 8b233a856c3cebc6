package submission

import (
	"bufio"
	"encoding/base64"
	"fmt"
	"io"
	"strconv"
)

// base64BlockBytes is how much of a string is decoded at once. It is a multiple of 4.
const base64BlockBytes = 4096

// LineError reports a malformed line of a batch.
type LineError struct {
	// number counts from 1, and includes blank lines.
	number int
	cause  string
}

func (e *LineError) Error() string {
	return fmt.Sprintf(`line %d %s, expected {"data": BASE64} with at least one byte`, e.number, e.cause)
}

// BatchDecoder parses JSON lines of {"data": BASE64}, and skips blank lines. Unlike package
// encoding/json, it needs constant memory for a line of any length. It is the io.Reader of the current entry.
type BatchDecoder struct {
	source     *bufio.Reader
	lineNumber int
	// pending is the unread part of decoded.
	encoded, decoded, pending []byte
	// isInString is set from the opening quote of the data to the closing one.
	isInString, hasData, hasPadding bool
}

// NewBatchDecoder returns a decoder of the lines in source.
func NewBatchDecoder(source io.Reader) *BatchDecoder {
	return &BatchDecoder{source: bufio.NewReader(source), lineNumber: 1}
}

func (d *BatchDecoder) newError(format string, arguments ...any) error {
	return &LineError{d.lineNumber, fmt.Sprintf(format, arguments...)}
}

// NextEntry returns the next entry, or io.EOF after the last. Each must be read to its end before the next call.
func (d *BatchDecoder) NextEntry() (io.Reader, error) {
	next, err := d.skipSpace()
	for ; err == nil && next == '\n'; next, err = d.skipSpace() {
		d.lineNumber++
	}
	if err != nil {
		return nil, err
	}
	if next != '{' {
		return nil, d.newError("starts with %q", next)
	}
	for _, token := range []string{`"data"`, ":", `"`} {
		if err := d.expectToken(token); err != nil {
			return nil, err
		}
	}
	d.isInString, d.hasData, d.hasPadding = true, false, false
	return d, nil
}

// skipSpace returns the next byte that is a line feed or no white space.
func (d *BatchDecoder) skipSpace() (byte, error) {
	for {
		if next, err := d.source.ReadByte(); err != nil || next != ' ' && next != '\t' && next != '\r' {
			return next, err
		}
	}
}

// checkWithinLine converts the result of a read that must not reach the end of the line.
func (d *BatchDecoder) checkWithinLine(next byte, err error) (byte, error) {
	if err == io.EOF || err == nil && next == '\n' { //nolint:errorlint // A wrapped io.EOF reports a broken connection.
		return 0, d.newError("ends early")
	}
	return next, err
}

func (d *BatchDecoder) expectToken(token string) error {
	read := d.skipSpace
	for _, expected := range []byte(token) {
		next, err := d.checkWithinLine(read())
		if err != nil {
			return err
		}
		if read = d.source.ReadByte; next != expected {
			return d.newError("has %q instead of %s", next, token)
		}
	}
	return nil
}

// Read returns io.EOF only once the whole line has proved valid.
func (d *BatchDecoder) Read(buffer []byte) (int, error) {
	for len(d.pending) == 0 {
		if !d.isInString {
			return 0, io.EOF
		}
		if err := d.decodeBlock(); err != nil {
			return 0, err
		}
	}
	count := copy(buffer, d.pending)
	d.pending = d.pending[count:]
	return count, nil
}

func (d *BatchDecoder) decodeBlock() (err error) {
	for d.encoded = d.encoded[:0]; len(d.encoded) < base64BlockBytes; {
		next, err := d.checkWithinLine(d.source.ReadByte())
		if next == '"' {
			d.isInString = false
			break
		}
		if next == '\\' {
			next, err = d.readEscape()
		}
		if err != nil {
			return err
		}
		if next < ' ' { // Package base64 would skip line breaks.
			return d.newError("has a control character in its data")
		}
		d.encoded = append(d.encoded, next)
	}
	d.decoded, err = base64.StdEncoding.AppendDecode(d.decoded[:0], d.encoded)
	if err != nil || d.hasPadding && len(d.encoded) > 0 {
		return d.newError("has data that is not padded standard base64")
	}
	d.pending, d.hasData, d.hasPadding = d.decoded, d.hasData || len(d.decoded) > 0, len(d.decoded)%3 != 0
	if d.isInString {
		return nil
	}
	return d.finishLine()
}

// readEscape accepts the escapes that JSON encoders use for the characters of base64.
func (d *BatchDecoder) readEscape() (byte, error) {
	kind, err := d.checkWithinLine(d.source.ReadByte())
	if err != nil || kind == '/' {
		return kind, err
	}
	var digits [4]byte
	for index := 0; kind == 'u' && index < len(digits); index++ {
		if digits[index], err = d.checkWithinLine(d.source.ReadByte()); err != nil {
			return 0, err
		}
	}
	code, err := strconv.ParseUint(string(digits[:]), 16, 7)
	if err != nil {
		return 0, d.newError("has an escape that is no character of base64")
	}
	return byte(code), nil
}

func (d *BatchDecoder) finishLine() error {
	if !d.hasData {
		return d.newError("has empty data")
	}
	if err := d.expectToken("}"); err != nil {
		return err
	}
	next, err := d.skipSpace()
	if err == io.EOF { //nolint:errorlint // A wrapped io.EOF reports a broken connection.
		return nil
	}
	if err == nil && next != '\n' {
		return d.newError("has %q after its object", next)
	}
	d.lineNumber++
	return err
}
