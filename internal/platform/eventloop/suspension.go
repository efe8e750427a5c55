package eventloop

// SuspendClient makes the loop ignore the client's input once ClientHandler.ServeInput has returned true, until ResumeClient.
// The client is then neither idle nor has a task, so a request that waits for a batch holds no stack. Only ServeInput may call it.
func (c *Connection) SuspendClient() { c.isSuspended = true }

// ResumeClient makes the loop call ServeInput again, before it reads new input. Only another task of the client's loop may call it.
func (c *Connection) ResumeClient() {
	c.isSuspended = false
	c.moveToList(&c.loop.resumedClients, 0)
}

// runResumedClients serves each in turn. Those that do not wait all use the same task, whose stack stays in the processor's cache.
func (l *Loop) runResumedClients() {
	for l.resumedClients.first != nil {
		l.runClientTask(l.resumedClients.first)
	}
}

func (l *Loop) runClientTask(client *Connection) {
	if client.moveToList(nil, 0); client.task == nil {
		client.task = l.assignTask(l.serveClient, priorityRunning)
		client.task.client = client
	}
	l.runTask(client.task)
}
