package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
)

// publishDraft publishes the result of a transition, as the controller does.
func (f *fixture) publishDraft(transition func(*clustermap.Draft)) {
	draft := clustermap.NewDraft(f.watcher.GetMap())
	transition(draft)
	f.publishMap(func(next *clustermap.Map) { *next = draft.Map })
}

// authorizeKey stores key, and returns the authorization that a gateway would now give to its requests.
func (f *fixture) authorizeKey(key clustermap.AccessKey) clustermap.Authorization {
	f.publishDraft(func(draft *clustermap.Draft) { draft.PutAccessKey(key) })
	return clustermap.Authorization{MapVersion: f.watcher.GetMap().Version, SecretID: key.GetSecret().GetID(key.ID)}
}

func newRunnerKey(salt, prefix string, isWritable bool) clustermap.AccessKey {
	return clustermap.AccessKey{ID: "runner", Salt: []byte(salt), Grants: []clustermap.Grant{{Bucket: bucketName, Prefix: prefix, Writable: isWritable}}}
}

func newAuthorizedPut(key, requestID string, authorization clustermap.Authorization) *object.PutInput {
	put := newPut(key, "{}", requestID, unconditional)
	put.Authorization = authorization
	return put
}

func TestOwnersRefuseRequestsThatWereAuthorizedBeforeARevocation(t *testing.T) {
	overlapping := newRunnerKey("second", "", true)
	overlapping.Previous = &clustermap.Secret{Salt: []byte("first")}
	for name, test := range map[string]struct {
		// replacement is nil if the key is deleted.
		replacement       *clustermap.AccessKey
		readErr, writeErr error
	}{
		"deleted":                 {nil, object.ErrAccessRevoked, object.ErrAccessRevoked},
		"rotated without overlap": {new(newRunnerKey("second", "", true)), object.ErrAccessRevoked, object.ErrAccessRevoked},
		"given another prefix":    {new(newRunnerKey("first", "other/", true)), object.ErrAccessRevoked, object.ErrAccessRevoked},
		"made read-only":          {new(newRunnerKey("first", "", false)), nil, object.ErrAccessRevoked},
		"rotated with overlap":    {&overlapping, nil, nil},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				authorization := f.authorizeKey(newRunnerKey("first", "", true))
				first := f.requirePut(newAuthorizedPut("key", "before", authorization))
				uploadID, err := f.CreateUpload(newWrite("key", "", unconditional), object.Attributes{})
				require.NoError(t, err)
				f.publishDraft(func(draft *clustermap.Draft) {
					if draft.RemoveAccessKey("runner"); test.replacement != nil {
						draft.PutAccessKey(*test.replacement)
					}
				})

				lookup := object.LookupInput{Name: getName("key"), Authorization: authorization}
				require.ErrorIs(t, getError(f.LookUpObject(lookup)), test.readErr)
				require.ErrorIs(t, getError(f.ListEntries(&object.ListInput{Bucket: bucketName, Limit: 1, Authorization: authorization})), test.readErr)
				_, _, _, err = f.ListParts(lookup, uploadID, 0, 1)
				require.ErrorIs(t, err, test.readErr)
				source := object.CopySource{Name: lookup.Name, Authorization: authorization}
				require.ErrorIs(t, getError(f.CopyObject(&object.CopyInput{Write: *newWrite("copy", "", unconditional), Source: source})), test.readErr)

				require.Equal(t, first, f.requirePut(newAuthorizedPut("key", "before", authorization)), "a retry gets its outcome")
				put := newAuthorizedPut("key", "after", authorization)
				require.ErrorIs(t, getError(f.PutObject(put)), test.writeErr)
				require.ErrorIs(t, getError(f.PatchObject(&object.PatchInput{Write: put.Write, Patch: []byte("[]")})), test.writeErr)
				require.ErrorIs(t, f.DeleteObject(&put.Write), test.writeErr)

				authorization = f.authorizeKey(newRunnerKey("first", "", true))
				require.ErrorIs(t, getError(f.PutObject(newAuthorizedPut("key", "after", authorization))), test.writeErr, "the refusal is an outcome")
			})
		})
	}
}

func TestRevocationWhileAPatchedBodyIsStoredRefusesThePatch(t *testing.T) {
	runFixture(t, func(f *fixture) {
		put := newAuthorizedPut("key", "", f.authorizeKey(newRunnerKey("first", "", true)))
		f.requirePut(put)
		f.data.afterWrite = func() {
			f.publishDraft(func(draft *clustermap.Draft) { draft.RemoveAccessKey("runner") })
			f.Sleep(time.Millisecond)
		}
		_, err := f.PatchObject(&object.PatchInput{Write: put.Write, Patch: []byte(`[{"op":"add","path":"/a","value":1}]`)})
		require.ErrorIs(t, err, object.ErrAccessRevoked)
		f.requireContent("key", "{}")
	})
}

