package importrules

import (
	"go/ast"
	"go/types"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const protocolPath = module + "internal/protocol/"

// protocolOrder lists the packages in internal/protocol from the lowest to the highest. A package
// imports only lower ones, and handles only their notices, apart from feedbackNotices.
var protocolOrder = strings.Fields(`
	health core sampling ratelimit upload fetch
	link budget configuration discovery keepalive joining coverage overlay
	election headers serving retention receipts rounds rebuild backfill confirmation audit
	sealing certification tokens legacy indexing backpressure publishing`)

// feedbackNotices lists each notice that a package below its sender handles, with those packages.
// Package protocol explains the loops. Before you add a row, see "How components cooperate" in package core.
var feedbackNotices = map[string][]string{
	"core.RoundReleased":     {"backpressure", "certification", "confirmation", "election", "headers", "receipts", "sealing"},
	"core.CheckpointLearned": {"election", "retention"},
	"core.RoundActivated":    {"discovery", "link", "serving"},
	"core.RoundSealed":       {"discovery"},
	"core.DirectoryChanged":  {"link"},
	"core.CommitFailed":      {"backfill", "sealing"},
	"core.StoreChanged":      {"headers"},
	"core.TermStarted":       {"overlay"},
}

// noticeGraph holds the packages that construct each event type, and those that handle it. Its keys are like "core.TermStarted".
type noticeGraph struct {
	senders, receivers map[string][]string
}

// loadNoticeGraph reads the composite literals, type switches and type assertions of the protocol's packages.
// It omits core, whose notices, such as BatchCommitted, report changes of state that all components share.
func loadNoticeGraph(loader *packageLoader) noticeGraph {
	graph := noticeGraph{senders: map[string][]string{}, receivers: map[string][]string{}}
	core, err := loader.importer.Import(corePath)
	require.NoError(loader.t, err)
	eventInterface, _ := core.Scope().Lookup("Event").Type().Underlying().(*types.Interface)
	for _, listed := range loader.packages {
		if !strings.HasPrefix(listed.ImportPath, protocolPath) || listed.ImportPath == corePath {
			continue
		}
		files, packageName := loader.parsePackage(listed), path.Base(listed.ImportPath)
		info := loader.checkTypes(listed.ImportPath, files)
		addUse := func(packages map[string][]string, typeExpression ast.Expr) {
			if used := info.Types[typeExpression]; used.IsType() && types.Implements(used.Type, eventInterface) {
				name := types.TypeString(used.Type, (*types.Package).Name)
				packages[name] = slices.Compact(append(packages[name], packageName))
			}
		}
		for _, file := range files {
			for node := range ast.Preorder(file) {
				switch node := node.(type) {
				case *ast.CompositeLit:
					if len(node.Elts) > 0 || isEmptyEvent(info.TypeOf(node)) {
						addUse(graph.senders, node.Type)
					}
				case *ast.TypeAssertExpr:
					addUse(graph.receivers, node.Type)
				case *ast.CaseClause:
					for _, expression := range node.List {
						addUse(graph.receivers, expression)
					}
				}
			}
		}
	}
	return graph
}

// isEmptyEvent reports whether eventType has no data. An empty literal of any other only resets a variable.
func isEmptyEvent(eventType types.Type) bool {
	return types.SizesFor("gc", "amd64").Sizeof(eventType) == 0
}

func TestProtocolPackagesImportOnlyLowerOnes(t *testing.T) {
	var names []string
	for _, listed := range newPackageLoader(t).packages {
		if !strings.HasPrefix(listed.ImportPath, protocolPath) {
			continue
		}
		name := path.Base(listed.ImportPath)
		names = append(names, name)
		for _, imported := range listed.Imports {
			if strings.HasPrefix(imported, protocolPath) {
				assert.True(t, isBelow(path.Base(imported), name), "%s imports %s, which protocolOrder must list before it", name, imported)
			}
		}
	}
	assert.ElementsMatch(t, protocolOrder, names, "protocolOrder must list each package once")
}

func isBelow(lower, higher string) bool {
	return slices.Index(protocolOrder, lower) < slices.Index(protocolOrder, higher)
}

func TestOnlyListedNoticesReachLowerPackages(t *testing.T) {
	graph, actual := loadNoticeGraph(newPackageLoader(t)), map[string][]string{}
	for name, receivers := range graph.receivers {
		for _, receiver := range slices.Sorted(slices.Values(receivers)) {
			// The sender of a type that the receiver defines imports the receiver, as for a call.
			isRequest := strings.HasPrefix(name, receiver+".")
			if !isRequest && slices.ContainsFunc(graph.senders[name], func(sender string) bool { return isBelow(receiver, sender) }) {
				actual[name] = append(actual[name], receiver)
			}
		}
	}
	assert.Equal(t, feedbackNotices, actual)
}
