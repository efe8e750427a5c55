package formats

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tenure/internal/platform/clusterversion"
)

// fingerprintedType is the type whose encoding is hashed into stored outcomes, so that a retry must encode to the same bytes in every release.
const fingerprintedType = "controllerrpc.Change"

// rollingCheck collects what prevents nodes of the release current from running beside those of previous (R45).
type rollingCheck struct {
	previous, current release
	problems          []string
}

func listRollingProblems(previous, current release) []string {
	c := &rollingCheck{previous: previous, current: current}
	c.checkTypes()
	c.checkEnumerations()
	for _, code := range previous.ErrorCodes {
		if !slices.Contains(current.ErrorCodes, code) {
			c.addProblem("the error code %q is removed, and the previous release sends or expects it", code)
		}
	}
	if previous.Schemas.describeBytes(fingerprintedType, previous.ProtocolVersion) != current.Schemas.describeBytes(fingerprintedType, previous.ProtocolVersion) {
		c.addProblem("%s encodes an earlier request to other bytes, which changes its fingerprint: its types may only gain omitempty fields", fingerprintedType)
	}
	return c.problems
}

func (c *rollingCheck) addProblem(format string, arguments ...any) {
	c.problems = append(c.problems, fmt.Sprintf(format, arguments...))
}

// isNewVersion reports whether since names a version that only the current release has.
func (c *rollingCheck) isNewVersion(since string) bool {
	version, _ := strconv.Atoi(since)
	return version > int(c.previous.ProtocolVersion) && version <= int(c.current.ProtocolVersion)
}

