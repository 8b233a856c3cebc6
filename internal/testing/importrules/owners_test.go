package importrules

import (
	"fmt"
	"go/ast"
	"go/token"
	"go/types"
	"path"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const corePath = module + "internal/protocol/core"

// methodOwners lists the packages that may use each method of core.Context or core.Link that replaces shared state.
var methodOwners = map[string][]string{
	// A client has no discovery. It follows updates with package configuration, and its reader selects among branches.
	"Context.SetNetwork":          {"discovery", "configuration", "reader"},
	"Context.SetPublisherKey":     {"discovery"},
	"Context.BeginRound":          {"confirmation"},
	"Context.ExtendRound":         {"confirmation"},
	"Context.EndRound":            {"confirmation"},
	"Context.ResetNewestRoundAge": {"headers"},
	"Link.MarkDownlinkFull":       {"link"},
	"Link.MarkMeasurementOverdue": {"link"},
	"Link.SetMeasuredRates":       {"link"},
	"Link.SetProvisionalRates":    {"link"},
	"Link.SetQueuedRoundTrip":     {"link"},
	"Link.SetSpareShares":         {"link"},
	"Link.SetUplinkCongested":     {"link"},
	"Link.UpdateAdvertisement":    {"link"},
}

// ownerChecker finds changes of core.Context outside their owners.
type ownerChecker struct {
	*packageLoader
	// owners has the exported fields of core.Context, core.Clock and core.Link, and methodOwners.
	owners map[types.Object][]string
	// isChangedByOwner holds the keys of owners that an owner changes or uses.
	isChangedByOwner map[types.Object]bool
}

func newOwnerChecker(t *testing.T) *ownerChecker {
	c := &ownerChecker{packageLoader: newPackageLoader(t), owners: map[types.Object][]string{}, isChangedByOwner: map[types.Object]bool{}}
	c.loadOwners()
	return c
}

func (c *ownerChecker) loadOwners() {
	core, err := c.importer.Import(corePath)
	require.NoError(c.t, err)
	for _, typeName := range []string{"Context", "Clock", "Link"} {
		fields, isStruct := core.Scope().Lookup(typeName).Type().Underlying().(*types.Struct)
		require.True(c.t, isStruct, typeName)
		for index := range fields.NumFields() {
			field, owner := fields.Field(index), reflect.StructTag(fields.Tag(index)).Get("owner")
			if typeName == "Clock" {
				owner = "core"
			}
			if field.Exported() {
				require.NotEmpty(c.t, owner, "core.%s.%s needs an owner tag that names the one package that writes it", typeName, field.Name())
				c.owners[field] = []string{owner}
			}
		}
	}
	for name, owners := range methodOwners {
		typeName, methodName, _ := strings.Cut(name, ".")
		method, _, _ := types.LookupFieldOrMethod(core.Scope().Lookup(typeName).Type(), true, core, methodName)
		require.NotNil(c.t, method, "methodOwners names core.%s, which does not exist", name)
		c.owners[method] = owners
	}
}

// listViolations type-checks files as the package importPath.
func (c *ownerChecker) listViolations(importPath string, files []*ast.File) (violations []string) {
	info := c.checkTypes(importPath, files)
	for _, file := range files {
		ast.PreorderStack(file, nil, func(node ast.Node, ancestors []ast.Node) bool {
			selector, isSelector := node.(*ast.SelectorExpr)
			if !isSelector {
				return true
			}
			object, owners := info.Uses[selector.Sel], c.getOwners(info, selector)
			switch {
			case owners == nil || !c.isChange(info, object, selector, ancestors):
			case slices.Contains(owners, path.Base(importPath)):
				c.isChangedByOwner[object] = true
			default:
				violations = append(violations, fmt.Sprintf("%s: only %v may change %s", c.fileSet.Position(selector.Pos()), owners, object.Name()))
			}
			return true
		})
	}
	return violations
}

// getOwners returns nil for a field of a core.Clock value, which drivers fill in.
func (c *ownerChecker) getOwners(info *types.Info, selector *ast.SelectorExpr) []string {
	owners := c.owners[info.Uses[selector.Sel]]
	if owners != nil && info.TypeOf(selector.X).String() == corePath+".Clock" {
		return nil
	}
	return owners
}

// isChange reports whether expression, a use of object, may change it or a part of it. A copy of a map is a change,
// because it is an alias. Writes through a copied pointer or slice are not found.
func (c *ownerChecker) isChange(info *types.Info, object types.Object, expression ast.Expr, ancestors []ast.Node) bool {
	if _, isMethod := object.(*types.Func); isMethod {
		return true
	}
	_, isMap := object.Type().Underlying().(*types.Map)
	for _, ancestor := range slices.Backward(ancestors) {
		switch parent := ancestor.(type) {
		case *ast.SelectorExpr:
			if c.getOwners(info, parent) != nil { // That field has its own owner.
				return false
			}
			expression = parent
		case *ast.IndexExpr:
			if parent.X != expression {
				return false
			}
			expression, isMap = parent, false
		case *ast.StarExpr:
			expression = parent
		case *ast.ParenExpr:
			expression = parent
		case *ast.AssignStmt:
			return isMap || slices.Contains(parent.Lhs, expression)
		case *ast.IncDecStmt:
			return true
		case *ast.UnaryExpr:
			return parent.Op == token.AND
		case *ast.RangeStmt:
			return parent.X != expression
		case *ast.CallExpr:
			function := types.ExprString(parent.Fun)
			return isMap && function != "len" && function != "maps.Keys" || parent.Fun != expression &&
				parent.Args[0] == expression && (function == "clear" || function == "copy")
		default:
			return isMap
		}
	}
	return false
}

func TestOnlyOwnersChangeTheContext(t *testing.T) {
	checker := newOwnerChecker(t)
	for _, listed := range checker.packages {
		if slices.Contains(listed.Deps, corePath) {
			assert.Empty(t, checker.listViolations(listed.ImportPath, checker.parsePackage(listed)))
		}
	}
	for object, owners := range checker.owners {
		assert.True(t, owners[0] == "core" || checker.isChangedByOwner[object], "%v never changes %s", owners, object.Name())
	}
}

func TestChangesOfTheContextAreDetected(t *testing.T) {
	checker := newOwnerChecker(t)
	for statement, isChange := range map[string]bool{
		"c.MemberCount = 1":                           true,
		"_, c.IsVoteIntact = 1, true":                 true,
		"c.NewestRound++":                             true,
		"c.Now += 1":                                  true,
		"c.Clock.Now = 1":                             true,
		"clock := c.Clock; clock.Now = 1":             false,
		"_ = &c.Custody":                              true,
		"c.Custody[0].FirstRound = 1":                 true,
		"clear(c.Custody)":                            true,
		"c.Config.MaxRows = 1":                        true,
		"c.Link.ProbedUntil = 1":                      true,
		"c.Link.SetSpareShares(1, 1)":                 true,
		"_ = c.BeginRound":                            true,
		"c.ActiveRounds[c.NewestHeader.ID] = true":    true,
		"delete(c.ActiveRounds, c.NewestHeader.ID)":   true,
		"alias := c.ActiveRounds; _ = alias":          true,
		"struct{ *core.Context }{c}.Proof = nil":      true,
		"_ = c.MemberCount + len(c.ActiveRounds)":     false,
		"_ = c.ActiveRounds[c.NewestHeader.ID]":       false,
		"for range c.ActiveRounds {}":                 false,
		"_ = c.Link.GetUplink()":                      false,
		"map[int]bool{}[c.MemberCount] = true":        false,
		"copy(c.Custody.Merge(nil)[:0], c.Custody)":   false,
		"settings := *c.Config; settings.MaxRows = 1": false,
	} {
		source := fmt.Sprintf("package p; import %q; func f(c *core.Context) { %s }", corePath, statement)
		violations := checker.listViolations("p", []*ast.File{checker.parseFile("p.go", source)})
		assert.Equal(t, isChange, len(violations) > 0, "%s: %v", statement, violations)
	}
}
