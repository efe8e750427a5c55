package bench

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"io"
	"math/bits"
)

// NumberSet is a bitmap of key numbers. An overloaded store can leave most of them unacknowledged, so its JSON form is compressed.
type NumberSet []byte

func (s *NumberSet) addNumber(number uint64) {
	if missingCount := int(number/8) + 1 - len(*s); missingCount > 0 {
		*s = append(*s, make([]byte, missingCount)...)
	}
	(*s)[number/8] |= 1 << (number % 8)
}

func (s NumberSet) hasNumber(number uint64) bool {
	return number/8 < uint64(len(s)) && s[number/8]&(1<<(number%8)) != 0
}

func (s NumberSet) countNumbers() (count uint64) {
	for _, element := range s {
		count += uint64(bits.OnesCount8(element))
	}
	return count
}

// MarshalJSON implements json.Marshaler.
func (s NumberSet) MarshalJSON() ([]byte, error) {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, _ = writer.Write(s)
	_ = writer.Close()
	return json.Marshal(compressed.Bytes())
}

// UnmarshalJSON implements json.Unmarshaler. It also accepts an array of numbers, which earlier releases wrote.
func (s *NumberSet) UnmarshalJSON(document []byte) error {
	var numbers []uint32
	if json.Unmarshal(document, &numbers) == nil {
		for _, number := range numbers {
			s.addNumber(uint64(number))
		}
		return nil
	}
	var compressed []byte
	if err := json.Unmarshal(document, &compressed); err != nil {
		return err
	}
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	if err == nil {
		*s, err = io.ReadAll(reader)
	}
	return err
}
