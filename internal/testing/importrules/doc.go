// Package importrules holds the tests that enforce the repository's layering.
package importrules
