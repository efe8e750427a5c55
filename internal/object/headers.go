package object

import "strings"

// UserMetadataPrefix starts the name of each item of user metadata.
const UserMetadataPrefix = "x-amz-meta-"

// The limits of stored headers: of the user metadata, and of that together with the content headers.
const (
	MaxUserMetadataBytes = 2 << 10
	MaxStoredHeaderBytes = 8 << 10
)

// MeasureHeaders returns the sizes of the user metadata and of the content headers, as S3 counts them.
func MeasureHeaders(headers []Header) (userBytes, contentBytes int, isWithinLimits bool) {
	for _, header := range headers {
		if name, isUserMetadata := strings.CutPrefix(header.Name, UserMetadataPrefix); isUserMetadata {
			userBytes += len(name) + len(header.Value)
		} else {
			contentBytes += len(header.Value)
		}
	}
	return userBytes, contentBytes, userBytes <= MaxUserMetadataBytes && userBytes+contentBytes <= MaxStoredHeaderBytes
}
