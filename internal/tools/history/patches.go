package history

import (
	"cmp"
	"encoding/json"
	"fmt"
)

// document is the JSON value of a key that receives patches. A put starts Elements with a unique
// element, and each patch appends another. So one get shows the order of all patches since that put.
type document struct {
	Last     string   `json:"last"`
	Elements []string `json:"elements"`
}

// BuildDocument returns the body of a put whose Content is element. An element needs no escapes in JSON.
func BuildDocument(element string) []byte {
	return fmt.Appendf(nil, `{"elements": [%q], "last": %q}`, element, element)
}

// BuildPatch returns the body of a KindPatch whose Content is element. ifContent may be empty.
// The test follows a change, so a store that does not undo a refused patch is caught.
func BuildPatch(element, ifContent string) []byte {
	patch := fmt.Appendf(nil, `[{"op":"add","path":"/elements/-","value":%q},`, element)
	if ifContent != "" {
		patch = fmt.Appendf(patch, `{"op":"test","path":"/last","value":%q},`, ifContent)
	}
	return fmt.Appendf(patch, `{"op":"replace","path":"/last","value":%q}]`, element)
}

// ParseDocument sets the Content and the Elements of a get from the body that it received.
func (o *Operation) ParseDocument(body []byte) error {
	var parsed document
	if err := json.Unmarshal(body, &parsed); err != nil {
		return fmt.Errorf("the document %.200q is not JSON: %w", body, err)
	}
	if len(parsed.Elements) == 0 || parsed.Elements[len(parsed.Elements)-1] != parsed.Last {
		return fmt.Errorf("the document %.200q holds only a part of a patch", body)
	}
	o.Content, o.Elements = parsed.Last, parsed.Elements
	return nil
}

// resolvePredecessors fills table.predecessors. It reports a violation for a document that no order of the writes produces.
func (k *keyHistory) resolvePredecessors(table *versionTable, requests []request) (isValid bool) {
	table.predecessors = map[version]version{}
	for _, request := range requests {
		read, previous := request.attempt, versionAbsent
		isSeen := make(map[version]bool, len(read.Elements))
		for _, element := range read.Elements {
			current := table.byContent[element]
			known, isKnown := table.predecessors[current]
			switch {
			case current == 0 || (requests[current-1].attempt.Kind == KindPatch) != (previous != versionAbsent):
				k.addViolation(PromiseFreshReads, fmt.Sprintf("no accepted write put element %s at its index in a document", element), read)
				return false
			case isSeen[current]:
				k.addViolation(PromiseExactlyOnce, "a patch was applied twice", requests[current-1].attempt, read)
				return false
			case isKnown && known != previous:
				k.addViolation(PromiseTotalOrder, "a patch was applied to two different versions", requests[current-1].attempt, read)
				return false
			}
			table.predecessors[current], isSeen[current], previous = previous, true, current
		}
	}
	return true
}

// initializePatch treats a patch as a put that requires the version that it was applied to, if that is known.
func (k *keyHistory) initializePatch(e *event, table *versionTable, written version) (isValid bool) {
	attempt, required := e.attempt, versionAmbiguous
	if attempt.IfMatch != "" {
		required = cmp.Or(table.byETag[attempt.IfMatch], versionNeverWritten)
	} else if attempt.IfContent != "" {
		required = cmp.Or(table.byContent[attempt.IfContent], versionNeverWritten)
	}
	predecessor, isObserved := table.predecessors[written]
	switch {
	case attempt.Outcome == OutcomeNotFound:
		e.guard = guardAbsent
	case attempt.Outcome == OutcomePreconditionFailed && attempt.IfMatch == "" && attempt.IfContent == "":
		k.addViolation(PromiseTotalOrder, "a patch without a condition was refused", attempt)
		return false
	case attempt.Outcome == OutcomePreconditionFailed:
		e.guard, e.operand = guardDifferent, required
	case isObserved && required != versionAmbiguous && required != predecessor:
		k.addViolation(PromiseTotalOrder, "a patch was applied although its condition was false", attempt)
		return false
	default:
		e.guard, e.operand = guardEqual, cmp.Or(predecessor, required)
		e.initializeWrite(written)
	}
	return true
}
