package s3

import (
	"cmp"
	"encoding/xml"
	"slices"
	"strconv"
	"unicode/utf8"

	"tenure/internal/cluster/clustermap"
)

const (
	maxRuleIDLength = 255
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
		ID: l.ID, Enabled: l.Status == "Enabled", Prefix: getValue(l.Prefix) + filterPrefix,
		ExpirationDays: getValue(days), AbortUploadDays: getValue(abortDays), HasDeleteMarkerSetting: l.Expiration.ExpiredObjectDeleteMarker != nil,
		HasLegacyPrefix: l.Filter == nil || getValue(l.Prefix) != "",
	}
	rule.HasEmptyFilter = !rule.HasLegacyPrefix && l.Filter.Prefix == nil
	switch {
	case getValue(l.Expiration.ExpiredObjectDeleteMarker):
		return rule, newUnimplementedError("ExpiredObjectDeleteMarker needs versioning, which is not implemented.")
	case utf8.RuneCountInString(rule.ID) > maxRuleIDLength || len(rule.Prefix) > maxKeyBytes:
		return rule, newArgumentError("Rule %d exceeds %d characters of ID or %d bytes of Prefix.", index+1, maxRuleIDLength, maxKeyBytes)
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

// generateRuleID returns an ID that no rule has.
func (l *lifecycleDocument) generateRuleID(index int) string {
	for ; ; index++ {
		if id := "rule-" + strconv.Itoa(index+1); !slices.ContainsFunc(l.Rules, func(rule lifecycleRule) bool { return rule.ID == id }) {
			return id
		}
	}
}

func (l *lifecycleDocument) convertRules() (rules []clustermap.LifecycleRule, err error) {
	if len(l.Rules) == 0 || len(l.Rules) > clustermap.MaxRuleCount {
		return nil, newDocumentError("The configuration has %d rules; it must have from 1 to %d.", len(l.Rules), clustermap.MaxRuleCount)
	}
	for index := range l.Rules {
		if l.Rules[index].ID == "" {
			l.Rules[index].ID = l.generateRuleID(index)
		}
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

func putLifecycle(r *request) error {
	var configuration lifecycleDocument
	if err := decodeBody(r, true, &configuration); err != nil {
		return err
	}
	rules, err := configuration.convertRules()
	if err != nil {
		return err
	}
	transitionSize := cmp.Or(string(r.getField(fieldTransitionMinimumSize)), defaultTransitionSize)
	if transitionSize != defaultTransitionSize && transitionSize != variableTransitionSize {
		return newArgumentError("%s must be %s or %s.", fieldNames[fieldTransitionMinimumSize], defaultTransitionSize, variableTransitionSize)
	}
	for index := range rules {
		rules[index].HasVariableTransitionSize = transitionSize == variableTransitionSize
	}
	r.response.addHeader(fieldNames[fieldTransitionMinimumSize], transitionSize)
	return r.api.SetLifecycleRules(r.name.Bucket, rules)
}

func deleteLifecycle(r *request) error {
	r.response.status = 204
	return r.api.SetLifecycleRules(r.name.Bucket, nil)
}

func getLifecycle(r *request) error {
	bucket, err := r.api.GetBucket(r.name.Bucket)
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
	for index := range bucket.LifecycleRules {
		body.addLifecycleRule(&bucket.LifecycleRules[index])
	}
	body.closeElement("LifecycleConfiguration")
	return nil
}

// addLifecycleRule writes rule in the form in which it was received, since configuration tools compare the two.
func (d *document) addLifecycleRule(rule *clustermap.LifecycleRule) {
	status := "Disabled"
	if rule.Enabled {
		status = "Enabled"
	}
	d.openElement("Rule")
	d.addText("ID", rule.ID)
	d.addText("Status", status)
	switch {
	case rule.HasLegacyPrefix:
		d.addText("Prefix", rule.Prefix)
	case rule.HasEmptyFilter:
		d.addText("Filter", "")
	default:
		d.openElement("Filter")
		d.addText("Prefix", rule.Prefix)
		d.closeElement("Filter")
	}
	if rule.ExpirationDays > 0 || rule.HasDeleteMarkerSetting {
		d.openElement("Expiration")
		if rule.ExpirationDays > 0 {
			d.addInteger("Days", int64(rule.ExpirationDays))
		}
		if rule.HasDeleteMarkerSetting {
			d.addBoolean("ExpiredObjectDeleteMarker", false)
		}
		d.closeElement("Expiration")
	}
	if rule.AbortUploadDays > 0 {
		d.openElement("AbortIncompleteMultipartUpload")
		d.addInteger("DaysAfterInitiation", int64(rule.AbortUploadDays))
		d.closeElement("AbortIncompleteMultipartUpload")
	}
	d.closeElement("Rule")
}
