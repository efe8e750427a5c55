package verify

import (
	"fmt"
	"slices"

	"tenure/internal/tools/history"
)

// Feature is a part of the workload that a store may not implement.
type Feature string

// The features.
const (
	FeatureCopy        Feature = "copy"
	FeatureSelfCopy    Feature = "self-copy"
	FeatureMultipart   Feature = "multipart"
	FeatureBatchDelete Feature = "delete-objects"
	// FeaturePatch is PATCH, which S3 does not have.
	FeaturePatch Feature = "patch"
	// FeaturePipelining is several requests in flight on one HTTP/1.1 connection.
	FeaturePipelining Feature = "pipelining"
	// FeatureLimits is keys and metadata of the maximum size.
	FeatureLimits Feature = "limits"
)

// ListFeatures returns every feature.
func ListFeatures() []Feature {
	return []Feature{FeatureCopy, FeatureSelfCopy, FeatureMultipart, FeatureBatchDelete, FeaturePatch, FeaturePipelining, FeatureLimits}
}

func (o *Options) isEnabled(feature Feature) bool {
	return !slices.Contains(o.SkippedFeatures, string(feature))
}

func (o *Options) checkFeatures() error {
	for _, name := range o.SkippedFeatures {
		if !slices.Contains(ListFeatures(), Feature(name)) {
			return fmt.Errorf("cannot skip %q; the features are %v", name, ListFeatures())
		}
	}
	return nil
}

// listUntestedWrites returns the kinds of write that operations do not test. A condition is
// tested only if it was both accepted and refused: a store that ignores it passes the rest.
func listUntestedWrites(operations []history.Operation) []string {
	type observation struct {
		api     history.API
		kind    history.Kind
		outcome history.Outcome
	}
	isObserved, hasLongKey := map[observation]bool{}, false
	for index := range operations {
		operation := &operations[index]
		isObserved[observation{operation.API, operation.Kind, operation.Outcome}] = true
		hasLongKey = hasLongKey || len(operation.Key) == maximumKeySize && operation.Kind == history.KindGet && operation.Outcome == history.OutcomeSuccess
	}
	untested := []string{}
	checkCondition := func(api history.API, kind history.Kind, condition string) {
		if !isObserved[observation{api, kind, history.OutcomeSuccess}] || !isObserved[observation{api, kind, history.OutcomePreconditionFailed}] {
			untested = append(untested, fmt.Sprintf("%s with %s", api, condition))
		}
	}
	for _, api := range []history.API{history.APIPutObject, history.APICopyObject, history.APIComplete} {
		checkCondition(api, history.KindPutIfAbsent, "If-None-Match")
		checkCondition(api, history.KindPutIfMatch, "If-Match")
	}
	checkCondition(history.APIDeleteObject, history.KindDeleteIfMatch, "If-Match")
	checkCondition(history.APIDeleteObjects, history.KindDeleteIfMatch, "an ETag")
	checkCondition(history.APIPatchObject, history.KindPatch, "a condition")
	if !isObserved[observation{history.APICopyObject, history.KindSelfCopy, history.OutcomeSuccess}] {
		untested = append(untested, "a copy of a key onto itself")
	}
	if !slices.ContainsFunc(operations, isPipelinedReplace) {
		untested = append(untested, "pipelined replaces")
	}
	if !hasLongKey {
		untested = append(untested, "keys and metadata of the maximum size")
	}
	return untested
}
