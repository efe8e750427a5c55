package publisher_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"tenure/clients/publisher"
)

// This appends 1,000 lines to an existing object, each as a version of its own.
func Example() {
	credentials := aws.Credentials{AccessKeyID: os.Getenv("AWS_ACCESS_KEY_ID"), SecretAccessKey: os.Getenv("AWS_SECRET_ACCESS_KEY")}
	signer := v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })
	options := publisher.Options{
		URLs: []string{"http://127.0.0.1:9000/releases/index.txt", "http://127.0.0.1:9001/releases/index.txt"},
		Sign: func(request *http.Request, body []byte) error {
			payloadHash := fmt.Sprintf("%x", sha256.Sum256(body))
			request.Header.Set("X-Amz-Content-Sha256", payloadHash)
			return signer.SignHTTP(request.Context(), credentials, request, payloadHash, "s3", "us-east-1", time.Now())
		},
	}
	updates := make(chan publisher.Update, 1000)
	for number := range cap(updates) {
		updates <- publisher.Update{
			Apply: func(current []byte) []byte { return fmt.Appendf(slices.Clip(current), "build %d\n", number) },
			Done:  func(etag string) { log.Printf("build %d is published in version %s", number, etag) },
		}
	}
	close(updates)
	if err := publisher.Run(context.Background(), options, updates); err != nil {
		log.Fatal(err)
	}
}
