package s3

import (
	"cmp"
	"encoding/xml"
	"errors"
	"math"
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
)

var bucketNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]$`)

type createBucketDocument struct {
	XMLName xml.Name `xml:"CreateBucketConfiguration"`
	// LocationConstraint is ignored, because a cluster is one region.
	LocationConstraint string
	Unknown            []unknownElement `xml:",any"`
}

func validateBucketName(name string) error {
	if _, err := netip.ParseAddr(name); err == nil || !bucketNamePattern.MatchString(name) || strings.Contains(name, "..") {
		return newError(400, "InvalidBucketName",
			"The bucket name %.100q must be 3 to 63 lower-case letters, digits, hyphens and single dots, and not an IP address.", name)
	}
	return nil
}

func (r *request) createBucket() error {
	if err := validateBucketName(r.name.Bucket); err != nil {
		return err
	}
	text, err := r.readDocument(true)
	var configuration createBucketDocument
	if err == nil && len(text) > 0 {
		err = decodeDocument(text, &configuration)
	}
	if err = cmp.Or(err, rejectUnknownElements(configuration.Unknown)); err != nil {
		return err
	}
	if r.accessKey.Administrator {
		r.response.addHeader("Location", "/"+r.name.Bucket)
		return r.server.store.CreateBucket(r.getCaller(), r.name.Bucket)
	}
	// rclone creates its bucket before every upload, and accepts only this refusal.
	if _, err = r.server.store.GetBucket(r.name.Bucket); errors.Is(err, object.ErrNoSuchBucket) {
		return errAccessDenied
	}
	return cmp.Or[error](err, object.ErrBucketExists)
}

func (r *request) deleteBucket() error {
	r.response.status = 204
	return r.server.store.DeleteBucket(r.getCaller(), r.name.Bucket)
}

func (r *request) headBucket() error {
	r.response.addHeader("x-amz-bucket-region", r.server.options.Region)
	_, err := r.server.store.GetBucket(r.name.Bucket)
	return err
}

func (r *request) getBucketLocation() error {
	if _, err := r.server.store.GetBucket(r.name.Bucket); err != nil {
		return err
	}
	body := r.response.startDocument("LocationConstraint")
	if region := r.server.options.Region; region != "us-east-1" {
		body.text = append(body.text, region...)
	}
	body.closeElement("LocationConstraint")
	return nil
}

func (r *request) getBucketVersioning() error {
	r.response.startDocument("VersioningConfiguration").closeElement("VersioningConfiguration")
	_, err := r.server.store.GetBucket(r.name.Bucket)
	return err
}

// newProbe returns an operation that reports the absence of a configuration that no bucket can have.
func newProbe(name, selector, code string) operation {
	absence := newError(404, code, "The bucket has no %s configuration.", selector)
	return operation{name: name, method: "GET", scope: scopeBucket, selector: selector, permission: permitBucket, serve: func(r *request) error {
		_, err := r.server.store.GetBucket(r.name.Bucket)
		return cmp.Or[error](err, absence)
	}}
}

func (r *request) listBuckets() error {
	limit, err := r.parseCountParameter("max-buckets", math.MaxInt32, math.MaxInt32)
	if err != nil {
		return err
	}
	buckets, err := r.server.store.ListBuckets()
	if err != nil {
		return err
	}
	prefix, after := r.getParameter("prefix"), r.getParameter("continuation-token")
	buckets = slices.DeleteFunc(slices.Clone(buckets), func(bucket clustermap.Bucket) bool {
		return !hasBucketGrant(r.accessKey, bucket.Name) || !strings.HasPrefix(bucket.Name, prefix) || bucket.Name <= after
	})
	slices.SortFunc(buckets, func(left, right clustermap.Bucket) int { return strings.Compare(left.Name, right.Name) })
	body := r.response.startDocument("ListAllMyBucketsResult")
	body.addOwner("Owner")
	body.addOptionalText("Prefix", prefix)
	if limit = max(limit, 1); len(buckets) > limit {
		buckets = buckets[:limit]
		body.addText("ContinuationToken", buckets[limit-1].Name)
	}
	body.openElement("Buckets")
	for _, bucket := range buckets {
		body.openElement("Bucket")
		body.addText("Name", bucket.Name)
		body.addTime("CreationDate", bucket.CreatedAt)
		body.closeElement("Bucket")
	}
	body.closeElement("Buckets")
	body.closeElement("ListAllMyBucketsResult")
	return nil
}
