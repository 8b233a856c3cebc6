package generator

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// ManifestFileName is the file that lists the chain's entries in order. Each line has a namespace and a reference.
const ManifestFileName = "published.txt"

func writeEntries(manifest io.Writer, rounds []generatedRound) error {
	for _, generated := range rounds {
		entries, err := generated.header.DecodeIndex(generated.index)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			if _, err := fmt.Fprintln(manifest, entry.Namespace, entry.Reference); err != nil {
				return err
			}
		}
	}
	return nil
}

// ListPublished returns the references that Generate has published in a namespace, in order.
func ListPublished(directory, namespace string) (references []round.Reference, err error) {
	path := filepath.Join(directory, ManifestFileName)
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for line := range strings.Lines(string(text)) {
		if encoded, isListed := strings.CutPrefix(strings.TrimSpace(line), namespace+" "); isListed {
			reference, err := round.ParseReference(encoded)
			if err != nil {
				return nil, fmt.Errorf("%s: %w", path, err)
			}
			references = append(references, reference)
		}
	}
	return references, nil
}
