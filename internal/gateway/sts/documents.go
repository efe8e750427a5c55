package sts

import (
	"encoding/xml"
	"fmt"
	"net/http"
	"time"
)

const namespace = "https://sts.amazonaws.com/doc/" + apiVersion + "/"

// Error is an error response of STS.
type Error struct {
	Status  int    `xml:"-"`
	Code    string `xml:"Code"`
	Message string `xml:"Message"`
}

func (e *Error) Error() string { return e.Code + ": " + e.Message }

func newError(status int, code, format string, arguments ...any) *Error {
	return &Error{Status: status, Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func newValidationError(format string, arguments ...any) *Error {
	return newError(http.StatusBadRequest, "ValidationError", format, arguments...)
}

type errorResponse struct {
	XMLName xml.Name
	Detail  struct {
		Type string
		Error
	} `xml:"Error"`
	RequestID string `xml:"RequestId"`
}

// EncodeDocument returns the body of the response.
func (e *Error) EncodeDocument(requestID string) []byte {
	response := errorResponse{XMLName: xml.Name{Space: namespace, Local: "ErrorResponse"}, RequestID: requestID}
	if response.Detail.Type, response.Detail.Error = "Sender", *e; e.Status >= http.StatusInternalServerError {
		response.Detail.Type = "Receiver"
	}
	return encodeDocument(response)
}

// response has the result of one action.
type response struct {
	XMLName   xml.Name
	Assumed   *assumeResult   `xml:"AssumeRoleWithWebIdentityResult"`
	Identity  *callerIdentity `xml:"GetCallerIdentityResult"`
	RequestID string          `xml:"ResponseMetadata>RequestId"`
}

type assumeResult struct {
	AccessKeyID     string    `xml:"Credentials>AccessKeyId"`
	SecretAccessKey string    `xml:"Credentials>SecretAccessKey"`
	SessionToken    string    `xml:"Credentials>SessionToken"`
	ExpiresAt       time.Time `xml:"Credentials>Expiration"`
	ARN             string    `xml:"AssumedRoleUser>Arn"`
	UserID          string    `xml:"AssumedRoleUser>AssumedRoleId"`
	Subject         string    `xml:"SubjectFromWebIdentityToken"`
	Provider        string
	Audience        string
}

type callerIdentity struct {
	ARN     string `xml:"Arn"`
	UserID  string `xml:"UserId"`
	Account string
}

func encodeDocument(document any) []byte {
	encoded, _ := xml.Marshal(document) // Strings and times of the present always encode.
	return append([]byte(xml.Header), encoded...)
}
