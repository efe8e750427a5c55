// Package session creates and verifies the temporary credentials of jobs. They are stateless: the session token is the
// encoded Session, the access key ID is its signature, and the secret is derived from that ID and the cluster secret.
// A presigned URL reveals the token and the ID, so only the secret proves anything about the sender.
package session

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base32"
	"encoding/base64"
	"errors"
	"time"

	"tenure/internal/cluster/clustermap"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Session
//msgp:ignore Credentials
//msgp:replace clustermap.Version with:uint64
//msgp:replace clustermap.Job with:string

const (
	idPrefix = "TNJOB"
	// signatureBytes and secretBytes are multiples of 5, so that base32 has no padding.
	signatureBytes, secretBytes = 20, 25
	idLength                    = len(idPrefix) + signatureBytes*8/5
	// maxTokenBytes exceeds the token of a clustermap.Job of the maximum size.
	maxTokenBytes = 4096
)

// ErrInvalidToken means that this cluster has not issued the session token together with the access key ID.
var ErrInvalidToken = errors.New("the session token does not belong to the access key ID, or another cluster has issued it")

// Session is the result of one exchange of an identity token. It is encoded as an array that may grow.
type Session struct {
	RoleName string
	// SecretID is the role's clustermap.Role.GetSecretID.
	SecretID uint64
	// MapVersion is that of the map that had the role. An older map may lack some of its grants.
	MapVersion clustermap.Version
	// IssuedAt is in Unix seconds.
	IssuedAt, DurationSeconds int64
	// Name is chosen by the client, so nothing depends on it.
	Name string
	Job  clustermap.Job
}

// Credentials is what the holder of a Session presents.
type Credentials struct {
	AccessKeyID, SecretAccessKey, SessionToken string
	ExpiresAt                                  time.Time
}

// GetPassword returns the password of Basic authentication, which has no field for the session token.
func (c Credentials) GetPassword() string { return c.SecretAccessKey + "." + c.SessionToken }

// SplitPassword is the inverse of Credentials.GetPassword.
func SplitPassword(password []byte) (secret, sessionToken []byte) {
	secret, sessionToken, _ = bytes.Cut(password, []byte("."))
	return secret, sessionToken
}

// GetBearerToken returns the token of Bearer authentication.
func (c Credentials) GetBearerToken() string { return c.AccessKeyID + ":" + c.GetPassword() }

// GetExpiry returns the end of s, which is earlier than its holder was told if maxDuration has been lowered since.
func (s *Session) GetExpiry(maxDuration time.Duration) time.Time {
	return time.Unix(s.IssuedAt+min(s.DurationSeconds, int64(maxDuration/time.Second)), 0)
}

// IsSessionID reports whether id has the form of the access key ID of a Session.
func IsSessionID(id []byte) bool { return len(id) == idLength && bytes.HasPrefix(id, []byte(idPrefix)) }

// Issue returns the credentials of s.
func Issue(clusterSecret []byte, s *Session) Credentials {
	encoded, _ := s.MarshalMsg(nil) // No field can fail to encode.
	token := base64.RawURLEncoding.AppendEncode(nil, encoded)
	id := computeID(clusterSecret, token)
	return Credentials{
		AccessKeyID: id, SecretAccessKey: DeriveSecret(clusterSecret, id), SessionToken: string(token), ExpiresAt: time.Unix(s.IssuedAt+s.DurationSeconds, 0),
	}
}

// Verify returns the Session that Issue has encoded as id and token, or ErrInvalidToken.
func Verify(clusterSecret, id, token []byte) (*Session, error) {
	if len(clusterSecret) == 0 || len(token) > maxTokenBytes || !hmac.Equal(id, []byte(computeID(clusterSecret, token))) {
		return nil, ErrInvalidToken
	}
	verified := new(Session)
	encoded, err := base64.RawURLEncoding.AppendDecode(nil, token)
	if err == nil {
		_, err = verified.UnmarshalMsg(encoded)
	}
	if err != nil {
		return nil, ErrInvalidToken
	}
	return verified, nil
}

// DeriveSecret returns the secret of the session id.
func DeriveSecret(clusterSecret []byte, id string) string {
	return computeSignature(clusterSecret, "tenure session secret v1\n", []byte(id), secretBytes)
}

func computeID(clusterSecret, token []byte) string {
	return idPrefix + computeSignature(clusterSecret, "tenure session token v1\n", token, signatureBytes)
}

func computeSignature(clusterSecret []byte, label string, message []byte, byteCount int) string {
	mac := hmac.New(sha256.New, clusterSecret)
	mac.Write([]byte(label))
	mac.Write(message)
	return base32.StdEncoding.EncodeToString(mac.Sum(nil)[:byteCount])
}
