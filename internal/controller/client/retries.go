package client

import (
	"fmt"

	"github.com/zeebo/xxh3"

	"tenure/internal/controller/controllerrpc"
	"tenure/internal/object"
)

// OpenPlaceholder returns once the watcher has a map in which name has a bucket, or a placeholder that records refusals (R15).
func (c *Client) OpenPlaceholder(name string) error {
	deadline := c.runtime.Now() + c.options.RequestTimeout
	reply, err := c.callUntil(deadline, controllerrpc.Request{Placeholder: name})
	if err != nil {
		return err
	}
	if reply.Refusal != "" {
		return fmt.Errorf("%w: bucket %q does not exist, and the map has no space to record that refusal", object.ErrTooManyAbsentBuckets, name)
	}
	_, err = c.waitForVersion(reply.MapVersion, deadline)
	return err
}

// replayChange returns the outcome of change, or else denial. It sends nothing to the controller, which would apply the change.
func (c *Client) replayChange(change *controllerrpc.Change, denial error) error {
	latest, err := c.watcher.Refresh()
	if err != nil {
		return fmt.Errorf("%w: read the cluster map: %w", object.ErrUnavailable, err)
	}
	if bucket := latest.FindBucketByName(change.Name); bucket != nil && bucket.Deletion == change.Request {
		return fmt.Errorf("%w: the deletion of bucket %q is undecided", object.ErrUnavailable, change.Name)
	}
	outcome := latest.FindOutcome(change.Request.ID)
	if outcome == nil || outcome.Request != change.Request {
		return denial
	}
	return controllerrpc.FindRefusal(outcome.ErrorCode)
}

// adoptEarlierFingerprint gives change the fingerprint of its outcome, if format 1 or 2 has recorded that
// for the same lifecycle rules. They did not store how a rule was written, so their fingerprints omit it.
func (c *Client) adoptEarlierFingerprint(change *controllerrpc.Change) {
	current := c.watcher.GetMap()
	if len(change.LifecycleRules) == 0 || current == nil {
		return
	}
	outcome := current.FindOutcome(change.Request.ID)
	if outcome == nil {
		return
	}
	earlier := controllerrpc.Change{Kind: change.Kind, Name: change.Name}
	for _, rule := range change.LifecycleRules {
		rule.HasLegacyPrefix, rule.HasEmptyFilter, rule.HasDeleteMarkerSetting = false, false, false
		earlier.LifecycleRules = append(earlier.LifecycleRules, rule)
	}
	if parameters, err := earlier.MarshalMsg(nil); err == nil && xxh3.Hash(parameters) == outcome.Request.Fingerprint {
		change.Request = outcome.Request
	}
}
