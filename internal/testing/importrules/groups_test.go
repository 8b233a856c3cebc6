package importrules

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// allowedGroups lists the other groups that each group may import. A group is a directory of
// internal, or a top-level directory.
var allowedGroups = map[string][]string{
	"base":     {},
	"format":   {"base"},
	"store":    {"base", "format"},
	"protocol": {"base", "format", "store"},
	"net":      {"base", "format"},
	"read":     {"base", "format", "protocol", "net"},
	"web":      {"base", "format", "net", "read"},
	"node":     {"base", "format", "store", "protocol", "net", "read", "web"},
	"operator": {"base", "format", "read"},
	"lab":      {"base", "format", "store", "protocol", "net", "read", "node", "operator"},
	"testing":  {},
	"client":   {"base", "format", "net", "read"},
	"cmd":      {"base", "format", "protocol", "read", "web", "node", "operator", "lab", "client"},
	"e2e":      {},
}

// importException lets the packages within importer import those within imported.
type importException struct {
	importer string
	imported []string
	reason   string
}

var importExceptions = []importException{
	{"format/wire", []string{"net/datagram"}, "The datagram layer, which has no I/O, defines the lanes and bounds of its messages."},
	{"protocol", []string{"net/datagram"}, "Link measurements use the types of the datagram layer, which has no I/O."},
	{"net/transport", []string{"protocol/core"}, "The transport reports the machine's events and performs its actions."},
	{"read/reader", []string{"store"}, "A reader inside a node reads from that node's store first."},
	{"operator/devnet", []string{"protocol", "net/transport", "node", "client"}, "A local network configures, starts and queries whole nodes."},
}

func getGroup(path string) string {
	group, _, _ := strings.Cut(path, "/")
	return group
}

// listImports returns the direct imports between the module's packages, without those of tests and
// test helpers. The paths omit the module and "internal/".
func listImports(t *testing.T, system string) map[string][]string {
	command := exec.Command("go", "list", "-e", "-f", `{{.ImportPath}} {{join .Imports " "}}`, module+"...")
	command.Env, command.Stderr = append(os.Environ(), "CGO_ENABLED=0", "GOOS="+system), os.Stderr
	output, err := command.Output()
	require.NoError(t, err)
	imports := map[string][]string{}
	for line := range strings.Lines(string(output)) {
		var paths []string
		for _, path := range strings.Fields(line) {
			if relative, isOwn := strings.CutPrefix(path, module); isOwn {
				paths = append(paths, strings.TrimPrefix(relative, "internal/"))
			}
		}
		if !strings.HasSuffix(paths[0], "test") {
			imports[paths[0]] = paths[1:]
		}
	}
	return imports
}

func TestGroupsImportOnlyAllowedGroups(t *testing.T) {
	isUsed := make([]bool, len(importExceptions))
	for _, system := range []string{"linux", "darwin", "windows"} {
		for importer, paths := range listImports(t, system) {
			group := getGroup(importer)
			require.Contains(t, allowedGroups, group, "%s is in no group", importer)
			for _, path := range paths {
				if getGroup(path) == group || slices.Contains(allowedGroups[group], getGroup(path)) {
					continue
				}
				index := slices.IndexFunc(importExceptions, func(exception importException) bool {
					return isWithin(importer, exception.importer) && isWithin(path, exception.imported...)
				})
				if assert.NotEqual(t, -1, index, "%s imports %s on %s", importer, path, system) {
					isUsed[index] = true
				}
			}
		}
	}
	for index, exception := range importExceptions {
		assert.True(t, isUsed[index], "the exception for %s is unused: %s", exception.importer, exception.reason)
	}
}
