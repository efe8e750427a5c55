package s3

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
	"tenure/internal/platform/errorcode"
)

// visitDeclarations passes visit each syntax node of the package in directory.
func visitDeclarations(t *testing.T, directory string, visit func(ast.Node)) {
	paths, err := filepath.Glob(filepath.Join(directory, "*.go"))
	require.NoError(t, err)
	for _, path := range paths {
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, 0)
		require.NoError(t, err)
		for node := range ast.Preorder(file) {
			visit(node)
		}
	}
}

func requireS3Status(t *testing.T, name string, refusal error) {
	response := convertError(refusal)
	require.NotSame(t, errUnavailable, response, "%s has no row in storeErrors or refusalErrors, so a client would retry it as a 503", name)
}

// The test reads the declarations, so it also covers a refusal that is added later.
func TestEveryRefusalHasAnS3Status(t *testing.T) {
	sentinelCount := 0
	visitDeclarations(t, "../../object", func(node ast.Node) {
		literal, ok := node.(*ast.BasicLit)
		if !ok || !strings.HasPrefix(literal.Value, `"object.`) {
			return
		}
		code, err := strconv.Unquote(literal.Value)
		require.NoError(t, err)
		if code != object.ErrUnavailable.Code && code != object.ErrSuperseded.Code {
			requireS3Status(t, code, errorcode.New(code, ""))
			sentinelCount++
		}
	})
	require.Greater(t, sentinelCount, 10)

	statusCount := 0
	visitDeclarations(t, "../../metadata/metadatarpc", func(node ast.Node) {
		block, ok := node.(*ast.GenDecl)
		if !ok || block.Tok != token.CONST || block.Specs[0].(*ast.ValueSpec).Names[0].Name != "StatusOK" {
			return
		}
		for index, constant := range block.Specs[1:] {
			requireS3Status(t, constant.(*ast.ValueSpec).Names[0].Name, (metadatarpc.StatusOK + 1 + metadatarpc.Status(index)).GetError())
			statusCount++
		}
	})
	require.Greater(t, statusCount, 10)
}

func TestRefusedDeleteObjectsStartsNoOtherKey(t *testing.T) {
	f := startFixture(t)
	f.store.setIntercept(func(_ string, name object.Name) error {
		assert.Equal(t, "first", name.Key)
		return object.ErrOverloaded
	})
	entries := "<Object><Key></Key></Object><Object><Key>first</Key></Object>" + strings.Repeat("<Object><Key>other</Key></Object>", 50)
	f.sendSigned("POST", "/bucket?delete", "<Delete>"+entries+"</Delete>").requireStatus(t, 503, "SlowDown")
	require.False(t, f.store.getLastWrite().IsAdmitted)
}
