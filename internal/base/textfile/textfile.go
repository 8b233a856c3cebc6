// Package textfile decodes the text files that users save.
package textfile

import (
	"errors"
	"io"
	"os"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// NewReader returns input as UTF-8 without a byte order mark. Input without that mark is unchanged.
func NewReader(input io.Reader) io.Reader {
	return transform.NewReader(input, unicode.BOMOverride(transform.Nop))
}

// ReadFile is os.ReadFile through NewReader.
func ReadFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(NewReader(file))
}

// CheckToken returns an error if an HTTP header cannot carry token. Token files are not decoded.
func CheckToken(token string) error {
	if !httpguts.ValidHeaderFieldValue(token) {
		return errors.New("the token has a control character; its file must have one line, and be UTF-8 rather than UTF-16")
	}
	return nil
}
