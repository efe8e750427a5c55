package client

import (
	"fmt"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/platform/rpc"
)

// maxLivenessListLimit is the limit above which a list leaves the lane of the fence gets.
const maxLivenessListLimit = 64

// Location is a point in the key space, ordered by class, partition name and key.
type Location struct {
	Partition backend.Partition
	Key       string
}

// List implements backend.Backend.
func (c *Client) List(partition backend.Partition, prefix, after string, limit int) ([]string, error) {
	encodedPrefix, err := backendrpc.EncodeKey(partition, prefix)
	if err != nil {
		return nil, err
	}
	encodedAfter, err := backendrpc.EncodeKey(partition, after)
	if err != nil {
		return nil, err
	}
	keys, err := c.listEncodedKeys(max(encodedPrefix, getSuccessor(encodedAfter)), getPrefixEnd(encodedPrefix), limit)
	for index, key := range keys {
		_, keys[index] = backendrpc.DecodeKey(key)
	}
	return keys, err
}

// ListRange returns the first limit keys in [start, end). Only the ordered
// model accepts a range that spans partitions.
func (c *Client) ListRange(start, end Location, limit int) ([]Location, error) {
	encodedStart, err := backendrpc.EncodeKey(start.Partition, start.Key)
	if err != nil {
		return nil, err
	}
	encodedEnd, err := backendrpc.EncodeKey(end.Partition, end.Key)
	if err != nil {
		return nil, err
	}
	keys, err := c.listEncodedKeys(encodedStart, encodedEnd, limit)
	locations := make([]Location, len(keys))
	for index, key := range keys {
		locations[index].Partition, locations[index].Key = backendrpc.DecodeKey(key)
	}
	return locations, err
}

// getSuccessor returns the least valid key that is greater than the encoded key.
func getSuccessor(key string) string {
	if len(key) == backendrpc.MaxKeyBytes {
		return getPrefixEnd(key)
	}
	return key + "\x00"
}

// getPrefixEnd returns the least string above all that start with the encoded prefix.
func getPrefixEnd(prefix string) string {
	last := len(prefix) - 1
	for prefix[last] == 0xff {
		last--
	}
	return prefix[:last] + string([]byte{prefix[last] + 1})
}

func (c *Client) listEncodedKeys(start, end string, limit int) ([]string, error) {
	c.listCount.Add(1)
	lane := rpc.LaneLiveness
	if limit > maxLivenessListLimit || backend.Class(start[0]) == backend.ClassIndex {
		lane = rpc.LaneData
	}
	var keys []string
	for start < end && len(keys) < limit {
		pageEnd, err := c.placement.Model.ClipRange(start, end)
		if err != nil {
			return nil, err
		}
		request := &backendrpc.ListRequest{Start: start, End: pageEnd, Limit: limit - len(keys)}
		call := quorumCall[backendrpc.ListRequest, backendrpc.ListReply]{
			method: backendrpc.List, lane: lane, group: c.placement.LocateGroup(start), request: request, route: &request.Route,
			getOrigin: func(reply *backendrpc.ListReply) origin {
				return origin{bootIDs: reply.BootIDs, progress: reply.Progress}
			}, initialCount: quorumSize, isBulky: lane == rpc.LaneData,
		}
		first, second, err := call.waitForQuorum(c)
		if err != nil {
			return nil, err
		}
		for _, reply := range [...]*backendrpc.ListReply{first, second} {
			if !reply.Truncated {
				continue
			}
			if len(reply.Entries) == 0 {
				return nil, fmt.Errorf("list from %q: a truncated reply has no entries", start)
			}
			pageEnd = min(pageEnd, getSuccessor(reply.Entries[len(reply.Entries)-1].Key))
		}
		keys, start = appendMergedKeys(keys, first.Entries, second.Entries, pageEnd), pageEnd
	}
	return keys[:max(0, min(len(keys), limit))], nil
}

// appendMergedKeys appends the keys below end whose greater state has a value.
func appendMergedKeys(keys []string, left, right []backendrpc.Entry, end string) []string {
	for len(left) > 0 || len(right) > 0 {
		if len(left) == 0 || (len(right) > 0 && right[0].Key < left[0].Key) {
			left, right = right, left
		}
		winner := left[0]
		left = left[1:]
		if winner.Key >= end {
			break
		}
		if len(right) > 0 && right[0].Key == winner.Key {
			if backendrpc.ComparePrecedence(right[0].Stamp, winner.Stamp) > 0 {
				winner = right[0]
			}
			right = right[1:]
		}
		if winner.Stamp.HasValue() {
			keys = append(keys, winner.Key)
		}
	}
	return keys
}
