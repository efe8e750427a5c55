package s3

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"

	"tenure/internal/gateway/api"
	"tenure/internal/gateway/sts"
)

// stsOperationName stands for every action of STS, since the action is known only once the body has been read.
const stsOperationName = "SecurityTokenService"

var errSTSTooLarge = newError(400, "ValidationError", "The body exceeds %d bytes.", sts.MaxRequestBytes)

// isSTS reports whether o authenticates its request by itself, and answers with the documents of STS.
func (o *operation) isSTS() bool { return o.scope == scopeService && o.name == stsOperationName }

func serveSTS(r *request) error {
	waiter := r.server.tokenExchanges.BeginWait(r.client.CloseSocket)
	body, err := readLimitedBody(r, false, sts.MaxRequestBytes, errSTSTooLarge)
	if r.server.tokenExchanges.EndWait(waiter); err != nil {
		return err
	}
	_, query, _ := bytes.Cut(r.target, []byte("?"))
	document, err := r.server.sts.Serve(&sts.Request{
		Sender: &r.api, Query: string(query), Body: string(body), IsConfidential: r.server.authenticator.isConfidential(r), ID: string(r.id[:]),
		ReceivedAt: r.startedAt,
		Authenticate: func() error {
			digest := sha256.Sum256(body) // Unlike S3, STS has the body's hash in the signature, and in no header.
			r.setField(fieldPayloadHash, hex.AppendEncode(nil, digest[:]))
			return r.server.authenticator.authenticate(r)
		},
	})
	if refusal, isRefusal := errors.AsType[*sts.Error](err); isRefusal {
		return newError(refusal.Status, refusal.Code, "%s", refusal.Message)
	} else if errors.Is(err, api.ErrAnonymous) {
		return r.credentials.anonymousRefusal
	} else if err != nil {
		return err
	}
	r.response.addHeader("Content-Type", "text/xml")
	r.response.addHeader("Cache-Control", "no-store")
	r.response.document.text = append(r.response.document.text, document...)
	return nil
}

// stsErrorCodes has the codes of authentication that STS names otherwise than S3.
var stsErrorCodes = map[string]string{errUnknownKey.code: "InvalidClientTokenId", errInvalidToken.code: "InvalidClientTokenId"}

// convertToSTSError replaces the document that setError has made of failure.
func (r *request) convertToSTSError(failure *apiError) {
	converted := sts.Error{Status: failure.status, Code: failure.code, Message: failure.message}
	if code, differs := stsErrorCodes[failure.code]; differs {
		converted.Code = code
	}
	r.response.document.text = append(r.response.document.text[:0], converted.EncodeDocument(string(r.id[:]))...)
}
