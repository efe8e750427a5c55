package s3

import (
	"cmp"
	"encoding/xml"
	"errors"
	"regexp"
	"slices"
	"strings"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
)

// maxListedBuckets is the highest value of max-buckets.
const maxListedBuckets = 10_000

var (
	bucketNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]$`)
	// reservedBucketNamePattern finds what is no host name, an IP address, and the affixes from which SDKs infer another kind of endpoint.
	reservedBucketNamePattern = regexp.MustCompile(`\.[.-]|-\.|^\d+(\.\d+){3}$|^(xn--|sthree-|amzn-s3-demo-)|(-s3alias|--ol-s3|\.mrap|--x-s3|--xa-s3|--table-s3)$`)
)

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
	if !bucketNamePattern.MatchString(name) {
		return newError(400, "InvalidBucketName", "The bucket name %.100q must be 3 to 63 lower-case letters, digits, hyphens and dots, and start and end with a letter or digit.", name)
	}
	if part := reservedBucketNamePattern.FindString(name); part != "" {
		return newError(400, "InvalidBucketName", "The bucket name %q cannot have %q in that position, which S3 forbids or reserves.", name, part)
	}
	return nil
}

func (h bucketHandler) createBucket(r *request) error {
	if refusal := validateBucketName(r.name.Bucket); refusal != nil && r.denial == nil {
		// An earlier release accepted more names, and some clients create their bucket at every start.
		buckets, _ := h.store.ListBuckets()
		if slices.ContainsFunc(buckets, func(bucket clustermap.Bucket) bool { return bucket.Name == r.name.Bucket }) {
			return object.ErrBucketExists
		}
		return refusal
	}
	text, err := readDocument(r, true)
	var configuration createBucketDocument
	if err == nil && len(text) > 0 {
		err = decodeDocument(r.server.loops, text, &configuration)
	}
	if err != nil {
		return err
	}
	if !r.identity.accessKey.Administrator && r.denial == nil {
		if err := r.deferDenial(h.refuseCreation(r)); err != nil {
			return err
		}
	}
	r.response.addHeader("Location", "/"+r.name.Bucket)
	return h.store.CreateBucket(r.getCaller(), r.name.Bucket)
}

// refuseCreation returns the answer to a CreateBucket of a key that is no administrator.
func (h bucketHandler) refuseCreation(r *request) error {
	// rclone creates its bucket before every upload, and accepts only this refusal.
	_, err := h.store.GetBucket(r.name.Bucket)
	if errors.Is(err, object.ErrNoSuchBucket) {
		return newGrantError(r.identity.accessKey, permitAdministrator, r.name)
	}
	return cmp.Or[error](err, convertError(object.ErrBucketExists))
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
	limit, err := r.query.parseCountParameter("max-buckets", maxListedBuckets, maxListedBuckets+1)
	if err != nil {
		return err
	} else if limit < 1 || limit > maxListedBuckets {
		return newArgumentError("max-buckets must be from 1 to %d.", maxListedBuckets)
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
	if len(buckets) > limit {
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
