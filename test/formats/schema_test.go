package formats

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tinylib/msgp/gen"
	"github.com/tinylib/msgp/parse"

	"tenure/internal/platform/clusterversion"
)

// The encodings of a struct.
const (
	encodingMap        = "map"      // Fields by name.
	encodingArray      = "vartuple" // Fields by index. A reader accepts fewer.
	encodingFixedArray = "tuple"    // Fields by index. A reader needs their exact count.
)

// typeSchema describes one named type. A struct has an Encoding and Fields, and any other type has Underlying.
// A field is "name type". A type is a primitive, "package.Name", or a type after one of "*", "[]", "[length]" and "map[key]".
type typeSchema struct {
	Encoding   string   `json:"encoding,omitempty"`
	Fields     []string `json:"fields,omitempty"`
	Underlying string   `json:"underlying,omitempty"`
	// Omitted names the fields that are not encoded while they are zero, and Since has the text of each field's clusterversion.TagKey.
	Omitted []string          `json:"omitted,omitempty"`
	Since   map[string]string `json:"since,omitempty"`
}

// schemaSet has every type with a generated codec, by "package.Name".
type schemaSet map[string]typeSchema

// readSourceSchemas parses the source of each generated codec with the parser that generated it.
func readSourceSchemas(t *testing.T) schemaSet {
	const root = "../../internal"
	schemas := schemaSet{}
	require.NoError(t, fs.WalkDir(os.DirFS(root), ".", func(name string, _ fs.DirEntry, err error) error {
		stem, isGenerated := strings.CutSuffix(name, "_gen.go")
		if err != nil || !isGenerated {
			return err
		}
		sourcePath := filepath.Join(root, stem+".go")
		source, err := os.ReadFile(sourcePath)
		require.NoError(t, err)
		file, err := parse.File(sourcePath, strings.Contains(string(source), " -unexported"), nil)
		require.NoError(t, err)
		for typeName, element := range file.Identities {
			qualifiedName := path.Base(path.Dir(name)) + "." + typeName
			require.NotContains(t, schemas, qualifiedName, "two packages with codecs have the same name")
			schemas[qualifiedName] = describeDefinition(file.Package, element)
		}
		return nil
	}))
	schemas["clustermap.Volume"] = schemas["clustermap.encodedVolume"] // The codec of a Volume converts it to that type.
	mapFields := schemas["clustermap.Map"].Fields
	mapFields[slices.Index(mapFields, "Volumes clustermap.VolumeList")] = "Volumes []clustermap.Volume" // The codec of a VolumeList writes such an array.
	return schemas
}

func describeDefinition(packageName string, element gen.Elem) typeSchema {
	structure, isStruct := element.(*gen.Struct)
	if !isStruct {
		return typeSchema{Underlying: describeType(packageName, element)}
	}
	schema := typeSchema{Encoding: encodingMap}
	if structure.AsVarTuple {
		schema.Encoding = encodingArray
	} else if structure.AsTuple {
		schema.Encoding = encodingFixedArray
	}
	for _, field := range structure.Fields {
		schema.Fields = append(schema.Fields, field.FieldTag+" "+describeType(packageName, field.FieldElem))
		if schema.Encoding == encodingMap && (field.HasTagPart("omitempty") || field.HasTagPart("omitzero")) {
			schema.Omitted = append(schema.Omitted, field.FieldTag)
		}
		if since, isTagged := reflect.StructTag(strings.Trim(field.RawTag, "`")).Lookup(clusterversion.TagKey); isTagged {
			if schema.Since == nil {
				schema.Since = map[string]string{}
			}
			schema.Since[field.FieldTag] = since
		}
	}
	return schema
}

func describeType(packageName string, element gen.Elem) string {
	switch element := element.(type) {
	case *gen.Ptr:
		return "*" + describeType(packageName, element.Value)
	case *gen.Slice:
		return "[]" + describeType(packageName, element.Els)
	case *gen.Array:
		return fmt.Sprintf("[%s]%s", element.Size, describeType(packageName, element.Els))
	case *gen.Map:
		key := "string"
		if element.Key != nil {
			key = describeType(packageName, element.Key)
		}
		return fmt.Sprintf("map[%s]%s", key, describeType(packageName, element.Value))
	case *gen.BaseElem:
		if element.Value != gen.IDENT {
			return strings.ToLower(element.BaseName())
		}
	}
	if name := element.TypeName(); strings.Contains(name, ".") {
		return name
	}
	return packageName + "." + element.TypeName()
}

// splitType returns the containers of typeName, such as "[]*", and the type of their elements.
func splitType(typeName string) (containers, element string) {
	index := strings.LastIndexAny(typeName, "]*") + 1
	return typeName[:index], typeName[index:]
}

// resolveType replaces the names of types that are not structs by their definitions.
func (s schemaSet) resolveType(typeName string) string {
	if containers, element := splitType(typeName); s[element].Underlying != "" {
		return containers + s.resolveType(s[element].Underlying)
	}
	return typeName
}
