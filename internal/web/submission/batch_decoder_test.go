package submission

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func decodeBatch(body io.Reader) (entries []string, _ error) {
	for decoder := NewBatchDecoder(body); ; {
		entry, err := decoder.NextEntry()
		if errors.Is(err, io.EOF) {
			return entries, nil
		} else if err != nil {
			return nil, err
		}
		data, err := io.ReadAll(entry)
		if err != nil {
			return nil, err
		}
		entries = append(entries, string(data))
	}
}

func TestBatchDecoderAcceptsTheOutputOfJSONEncoders(t *testing.T) {
	entries, err := decodeBatch(strings.NewReader(`{"data":"YQ=="}` + "\r\n\n" + ` { "data" : "\/\u002B8\u003d" } `))
	require.NoError(t, err)
	require.Equal(t, []string{"a", "\xff\xef"}, entries)
	for length := base64BlockBytes/4*3 - 3; length < base64BlockBytes/4*3+3; length++ {
		data := strings.Repeat("x", length)
		entries, err := decodeBatch(strings.NewReader(`{"data":"` + base64.StdEncoding.EncodeToString([]byte(data)) + "\"}\n"))
		require.NoError(t, err)
		require.Equal(t, []string{data}, entries)
	}
}

func TestBatchDecoderNamesAMalformedLine(t *testing.T) {
	for _, line := range []string{
		`x`, `{}`, `[]`, `{"data":""}`, `{"data":null}`, `{"date":"YQ=="}`, `{"data":"YQ"}`, `{"data":"Y!=="}`, `{"data":"YQ==YQ=="}`,
		`{"data":"YQ==","x":1}`, `{"data":"YQ=="}{"data":"YQ=="}`, `{"data":"YQ=="`, `{"data":"YQ==`, `{"data":"YQ\n=="}`, `{"data":"YQ\u000a=="}`,
		`{"data":"` + strings.Repeat("A", base64BlockBytes-2) + `==AAAA"}`,
	} {
		for _, suffix := range []string{"", "\n" + `{"data":"YQ=="}`} {
			_, err := decodeBatch(strings.NewReader(`{"data":"YQ=="}` + "\n\n" + line + suffix))
			require.ErrorContains(t, err, "line 3 ", "%.40s", line)
		}
	}
}

func TestBatchDecoderDoesNotTakeABrokenConnectionForTheEnd(t *testing.T) {
	const body = `{"data":"YQ=="}` + "\n"
	for length := range len(body) + 1 {
		_, err := decodeBatch(io.MultiReader(strings.NewReader(body[:length]), iotest.ErrReader(io.ErrUnexpectedEOF)))
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	}
}

func FuzzBatchDecoderAgreesWithPackageJSON(f *testing.F) {
	f.Add([]byte(`{"data":"YQ=="}` + "\n" + `{"data": "\/\u002B8="}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		entries, _ := decodeBatch(bytes.NewReader(body))
		decoder := json.NewDecoder(bytes.NewReader(body))
		for _, entry := range entries {
			var line struct{ Data []byte }
			require.NoError(t, decoder.Decode(&line))
			require.Equal(t, string(line.Data), entry)
		}
	})
}
