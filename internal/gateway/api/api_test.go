package api_test

import (
	"errors"
	"io"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/gateway/admission"
	"tenure/internal/gateway/api"
	"tenure/internal/gateway/sigv4"
	"tenure/internal/object"
	"tenure/internal/platform/sched"
)

var (
	clusterSecret = []byte("cluster secret")
	granted       = object.Name{Bucket: "bucket", Key: "team/key"}
	public        = object.Name{Bucket: "bucket", Key: "public/key"}
	forbidden     = object.Name{Bucket: "other", Key: "key"}
)

// stubStore has one access key. A method that it does not define panics, so no test reaches one unnoticed.
type stubStore struct {
	api.Store
	key        clustermap.AccessKey
	isRevoked  bool
	lastCaller object.Caller
	lastLookup object.LookupInput
}

func (s *stubStore) FindAccessKey(id []byte) (*clustermap.AccessKey, clustermap.Version, error) {
	if string(id) != s.key.ID {
		return nil, 0, nil
	}
	return &s.key, 7, nil
}

func (s *stubStore) ReloadAccessKey(id string) (*clustermap.AccessKey, clustermap.Version, error) {
	return s.FindAccessKey([]byte(id))
}

func (*stubStore) FindPublicPrefix(name object.Name) (version clustermap.Version, err error) {
	if name == public {
		version = 9
	}
	return version, nil
}

func (s *stubStore) IsRevoked(clustermap.Authorization, clustermap.Permission, object.Name) bool {
	return s.isRevoked
}

func (*stubStore) IsExpired(_ string, _ clustermap.Authorization, expiresAt int64) bool {
	return expiresAt != 0 && time.Now().UnixMilli() >= expiresAt
}

func (*stubStore) GetBucket(name string) (*clustermap.Bucket, error) {
	return &clustermap.Bucket{Name: name}, nil
}

func (*stubStore) ListBuckets() ([]clustermap.Bucket, error) {
	return []clustermap.Bucket{{Name: granted.Bucket}, {Name: forbidden.Bucket}}, nil
}

func (s *stubStore) PutObject(input *object.PutInput) (object.WriteResult, error) {
	s.lastCaller = input.Caller
	return object.WriteResult{}, input.Denial
}

func (s *stubStore) StartPut(input *object.PutInput, receiver sched.Receiver[object.WriteResult]) {
	receiver.HandleResult(s.PutObject(input))
}

func (s *stubStore) StartLookup(input object.LookupInput, receiver sched.Receiver[*object.Object]) {
	receiver.HandleResult(s.LookUpObject(input))
}

func (s *stubStore) LookUpObject(input object.LookupInput) (*object.Object, error) {
	s.lastLookup = input
	return nil, object.ErrNoSuchKey
}

func newService() (*api.Service, *stubStore) {
	grants := []clustermap.Grant{{Bucket: "bucket", Prefix: "team/", Writable: true}}
	store := &stubStore{key: clustermap.AccessKey{ID: "team", Salt: []byte("salt"), Grants: grants}}
	options := api.GetDefaultOptions()
	options.ClusterSecret = clusterSecret
	return api.NewService(store, sched.NewSystem(), options), store
}

func authenticate(t *testing.T, service *api.Service) *api.Request {
	request := service.NewRequest()
	require.NoError(t, request.AuthenticatePassword([]byte("team"), []byte(sigv4.DeriveSecret(clusterSecret, "team", []byte("salt"))), time.Now()))
	return &request
}

func getError[Result any](_ Result, err error) error { return err }

