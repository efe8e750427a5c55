package md5batch

import "testing"

func TestDigestsWithoutTernaryLogicEqualThoseOfTheStandardLibrary(t *testing.T) {
	defer func(original bool) { hasTernaryLogic = original }(hasTernaryLogic)
	hasTernaryLogic = false
	TestDigestsEqualThoseOfTheStandardLibrary(t)
}