func TestDemotedAdministratorDeletesNoCreateOnlyObject(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.publishMap(func(next *clustermap.Map) {
			next.Buckets[0].WriteRules = []clustermap.WriteRule{{Kind: clustermap.RuleCreateOnly}}
		})
		put := newAuthorizedPut("key", "", f.authorizeKey(clustermap.AccessKey{ID: "runner", Salt: []byte("first"), Administrator: true}))
		put.Administrator = true
		f.requirePut(put)
		f.authorizeKey(newRunnerKey("first", "", true))
		require.ErrorIs(t, f.DeleteObject(&put.Write), object.ErrCreateOnly)
	})
}

func TestAnonymousReadThatWasAuthorizedBeforeItsPrefixWasClosedIsRefused(t *testing.T) {
	setPrefixes := func(prefixes ...string) func(*clustermap.Draft) {
		return func(draft *clustermap.Draft) {
			bucket := draft.Buckets[0]
			bucket.PublicPrefixes = prefixes
			draft.UpdateBucket(bucket)
		}
	}
	recreateBucket := func(draft *clustermap.Draft) {
		bucket := draft.Buckets[0]
		bucket.Condemned, draft.NextBucketID = true, 2
		draft.UpdateBucket(bucket)
		draft.RemoveBucket(bucket.ID)
		draft.CreateBucket(bucketName, 0)
	}
	for name, test := range map[string]struct {
		transition func(*clustermap.Draft)
		expected   error
	}{
		"closed": {setPrefixes("other/"), object.ErrAccessRevoked}, "recreated": {recreateBucket, object.ErrAccessRevoked}, "still open": {setPrefixes("public/"), nil},
	} {
		runFixture(t, func(f *fixture) {
			f.publishDraft(setPrefixes("public/", "other/"))
			version, err := f.FindPublicPrefix(getName("public/key"))
			require.NoError(t, err)
			f.publishDraft(test.transition)
			f.requirePut(newPut("public/key", "secret", "", unconditional))
			_, err = f.LookUpObject(object.LookupInput{Name: getName("public/key"), Authorization: clustermap.Authorization{MapVersion: version}})
			require.ErrorIs(t, err, test.expected, name)
		})
	}
}

func TestCopyIsRefusedIfItsSourceIsRevokedAfterTheRead(t *testing.T) {
	setPublicPrefixes := func(f *fixture, prefixes ...string) {
		f.publishDraft(func(draft *clustermap.Draft) {
			bucket := draft.Buckets[0]
			bucket.PublicPrefixes = prefixes
			draft.UpdateBucket(bucket)
		})
	}
	for _, kind := range []string{"object", "identical object", "part"} {
		for _, isPublic := range []bool{false, true} {
			for _, expected := range []error{object.ErrAccessRevoked, nil} {
				runFixture(t, func(f *fixture) {
					part := object.PartName{UploadID: f.prepareWrites().UploadID, PartNumber: 2}
					write, source := *newWrite("key", "id", unconditional), object.CopySource{Name: getName("source")}
					setPublicPrefixes(f, "source")
					write.Authorization = f.authorizeKey(newRunnerKey("first", "", true))
					if source.Authorization = write.Authorization; isPublic {
						source.Authorization.SecretID = 0
					}
					revokeSource := func() {
						if f.authorizeKey(newRunnerKey("first", "key", true)); expected != nil {
							setPublicPrefixes(f)
						}
					}
					if kind == "identical object" {
						f.requirePut(newPut("key", "source", "", unconditional))
						f.publishMap(func(next *clustermap.Map) {
							next.Buckets[0].WriteRules = []clustermap.WriteRule{{Kind: clustermap.RuleCreateOnly}}
						})
						f.data.afterWrite = func() { f.data.beforeOpen = revokeSource }
					} else {
						f.data.afterWrite = revokeSource
					}
					var err error
					if kind == "part" {
						_, err = f.UploadPartCopy(&object.PartCopyInput{Write: write, PartName: part, Source: source})
					} else {
						_, err = f.CopyObject(&object.CopyInput{Write: write, Source: source})
					}
					require.ErrorIs(t, err, expected, "kind=%s isPublic=%t", kind, isPublic)
				})
			}
		}
	}
}
