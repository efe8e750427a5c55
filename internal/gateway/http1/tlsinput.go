package http1

import (
	"crypto/tls"
	"fmt"
	"net"
)

// maxUndeliveredBytes exceeds the largest TLS record together with a client's whole handshake.
const maxUndeliveredBytes = 24 << 10

var errUndeliveredInput = fmt.Errorf("the client has sent more than %d bytes of TLS records without application data", maxUndeliveredBytes)

// tlsInput is the socket below a TLS connection. It limits the input that yields no application data. crypto/tls would
// buffer an unfinished handshake message of up to 256 KiB, during the handshake or after it, which GetConnectionBytes does not cover.
type tlsInput struct {
	net.Conn
	undeliveredBytes int
}

func (i *tlsInput) Read(data []byte) (int, error) {
	if i.undeliveredBytes > maxUndeliveredBytes {
		return 0, errUndeliveredInput
	}
	count, err := i.Conn.Read(data)
	i.undeliveredBytes += count
	return count, err
}

// tlsReader reads the application data of a connection whose socket is input.
type tlsReader struct {
	connection *tls.Conn
	input      tlsInput
}

func newTLSReader(socket net.Conn, config *tls.Config) *tlsReader {
	r := &tlsReader{input: tlsInput{Conn: socket}}
	r.connection = tls.Server(&r.input, config)
	return r
}

func (r *tlsReader) Read(data []byte) (int, error) {
	count, err := r.connection.Read(data)
	if count > 0 {
		r.input.undeliveredBytes = 0
	}
	return count, err
}
