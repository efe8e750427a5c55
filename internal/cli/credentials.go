package cli

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tenure/internal/gateway/oidc"
	"tenure/internal/gateway/session"
	"tenure/internal/gateway/sts"
	"tenure/internal/platform/sched"
)

const (
	// exchangeTimeout outlasts a handoff, and exchangeAttemptTimeout a gateway's wait for an issuer.
	exchangeTimeout, exchangeAttemptTimeout = 20 * time.Second, 15 * time.Second
	// maxBazelRefreshMargin is how long before the expiry Bazel is told to ask again, so that no request of a build carries expired credentials.
	maxBazelRefreshMargin = 5 * time.Minute
)

var exchangeBackoff = sched.Backoff{MinDelay: 250 * time.Millisecond, MaxDelay: 4 * time.Second}

// credentialPrinters has the values of --format.
var credentialPrinters = map[string]func(io.Writer, session.Credentials) error{
	"shell": printShellExports, "process": printProcessCredentials, "bazel": printBazelCredentials,
}

func newCredentialsCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "credentials", Short: "Exchange a CI job's identity token for temporary credentials",
		Long: `Exchange a CI job's identity token for the temporary credentials of a role. It needs no configuration file.

shell    export commands: the AWS variables, TENURE_PASSWORD for Basic and TENURE_TOKEN for Bearer authentication
process  the JSON of credential_process in an AWS profile
bazel    the JSON of a Bazel credential helper, which Bazel calls with the argument "get"`,
		Example: `  exports=$(tenure credentials --endpoint https://s3.example.com --role ci --token-file token.jwt) && eval "$exports"`,
		Args:    cobra.MatchAll(cobra.MaximumNArgs(1), cobra.OnlyValidArgs), ValidArgs: []string{"get"},
	}
	flags := command.Flags()
	endpoint := flags.String("endpoint", "", "URL of a gateway (default $AWS_ENDPOINT_URL_STS, or else $AWS_ENDPOINT_URL)")
	role := flags.String("role", "", "name or ARN of the role (default $AWS_ROLE_ARN)")
	tokenPath := flags.String("token-file", "", "file with the identity token, or - for standard input (default $AWS_WEB_IDENTITY_TOKEN_FILE)")
	duration := flags.Duration("duration", 0, "lifetime of the credentials, at least 15m (default 1h, or the role's maximum if that is less)")
	format := flags.String("format", "shell", "shell, process or bazel")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		exchange := sts.Exchange{
			Endpoint: cmp.Or(*endpoint, os.Getenv("AWS_ENDPOINT_URL_STS"), os.Getenv("AWS_ENDPOINT_URL")), RoleARN: cmp.Or(*role, os.Getenv("AWS_ROLE_ARN")),
			SessionName: cmp.Or(os.Getenv("AWS_ROLE_SESSION_NAME"), "tenure-credentials"), Duration: *duration,
		}
		printResult, path := credentialPrinters[*format], cmp.Or(*tokenPath, os.Getenv("AWS_WEB_IDENTITY_TOKEN_FILE"))
		switch err := oidc.ValidateURL(exchange.Endpoint); {
		case printResult == nil:
			return fmt.Errorf("--format %q is invalid; use shell, process or bazel", *format)
		case exchange.Endpoint == "" || exchange.RoleARN == "" || path == "":
			return errors.New("pass --endpoint, --role and --token-file, or set their variables; see 'tenure credentials --help'")
		case err != nil:
			return fmt.Errorf("--endpoint %w", err)
		case !strings.HasPrefix(exchange.RoleARN, "arn:"):
			exchange.RoleARN = sts.GetRoleARN(exchange.RoleARN)
		}
		if exchange.Token, err = readIdentityToken(path, command.InOrStdin()); err != nil {
			return err
		}
		credentials, err := exchangeToken(command.Context(), &exchange)
		if err != nil {
			return err
		}
		return printResult(command.OutOrStdout(), credentials)
	}
	return command
}

func readIdentityToken(path string, stdin io.Reader) (string, error) {
	readToken := func() ([]byte, error) { return os.ReadFile(path) }
	if path == "-" {
		readToken = func() ([]byte, error) { return io.ReadAll(stdin) }
	}
	text, err := readToken()
	if err != nil {
		return "", fmt.Errorf("read the identity token: %w", err)
	} else if strings.TrimSpace(string(text)) == "" {
		return "", fmt.Errorf("the identity token in %s is empty", path)
	}
	return string(text), nil
}

// exchangeToken repeats exchange until exchangeTimeout, unless the failure is permanent. It follows no redirect, which would pass the token on.
func exchangeToken(ctx context.Context, exchange *sts.Exchange) (session.Credentials, error) {
	client := &http.Client{Timeout: exchangeAttemptTimeout, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	for deadline, retryCount := time.Now().Add(exchangeTimeout), 0; ; retryCount++ {
		credentials, err := exchange.Send(ctx, client)
		refusal, isRefusal := errors.AsType[*sts.Error](err)
		if _, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err); isUntrusted {
			return credentials, fmt.Errorf("%w; set SSL_CERT_FILE to the certificate of a private authority", err)
		} else if err == nil || isRefusal && !refusal.IsRetryable() || time.Now().After(deadline) {
			return credentials, err
		}
		time.Sleep(exchangeBackoff.GetDelay(retryCount))
	}
}

func printShellExports(output io.Writer, credentials session.Credentials) error {
	for _, variable := range [][2]string{
		{"AWS_ACCESS_KEY_ID", credentials.AccessKeyID}, {"AWS_SECRET_ACCESS_KEY", credentials.SecretAccessKey}, {"AWS_SESSION_TOKEN", credentials.SessionToken},
		{"TENURE_PASSWORD", credentials.GetPassword()}, {"TENURE_TOKEN", credentials.GetBearerToken()},
	} {
		// A shell evaluates these values, and they come from the network.
		if _, err := fmt.Fprintf(output, "export %s='%s'\n", variable[0], strings.ReplaceAll(variable[1], "'", `'\''`)); err != nil {
			return err
		}
	}
	return nil
}

func printProcessCredentials(output io.Writer, credentials session.Credentials) error {
	return json.NewEncoder(output).Encode(map[string]any{
		"Version": 1, "AccessKeyId": credentials.AccessKeyID, "SecretAccessKey": credentials.SecretAccessKey, "SessionToken": credentials.SessionToken,
		"Expiration": credentials.ExpiresAt.UTC().Format(time.RFC3339),
	})
}

func printBazelCredentials(output io.Writer, credentials session.Credentials) error {
	refreshAt := credentials.ExpiresAt.Add(-min(maxBazelRefreshMargin, time.Until(credentials.ExpiresAt)/2))
	return json.NewEncoder(output).Encode(map[string]any{
		"headers": map[string][]string{"Authorization": {"Bearer " + credentials.GetBearerToken()}}, "expires": refreshAt.UTC().Format(time.RFC3339),
	})
}
