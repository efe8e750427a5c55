package faults_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/config"
	"tenure/internal/localcluster"
	"tenure/internal/localcluster/clustertest"
)

const (
	// silenceDuration is well past the lease of 2 s.
	silenceDuration = 3500 * time.Millisecond
	// downDuration lets the cluster carry on without a process before it returns.
	downDuration = 1700 * time.Millisecond
)

// faultKind injects one fault into a process of role, and undoes it.
type faultKind struct {
	name   string
	role   config.Role
	inject func(*injector, *localcluster.Process)
}

func listFaultKinds() (kinds []faultKind) {
	allRoles := []config.Role{config.RoleGateway, config.RoleMetadata, config.RoleStorage, config.RoleBackend}
	addKind := func(name string, inject func(*injector, *localcluster.Process), roles ...config.Role) {
		for _, role := range roles {
			kinds = append(kinds, faultKind{name + " " + string(role), role, inject})
		}
	}
	addKind("kill", (*injector).killProcess, allRoles...)
	addKind("pause", (*injector).pauseProcess, allRoles...)
	addKind("restart in turn", (*injector).restartRole, allRoles...)
	addKind("isolate", (*injector).isolateProcess, allRoles...)
	addKind("cut output of", (*injector).cutOutput, allRoles[1:]...)
	addKind("cut one link of", (*injector).cutOneLink, allRoles...)
	addKind("wipe", (*injector).wipeDisk, allRoles[2:]...)
	addKind("roll back", (*injector).rollBackDisk, allRoles[2:]...)
	addKind("corrupt", (*injector).corruptStorage, config.RoleStorage)
	addKind("corrupt", (*injector).corruptBackend, config.RoleBackend)
	addKind("freeze the map of", (*injector).freezeMap, config.RoleGateway)
	addKind("fail a second", (*injector).failDuringTakeover, config.RoleMetadata)
	return kinds
}

func (i *injector) stopProcess(victim *localcluster.Process) {
	i.network.closeProxy(victim.Name)
	victim.Kill()
}

func (i *injector) startProcess(victim *localcluster.Process) {
	i.network.openProxy(victim.Node)
	i.Restart(victim)
}

func (i *injector) killProcess(victim *localcluster.Process) {
	i.stopProcess(victim)
	time.Sleep(downDuration)
	i.startProcess(victim)
}

func (i *injector) pauseProcess(victim *localcluster.Process) {
	victim.Pause()
	time.Sleep(silenceDuration)
	victim.Resume()
}

func (i *injector) restartRole(victim *localcluster.Process) {
	for _, process := range i.GetProcesses(victim.Role) {
		require.NoError(i.t, process.Terminate(clustertest.ReadyTimeout))
		i.Restart(process)
		i.WaitForHealth()
	}
}

func (i *injector) healAfterSilence() {
	time.Sleep(silenceDuration)
	i.network.healLinks()
}

func (i *injector) isolateProcess(victim *localcluster.Process) {
	for _, peer := range i.Processes {
		i.network.blockLink(peer.Name, victim.Name)
	}
	i.cutOutput(victim)
}

func (i *injector) cutOutput(victim *localcluster.Process) {
	for _, peer := range i.Processes {
		i.network.blockLink(victim.Name, peer.Name)
	}
	i.healAfterSilence()
}

// cutOneLink separates victim from one metadata server, or from the controller if it is one itself.
func (i *injector) cutOneLink(victim *localcluster.Process) {
	peer := i.drawOtherProcess(config.RoleMetadata, victim)
	if controller := i.FindController(); victim.Role == config.RoleMetadata && controller != victim {
		peer = controller
	}
	i.network.blockLink(victim.Name, peer.Name)
	i.network.blockLink(peer.Name, victim.Name)
	i.healAfterSilence()
}

// freezeMap keeps a gateway from reading maps while shards move.
func (i *injector) freezeMap(victim *localcluster.Process) {
	for _, peer := range i.GetProcesses(config.RoleBackend) {
		i.network.blockLink(victim.Name, peer.Name)
	}
	i.pauseProcess(i.drawOtherProcess(config.RoleMetadata, nil))
	time.Sleep(500 * time.Millisecond)
	i.network.healLinks()
}

func (i *injector) failDuringTakeover(victim *localcluster.Process) {
	i.stopProcess(victim)
	time.Sleep(time.Duration(i.random.IntN(300)) * time.Millisecond)
	i.pauseProcess(i.drawOtherProcess(config.RoleMetadata, victim))
	i.startProcess(victim)
}

func (i *injector) wipeDisk(victim *localcluster.Process) {
	i.stopProcess(victim)
	require.NoError(i.t, victim.Wipe())
	i.startProcess(victim)
}

func (i *injector) rollBackDisk(victim *localcluster.Process) {
	snapshot := victim.DataDirectory + ".snapshot"
	i.stopProcess(victim)
	require.NoError(i.t, os.CopyFS(snapshot, os.DirFS(victim.DataDirectory)))
	i.startProcess(victim)
	i.waitForRecovery()
	i.stopProcess(victim)
	require.NoError(i.t, victim.Wipe())
	require.NoError(i.t, os.Rename(snapshot, victim.DataDirectory))
	i.startProcess(victim)
}

// corruptFiles overwrites some bytes near the start of a few large files of a running process.
func (i *injector) corruptFiles(victim *localcluster.Process) {
	var paths []string
	// The process deletes files meanwhile, so errors are expected.
	_ = filepath.WalkDir(victim.DataDirectory, func(path string, entry fs.DirEntry, _ error) error {
		if info, err := os.Stat(path); err == nil && entry.Type().IsRegular() && info.Size() >= 8<<10 {
			paths = append(paths, path)
		}
		return nil
	})
	require.NotEmpty(i.t, paths)
	for range 4 {
		if file, err := os.OpenFile(paths[i.random.IntN(len(paths))], os.O_WRONLY, 0); err == nil {
			_, err = file.WriteAt(slices.Repeat([]byte{0xa5}, 16), i.random.Int64N(8<<10-16))
			require.NoError(i.t, err)
			require.NoError(i.t, file.Close())
		}
	}
}

// corruptStorage ends with what an operator does instead of waiting for the scrub: fsck repairs what it finds.
func (i *injector) corruptStorage(victim *localcluster.Process) {
	i.corruptFiles(victim)
	time.Sleep(downDuration)
	require.Eventually(i.t, func() bool {
		_, err := i.RunCommand("fsck")
		return err == nil
	}, clustertest.ReadyTimeout, 200*time.Millisecond, "fsck still finds damage")
}

// corruptBackend lets the server run on damaged files, which may end it, and then replaces it.
func (i *injector) corruptBackend(victim *localcluster.Process) {
	i.corrupted.Store(victim)
	i.corruptFiles(victim)
	time.Sleep(downDuration)
	victim.Kill()
	require.NoError(i.t, victim.Start())
	time.Sleep(downDuration)
	i.wipeDisk(victim)
	i.corrupted.Store(nil)
}
