package oidc

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/go-jose/go-jose/v4/json"

	"tenure/internal/cluster/clustermap"
)

// flattenClaims returns the strings, numbers and booleans of a token's payload as text. A dot joins the names of nested members.
// It omits a name that two members share, such as "a.b" beside "a": {"b"}, since an issuer may let its users choose one of them.
func flattenClaims(payload []byte) (clustermap.Claims, error) {
	var members map[string]any
	decoder := json.NewDecoder(bytes.NewReader(payload)) // Unlike encoding/json, it refuses a repeated member.
	decoder.SetNumberType(json.UnmarshalJSONNumber)      // A float would change a long ID.
	if err := decoder.Decode(&members); err != nil {
		return nil, fmt.Errorf("its claims are not a JSON object: %w", err)
	}
	values := map[string][]any{}
	collectMembers(values, "", members)
	var claims clustermap.Claims
	for _, name := range slices.Sorted(maps.Keys(values)) {
		if len(values[name]) > 1 {
			continue
		}
		elements, isArray := values[name][0].([]any)
		if isArray {
			name += clustermap.ElementSuffix
		} else {
			elements = values[name]
		}
		for _, element := range elements {
			if text, isScalar := formatScalar(element); isScalar {
				claims = append(claims, clustermap.Claim{Name: name, Value: text})
			}
		}
	}
	return claims, nil
}

// collectMembers skips the names that no role can mention, so a token cannot set clustermap.ThumbprintClaim.
func collectMembers(values map[string][]any, prefix string, members map[string]any) {
	for name, value := range members {
		if name = prefix + name; clustermap.ValidateClaimName(name) != nil {
			continue
		}
		if nested, isObject := value.(map[string]any); isObject {
			collectMembers(values, name+".", nested)
		} else {
			values[name] = append(values[name], value)
		}
	}
}

func formatScalar(value any) (text string, isScalar bool) {
	switch value := value.(type) {
	case string:
		return value, true
	case json.Number:
		return value.String(), true
	case bool:
		return strconv.FormatBool(value), true
	}
	return "", false
}
