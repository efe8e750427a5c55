package sched

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// protocolPath matches the packages that the simulator runs. .golangci.yml has the same list, for calls and imports.
var protocolPath = regexp.MustCompile(`^\.\./\.\./(backend/(client|replication|localstore|backendrpc)/|cluster/|controller/|gateway/[a-z_]+\.go|metadata/|node/role/|storage/)`)

func TestProtocolCodeUsesNoGoStatementOrChannel(t *testing.T) {
	files, fileCount := token.NewFileSet(), 0
	require.NoError(t, filepath.WalkDir("../..", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !protocolPath.MatchString(path) || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(files, path, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		fileCount++
		for node := range ast.Preorder(file) {
			unary, isUnary := node.(*ast.UnaryExpr)
			switch node.(type) {
			case *ast.GoStmt, *ast.ChanType, *ast.SelectStmt, *ast.SendStmt, *ast.UnaryExpr:
				if !isUnary || unary.Op == token.ARROW {
					t.Errorf("%s: protocol code must use sched.Runtime instead of a go statement or a channel", files.Position(node.Pos()))
				}
			}
		}
		return nil
	}))
	require.Positive(t, fileCount)
}
