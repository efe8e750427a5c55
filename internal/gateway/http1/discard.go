package http1

import (
	"crypto/tls"
	"time"

	"tenure/internal/object"
	"tenure/internal/platform/eventloop"
)

const (
	// MaxBodyBytes is a Content-Length that no valid body reaches, with any framing inside it.
	MaxBodyBytes = object.MaxPutBytes + object.MaxPutBytes/16
	// MaxDrainBytes is the largest unread body that is discarded so that its connection can be reused.
	MaxDrainBytes = 32 << 20
	// LingerTimeout limits the wait for a client to close its side after the last response.
	LingerTimeout = 500 * time.Millisecond
	// maxDiscardReadCount is the count of reads after which a connection gives up its task, although it has more input to discard.
	maxDiscardReadCount = 4
)

// inputDiscard describes the input that a connection discards after a response. Between its reads the connection is idle,
// and has no task, request or buffer. So refused clients need no memory budget, however many they are and however slowly they send.
type inputDiscard struct {
	// remainingBytes is 0 if the next input is a request.
	remainingBytes int64
	// isLast is set if no request follows.
	isLast   bool
	timer    TransferTimer
	deadline time.Time
}

// FinishRequest follows the response to a request whose transfers timer has measured. The rest of its body gets as much time as an upload, since many clients
// read no response before they have sent everything, and would see a broken pipe instead of the refusal.
//
// Unless keepsAlive is set, it ends the output, and input is discarded until the client closes (RFC 9112, section 9.6).
// Closing a socket with unread input would reset it, and discard the part of the response that the kernel has not sent yet.
func (c *Connection) FinishRequest(timer *TransferTimer, keepsAlive bool) (keepsOpen bool) {
	remainingBytes, isFinished, isBroken := c.body.remainingBytes, c.body.isFinished(), c.body.err != nil
	// A chunked body refers to the read buffer, which an idle connection must not keep alive.
	if c.body = (Body{}); keepsAlive && isFinished {
		return true
	}
	c.discard = inputDiscard{remainingBytes: remainingBytes, isLast: !keepsAlive, timer: *timer}
	if !keepsAlive {
		if c.discard.remainingBytes = MaxBodyBytes; isFinished || isBroken {
			c.discard.timer.expiresAt = time.Now().Add(LingerTimeout)
		}
		if encrypted, isTLS := c.Conn.(*tls.Conn); isTLS {
			_ = encrypted.CloseWrite()
		}
		if c.socket.CloseWrite() != nil {
			return false
		}
	}
	c.discard.deadline = c.discard.timer.beginTransfer()
	return true
}

// discardInput consumes the input that has arrived. c.discard.remainingBytes is then 0 if a request may follow.
func (c *Connection) discardInput() (keepsOpen bool, err error) {
	discard, totalBytes := &c.discard, 0
	for readCount := 0; discard.remainingBytes > 0 && (readCount < maxDiscardReadCount || !c.socket.MayHaveInput()); readCount++ {
		hasInput, err := c.pollInput()
		if err != nil {
			return false, err
		} else if !hasInput {
			break
		}
		byteCount, _ := c.input.reader.Discard(int(min(discard.remainingBytes, int64(c.input.reader.Buffered()))))
		discard.remainingBytes, totalBytes = discard.remainingBytes-int64(byteCount), totalBytes+byteCount
		c.input.releaseIfEmpty()
	}
	// Only the next request waits with the refused clients. A body would wait there again for each receive window.
	if c.wasRefused && discard.remainingBytes > 0 {
		c.socket.SetClass(eventloop.ClassBulk)
	} else if c.wasRefused {
		c.socket.SetClass(eventloop.ClassRefused)
	}
	if c.socket.ResetInputDelay(); discard.remainingBytes == 0 {
		return !discard.isLast, nil
	}
	if totalBytes > 0 {
		discard.timer.EndTransfer(totalBytes)
		discard.deadline = discard.timer.beginTransfer()
	}
	if c.server.isStopping.Load() && discard.timer.expiresAt.Sub(discard.timer.beganAt) > LingerTimeout {
		discard.timer.expiresAt = discard.timer.beganAt.Add(LingerTimeout)
	}
	c.socket.SetIdleDeadline(discard.deadline)
	return time.Now().Before(discard.deadline), nil
}
