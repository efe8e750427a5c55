package clusterversion

import (
	"fmt"
	"reflect"
	"strconv"
	"sync"
)

// TagKey is the struct tag that names the version which enables a field, as in `msg:",omitempty" since:"12"`.
const TagKey = "since"

// latestFieldVersions caches findLatestFieldVersion by reflect.Type.
var latestFieldVersions sync.Map

// CheckFields returns ErrNotActive if value contains a field that is not zero, and whose version is above active.
// A process of the previous release would act without that field, and drop it when it encodes the value again.
func CheckFields(value any, active Version) error {
	if value == nil {
		return nil
	}
	return checkValue(reflect.ValueOf(value), active)
}

func checkValue(value reflect.Value, active Version) (err error) {
	if getLatestFieldVersion(value.Type()) <= active {
		return nil
	}
	switch value.Kind() {
	case reflect.Pointer:
		if !value.IsNil() {
			return checkValue(value.Elem(), active)
		}
	case reflect.Struct:
		for index := 0; index < value.NumField() && err == nil; index++ {
			field := value.Type().Field(index)
			if since := parseFieldVersion(field); since > active && !value.Field(index).IsZero() {
				return fmt.Errorf("%w: %s.%s needs version %d, and %d is active; run 'tenure upgrade status'", ErrNotActive, value.Type(), field.Name, since, active)
			}
			err = checkValue(value.Field(index), active)
		}
	default:
		for _, element := range value.Seq2() {
			if err := checkValue(element, active); err != nil {
				return err
			}
		}
	}
	return err
}

func parseFieldVersion(field reflect.StructField) Version {
	since, _ := strconv.ParseUint(field.Tag.Get(TagKey), 10, 16) // test/formats refuses an invalid tag.
	return Version(since)
}

func getLatestFieldVersion(valueType reflect.Type) Version {
	latest, isCached := latestFieldVersions.Load(valueType)
	if !isCached {
		latest, _ = latestFieldVersions.LoadOrStore(valueType, findLatestFieldVersion(valueType, map[reflect.Type]bool{}))
	}
	return latest.(Version)
}

// findLatestFieldVersion returns the highest version of a field in valueType or in a type that it contains, or 0.
func findLatestFieldVersion(valueType reflect.Type, isVisited map[reflect.Type]bool) (latest Version) {
	if isVisited[valueType] {
		return 0
	}
	isVisited[valueType] = true
	switch valueType.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map:
		return findLatestFieldVersion(valueType.Elem(), isVisited)
	case reflect.Struct:
		for field := range valueType.Fields() {
			latest = max(latest, parseFieldVersion(field), findLatestFieldVersion(field.Type, isVisited))
		}
	default:
	}
	return latest
}
