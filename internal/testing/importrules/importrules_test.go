package importrules

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const module = "github.com/cobalt-relay/colonnade/"

// listDependencies returns the transitive imports of pattern in a static build.
func listDependencies(t *testing.T, pattern string) []string {
	command := exec.Command("go", "list", "-deps", module+pattern)
	command.Env, command.Stderr = append(os.Environ(), "CGO_ENABLED=0"), os.Stderr
	output, err := command.Output()
	require.NoError(t, err)
	return strings.Fields(string(output))
}

func isWithin(path string, roots ...string) bool {
	return slices.ContainsFunc(roots, func(root string) bool { return path == root || strings.HasPrefix(path, root+"/") })
}

func TestProductHasNoLabOrTestCode(t *testing.T) {
	for _, pattern := range []string{"cmd/colonnade", "client"} {
		for _, path := range listDependencies(t, pattern) {
			isTestHelper := strings.HasPrefix(path, module) && strings.HasSuffix(path, "test")
			isForbidden := isWithin(path, module+"internal/lab", "github.com/stretchr/testify", "github.com/ethereum/c-kzg-4844")
			assert.False(t, isTestHelper || isForbidden, "%s depends on %s", pattern, path)
		}
	}
}

func TestProtocolDependsOnNoDriver(t *testing.T) {
	for _, path := range listDependencies(t, "internal/protocol") {
		assert.False(t, isWithin(path, module+"internal/node", module+"internal/net/transport", module+"internal/lab"),
			"internal/protocol depends on %s", path)
	}
}

func TestProtocolHasNoIOGoroutinesOrClocks(t *testing.T) {
	fileCount := 0
	require.NoError(t, filepath.WalkDir("../../protocol", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".go" || strings.HasSuffix(path, "_test.go") || strings.HasSuffix(filepath.Dir(path), "test") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, 0)
		if err == nil {
			fileCount++
			assert.Empty(t, listImpureUses(file), path)
		}
		return err
	}))
	require.Positive(t, fileCount)
}

func TestImpureUsesAreDetected(t *testing.T) {
	file, err := parser.ParseFile(token.NewFileSet(), "", `package p; import "net/http"; func f() { go g(time.Now(), time.Second) }`, 0)
	require.NoError(t, err)
	require.Equal(t, []string{"net/http", "go statement", "time.Now"}, listImpureUses(file))
}

func listImpureUses(file *ast.File) (uses []string) {
	impureFunctions := strings.Fields(`time.Now time.Since time.Until time.Sleep time.After time.AfterFunc time.Tick
		time.NewTimer time.NewTicker rand.N rand.IntN rand.Int64N rand.Uint64 rand.Float64 rand.Perm rand.Shuffle`)
	ast.Inspect(file, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.ImportSpec:
			if path := strings.Trim(node.Path.Value, `"`); path != "net/netip" && isWithin(path, "os", "net", "syscall", "log", "crypto/rand", module+"internal/base/vfs") {
				uses = append(uses, path)
			}
		case *ast.GoStmt:
			uses = append(uses, "go statement")
		case *ast.SelectorExpr:
			if qualifier, ok := node.X.(*ast.Ident); ok && slices.Contains(impureFunctions, qualifier.Name+"."+node.Sel.Name) {
				uses = append(uses, qualifier.Name+"."+node.Sel.Name)
			}
		}
		return true
	})
	return uses
}
