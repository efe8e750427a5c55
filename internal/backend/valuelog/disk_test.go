package valuelog

import (
	"bytes"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
)

const sectorBytes = 512

// simulatedDisk is a Directory whose power can be cut during any change.
type simulatedDisk struct {
	mutex sync.Mutex
	files map[string]*simulatedFile
	// syncedFiles and nameChanges are the state at the last Sync, and the changes since.
	syncedFiles map[string]*simulatedFile
	nameChanges []nameChange
	// beforeChange runs with mutex held, and its error fails the change. write is nil for a change of names.
	beforeChange func(write *pendingWrite) error
	renameCount  int
}

type simulatedFile struct {
	disk *simulatedDisk
	data []byte
	// cachedData, if set, is what a Reader returns in place of data.
	cachedData []byte
}

type nameChange struct {
	oldName, newName string
	file             *simulatedFile
}

type pendingWrite struct {
	file   *simulatedFile
	offset int
	data   []byte
}

func newSimulatedDisk() *simulatedDisk {
	return &simulatedDisk{files: map[string]*simulatedFile{}, syncedFiles: map[string]*simulatedFile{}}
}

func (c nameChange) applyTo(files map[string]*simulatedFile) {
	if files[c.oldName] == c.file {
		delete(files, c.oldName)
	}
	if c.newName != "" {
		files[c.newName] = c.file
	}
}

// cloneAfterPowerLoss keeps a random subset of the unsynced names, and of the sectors of write. The caller holds mutex.
func (d *simulatedDisk) cloneAfterPowerLoss(random *rand.Rand, write *pendingWrite) *simulatedDisk {
	clone, survivors := newSimulatedDisk(), maps.Clone(d.syncedFiles)
	for _, change := range d.nameChanges {
		if random.IntN(2) == 0 {
			change.applyTo(survivors)
		}
	}
	for name, file := range survivors {
		clone.files[name] = &simulatedFile{disk: clone, data: bytes.Clone(file.data)}
		if write != nil && write.file == file {
			lossPercent := []int{0, 5, 50, 95}[random.IntN(4)]
			for start := 0; start < len(write.data); start += sectorBytes {
				if random.IntN(100) >= lossPercent {
					clone.files[name].copyData(write.offset+start, write.data[start:start+sectorBytes])
				}
			}
		}
	}
	clone.syncedFiles = maps.Clone(clone.files)
	return clone
}

func (d *simulatedDisk) setHook(beforeChange func(write *pendingWrite) error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.beforeChange = beforeChange
}

func (d *simulatedDisk) runHook(write *pendingWrite) error {
	if d.beforeChange == nil {
		return nil
	}
	return d.beforeChange(write)
}

func (d *simulatedDisk) changeName(change nameChange) error {
	if change.file == nil {
		return fs.ErrNotExist
	} else if err := d.runHook(nil); err != nil {
		return err
	}
	change.applyTo(d.files)
	d.nameChanges = append(d.nameChanges, change)
	return nil
}

func (d *simulatedDisk) List() ([]string, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Sorted(maps.Keys(d.files)), nil
}

func (d *simulatedDisk) OpenWriter(name string) (writer Writer, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.files[name] == nil {
		if err := d.changeName(nameChange{newName: name, file: &simulatedFile{disk: d}}); err != nil {
			return nil, err
		}
	}
	return d.files[name], nil
}

func (d *simulatedDisk) OpenReader(name string) (Reader, int64, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if file := d.files[name]; file != nil {
		return file, int64(len(file.data)), nil
	}
	return nil, 0, fs.ErrNotExist
}

func (d *simulatedDisk) Rename(oldName, newName string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if _, isSegment := parseSegmentName(oldName); isSegment {
		d.renameCount++
	}
	return d.changeName(nameChange{oldName: oldName, newName: newName, file: d.files[oldName]})
}

func (d *simulatedDisk) Remove(name string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.changeName(nameChange{oldName: name, file: d.files[name]})
}

func (d *simulatedDisk) Sync() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	err := d.runHook(nil)
	if err == nil {
		d.syncedFiles, d.nameChanges = maps.Clone(d.files), nil
	}
	return err
}

func (f *simulatedFile) copyData(offset int, data []byte) {
	f.data = append(f.data, make([]byte, max(0, offset+len(data)-len(f.data)))...)
	copy(f.data[offset:], data)
}

func (f *simulatedFile) Write(offset int64, buffers ...[]byte) error {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	data := bytes.Join(buffers, nil)
	if offset%blockBytes != 0 || len(data)%blockBytes != 0 {
		return fs.ErrInvalid
	}
	err := f.disk.runHook(&pendingWrite{file: f, offset: int(offset), data: data})
	if err == nil {
		f.copyData(int(offset), data)
	}
	return err
}

func (f *simulatedFile) ReadAt(data []byte, offset int64) (int, error) {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	if len(data) == 0 { // As os.File does.
		return 0, nil
	}
	if f.cachedData != nil {
		return bytes.NewReader(f.cachedData).ReadAt(data, offset)
	}
	return bytes.NewReader(f.data).ReadAt(data, offset)
}

func (d *simulatedDisk) ReadUncached(name string, data []byte, offset int64) (int, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if offset%blockBytes != 0 || len(data)%blockBytes != 0 {
		return 0, fs.ErrInvalid
	} else if d.files[name] == nil {
		return 0, fs.ErrNotExist
	}
	stored := d.files[name].data
	return copy(data, stored[min(int(offset), len(stored)):]), nil
}

// damageDevice inverts a byte below the page cache.
func (d *simulatedDisk) damageDevice(name string, offset int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	file := d.files[name]
	file.cachedData = bytes.Clone(file.data)
	file.data[offset] ^= 0xff
}

func (f *simulatedFile) ReadCached(data []byte, offset int64) bool {
	_, err := f.ReadAt(data, offset)
	return err == nil
}

func (*simulatedFile) Sync() error  { return nil }
func (*simulatedFile) Close() error { return nil }
