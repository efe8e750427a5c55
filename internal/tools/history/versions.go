package history

import "cmp"

// versionTable resolves contents and ETags to versions. It assumes no formula for ETags,
// except that the MD5 of a body is never the ETag of another body.
type versionTable struct {
	byContent, byETag map[string]version
	// predecessors holds the version that each patch was applied to, if a get shows it.
	predecessors map[version]version
	// hasSecondETag holds the versions to which a self-copy gave another ETag.
	hasSecondETag map[version]bool
	// hasUnresolvedSelfCopy is set if a self-copy may have given another ETag to any version.
	hasUnresolvedSelfCopy bool
}

// mayHaveChangedETag reports whether a condition on one of v's ETags can fail while v is current.
func (t *versionTable) mayHaveChangedETag(v version) bool {
	return t.hasUnresolvedSelfCopy || t.hasSecondETag[v]
}

// buildVersionTable gives the put at requests[index] the version index+1.
func (k *keyHistory) buildVersionTable(requests []request) (table *versionTable, isValid bool) {
	table = &versionTable{byContent: map[string]version{}, byETag: map[string]version{}, hasSecondETag: map[version]bool{}}
	selfCopyETags := map[string]bool{}
	for index, request := range requests {
		write := request.attempt
		switch {
		case write.Outcome != OutcomeSuccess && write.Outcome != OutcomeUnknown:
		case write.Kind == KindSelfCopy:
			selfCopyETags[write.ETag] = true
			table.hasUnresolvedSelfCopy = table.hasUnresolvedSelfCopy || write.Outcome == OutcomeUnknown
		case write.Kind.isPut():
			if other, isRepeated := table.byContent[write.Content]; isRepeated {
				k.addViolation(Inconclusive, "two requests wrote the same content", requests[other-1].attempt, write)
				return nil, false
			}
			etag := cmp.Or(write.ETag, write.Content)
			if other, isRepeated := table.byETag[etag]; isRepeated {
				k.addViolation(PromiseTotalOrder, "two different bodies have one ETag", requests[other-1].attempt, write)
				return nil, false
			}
			table.byContent[write.Content], table.byETag[etag] = version(index+1), version(index+1)
		}
	}
	table.resolveRevealedETags(requests, selfCopyETags)
	table.resolveRemainingETags(requests, selfCopyETags)
	return table, true
}

// resolveRevealedETags adds the ETags that no put returned, if a get or an MD5 shows their content.
func (t *versionTable) resolveRevealedETags(requests []request, selfCopyETags map[string]bool) {
	hasUnknownSelfCopy := t.hasUnresolvedSelfCopy
	for _, request := range requests {
		observer := request.attempt
		if observer.Outcome != OutcomeSuccess || observer.ETag == "" || t.byETag[observer.ETag] != 0 {
			continue
		}
		written := t.byContent[observer.ETag]
		if observer.Kind == KindGet {
			written = t.byContent[observer.Content]
		}
		if written == 0 {
			continue
		}
		isFromSelfCopy := hasUnknownSelfCopy || selfCopyETags[observer.ETag]
		if isFromSelfCopy || requests[written-1].attempt.Outcome == OutcomeUnknown {
			t.byETag[observer.ETag] = written
			t.hasSecondETag[written] = t.hasSecondETag[written] || isFromSelfCopy
		}
	}
}

// resolveRemainingETags attributes each other observed ETag to the writes that may have produced it unseen:
// self-copies, and the puts with an unknown outcome whose ETag nobody has observed. With none it stays unresolved.
func (t *versionTable) resolveRemainingETags(requests []request, selfCopyETags map[string]bool) {
	var observers []*Operation
	isObserved := map[version]bool{}
	for _, request := range requests {
		if observer := request.attempt; observer.Outcome == OutcomeSuccess && observer.ETag != "" {
			if written := t.byETag[observer.ETag]; written == 0 {
				observers = append(observers, observer)
			} else if !selfCopyETags[observer.ETag] {
				isObserved[written] = true
			}
		}
	}
	hasUnknownSelfCopy := t.hasUnresolvedSelfCopy
	for _, observer := range observers {
		if t.byETag[observer.ETag] != 0 {
			continue
		}
		if hasUnknownSelfCopy || selfCopyETags[observer.ETag] {
			t.byETag[observer.ETag], t.hasUnresolvedSelfCopy = versionAmbiguous, true
			continue
		}
		for index, request := range requests {
			put, candidate := request.attempt, version(index+1)
			if !put.Kind.isPut() || put.Outcome != OutcomeUnknown || isObserved[candidate] || request.start > observer.End {
				continue
			}
			if t.byETag[observer.ETag] != 0 {
				candidate = versionAmbiguous
			}
			t.byETag[observer.ETag] = candidate
		}
	}
}
