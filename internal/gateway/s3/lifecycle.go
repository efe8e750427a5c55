package s3

import (
	"cmp"
	"encoding/xml"
	"slices"
	"strconv"

	"tenure/internal/cluster/clustermap"
)

const (
	maxRuleIDBytes = 255
	// The values of x-amz-transition-default-minimum-object-size, which has no effect without transitions.
	defaultTransitionSize  = "all_storage_classes_128K"
	variableTransitionSize = "varies_by_storage_class"
)

var errNoLifecycle = newError(404, "NoSuchLifecycleConfiguration", "The bucket has no lifecycle configuration.")

type lifecycleDocument struct {
	XMLName xml.Name        `xml:"LifecycleConfiguration"`
	Rules   []lifecycleRule `xml:"Rule"`
}

type lifecycleRule struct {
	ID, Status string
	Prefix     *string
	Filter     *struct {
		Prefix                                              *string
		And, Tag, ObjectSizeGreaterThan, ObjectSizeLessThan unimplementedElement
	}
	Expiration struct {
		Days *int32
		// ExpiredObjectDeleteMarker is accepted if it is false, which some clients send as a default.
		ExpiredObjectDeleteMarker *bool
		Date                      unimplementedElement
	}
	AbortIncompleteMultipartUpload                                       struct{ DaysAfterInitiation *int32 }
	Transition, NoncurrentVersionTransition, NoncurrentVersionExpiration unimplementedElement
}

// getValue returns the zero value for an absent element.
func getValue[Value any](element *Value) Value { return *cmp.Or(element, new(Value)) }

func (l *lifecycleRule) convertRule(index int) (rule clustermap.LifecycleRule, err error) {
	days, abortDays, filterPrefix := l.Expiration.Days, l.AbortIncompleteMultipartUpload.DaysAfterInitiation, getValue(getValue(l.Filter).Prefix)
	rule = clustermap.LifecycleRule{
		ID: cmp.Or(l.ID, "rule-"+strconv.Itoa(index+1)), Enabled: l.Status == "Enabled", Prefix: getValue(l.Prefix) + filterPrefix,
		ExpirationDays: getValue(days), AbortUploadDays: getValue(abortDays),
	}
	switch {
	case getValue(l.Expiration.ExpiredObjectDeleteMarker):
		return rule, newUnimplementedError("ExpiredObjectDeleteMarker needs versioning, which is not implemented.")
	case len(rule.ID) > maxRuleIDBytes || len(rule.Prefix) > maxKeyBytes:
		return rule, newArgumentError("Rule %d exceeds %d bytes of ID or %d bytes of Prefix.", index+1, maxRuleIDBytes, maxKeyBytes)
	case !rule.Enabled && l.Status != "Disabled":
		return rule, newDocumentError("The Status of rule %q must be Enabled or Disabled.", rule.ID)
	case l.Prefix == nil && l.Filter == nil:
		return rule, newDocumentError("Rule %q has no Filter. Send an empty Filter to select the whole bucket.", rule.ID)
	case getValue(l.Prefix) != "" && filterPrefix != "": // minio-go sends an empty Filter beside a Prefix.
		return rule, newDocumentError("Rule %q has both Prefix and Filter.", rule.ID)
	case days == nil && abortDays == nil:
		return rule, newRequestError("Rule %q needs Expiration or AbortIncompleteMultipartUpload.", rule.ID)
	case days != nil && *days < 1, abortDays != nil && *abortDays < 1:
		return rule, newArgumentError("The counts of days in rule %q must be positive.", rule.ID)
	}
	return rule, nil
}

func (l *lifecycleDocument) convertRules() (rules []clustermap.LifecycleRule, err error) {
	if len(l.Rules) == 0 || len(l.Rules) > clustermap.MaxRuleCount {
		return nil, newDocumentError("The configuration has %d rules; it must have from 1 to %d.", len(l.Rules), clustermap.MaxRuleCount)
	}
	for index := range l.Rules {
		rule, err := l.Rules[index].convertRule(index)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(rules, func(other clustermap.LifecycleRule) bool { return other.ID == rule.ID }) {
			return nil, newArgumentError("The rule ID %q is not unique.", rule.ID)
		}
		rules = append(rules, rule)
	}
	return rules, nil
}

func (h bucketHandler) putLifecycle(r *request) error {
	var configuration lifecycleDocument
	if err := decodeBody(r, true, &configuration); err != nil {
		return err
	}
	rules, err := configuration.convertRules()
	if err != nil {
		return err
	}
	transitionSize := cmp.Or(string(r.fields[fieldTransitionMinimumSize]), defaultTransitionSize)
	if transitionSize != defaultTransitionSize && transitionSize != variableTransitionSize {
		return newArgumentError("%s must be %s or %s.", fieldNames[fieldTransitionMinimumSize], defaultTransitionSize, variableTransitionSize)
	}
	for index := range rules {
		rules[index].HasVariableTransitionSize = transitionSize == variableTransitionSize
	}
	r.response.addHeader(fieldNames[fieldTransitionMinimumSize], transitionSize)
	return h.store.SetLifecycleRules(r.getCaller(), r.name.Bucket, rules)
}

func (h bucketHandler) deleteLifecycle(r *request) error {
	r.response.status = 204
	return h.store.SetLifecycleRules(r.getCaller(), r.name.Bucket, nil)
}

func (h bucketHandler) getLifecycle(r *request) error {
	bucket, err := h.store.GetBucket(r.name.Bucket)
	if err != nil {
		return err
	}
	if len(bucket.LifecycleRules) == 0 {
		return errNoLifecycle
	}
	// Terraform's AWS provider waits until it reads the value that it wrote.
	transitionSize := defaultTransitionSize
	if bucket.LifecycleRules[0].HasVariableTransitionSize {
		transitionSize = variableTransitionSize
	}
	r.response.addHeader(fieldNames[fieldTransitionMinimumSize], transitionSize)
	body := r.response.startDocument("LifecycleConfiguration")
	addDays := func(parent, name string, days int32) {
		if days > 0 {
			body.openElement(parent)
			body.addInteger(name, int64(days))
			body.closeElement(parent)
		}
	}
	for _, rule := range bucket.LifecycleRules {
		status := "Disabled"
		if rule.Enabled {
			status = "Enabled"
		}
		body.openElement("Rule")
		body.addText("ID", rule.ID)
		body.addText("Status", status)
		body.openElement("Filter")
		body.addText("Prefix", rule.Prefix)
		body.closeElement("Filter")
		addDays("Expiration", "Days", rule.ExpirationDays)
		addDays("AbortIncompleteMultipartUpload", "DaysAfterInitiation", rule.AbortUploadDays)
		body.closeElement("Rule")
	}
	body.closeElement("LifecycleConfiguration")
	return nil
}