// listOperations calls each operation with name.
func listOperations(name object.Name) map[string]func(*api.Request) error {
	write, source := object.Write{Name: name, Caller: object.Caller{Administrator: true}}, object.CopySource{Name: public}
	return map[string]func(*api.Request) error{
		"LookUpObject":   func(r *api.Request) error { return getError(r.LookUpObject(name, api.LookupContent)) },
		"DownloadObject": func(r *api.Request) error { return getError[io.ReadCloser](r.DownloadObject(name, nil, 0, 1)) },
		"ListEntries": func(r *api.Request) error {
			return getError(r.ListEntries(&object.ListInput{Bucket: name.Bucket, Limit: 1}))
		},
		"CheckOutcome": func(r *api.Request) error { return r.CheckOutcome(name, object.NamePut, object.PartName{}) },
		"PutObject":    func(r *api.Request) error { return getError(r.PutObject(&object.PutInput{Write: write})) },
		"StartPut": func(r *api.Request) error {
			return getError(sched.WaitForResult(sched.NewSystem(), func(receiver sched.Receiver[object.WriteResult]) {
				r.StartPut(&object.PutInput{Write: write}, receiver)
			}))
		},
		"StartLookup": func(r *api.Request) error {
			return getError(sched.WaitForResult(sched.NewSystem(), func(receiver sched.Receiver[*object.Object]) { r.StartLookup(name, api.LookupContent, receiver) }))
		},
		"LookUpObjects": func(r *api.Request) error {
			lookups := []api.Lookup{{Name: public}, {Name: name}}
			r.LookUpObjects(lookups)
			return lookups[1].Err
		},
		"PutObjects": func(r *api.Request) error {
			puts := []api.Put{{PutInput: object.PutInput{Write: object.Write{Name: granted}}}, {PutInput: object.PutInput{Write: write}}}
			r.PutObjects(puts)
			return puts[1].Err
		},
		"DownloadObjects": func(r *api.Request) error {
			downloads := []api.Download{{Name: public}, {Name: name, Data: make([]byte, 1)}}
			r.DownloadObjects(downloads)
			return downloads[1].Err
		},
		"CheckBazelCache": func(r *api.Request) error { return r.CheckBazelCache(name) },
		"CopyObject": func(r *api.Request) error {
			return getError(r.CopyObject(&object.CopyInput{Write: write, Source: source}))
		},
		"PatchObject":  func(r *api.Request) error { return getError(r.PatchObject(&object.PatchInput{Write: write})) },
		"DeleteObject": func(r *api.Request) error { return r.DeleteObject(new(write)) },
		"DeleteObjects": func(r *api.Request) error {
			return r.DeleteObjects(name.Bucket, []api.Deletion{{Key: name.Key}}, func(int) {})
		},
		"CreateUpload": func(r *api.Request) error { return getError(r.CreateUpload(new(write), object.Attributes{})) },
		"UploadPart":   func(r *api.Request) error { return getError(r.UploadPart(&object.PartInput{Write: write})) },
		"UploadPartCopy": func(r *api.Request) error {
			return getError(r.UploadPartCopy(&object.PartCopyInput{Write: write, Source: source}))
		},
		"CompleteUpload": func(r *api.Request) error { return getError(r.CompleteUpload(&object.CompleteInput{Write: write})) },
		"AbortUpload":    func(r *api.Request) error { return r.AbortUpload(new(write), "") },
		"ListParts": func(r *api.Request) error {
			_, _, _, err := r.ListParts(name, "upload", 0, 1) //nolint:dogsled // Only the refusal matters.
			return err
		},
		"GetBucket":         func(r *api.Request) error { return getError(r.GetBucket(name.Bucket)) },
		"CreateBucket":      func(r *api.Request) error { return r.CreateBucket(name.Bucket) },
		"DeleteBucket":      func(r *api.Request) error { return r.DeleteBucket(name.Bucket) },
		"SetLifecycleRules": func(r *api.Request) error { return r.SetLifecycleRules(name.Bucket, nil) },
	}
}

func TestEveryOperationAuthorizesItself(t *testing.T) {
	service, _ := newService()
	operations := listOperations(forbidden)
	otherMethods := []string{"AdmitMemory", "Authenticate", "AuthenticatePassword", "Authorize", "AuthorizeChange", "GetClaimedSender", "GetPrincipal",
		"GetService", "IssueCredentials", "ListBuckets"}
	for method := range reflect.TypeFor[*api.Request]().Methods() {
		if slices.Contains(otherMethods, method.Name) {
			continue
		}
		call := operations[method.Name]
		require.NotNil(t, call, "listOperations lacks %s", method.Name)
		// An earlier permission of the same request must not carry over.
		request := authenticate(t, service)
		require.NoError(t, request.Authorize(clustermap.PermitWrite, granted))
		require.ErrorAs(t, call(request), new(*api.DeniedError), method.Name)
		anonymous := service.NewRequest()
		anonymous.ID = "id"
		require.ErrorIs(t, call(&anonymous), api.ErrAnonymous, method.Name)
	}
	require.ErrorIs(t, getError(new(service.NewRequest()).ListBuckets()), api.ErrAnonymous)
	require.Equal(t, []clustermap.Bucket{{Name: granted.Bucket}}, mustList(t, authenticate(t, service)))
}

