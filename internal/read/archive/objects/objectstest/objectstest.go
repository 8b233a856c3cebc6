// Package objectstest starts a real S3 server on loopback.
package objectstest

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"
)

const (
	// Bucket exists on the server.
	Bucket               = "archive"
	accessKey, secretKey = "test-access-key", "test-secret-key"
	region               = "us-east-1"
)

// Server is a running SeaweedFS.
type Server struct {
	// Address is HOST:PORT.
	Address string
}

// GetLocation returns the location of prefix, with an explicit endpoint.
func (s Server) GetLocation(prefix string) string {
	return fmt.Sprintf("s3://%s/%s?endpoint=http://%s&region=%s", Bucket, prefix, s.Address, region)
}

// GetEnvironment returns the variables with the server's credentials.
func (Server) GetEnvironment() map[string]string {
	return map[string]string{"AWS_ACCESS_KEY_ID": accessKey, "AWS_SECRET_ACCESS_KEY": secretKey, "AWS_SESSION_TOKEN": ""}
}

// StartServer runs SeaweedFS until the test ends. It skips the test if weed is not installed.
func StartServer(t testing.TB) Server {
	executable, err := exec.LookPath("weed")
	if err != nil {
		t.Skip("weed, the program of SeaweedFS, is not installed")
	}
	directory, err := os.MkdirTemp("", "s3") // The path of a Unix socket must be short.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	identities := fmt.Sprintf(`{"identities": [{"name": "test", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin", "Read", "List", "Write"]}]}`, accessKey, secretKey)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "s3.json"), []byte(identities), 0o600))
	arguments := []string{
		"server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.peers=none", "-master.volumeSizeLimitMB=256", "-volume.max=32",
		"-volume.minFreeSpace=0", "-filer.localSocket=filer.sock", "-s3", "-s3.config=s3.json", "-s3.localSocket=s3.sock", "-s3.port.iceberg=0",
	}
	var server Server
	for _, flag := range strings.Fields("master.port master.port.grpc volume.port volume.port.grpc filer.port filer.port.grpc s3.port.grpc s3.port") {
		port := reservePort(t)
		server.Address = formatAddress(port)
		arguments = append(arguments, fmt.Sprintf("-%s=%d", flag, port))
		if role, isGRPC := strings.CutSuffix(flag, ".port.grpc"); isGRPC { // No flag moves these sockets.
			t.Cleanup(func() { _ = os.Remove(fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%d.sock", role, port)) })
		}
	}
	var output bytes.Buffer
	command := exec.CommandContext(t.Context(), executable, arguments...)
	command.Dir, command.Stdout, command.Stderr = directory, &output, &output
	command.Env = append(os.Environ(), "AWS_EC2_METADATA_DISABLED=true", "TMPDIR="+directory)
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		if _ = command.Wait(); t.Failed() { // The end of the test's context has killed it.
			t.Logf("weed:\n%s", output.Bytes()[max(0, output.Len()-4096):])
		}
	})
	client, err := minio.New(server.Address, &minio.Options{Creds: credentials.NewStaticV4(accessKey, secretKey, ""), Region: region, MaxRetries: 1})
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		_ = client.MakeBucket(t.Context(), Bucket, minio.MakeBucketOptions{}) // The write fails without the bucket.
		_, err := client.PutObject(t.Context(), Bucket, "ready", bytes.NewReader(make([]byte, 4096)), 4096, minio.PutObjectOptions{})
		return err == nil
	}, 2*time.Minute, 100*time.Millisecond, "the S3 server accepts no object")
	return server
}
