package e2e

import (
	"archive/tar"
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
)

// fileIDRecord is the PAX record that holds vfs.FS.GetFileID of an archived file.
const fileIDRecord = "COLONNADE.file_id"

// writeArchive writes directory as a compressed tar file, without the random padding of the stores' reserves.
func writeArchive(t *testing.T, directory, archivePath string) {
	var archive bytes.Buffer
	// The window spans the archive, because the nodes store the same rounds.
	compressor, err := zstd.NewWriter(&archive, zstd.WithEncoderLevel(zstd.SpeedBestCompression), zstd.WithWindowSize(64<<20))
	require.NoError(t, err)
	writer := tar.NewWriter(compressor)
	require.NoError(t, fs.WalkDir(os.DirFS(directory), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || strings.HasSuffix(name, ".reserve") {
			return err
		}
		info, err := entry.Info()
		require.NoError(t, err)
		fileID, err := vfs.OS.GetFileID(filepath.Join(directory, name))
		require.NoError(t, err)
		header := &tar.Header{
			Typeflag: tar.TypeDir, Name: name, Mode: int64(info.Mode().Perm()), ModTime: info.ModTime(),
			PAXRecords: map[string]string{fileIDRecord: fileID},
		}
		var contents []byte
		if !entry.IsDir() {
			contents, err = os.ReadFile(filepath.Join(directory, name))
			require.NoError(t, err)
			header.Typeflag, header.Size = tar.TypeReg, int64(len(contents))
		}
		require.NoError(t, writer.WriteHeader(header))
		_, err = writer.Write(contents)
		return err
	}))
	require.NoError(t, writer.Close())
	require.NoError(t, compressor.Close())
	require.NoError(t, os.WriteFile(archivePath, archive.Bytes(), 0o600))
}

// extractedDisk reports the archived IDs of extracted files, so that a node finds the disk
// that it left and not a restored copy. It also has room for any custody count.
type extractedDisk struct {
	vfs.FS
	archivedIDs map[string]string
}

func (d extractedDisk) GetFileID(path string) (string, error) {
	fileID, err := d.FS.GetFileID(path)
	if archivedID, isExtracted := d.archivedIDs[fileID]; isExtracted && fileID != "" {
		return archivedID, nil
	}
	return fileID, err
}

func (extractedDisk) GetFreeBytes(string) (int64, error) { return 1 << 50, nil }

func extractArchive(t *testing.T, archivePath, directory string) extractedDisk {
	compressed, err := os.ReadFile(archivePath)
	require.NoError(t, err)
	decompressor, err := zstd.NewReader(bytes.NewReader(compressed))
	require.NoError(t, err)
	defer decompressor.Close()
	disk, reader := extractedDisk{vfs.OS, map[string]string{}}, tar.NewReader(decompressor)
	for {
		header, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return disk
		}
		require.NoError(t, err)
		require.True(t, filepath.IsLocal(header.Name), header.Name)
		path := filepath.Join(directory, header.Name)
		if header.Typeflag == tar.TypeDir {
			require.NoError(t, os.MkdirAll(path, 0o700))
		} else {
			contents, err := io.ReadAll(reader)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(path, contents, header.FileInfo().Mode()))
			require.NoError(t, os.Chtimes(path, header.ModTime, header.ModTime))
		}
		fileID, err := vfs.OS.GetFileID(path)
		require.NoError(t, err)
		disk.archivedIDs[fileID] = header.PAXRecords[fileIDRecord]
	}
}
