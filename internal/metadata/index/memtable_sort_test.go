package index

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// Few byte values and short keys give every relation between a key's end and a word's.
func TestMemtableOrdersTheNewestRecordOfEachKey(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	table, expected := newMemtable(0), map[string]string{}
	for round := range 20 {
		for number := range random.IntN(400) {
			key := make([]byte, random.IntN(24))
			for range min(len(key), 2) {
				key[random.IntN(len(key))] = []byte{1, wordBytes, 255}[random.IntN(3)]
			}
			expected[string(key)] = fmt.Sprint(round, "-", number)
			table.insertEntry(key, hashKey(key), []byte(expected[string(key)]), KindSet)
		}
		var keys []string
		for _, location := range table.sortKeys(&table.arena) {
			record := table.arena.getRecord(location)
			value, _ := getRecordValue(record)
			keys = append(keys, string(getRecordKey(record)))
			require.Equal(t, expected[keys[len(keys)-1]], string(value))
		}
		require.Equal(t, slices.Sorted(maps.Keys(expected)), keys)
	}
}

// BenchmarkMemtableSort sorts each of 32 memtables once, as a flush does, and after every tenth of its records, as listings do.
func BenchmarkMemtableSort(b *testing.B) {
	const tableCount, recordCount = 32, 8000
	for _, sortCount := range []int{1, 10} {
		b.Run(fmt.Sprint("sorts=", sortCount), func(b *testing.B) {
			for b.Loop() {
				var tables [tableCount]*memtable
				for index := range tables {
					tables[index] = newMemtable(recordCount)
				}
				for range sortCount {
					b.StopTimer()
					for number := range tableCount * recordCount / sortCount {
						key := fmt.Appendf(nil, "o\x00\x00\x00\x01artifacts/%016x%016x", rand.Uint64(), rand.Uint64())
						tables[number%tableCount].insertEntry(key, hashKey(key), make([]byte, 120), KindSet)
					}
					b.StartTimer()
					for _, table := range tables {
						table.sortKeys(&table.arena)
					}
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*tableCount*recordCount), "ns/record")
		})
	}
}