func (c *rollingCheck) checkTypes() {
	comparison := schemaComparison{released: c.previous.Schemas, current: c.current.Schemas, visited: map[[2]string]bool{}}
	for _, name := range slices.Sorted(maps.Keys(c.previous.Schemas)) {
		if _, exists := c.current.Schemas[name]; exists {
			comparison.compareTypes(name, name, name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(c.previous.Methods)) {
		if current, exists := c.current.Methods[name]; exists {
			comparison.compareTypes(name, c.previous.Methods[name][0], current[0])
			comparison.compareTypes(name, c.previous.Methods[name][1], current[1])
		} else {
			c.addProblem("the method %s is removed, and the previous release calls it", name)
		}
	}
	for _, change := range comparison.changes {
		if !change.isAddition {
			c.addProblem("%s: %s, which the previous release cannot read; add a field or a method instead", change.location, change.description)
		}
	}
	for _, added := range comparison.addedFields {
		schema := c.current.Schemas[added.typeName]
		if !c.isNewVersion(schema.Since[added.name]) {
			c.addProblem(`%s.%s is new, and needs the tag %s:"%d"`, added.typeName, added.name, clusterversion.TagKey, c.previous.ProtocolVersion+1)
		} else if schema.Encoding == encodingMap && !slices.Contains(schema.Omitted, added.name) {
			c.addProblem(`%s.%s is new, and needs the tag msg:",omitempty"`, added.typeName, added.name)
		}
	}
}

func (c *rollingCheck) checkEnumerations() {
	for _, typeName := range slices.Sorted(maps.Keys(c.previous.Enumerations)) {
		previous := c.previous.Enumerations[typeName]
		current, exists := c.current.Enumerations[typeName]
		isMoved := func(name string) bool {
			return slices.Contains(current.Names, name) && slices.Index(current.Names, name) != slices.Index(previous.Names, name)
		}
		if !exists || len(current.Names) < len(previous.Names) || slices.ContainsFunc(previous.Names, isMoved) {
			c.addProblem("the constants of %s have other values; a new one goes at the end", typeName)
			continue
		}
		for _, name := range current.Names[len(previous.Names):] {
			if !c.isNewVersion(current.Since[name]) {
				c.addProblem(`the constant %s of %s is new, and its comment must say "Since version %d"`, name, typeName, c.previous.ProtocolVersion+1)
			}
		}
	}
}

// describeBytes returns everything that determines the encoding of a value of typeName whose fields of versions above version are zero.
func (s schemaSet) describeBytes(typeName string, version clusterversion.Version) string {
	containers, name := splitType(s.resolveType(typeName))
	schema := s[name]
	if schema.Encoding == "" {
		return containers + name
	}
	var fields []string
	for _, field := range schema.Fields {
		fieldName, fieldType, _ := strings.Cut(field, " ")
		since, _ := strconv.Atoi(schema.Since[fieldName])
		if isOmitted := slices.Contains(schema.Omitted, fieldName); schema.Encoding != encodingMap {
			fields = append(fields, s.describeBytes(fieldType, version))
		} else if !isOmitted || since <= int(version) {
			fields = append(fields, fmt.Sprint(fieldName, " ", isOmitted, " ", s.describeBytes(fieldType, version)))
		}
	}
	return fmt.Sprint(containers, schema.Encoding, fields)
}

func TestSourceRunsBesideThePreviousRelease(t *testing.T) {
	current := readSourceRelease(t)
	require.LessOrEqual(t, clusterversion.Oldest, clusterversion.Previous, "a release supports the version of the previous one")
	for _, released := range readReleases(t, current) {
		if released.ProtocolVersion >= clusterversion.Oldest {
			assert.Empty(t, listRollingProblems(released, current), "see docs/formats.md")
		}
	}
	for _, name := range slices.Sorted(maps.Keys(current.Schemas)) {
		assert.NotEqual(t, encodingFixedArray, current.Schemas[name].Encoding, "%s cannot gain fields; use vartuple", name)
	}
}

func TestRollingCheckNamesEachMistake(t *testing.T) {
	const method, change, request, kind = "controller.execute", "controllerrpc.Change", "clustermap.Request", "controllerrpc.ChangeKind = iota + 1"
	previous := readSourceRelease(t)
	require.Equal(t, [2]string{"controllerrpc.Request", "controllerrpc.Reply"}, previous.Methods[method])
	nextVersion := fmt.Sprint(previous.ProtocolVersion + 1)
	addField := func(typeName, since string, isOmitted bool) func(*release) {
		return func(next *release) {
			schema := next.Schemas[typeName]
			if schema.Fields, schema.Since = append(schema.Fields, "Added bool"), map[string]string{"Added": since}; isOmitted {
				schema.Omitted = append(schema.Omitted, "Added")
			}
			next.Schemas[typeName] = schema
		}
	}
	addConstant := func(index int, since string) func(*release) {
		return func(next *release) {
			constants := next.Enumerations[kind]
			constants.Names, constants.Since = slices.Insert(constants.Names, index, "Added"), map[string]string{"Added": since}
			next.Enumerations[kind] = constants
		}
	}
	kindCount := len(previous.Enumerations[kind].Names)
	for name, test := range map[string]struct {
		edit     func(*release)
		expected string
	}{
		"tagged field":             {addField("clustermap.AccessKey", nextVersion, true), ""},
		"tagged field of an array": {addField("clustermap.Shard", nextVersion, false), ""},
		"tagged constant":          {addConstant(kindCount, nextVersion), ""},
		"untagged field":           {addField("clustermap.AccessKey", "", true), `clustermap.AccessKey.Added is new, and needs the tag since:"` + nextVersion},
		"released version":         {addField("clustermap.AccessKey", fmt.Sprint(previous.ProtocolVersion), true), "needs the tag since"},
		"field that is encoded":    {addField("clustermap.AccessKey", nextVersion, false), "omitempty"},
		"fingerprinted array":      {addField(request, nextVersion, false), "changes its fingerprint"},
		"fingerprinted order":      {func(next *release) { slices.Reverse(next.Schemas[change].Fields) }, "changes its fingerprint"},
		"retyped field":            {func(next *release) { next.Schemas["clustermap.Term"].Fields[0] = "ID string" }, "type uint64 became string"},
		"removed method":           {func(next *release) { delete(next.Methods, method) }, "the method controller.execute is removed"},
		"retyped method":           {func(next *release) { next.Methods[method] = [2]string{change, change} }, "the field is removed"},
		"removed error code":       {func(next *release) { next.ErrorCodes = next.ErrorCodes[1:] }, "is removed, and the previous release sends"},
		"untagged constant":        {addConstant(kindCount, ""), "its comment must say"},
		"inserted constant":        {addConstant(1, nextVersion), "have other values"},
	} {
		var next release
		encoded, err := json.Marshal(previous)
		require.NoError(t, errors.Join(err, json.Unmarshal(encoded, &next)))
		next.ProtocolVersion++
		if test.edit(&next); test.expected == "" {
			assert.Empty(t, listRollingProblems(previous, next), name)
		} else {
			assert.Contains(t, strings.Join(listRollingProblems(previous, next), "\n"), test.expected, name)
		}
	}
}
