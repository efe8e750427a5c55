package sched

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// protocolPath matches the packages that the simulator runs. .golangci.yml has the same list, for calls and imports.
var protocolPath = regexp.MustCompile(`^\.\./\.\./(backend/(client|coordinator|replication|localstore|backendrpc)/|cluster/|controller/|gateway/[a-z_]+\.go|metadata/|node/role/|storage/)`)

// loopPath matches the other packages whose code runs on event loops.
var loopPath = regexp.MustCompile(`^\.\./\.\./(gateway/(s3|sigv4|accesskey)|backend/valuelog)/`)

// blockingCall matches the calls that block a thread. The waits of this package take a timeout.
var blockingCall = regexp.MustCompile(`^(time\.(Sleep|After|Tick)|os\.(Open|Create|Read|Write|Re|Mkdir|Stat)\w*|unix\.F(datasync|sync|allocate))\(|\.(Wait|Sync)\(\)$`)

// offLoopMarker, in the comment of a function, states that no task calls it.
const offLoopMarker = "never on a loop"

// visitFiles passes visit each source file whose path matches pattern.
func visitFiles(t *testing.T, pattern *regexp.Regexp, visit func(*token.FileSet, *ast.File)) {
	files, fileCount := token.NewFileSet(), 0
	require.NoError(t, filepath.WalkDir("../..", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !pattern.MatchString(path) || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(files, path, nil, parser.SkipObjectResolution|parser.ParseComments)
		if fileCount++; err == nil {
			visit(files, file)
		}
		return err
	}))
	require.Positive(t, fileCount)
}

func isChannelOperation(node ast.Node) bool {
	unary, isUnary := node.(*ast.UnaryExpr)
	_, isSend := node.(*ast.SendStmt)
	return isSend || isUnary && unary.Op == token.ARROW
}

func TestProtocolCodeUsesNoGoStatementOrChannel(t *testing.T) {
	visitFiles(t, protocolPath, func(files *token.FileSet, file *ast.File) {
		for node := range ast.Preorder(file) {
			switch node.(type) {
			case *ast.GoStmt, *ast.ChanType, *ast.SelectStmt:
			default:
				if !isChannelOperation(node) {
					continue
				}
			}
			t.Errorf("%s: protocol code must use sched.Runtime instead of a go statement or a channel", files.Position(node.Pos()))
		}
	})
}

func TestLoopCodeMakesNoBlockingCall(t *testing.T) {
	visitFiles(t, loopPath, func(files *token.FileSet, file *ast.File) {
		pollingOperations := map[ast.Node]bool{}
		ast.Inspect(file, func(node ast.Node) bool {
			isBlocking := isChannelOperation(node)
			switch typed := node.(type) {
			case *ast.FuncDecl:
				return !strings.Contains(strings.Join(strings.Fields(typed.Doc.Text()), " "), offLoopMarker)
			case *ast.SelectStmt:
				hasDefault := slices.ContainsFunc(typed.Body.List, func(clause ast.Stmt) bool { return clause.(*ast.CommClause).Comm == nil })
				for _, clause := range typed.Body.List {
					pollingOperations[clause.(*ast.CommClause).Comm] = hasDefault
				}
			case *ast.CallExpr:
				isBlocking = blockingCall.MatchString(types.ExprString(typed))
				if name := types.ExprString(typed.Fun); strings.HasSuffix(name, ".Go") || name == "sched.RunInGoroutine" { // Its argument runs in a goroutine.
					return false
				}
			}
			if node == nil || pollingOperations[node] {
				return false
			}
			if isBlocking {
				t.Errorf("%s: this blocks an event loop; use sched.Runtime or diskio, or state %q in the function's comment", files.Position(node.Pos()), offLoopMarker)
			}
			return true
		})
	})
}
