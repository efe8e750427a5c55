package http1

// SuspendedRequest is a request that waits without a task.
type SuspendedRequest interface {
	// ContinueRequest runs in the connection's task after Connection.ResumeRequest, and is the rest of Handler.ServeRequest.
	ContinueRequest() (keepsOpen bool, err error)
}

// SuspendRequest replaces FinishRequest, and must follow FinishEarlierRequests. The Handler returns its result at once, which gives up the connection's task.
func (c *Connection) SuspendRequest(request SuspendedRequest) (keepsOpen bool) {
	c.suspended = request
	c.socket.SuspendClient()
	return true
}

// ResumeRequest ends SuspendRequest. Only a task of the connection's loop may call it.
func (c *Connection) ResumeRequest() { c.socket.ResumeClient() }
