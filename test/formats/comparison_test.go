package formats

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// schemaChange is one difference between a released type and its current form.
type schemaChange struct {
	// location is "package.Type" or "package.Type.Field", by the released names.
	location    string
	description string
	// isAddition means that the generated decoder still reads every released value whole.
	isAddition bool
}

// schemaComparison compares types by their encoding, so the new name of a type, or of a field in an array, is no change.
type schemaComparison struct {
	released, current schemaSet
	visited           map[[2]string]bool
	changes           []schemaChange
	// addedFields has the new fields by their current names.
	addedFields []addedField
}

type addedField struct{ typeName, name string }

// compareSchemas returns the changes of the types rootNames, and of every type that they contain.
func compareSchemas(released, current schemaSet, rootNames []string) []schemaChange {
	comparison := schemaComparison{released: released, current: current, visited: map[[2]string]bool{}}
	for _, name := range rootNames {
		if _, exists := current[name]; exists {
			comparison.compareTypes(name, name, name)
		} else {
			comparison.addChange(name, "the type is removed or renamed")
		}
	}
	return comparison.changes
}

func (c *schemaComparison) addChange(location, format string, arguments ...any) {
	c.changes = append(c.changes, schemaChange{location: location, description: fmt.Sprintf(format, arguments...)})
}

func (c *schemaComparison) compareTypes(location, releasedType, currentType string) {
	releasedContainers, releasedName := splitType(c.released.resolveType(releasedType))
	currentContainers, currentName := splitType(c.current.resolveType(currentType))
	areStructs := c.released[releasedName].Encoding != "" && c.current[currentName].Encoding != ""
	if releasedContainers != currentContainers || !areStructs && releasedName != currentName {
		c.addChange(location, "type %s became %s", releasedContainers+releasedName, currentContainers+currentName)
	} else if pair := [2]string{releasedName, currentName}; areStructs && !c.visited[pair] {
		c.visited[pair] = true
		c.compareStructs(releasedName, currentName)
	}
}

func (c *schemaComparison) compareStructs(typeName, currentName string) {
	released, current := c.released[typeName], c.current[currentName]
	isByName := released.Encoding == encodingMap
	if isByName != (current.Encoding == encodingMap) {
		c.addChange(typeName, "encoding %s became %s", released.Encoding, current.Encoding)
		return
	}
	isMatched := make([]bool, len(current.Fields))
	for releasedIndex, field := range released.Fields {
		name, releasedType, _ := strings.Cut(field, " ")
		index := slices.IndexFunc(current.Fields, func(candidate string) bool { return strings.HasPrefix(candidate, name+" ") })
		if !isByName && index < 0 && releasedIndex < len(current.Fields) {
			index = releasedIndex // The field is renamed.
		}
		if index < 0 {
			c.addChange(typeName+"."+name, "the field is removed")
			continue
		}
		if !isByName && index != releasedIndex {
			c.addChange(typeName+"."+name, "index %d became %d", releasedIndex, index)
		}
		isMatched[index] = true
		_, currentType, _ := strings.Cut(current.Fields[index], " ")
		c.compareTypes(typeName+"."+name, releasedType, currentType)
	}
	for index, field := range current.Fields {
		if name, _, _ := strings.Cut(field, " "); !isMatched[index] {
			c.changes = append(c.changes, schemaChange{typeName + "." + name, "the field is new", current.Encoding != encodingFixedArray})
			c.addedFields = append(c.addedFields, addedField{currentName, name})
		}
	}
}

func TestComparisonClassifiesChanges(t *testing.T) {
	buildSchemas := func(encoding string, fields ...string) schemaSet {
		return schemaSet{
			"p.Root": {Encoding: encodingMap, Fields: []string{"Items []p.Item"}},
			"p.Item": {Encoding: encoding, Fields: fields},
			"p.ID":   {Underlying: "uint32"},
		}
	}
	fields := []string{"A uint32", "B uint32"}
	for name, test := range map[string]struct {
		encoding      string
		currentFields []string
		expected      []schemaChange
	}{
		"named primitive":    {encodingArray, []string{"A p.ID", "B uint32"}, nil},
		"renamed in array":   {encodingArray, []string{"A uint32", "C uint32"}, nil},
		"reordered in map":   {encodingMap, []string{"B uint32", "A uint32"}, nil},
		"appended":           {encodingArray, append(fields, "C bool"), []schemaChange{{"p.Item.C", "the field is new", true}}},
		"appended to tuple":  {encodingFixedArray, append(fields, "C bool"), []schemaChange{{"p.Item.C", "the field is new", false}}},
		"removed from array": {encodingArray, []string{"A uint32"}, []schemaChange{{"p.Item.B", "the field is removed", false}}},
		"retyped":            {encodingMap, []string{"A uint32", "B []p.ID"}, []schemaChange{{"p.Item.B", "type uint32 became []uint32", false}}},
		"renamed in map": {encodingMap, []string{"A uint32", "C uint32"},
			[]schemaChange{{"p.Item.B", "the field is removed", false}, {"p.Item.C", "the field is new", true}}},
		"reordered in array": {encodingArray, []string{"B uint32", "A uint32"},
			[]schemaChange{{"p.Item.A", "index 0 became 1", false}, {"p.Item.B", "index 1 became 0", false}}},
	} {
		changes := compareSchemas(buildSchemas(test.encoding, fields...), buildSchemas(test.encoding, test.currentFields...), []string{"p.Root"})
		require.Equal(t, test.expected, changes, name)
	}
	require.Equal(t, []schemaChange{{"p.Item", "encoding map became vartuple", false}},
		compareSchemas(buildSchemas(encodingMap, fields...), buildSchemas(encodingArray, fields...), []string{"p.Root"}))
}
