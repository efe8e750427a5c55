// Package grpctransport implements rpc.Transport with unary gRPC calls, for
// comparison with package tcp. It is a separate module, so the product does not
// depend on gRPC. See journal/transport.md.
package grpctransport

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"sync"

	"github.com/tinylib/msgp/msgp"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"

	"tenure/internal/buffer"
	"tenure/internal/rpc"
)

const (
	windowBytes = 16 << 20
	bufferBytes = 256 << 10
	workerCount = 8
)

// payload is encoded as the method (4 bytes), the message length (4 bytes), the message and the attachment.
type payload struct {
	method     rpc.MethodID
	message    []byte
	attachment *buffer.Buffer
}

type codec struct{}

func (codec) Name() string { return "tenure" }

func (codec) Marshal(value any) (mem.BufferSlice, error) {
	p := value.(*payload)
	header := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(make([]byte, 0, 8), uint32(p.method)), uint32(len(p.message)))
	return mem.BufferSlice{mem.SliceBuffer(header), mem.SliceBuffer(p.message), mem.SliceBuffer(p.attachment.GetBytes())}, nil
}

func (codec) Unmarshal(data mem.BufferSlice, value any) error {
	p, reader := value.(*payload), data.Reader()
	defer reader.Close()
	var header [8]byte
	if _, err := reader.Read(header[:]); err != nil {
		return err
	}
	p.method, p.message = rpc.MethodID(binary.LittleEndian.Uint32(header[:])), make([]byte, binary.LittleEndian.Uint32(header[4:]))
	_, _ = reader.Read(p.message)
	if reader.Remaining() > 0 {
		p.attachment = buffer.Allocate(reader.Remaining())
		_, _ = reader.Read(p.attachment.Bytes)
	}
	return nil
}

// Transport implements rpc.Transport without authentication, lanes or error identity.
type Transport struct {
	server      *grpc.Server
	handlers    sync.Map
	connections sync.Map
}

// New returns a Transport that serves listener.
func New(listener net.Listener) *Transport {
	t := &Transport{server: grpc.NewServer(grpc.ForceServerCodecV2(codec{}), grpc.NumStreamWorkers(workerCount),
		grpc.StaticStreamWindowSize(windowBytes), grpc.StaticConnWindowSize(windowBytes), grpc.WriteBufferSize(bufferBytes), grpc.ReadBufferSize(bufferBytes))}
	t.server.RegisterService(&grpc.ServiceDesc{ServiceName: "t", Methods: []grpc.MethodDesc{{MethodName: "c", Handler: t.serveCall}}}, nil)
	go t.server.Serve(listener)
	return t
}

// Close stops the server.
func (t *Transport) Close() { t.server.Stop() }

// Handle implements rpc.Transport.
func (t *Transport) Handle(method rpc.MethodID, handler rpc.Handler) {
	t.handlers.Store(method, handler)
}

// Send implements rpc.Transport.
func (t *Transport) Send(call rpc.Call) {
	message, encodeErr := call.Message.MarshalMsg(nil)
	call.Attachment.Retain()
	go func() {
		defer call.Attachment.Release()
		ctx, cancel := context.WithTimeout(context.Background(), call.Timeout)
		defer cancel()
		var reply payload
		connection, err := t.getConnection(call.Address)
		if err = errors.Join(err, encodeErr); err == nil {
			err = connection.Invoke(ctx, "/t/c", &payload{method: call.Method, message: message, attachment: call.Attachment}, &reply)
		}
		call.Done(reply.message, reply.attachment, err)
	}()
}

func (t *Transport) getConnection(address string) (*grpc.ClientConn, error) {
	entry, found := t.connections.Load(address)
	if !found {
		connection, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy(), grpc.WithDisableRetry(),
			grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec{})), grpc.WithStaticStreamWindowSize(windowBytes), grpc.WithStaticConnWindowSize(windowBytes),
			grpc.WithWriteBufferSize(bufferBytes), grpc.WithReadBufferSize(bufferBytes))
		if err != nil {
			return nil, err
		}
		entry, _ = t.connections.LoadOrStore(address, connection)
	}
	return entry.(*grpc.ClientConn), nil
}

type responder struct {
	reply payload
	done  chan error
}

func (r *responder) Respond(message msgp.Marshaler, attachment *buffer.Buffer, err error) {
	if err == nil {
		attachment.Retain()
		r.reply.attachment = attachment
		r.reply.message, err = message.MarshalMsg(nil)
	}
	r.done <- err
}

func (t *Transport) serveCall(_ any, _ context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
	var request payload
	if err := decode(&request); err != nil {
		return nil, err
	}
	handler, found := t.handlers.Load(request.method)
	if !found {
		return nil, rpc.ErrUnknownMethod
	}
	pending := &responder{done: make(chan error, 1)}
	handler.(rpc.Handler)(request.message, request.attachment, pending)
	return &pending.reply, <-pending.done
}
