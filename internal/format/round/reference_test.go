package round

import (
	"encoding/binary"
	"hash/crc32"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var exampleReference = Reference{Round: ID{Number: 7, Hash: Hash{0xaa}}, Offset: 0x102, Length: 0x30405, Digest: Hash{0xbb}}

func TestReferenceText(t *testing.T) {
	text, zeros := exampleReference.String(), strings.Repeat("00", 31)
	require.Equal(t, "0x01"+"0000000000000007"+"aa"+zeros+"00000102"+"0000000000030405"+"bb"+zeros, text[:len(text)-2*crc32.Size])
	for _, variant := range []string{text, text[2:], strings.ToUpper(text), " " + text + "\n"} {
		parsed, err := ParseReference(variant)
		require.NoError(t, err)
		require.Equal(t, exampleReference, parsed)
	}
}

func TestMalformedReferences(t *testing.T) {
	text := exampleReference.String()
	inputs := []string{"", "0x", "hello", text[:len(text)-1], text[:len(text)-2], text + "00",
		Reference{}.String(), Reference{Round: ID{Number: 1}, Length: -1}.String(), Reference{Round: ID{Number: 1}, Offset: -1}.String()}
	for index := 2; index < len(text); index++ {
		if text[index] != 'f' {
			inputs = append(inputs, text[:index]+"f"+text[index+1:])
		}
	}
	for _, input := range inputs {
		_, err := ParseReference(input)
		require.ErrorIs(t, err, ErrMalformedReference, input)
	}
}

func FuzzDecodeReference(f *testing.F) {
	f.Add(exampleReference.Encode()[:referenceBodyBytes])
	f.Fuzz(func(t *testing.T, body []byte) {
		encoded := binary.BigEndian.AppendUint32(body, crc32.ChecksumIEEE(body))
		if reference, err := DecodeReference(encoded); err == nil {
			require.Equal(t, encoded, reference.Encode())
			require.True(t, reference.Round.Number > 0 && reference.Offset >= 0 && reference.Length >= 0)
		}
	})
}

func FuzzParseReference(f *testing.F) {
	f.Add(exampleReference.String())
	f.Fuzz(func(t *testing.T, text string) {
		if reference, err := ParseReference(text); err == nil {
			require.Contains(t, strings.ToLower(text), reference.String()[2:])
		} else {
			require.ErrorIs(t, err, ErrMalformedReference)
		}
	})
}
