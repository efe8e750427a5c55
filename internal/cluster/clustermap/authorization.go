package clustermap

import (
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Authorization
//msgp:replace Version with:uint64
//msgp:replace Job with:string
//msgp:ignore Permission

// Permission is what an operation requires of an access key that is not an administrator.
type Permission uint8

// The permissions.
const (
	PermitAdministrator Permission = iota // No grant suffices.
	PermitAnyKey                          // Any valid access key.
	PermitBucket                          // Any grant on the bucket.
	PermitList                            // A grant that covers the prefix of a listing.
	PermitRead                            // A grant that covers the key.
	PermitDownload                        // A grant or a public prefix that covers the key.
	PermitWrite                           // A writable grant that covers the key.
)

// Authorization records on what basis a gateway admitted a request, so that the process
// that decides the request can detect a later revocation (R30). The zero value is never
// revoked. It stands for the key of the configuration file, and for the cluster's own requests.
// It is encoded as an array that may grow, so append each new field, and give its zero value today's meaning.
type Authorization struct {
	// MapVersion is that of the map that permitted the request.
	MapVersion Version
	// SecretID is the Secret.GetID of the secret that the sender has, or 0 if a public prefix permitted the request.
	SecretID uint64
	// Job is set if the sender has temporary credentials. SecretID is then the Role.GetSecretID of their role.
	Job Job
}

// GetID identifies the secret among those of all access keys. It is never 0.
func (s Secret) GetID(accessKeyID string) uint64 {
	return xxh3.HashStringSeed(accessKeyID, xxh3.Hash(s.Salt)) | 1
}

// Permits reports whether k has the required permission on key in bucket. It ignores public prefixes.
func (k *AccessKey) Permits(required Permission, bucket, key string) bool {
	if k.Administrator || required == PermitAnyKey {
		return true
	}
	return required != PermitAdministrator && slices.ContainsFunc(k.Grants, func(grant Grant) bool {
		return (grant.Bucket == "*" || grant.Bucket == bucket) &&
			(required == PermitBucket || strings.HasPrefix(key, grant.Prefix) && (grant.Writable || required != PermitWrite))
	})
}

// MayRevoke reports whether m has a revocation that the map of authorization lacked.
func (m *Map) MayRevoke(authorization Authorization) bool {
	return authorization.MapVersion != 0 && authorization.MapVersion < m.RevokedAt
}

// IsRevoked reports whether m has withdrawn the required permission on key in bucket from the sender of a request.
func (m *Map) IsRevoked(authorization Authorization, required Permission, bucket, key string) bool {
	if !m.MayRevoke(authorization) {
		return false
	}
	if authorization.SecretID != 0 {
		accessKey := m.findKeyBySecret(authorization.SecretID, authorization.Job)
		if accessKey == nil || accessKey.Permits(required, bucket, key) {
			return accessKey == nil
		}
	}
	found := m.FindBucketByName(bucket)
	return required != PermitDownload || found == nil || !found.IsPublic(key)
}

// findKeyBySecret scans the keys. It runs only for the requests that overlap a revocation.
func (m *Map) findKeyBySecret(secretID uint64, job Job) *AccessKey {
	if job != "" {
		return m.findJobKey(secretID, job)
	}
	for index := range m.AccessKeys {
		if key := &m.AccessKeys[index]; key.GetSecret().GetID(key.ID) == secretID || key.Previous != nil && key.Previous.GetID(key.ID) == secretID {
			return key
		}
	}
	return nil
}
