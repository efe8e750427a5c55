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

// bucketHandler serves the operations on buckets and their settings.
type bucketHandler struct {
	store  bucketStore
	region string
}

type createBucketDocument struct {
	XMLName xml.Name `xml:"CreateBucketConfiguration"`
	// LocationConstraint is ignored, because a cluster is one region.
	LocationConstraint string
	Location, Bucket   unimplementedElement
	Tags               struct{ Tag unimplementedElement }
}

func validateBucketName(name string) error {
	if _, err := netip.ParseAddr(name); err == nil || !bucketNamePattern.MatchString(name) || strings.Contains(name, "..") {
		return newError(400, "InvalidBucketName",
			"The bucket name %.100q must be 3 to 63 lower-case letters, digits, hyphens and single dots, and not an IP address.", name)
	}
	return nil
}

func (h bucketHandler) createBucket(r *request) error {
	if err := validateBucketName(r.name.Bucket); err != nil {
		return err
	}
	text, err := readDocument(r, true)
	var configuration createBucketDocument
	if err == nil && len(text) > 0 {
		err = decodeDocument(r.server.loops, text, &configuration)
	}
	if err != nil {
		return err
	}
	if r.identity.accessKey.Administrator {
		r.response.addHeader("Location", "/"+r.name.Bucket)
		return h.store.CreateBucket(r.getCaller(), r.name.Bucket)
	}
	// rclone creates its bucket before every upload, and accepts only this refusal.
	if _, err = h.store.GetBucket(r.name.Bucket); errors.Is(err, object.ErrNoSuchBucket) {
		return errAccessDenied
	}
	return cmp.Or[error](err, object.ErrBucketExists)
}

func (h bucketHandler) deleteBucket(r *request) error {
	r.response.status = 204
	return h.store.DeleteBucket(r.getCaller(), r.name.Bucket)
}

func (h bucketHandler) headBucket(r *request) error {
	r.response.addHeader("x-amz-bucket-region", h.region)
	_, err := h.store.GetBucket(r.name.Bucket)
	return err
}

func (h bucketHandler) getBucketLocation(r *request) error {
	if _, err := h.store.GetBucket(r.name.Bucket); err != nil {
		return err
	}
	body := r.response.startDocument("LocationConstraint")
	if region := h.region; region != "us-east-1" {
		body.text = append(body.text, region...)
	}
	body.closeElement("LocationConstraint")
	return nil
}

func (h bucketHandler) getBucketVersioning(r *request) error {
	r.response.startDocument("VersioningConfiguration").closeElement("VersioningConfiguration")
	_, err := h.store.GetBucket(r.name.Bucket)
	return err
}

// getBucketACL grants nothing to other users: READ on a bucket means listing, which is never public.
func (h bucketHandler) getBucketACL(r *request) error {
	r.response.addACL(false)
	_, err := h.store.GetBucket(r.name.Bucket)
	return err
}

// newProbe returns an operation that reports the absence of a configuration that no bucket can have.
func (h bucketHandler) newProbe(name, selector, code string) operation {
	absence := newError(404, code, "The bucket has no %s configuration.", selector)
	return newOperation(name, "GET", scopeBucket, selector, nil, 0, permitBucket, func(r *request) error {
		_, err := h.store.GetBucket(r.name.Bucket)
		return cmp.Or[error](err, absence)
	})
}

func (h bucketHandler) listBuckets(r *request) error {
	limit, err := r.query.parseCountParameter("max-buckets", math.MaxInt32, math.MaxInt32)
	if err != nil {
		return err
	}
	buckets, err := h.store.ListBuckets()
	if err != nil {
		return err
	}
	if region := r.query.getParameter("bucket-region"); region != "" && region != h.region {
		buckets = nil
	}
	prefix, after := r.query.getParameter("prefix"), r.query.getParameter("continuation-token")
	buckets = slices.DeleteFunc(slices.Clone(buckets), func(bucket clustermap.Bucket) bool {
		return !strings.HasPrefix(bucket.Name, prefix) || bucket.Name <= after || !r.identity.accessKey.Permits(permitBucket, bucket.Name, "") ||
			h.store.IsRevoked(r.identity.authorization, permitBucket, object.Name{Bucket: bucket.Name})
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
		body.addText("BucketRegion", h.region)
		body.closeElement("Bucket")
	}
	body.closeElement("Buckets")
	body.closeElement("ListAllMyBucketsResult")
	return nil
}
