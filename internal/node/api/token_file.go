package api

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
	"github.com/cobalt-relay/colonnade/internal/web/httpserver"
)

const (
	minTokenLength   = 16
	tokenCheckPeriod = time.Second
)

// ReadToken returns the bearer token in a token file. It is not decoded, because recorded digests cover its exact bytes.
func ReadToken(path string) (string, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return "", fmt.Errorf("token_file: %w", err)
	}
	token := strings.TrimSpace(string(text))
	if len(token) < minTokenLength {
		return "", fmt.Errorf("token_file %s has %d characters, expected %d or more; delete it to get a new token", path, len(token), minTokenLength)
	}
	return token, nil
}

// WriteToken durably replaces a token file.
func WriteToken(path, secret string) error { return vfs.WriteFile(vfs.OS, path, []byte(secret+"\n")) }

// tokenFile keeps a publisher's token file equal to the operator's token, whenever the publisher learns that.
// It does so from a request, or by deriving it from a replaced one; see tokens.Salt.
type tokenFile struct {
	node *node.Node
	path string
	// mutex serializes the updates of the file.
	mutex sync.Mutex
}

// openTokenFile gives served its token, which it creates on the first start.
func openTokenFile(served *node.Node) (*tokenFile, error) {
	f := &tokenFile{node: served, path: node.ResolvePath(served.DataDirectory, served.Config.TokenFile)}
	secret, err := ReadToken(f.path)
	isChosen := err == nil && served.IsPublisher() && !tokens.HasGeneratedForm(secret)
	if isChosen || errors.Is(err, fs.ErrNotExist) {
		secret = rand.Text()
		err = WriteToken(f.path, secret)
	}
	switch {
	case err != nil && isChosen:
		return nil, fmt.Errorf("token_file %s of a publisher needs 26 random characters of A to Z and 2 to 7, and cannot be replaced: %w", f.path, err)
	case err != nil:
		return nil, err
	case isChosen:
		served.Logger.Warn("a publisher needs a generated token; the token file has a new one", "token_file", f.path)
	}
	served.SetOwnToken(secret)
	return f, nil
}

func (f *tokenFile) isOperatorToken(credential tokens.Credential) bool {
	token, err := f.node.FindKnownToken(credential)
	return err == nil && token.IsOperator()
}

// storeToken needs mutex. The node uses credential even if the file is read-only.
func (f *tokenFile) storeToken(ctx context.Context, credential tokens.Credential) error {
	err := WriteToken(f.path, credential.Secret)
	if err == nil {
		f.node.Logger.Info("the token file has the operator's token now", "token_file", f.path)
	}
	return errors.Join(err, f.node.ReplaceOwnToken(ctx, credential))
}

// adoptToken stores the operator's token that a request has presented.
func (f *tokenFile) adoptToken(ctx context.Context, presented tokens.Credential) {
	if presented.GetOperatorKey() == f.node.GetOwnToken().GetOperatorKey() {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err := f.storeToken(ctx, presented); err != nil {
		f.node.Logger.Warn("cannot write the operator's token into the token file", "token_file", f.path, "error", err)
	}
}

// replaceToken replaces the operator's token, unless the file could not take the new one.
func (f *tokenFile) replaceToken(ctx context.Context, requester tokens.Credential) error {
	f.mutex.Lock()
	err := WriteToken(f.path, f.node.GetOwnToken().Secret)
	f.mutex.Unlock()
	if err != nil {
		f.logFailure(err)
		return httpserver.NewError(http.StatusForbidden, "forbidden", "the publisher cannot write its token_file; use 'colonnade network update --reset-operator-token'")
	}
	if err := f.node.RevokeToken(ctx, round.DefaultNamespace, requester); err != nil {
		return err
	}
	f.logFailure(f.updateToken(ctx))
	return nil
}

// updateToken applies a committed replacement, an edit of the file, or the refusal of its token.
func (f *tokenFile) updateToken(ctx context.Context) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isOperatorToken(f.node.GetOwnToken()) {
		return nil
	}
	if derived := f.node.NewCredential(f.node.GetDerivedToken()); f.isOperatorToken(derived) {
		return f.storeToken(ctx, derived)
	}
	if secret, _ := ReadToken(f.path); tokens.HasGeneratedForm(secret) && secret != f.node.GetOwnToken().Secret {
		return f.node.ReplaceOwnToken(ctx, f.node.NewCredential(secret))
	}
	if !f.node.IsOwnTokenRefused() {
		return nil
	}
	generated := f.node.NewCredential(rand.Text())
	if err := WriteToken(f.path, generated.Secret); err != nil {
		return err
	}
	f.node.Logger.Warn("the token in the token file may have been revoked; the file has a new one", "token_file", f.path)
	return f.node.ReplaceOwnToken(ctx, generated)
}

func (f *tokenFile) logFailure(err error) {
	if err != nil {
		f.node.Logger.Error("cannot write a new token into the token file", "token_file", f.path, "error", err)
	}
}

// watchToken calls updateToken on a publisher until ctx ends.
func (f *tokenFile) watchToken(ctx context.Context) {
	var previous error
	for ticks := time.Tick(tokenCheckPeriod); f.node.IsPublisher(); {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		err := f.updateToken(ctx)
		if previous == nil && ctx.Err() == nil {
			f.logFailure(err)
		}
		previous = err
	}
}
