package s3_test

import (
	"fmt"
	"net/url"
	"slices"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

func TestListings(t *testing.T) {
	runScenarios(t, map[string]func(*testing.T, *fixture){
		"delimiter": testDelimiter, "encoding": testEncoding, "pages": testPages, "markers": testMarkers,
	})
}

// listKeys returns the keys and then the common prefixes of each page.
func (f *fixture) listKeys(input s3.ListObjectsV2Input) (keys []string) {
	f.t.Helper()
	input.Bucket = f.bucket
	for paginator := s3.NewListObjectsV2Paginator(f.reader, &input); paginator.HasMorePages(); {
		page := mustSucceed(paginator.NextPage(f.t.Context()))(f.t)
		require.EqualValues(f.t, len(page.Contents)+len(page.CommonPrefixes), *page.KeyCount)
		for _, entry := range page.Contents {
			keys = append(keys, *entry.Key)
		}
		for _, entry := range page.CommonPrefixes {
			keys = append(keys, *entry.Prefix)
		}
	}
	return keys
}

func (f *fixture) putTree() []string {
	keys := []string{"a", "a/", "a//b", "a/b/c", "a/b/d", "a/c", "a0", "b/a", "é"}
	f.putKeys(len(keys), func(index int) string { return keys[index] })
	return keys
}

func testDelimiter(t *testing.T, f *fixture) {
	keys, one := f.putTree(), aws.Int32(1)
	require.Equal(t, keys, f.listKeys(s3.ListObjectsV2Input{MaxKeys: one}))
	require.Equal(t, []string{"a", "a/", "a0", "b/", "é"}, f.listKeys(s3.ListObjectsV2Input{Delimiter: new("/"), MaxKeys: one}))
	require.Equal(t, []string{"a/", "a/c", "a//", "a/b/"}, f.listKeys(s3.ListObjectsV2Input{Delimiter: new("/"), Prefix: new("a/")}))
	require.Equal(t, []string{"a/b/d", "a/c"}, f.listKeys(s3.ListObjectsV2Input{Prefix: new("a/"), StartAfter: new("a/b/c")}))
	require.Empty(t, mustSucceed(f.reader.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: f.bucket, MaxKeys: aws.Int32(0)}))(t).Contents)
}

func testEncoding(t *testing.T, f *fixture) {
	const printable, binary = "a b+c&<d>%2F\r\n", "b\x00\x01"
	f.requirePut(printable, nil)
	require.Equal(t, []string{printable}, f.listKeys(s3.ListObjectsV2Input{Prefix: new("a b+")}))
	f.requirePut(binary, nil)
	keys := f.listKeys(s3.ListObjectsV2Input{EncodingType: types.EncodingTypeUrl, MaxKeys: aws.Int32(1)})
	for index, key := range keys {
		keys[index] = mustSucceed(url.QueryUnescape(key))(t)
	}
	require.Equal(t, []string{printable, binary}, keys)
}

func testPages(t *testing.T, f *fixture) {
	var expected []string
	for index := range 2100 {
		expected = append(expected, fmt.Sprint(index))
	}
	f.putKeys(len(expected), func(index int) string { return expected[index] })
	slices.Sort(expected)
	require.Equal(t, expected, f.listKeys(s3.ListObjectsV2Input{MaxKeys: aws.Int32(5000)}))
}

func testMarkers(t *testing.T, f *fixture) {
	expected := f.putTree()
	var keys, versions []string
	for input := (&s3.ListObjectsInput{Bucket: f.bucket, MaxKeys: aws.Int32(2)}); input.Marker != nil || keys == nil; {
		page := mustSucceed(f.reader.ListObjects(t.Context(), input))(t)
		for _, entry := range page.Contents {
			require.Equal(t, formatETag(nil), *entry.ETag)
			require.Equal(t, *f.headObject(*entry.Key).LastModified, *entry.LastModified)
			keys = append(keys, *entry.Key)
		}
		require.NotEmpty(t, keys)
		input.Marker = page.NextMarker
	}
	for paginator := s3.NewListObjectVersionsPaginator(f.reader, &s3.ListObjectVersionsInput{Bucket: f.bucket, MaxKeys: aws.Int32(2)}); paginator.HasMorePages(); {
		for _, version := range mustSucceed(paginator.NextPage(t.Context()))(t).Versions {
			versions = append(versions, *version.Key)
			mustSucceed(f.writer.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: f.bucket, Key: version.Key, VersionId: version.VersionId}))(t)
		}
	}
	require.Equal(t, [][]string{expected, expected, nil}, [][]string{keys, versions, f.listKeys(s3.ListObjectsV2Input{})})
}
