package s3

import (
	"cmp"
	"encoding/xml"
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

type createBucketDocument struct {
	XMLName xml.Name `xml:"CreateBucketConfiguration"`
	// LocationConstraint is ignored, because a cluster is one region.
	LocationConstraint string
	Location, Bucket   unimplementedElement
	Tags               struct{ Tag unimplementedElement }
}

// ValidateBucketName returns the refusal of a name that no new bucket may have, or nil.
func ValidateBucketName(name string) error {
	if !bucketNamePattern.MatchString(name) {
		return newError(400, "InvalidBucketName", "The bucket name %.100q must be 3 to 63 lower-case letters, digits, hyphens and dots, and start and end with a letter or digit.", name)
	}
	if part := reservedBucketNamePattern.FindString(name); part != "" {
		return newError(400, "InvalidBucketName", "The bucket name %q cannot have %q in that position, which S3 forbids or reserves.", name, part)
	}
	return nil
}

func createBucket(r *request) error {
	if refusal := ValidateBucketName(r.name.Bucket); refusal != nil && r.denial == nil {
		// An earlier release accepted more names, and some clients create their bucket at every start.
		buckets, _ := r.api.ListBuckets()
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
	r.response.addHeader("Location", "/"+r.name.Bucket)
	return r.api.CreateBucket(r.name.Bucket)
}

func deleteBucket(r *request) error {
	r.response.status = 204
	return r.api.DeleteBucket(r.name.Bucket)
}

func headBucket(r *request) error {
	r.response.addHeader("x-amz-bucket-region", r.server.options.Region)
	_, err := r.api.GetBucket(r.name.Bucket)
	return err
}

func getBucketLocation(r *request) error {
	if _, err := r.api.GetBucket(r.name.Bucket); err != nil {
		return err
	}
	body := r.response.startDocument("LocationConstraint")
	if region := r.server.options.Region; region != "us-east-1" {
		body.text = append(body.text, region...)
	}
	body.closeElement("LocationConstraint")
	return nil
}

func getBucketVersioning(r *request) error {
	r.response.startDocument("VersioningConfiguration").closeElement("VersioningConfiguration")
	_, err := r.api.GetBucket(r.name.Bucket)
	return err
}

// getBucketACL grants nothing to other users: READ on a bucket means listing, which is never public.
func getBucketACL(r *request) error {
	r.response.addACL(false)
	_, err := r.api.GetBucket(r.name.Bucket)
	return err
}

// newProbe returns an operation that reports the absence of a configuration that no bucket can have.
func newProbe(name, selector, code string) operation {
	absence := newError(404, code, "The bucket has no %s configuration.", selector)
	return newOperation(name, "GET", scopeBucket, selector, nil, 0, permitBucket, func(r *request) error {
		_, err := r.api.GetBucket(r.name.Bucket)
		return cmp.Or[error](err, absence)
	})
}

func listBuckets(r *request) error {
	limit, err := r.query.parseCountParameter("max-buckets", maxListedBuckets, maxListedBuckets+1)
	if err != nil {
		return err
	} else if limit < 1 || limit > maxListedBuckets {
		return newArgumentError("max-buckets must be from 1 to %d.", maxListedBuckets)
	}
	buckets, err := r.api.ListBuckets()
	if err != nil {
		return err
	}
	if region := r.query.getParameter("bucket-region"); region != "" && region != r.server.options.Region {
		buckets = nil
	}
	prefix, after := r.query.getParameter("prefix"), r.query.getParameter("continuation-token")
	buckets = slices.DeleteFunc(buckets, func(bucket clustermap.Bucket) bool {
		return !strings.HasPrefix(bucket.Name, prefix) || bucket.Name <= after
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
		body.addText("BucketRegion", r.server.options.Region)
		body.closeElement("Bucket")
	}
	body.closeElement("Buckets")
	body.closeElement("ListAllMyBucketsResult")
	return nil
}
