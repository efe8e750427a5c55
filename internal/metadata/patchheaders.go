package metadata

import (
	"crypto/md5"
	"fmt"
	"regexp"
	"slices"
	"time"

	"tenure/internal/object"
)

// The user metadata in which rclone describes a file's bytes. It skips an object whose size and these are unchanged.
const (
	fileTimeHeader   = "x-amz-meta-mtime"
	fileDigestHeader = "x-amz-meta-md5chksum"
)

// fileAttributesHeader is the user metadata of s3cmd, such as "gid:0/md5:HEX/mode:33188". s3cmd prefers that digest to the ETag.
const fileAttributesHeader = "x-amz-meta-s3cmd-attrs"

var attributeDigestPattern = regexp.MustCompile(`(^|/)md5:[0-9a-f]{32}(/|$)`)

// fileTimePattern matches seconds since 1970. Any other value has a meaning that only its writer knows.
var fileTimePattern = regexp.MustCompile(`^[0-9]{1,10}(\.[0-9]+)?$`)

// updateFileHeaders returns the stored headers for bytes that a patch has changed at now, and whose MD5 is digest. It does not modify headers.
func updateFileHeaders(headers []object.Header, now time.Time, digest [md5.Size]byte) (updated []object.Header) {
	for _, header := range headers {
		if header.Name == fileAttributesHeader {
			header.Value = attributeDigestPattern.ReplaceAllString(header.Value, fmt.Sprintf("${1}md5:%x${2}", digest))
		}
		if header.Name == fileTimeHeader && fileTimePattern.MatchString(header.Value) {
			header.Value = fmt.Sprintf("%d.%09d", now.Unix(), now.Nanosecond())
		}
		if header.Name != fileDigestHeader {
			updated = append(updated, header)
		}
	}
	// No request could store such headers, so a client could not copy the object. Without the time, rclone uses Last-Modified.
	if _, _, isWithinLimits := object.MeasureHeaders(updated); !isWithinLimits {
		return slices.DeleteFunc(updated, func(header object.Header) bool {
			return header.Name == fileTimeHeader && fileTimePattern.MatchString(header.Value)
		})
	}
	return updated
}
