package importrules

import (
	"bytes"
	"encoding/json"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// listedPackage is a package in the output of "go list".
type listedPackage struct {
	ImportPath, Dir, Export string
	GoFiles, Imports, Deps  []string
}

// packageLoader parses and type-checks the packages of the product.
type packageLoader struct {
	t        *testing.T
	fileSet  *token.FileSet
	importer types.Importer
	packages []listedPackage
}

func newPackageLoader(t *testing.T) *packageLoader {
	command := exec.Command("go", "list", "-deps", "-export", "-json=ImportPath,Dir,Export,GoFiles,Imports,Deps", module+"cmd/colonnade", module+"client")
	command.Stderr = os.Stderr
	output, err := command.Output()
	require.NoError(t, err)
	l := &packageLoader{t: t, fileSet: token.NewFileSet()}
	exportFiles := map[string]string{}
	for decoder := json.NewDecoder(bytes.NewReader(output)); decoder.More(); {
		var listed listedPackage
		require.NoError(t, decoder.Decode(&listed))
		exportFiles[listed.ImportPath], l.packages = listed.Export, append(l.packages, listed)
	}
	l.importer = importer.ForCompiler(l.fileSet, "gc", func(importPath string) (io.ReadCloser, error) { return os.Open(exportFiles[importPath]) })
	return l
}

// parseFile parses source, or the file called name if source is nil.
func (l *packageLoader) parseFile(name string, source any) *ast.File {
	file, err := parser.ParseFile(l.fileSet, name, source, parser.SkipObjectResolution)
	require.NoError(l.t, err)
	return file
}

func (l *packageLoader) parsePackage(listed listedPackage) (files []*ast.File) {
	for _, name := range listed.GoFiles {
		files = append(files, l.parseFile(filepath.Join(listed.Dir, name), nil))
	}
	return files
}

// checkTypes type-checks files as the package importPath.
func (l *packageLoader) checkTypes(importPath string, files []*ast.File) *types.Info {
	info := &types.Info{Uses: map[*ast.Ident]types.Object{}, Types: map[ast.Expr]types.TypeAndValue{}}
	_, err := (&types.Config{Importer: l.importer}).Check(importPath, l.fileSet, files, info)
	require.NoError(l.t, err)
	return info
}
