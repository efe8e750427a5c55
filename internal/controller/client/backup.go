package client

import (
	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/object"
)

// backupName is the Name of each change of the backup, since a cluster has one.
const backupName = "backup"

// StartBackup starts the backup to a prepared archive, or changes its settings.
func (c *Client) StartBackup(settings clustermap.BackupSettings) error {
	return c.applyChange(object.Caller{}, controllerrpc.Change{Kind: controllerrpc.StartBackup, Name: backupName, Backup: &settings})
}

// StopBackup stops the backup. No later round is committed.
func (c *Client) StopBackup() error {
	return c.applyChange(object.Caller{}, controllerrpc.Change{Kind: controllerrpc.StopBackup, Name: backupName})
}

// RequestRestorePoint asks for a cut. The client's map then has the request in Backup.RequestedAt.
func (c *Client) RequestRestorePoint() error {
	return c.applyChange(object.Caller{}, controllerrpc.Change{Kind: controllerrpc.RequestRestorePoint, Name: backupName})
}
