package s3

import (
	"bytes"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"

	"tenure/internal/object"
)

// storageClasses lists the values of x-amz-storage-class that S3 has. All are stored alike.
var storageClasses = strings.Fields(`STANDARD REDUCED_REDUNDANCY STANDARD_IA ONEZONE_IA INTELLIGENT_TIERING GLACIER DEEP_ARCHIVE OUTPOSTS GLACIER_IR SNOW
	EXPRESS_ONEZONE FSX_OPENZFS FSX_ONTAP`)

func checkStorageClass(class []byte) error {
	if len(class) > 0 && !slices.ContainsFunc(storageClasses, func(known string) bool { return strings.EqualFold(known, string(class)) }) {
		return newError(400, "InvalidStorageClass", "S3 has no storage class %.100q.", class)
	}
	return nil
}

func isValidHeader(name, value []byte) bool {
	return httpguts.ValidHeaderFieldName(string(name)) && httpguts.ValidHeaderFieldValue(string(value))
}

// collectStoredHeaders returns the content headers and user metadata, sorted by lower-case name.
func collectStoredHeaders(m *message) ([]object.Header, error) {
	var headers []object.Header
	for id := fieldCacheControl; id <= fieldExpires; id++ {
		value := m.getField(id)
		if id == fieldContentEncoding && len(value) > 0 {
			value = removeChunkedEncoding(value)
		}
		if len(value) > 0 {
			headers = append(headers, object.Header{Name: fieldNames[id], Value: string(value)})
		}
	}
	slices.SortStableFunc(m.userMetadata, func(left, right pair) int { return bytes.Compare(left.Name, right.Name) })
	for _, item := range m.userMetadata {
		if last := len(headers) - 1; last >= 0 && headers[last].Name == string(item.Name) {
			headers[last].Value += "," + string(item.Value)
		} else {
			headers = append(headers, object.Header{Name: string(item.Name), Value: string(item.Value)})
		}
	}
	if userBytes, contentBytes, isWithinLimits := object.MeasureHeaders(headers); !isWithinLimits {
		return nil, newError(400, "MetadataTooLarge", "User metadata has %d bytes and content headers have %d; the limits are %d, and %d together.",
			userBytes, contentBytes, object.MaxUserMetadataBytes, object.MaxStoredHeaderBytes)
	}
	return headers, nil
}

// removeChunkedEncoding drops aws-chunked, which describes the request and not the object.
func removeChunkedEncoding(value []byte) []byte {
	encodings := slices.DeleteFunc(bytes.Split(value, []byte(",")), isChunkedEncoding)
	return bytes.Trim(bytes.Join(encodings, []byte(",")), " \t")
}

func hasChunkedEncoding(value []byte) bool {
	return len(value) > 0 && slices.ContainsFunc(bytes.Split(value, []byte(",")), isChunkedEncoding)
}

func isChunkedEncoding(encoding []byte) bool {
	return bytes.EqualFold(bytes.Trim(encoding, " \t"), []byte("aws-chunked"))
}

// addStoredHeaders adds an object's headers, with the overrides in the response-* parameters.
func addStoredHeaders(r *request, headers []object.Header) error {
	for _, parameter := range r.query {
		name, isOverride := bytes.CutPrefix(parameter.Name, []byte("response-"))
		if !isOverride || !slices.Contains(readParameters, string(parameter.Name)) {
			continue
		}
		if r.isPublicRead() {
			return newRequestError("A request that only a public prefix permits cannot override response headers.")
		}
		if !isValidHeader(name, parameter.Value) {
			return newArgumentError("The parameter %s is not a valid header value.", parameter.Name)
		}
		headers = slices.DeleteFunc(slices.Clone(headers), func(header object.Header) bool { return header.Name == string(name) })
		headers = append(headers, object.Header{Name: string(name), Value: string(parameter.Value)})
	}
	hasContentType := false
	for _, header := range headers {
		hasContentType = hasContentType || header.Name == fieldNames[fieldContentType]
		r.response.addHeader(header.Name, header.Value)
	}
	if !hasContentType {
		r.response.addHeader("Content-Type", object.DefaultContentType)
	}
	return nil
}

// parseChecksumAlgorithm returns the value of x-amz-checksum-algorithm, which may be empty.
func parseChecksumAlgorithm(m *message) (string, error) {
	algorithm := strings.ToUpper(string(m.getField(fieldChecksumAlgorithm)))
	if algorithm != "" && findChecksumKind(algorithm) == nil {
		return "", newAlgorithmError(algorithm)
	}
	return algorithm, nil
}
