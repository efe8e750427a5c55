package archiverestore

import (
	"errors"
	"time"

	"github.com/zeebo/xxh3"

	"tenure/internal/archive"
)

const (
	// pinLifetime is the time for which a restore that was killed delays pruning. It also covers the difference between two hosts' clocks.
	pinLifetime        = 2 * time.Hour
	pinRenewalInterval = pinLifetime / 4
	// failedPinLifetime is the time that an operator has to repeat a restore which has failed.
	failedPinLifetime = 24 * time.Hour
)

// pointPin keeps the backup from pruning a restore point until some attempt of one restore has succeeded (R60).
// It ignores a failed put, since a disaster may have left only a read-only copy of the archive.
type pointPin struct {
	source *Source
	id     archive.PointID
	// nonce is the same for each attempt.
	nonce uint64
	// isObeyed is set if the release that wrote the point knows pins.
	isObeyed bool
}

// pinPoint pins the restore point with id for the restore that restoreName identifies, and then checks that the point exists.
func (s *Source) pinPoint(id archive.PointID, restoreName string) (*pointPin, error) {
	_, clusterVersion, err := archive.ReadPoint(s.Store, id)
	if err != nil {
		return nil, s.explainError(id, err)
	}
	pin := &pointPin{source: s, id: id, nonce: xxh3.HashString(restoreName), isObeyed: clusterVersion >= uint32(archive.PinVersion)}
	pin.extendLifetime(pinLifetime)
	_, err = s.Store.Get(id.GetName(), 0, 1)
	return pin, s.explainError(id, err)
}

// extendLifetime returns the new expiry, or the zero time if it has stored no pin.
func (p *pointPin) extendLifetime(lifetime time.Duration) time.Time {
	expiry := time.Now().Add(lifetime)
	if !p.isObeyed || p.source.Store.Put(archive.Pin{ExpiresAt: expiry.UnixMilli(), Round: p.id.Round, Nonce: p.nonce}.GetName()) != nil {
		return time.Time{}
	}
	return expiry
}

// runRead renews the pin while read runs. It then deletes the pins of all attempts, or after an error sets Source.PinnedUntil.
func (p *pointPin) runRead(read func() error) error {
	stopRenewals := startPeriodically(pinRenewalInterval, func() { p.extendLifetime(pinLifetime) })
	err := read()
	stopRenewals()
	if err == nil || errors.Is(err, ErrPointExpired) {
		_ = archive.DeletePins(p.source.Store, p.id.Round, p.nonce) // Otherwise they expire.
	} else {
		p.source.PinnedUntil = p.extendLifetime(failedPinLifetime)
	}
	return err
}

// DescribePin returns the end of an error message that advises a repetition. It is empty if no failed restore has pinned its point.
func (s *Source) DescribePin() string {
	if s.PinnedUntil.IsZero() {
		return ""
	}
	return ". This restore point is kept until " + s.PinnedUntil.UTC().Format(time.RFC3339)
}
