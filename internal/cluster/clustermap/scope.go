package clustermap

import (
	"fmt"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"
)

var claimNamePattern = regexp.MustCompile(`^[A-Za-z0-9_.:/@-]{1,128}$`)

// ValidateClaimName returns an error if a Role cannot mention name.
func ValidateClaimName(name string) error {
	if !claimNamePattern.MatchString(name) {
		return fmt.Errorf("claim name %.200q is invalid; use 1 to 128 ASCII letters, digits or characters of _.:/@-", name)
	}
	return nil
}

// ValidateScope returns an error if grant, a grant of a Role, has a variable that expandScope refuses for every token.
func ValidateScope(grant Grant) error {
	if strings.Contains(grant.Bucket, "${") {
		return fmt.Errorf("the bucket %q has a claim, which is allowed only in the prefix", grant.Bucket)
	}
	for remainder := grant.Prefix; remainder != ""; {
		var err error
		if _, _, remainder, err = cutVariable(remainder); err != nil {
			return err
		}
	}
	return nil
}

// cutVariable splits template around its first variable. name and remainder are empty if it has none.
func cutVariable(template string) (literal, name, remainder string, err error) {
	literal, remainder, hasVariable := strings.Cut(template, "${")
	if !hasVariable {
		return literal, "", "", nil
	}
	if name, remainder, _ = strings.Cut(remainder, "}"); !strings.HasPrefix(remainder, "/") {
		return "", "", "", fmt.Errorf("a claim in %q is not written as ${NAME}/; without the slash, the scope of the value 1 would include that of 12", template)
	}
	return literal, name, remainder, ValidateClaimName(name)
}

// expandScope replaces each variable of template by its claim, and returns the claims that it has used. A value never adds or ends a segment
// of the key, since a tilde replaces each of its slashes, and a slash follows it. So different values give prefixes that share no key (R40).
func expandScope(template string, claims Claims) (prefix string, used Claims, err error) {
	for template != "" {
		var literal, name string
		if literal, name, template, err = cutVariable(template); err != nil {
			return "", nil, err
		}
		if prefix += literal; name == "" {
			break
		}
		value, found := claims.FindValue(name)
		if !found {
			return "", nil, fmt.Errorf("the token has no claim %q with a single value, which a scope of the role needs", name)
		}
		if err := checkClaimEncoding(name, value); err != nil {
			return "", nil, err
		}
		if strings.Trim(value, ".") == "" || strings.Contains(value, "~") || strings.ContainsFunc(value, unicode.IsControl) {
			return "", nil, fmt.Errorf("the value %.300q of the claim %q cannot be part of a scope: it is empty, has only dots, or has a tilde or a control character",
				value, name)
		}
		prefix, used = prefix+strings.ReplaceAll(value, "/", "~"), append(used, Claim{Name: name, Value: value})
	}
	return prefix, used, nil
}

// checkClaimEncoding refuses a value that may stand for several, since JSON codecs replace each invalid byte by U+FFFD.
func checkClaimEncoding(name, value string) error {
	if strings.ContainsRune(value, utf8.RuneError) {
		return fmt.Errorf("the value %.300q of the claim %q is not valid UTF-8, or has the replacement character U+FFFD", value, name)
	}
	return nil
}