func mustList(t *testing.T, request *api.Request) []clustermap.Bucket {
	buckets, err := request.ListBuckets()
	require.NoError(t, err)
	return buckets
}

func TestStoreGetsTheCallerOfTheRequest(t *testing.T) {
	service, store := newService()
	request := authenticate(t, service)
	request.ID = "id"
	expected := object.Caller{
		AccessKeyID: "team", IdempotencyKey: "id", ArrivedAt: 1, Authorization: clustermap.Authorization{MapVersion: 7,
			SecretID: store.key.GetSecret().GetID("team")},
	}
	require.NoError(t, listOperations(granted)["PutObject"](request))
	require.Equal(t, expected, store.lastCaller, "a request without a stamp must count as old")

	// The denial of a request with an ID goes to the store, which looks for its outcome.
	err := listOperations(forbidden)["PutObject"](request)
	require.ErrorAs(t, err, new(*api.DeniedError))
	require.Same(t, err, store.lastCaller.Denial)
}

func TestPublicPrefixPermitsOnlyDownloads(t *testing.T) {
	service, store := newService()
	request := service.NewRequest()
	require.ErrorIs(t, getError(request.LookUpObject(public, api.LookupWriter)), object.ErrNoSuchKey)
	require.Equal(t, object.LookupInput{Name: public, Authorization: clustermap.Authorization{MapVersion: 9}}, store.lastLookup)
	require.ErrorIs(t, getError(request.LookUpObject(public, api.LookupAttributes)), api.ErrAnonymous)
}

func TestReadsOfTheGatewaysMapCheckForARevocation(t *testing.T) {
	service, store := newService()
	request := authenticate(t, service)
	store.isRevoked = true
	require.ErrorIs(t, getError(request.GetBucket(granted.Bucket)), object.ErrAccessRevoked)
	require.ErrorIs(t, getError(request.ListBuckets()), object.ErrAccessRevoked)
	require.ErrorIs(t, getError(request.ListEntries(&object.ListInput{Bucket: granted.Bucket, Prefix: granted.Key})), object.ErrAccessRevoked)
}

func TestFailedAuthenticationLeavesTheRequestAnonymous(t *testing.T) {
	service, store := newService()
	password := []byte(sigv4.DeriveSecret(clusterSecret, "team", []byte("salt")))
	request := service.NewRequest()
	require.ErrorIs(t, request.AuthenticatePassword([]byte("absent"), password, time.Now()), api.ErrUnknownKey)
	require.ErrorIs(t, request.AuthenticatePassword(nil, nil, time.Now()), api.ErrUnknownKey)
	require.ErrorIs(t, request.AuthenticatePassword([]byte("team"), []byte("wrong"), time.Now()), api.ErrWrongSecret)
	store.key.ExpiresAt = 1
	require.ErrorAs(t, request.AuthenticatePassword([]byte("team"), password, time.Now()), new(*api.ExpiredKeyError))
	require.True(t, request.GetPrincipal().IsAnonymous())
	claimedID, _ := request.GetClaimedSender()
	require.Equal(t, "team", claimedID)
}

func TestSmallRequestsAllocateNothing(t *testing.T) {
	service, _ := newService()
	id, now, input := []byte("team"), time.Now(), &object.PutInput{Write: object.Write{Name: granted}}
	var request api.Request
	var failures [6]error
	require.Zero(t, testing.AllocsPerRun(100, func() {
		request = service.NewRequest()
		failures[0] = request.Authenticate(id, nil, now, func(api.Secret) bool { return true })
		_, failures[1] = request.AuthorizeChange(clustermap.PermitWrite, granted)
		failures[2] = request.AdmitMemory(admission.KindSmall, admission.KindLarge)
		failures[3] = request.Memory.Grow(admission.RequestBytes)
		_, failures[4] = request.PutObject(input)
		_, failures[5] = request.LookUpObject(granted, api.LookupContent)
		request.Memory.Release()
	}))
	require.NoError(t, errors.Join(failures[:5]...))
	require.ErrorIs(t, failures[5], object.ErrNoSuchKey)
}

func TestEmptyUploadIDDoesNotReachTheStore(t *testing.T) {
	service, _ := newService()
	for _, name := range []string{"UploadPart", "UploadPartCopy", "CompleteUpload", "AbortUpload"} {
		require.ErrorIs(t, listOperations(granted)[name](authenticate(t, service)), object.ErrNoSuchUpload, name)
	}
}
