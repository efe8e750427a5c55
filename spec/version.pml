/*
 * Cluster versions: R45 and R46 of docs/protocols, for one upgrade from version OLD to version NEW.
 *
 * Node 0 is a metadata server and node 1 a gateway, without disks. Node 2 is a storage or backend server. Each restarts at any time
 * with the previous release, which supports only OLD, or the next one, which supports both. A process sends data in the format of its
 * active version, or passes on what it has received or stored. Frames are delayed, lost and reordered, and outlive their sender and receiver.
 *
 * The operator may finalize at any time: the model omits the command's poll of the nodes, so safety does not depend on that.
 */

#define NODE_COUNT 3
#define DISK_NODE 2
#define FRAME_COUNT 2
#define UNKNOWN 0
#define OLD 1
#define NEW 2
#ifndef RESTART_LIMIT
#define RESTART_LIMIT 4
#endif

/* max_version is that of a node's release, or 0 while the node is down. held is the newest format in its memory. */
byte max_version[NODE_COUNT], active_version[NODE_COUNT], held[NODE_COUNT];
/* The version in the disk's identity, the newest format of its data, and the state of the migration to NEW. */
byte recorded = OLD, stored = OLD;
bool is_migration_pending, is_migrated;
bool is_finalized;
byte restart_count;

typedef Frame { byte receiver, version, format };
Frame frames[FRAME_COUNT];

bool format_known = true, can_go_back = true, migration_complete = true;

#define frame frames[index]
#define is_running(node) (max_version[node] != 0)
#define maximum(left, right) (left > right -> left : right)

inline stop_node(node) { max_version[node] = 0; active_version[node] = UNKNOWN; held[node] = UNKNOWN }

inline record_version() {
	recorded = NEW;
#ifndef MUTANT_MIGRATION_NOT_RECORDED
	is_migration_pending = true
#endif
}

inline start_node(node, release) {
	stop_node(node);
	if
	:: node != DISK_NODE ->
		max_version[node] = release;
#ifdef MUTANT_START_AT_MAX_VERSION
		active_version[node] = release
#endif
#ifdef MUTANT_OPEN_ANY_FORMAT
	:: node == DISK_NODE ->
#else
	:: node == DISK_NODE && recorded <= release ->
#endif
		max_version[node] = release;
#ifdef MUTANT_RAISE_AT_OPEN
		recorded = maximum(recorded, release);
#endif
		active_version[node] = recorded;
		held[node] = stored;
		format_known = stored <= release;
		assert(format_known)
	:: else
	fi;
	can_go_back = is_finalized || recorded == OLD && active_version[node] != NEW;
	assert(can_go_back)
}

inline send_frame(node, next_receiver) {
	frame.receiver = next_receiver;
	frame.format = maximum(OLD, maximum(active_version[node], held[node]));
#ifdef MUTANT_VERSION_ONLY_FROM_CONTROLLER
	frame.version = (node == 0 -> active_version[node] : UNKNOWN)
#else
	frame.version = active_version[node]
#endif
}

inline clear_frame() { frame.receiver = 0; frame.version = 0; frame.format = 0 }

proctype run_node(byte node) {
	do
	:: d_step { restart_count < RESTART_LIMIT -> restart_count++; start_node(node, OLD) }
	:: d_step { restart_count < RESTART_LIMIT -> restart_count++; start_node(node, NEW) }
	:: d_step { node == 0 && max_version[node] == NEW -> is_finalized = true; active_version[node] = NEW }
#ifdef MUTANT_RECORD_AFTER_USE
	:: d_step { node == DISK_NODE && active_version[node] > recorded -> record_version() }
#endif
	/* The migration rewrites files. The step that records its end is separate. */
#ifdef MUTANT_MIGRATE_BEFORE_RAISE
	:: d_step { node == DISK_NODE && max_version[node] == NEW && !is_migrated -> stored = NEW; is_migrated = true }
#else
	:: d_step { node == DISK_NODE && max_version[node] == NEW && is_migration_pending -> stored = NEW; is_migrated = true }
#endif
	:: d_step { node == DISK_NODE && is_running(node) && is_migration_pending && is_migrated -> is_migration_pending = false }
	od
}

proctype run_frame(byte index) {
	do
	:: d_step { frame.format == 0 && is_running(0) -> send_frame(0, 1) }
	:: d_step { frame.format == 0 && is_running(0) -> send_frame(0, DISK_NODE) }
	:: d_step { frame.format == 0 && is_running(1) -> send_frame(1, 0) }
	:: d_step { frame.format == 0 && is_running(1) -> send_frame(1, DISK_NODE) }
	:: d_step { frame.format == 0 && is_running(DISK_NODE) -> send_frame(DISK_NODE, 0) }
	:: d_step { frame.format == 0 && is_running(DISK_NODE) -> send_frame(DISK_NODE, 1) }
	:: d_step { frame.format != 0 -> clear_frame() }
#ifndef MUTANT_ACCEPT_ANY_FRAME
	:: d_step { frame.format != 0 && is_running(frame.receiver) && frame.version > max_version[frame.receiver] -> stop_node(frame.receiver); clear_frame() }
#define is_supported (frame.version <= max_version[frame.receiver])
#else
#define is_supported true
#endif
	:: d_step {
		frame.format != 0 && is_running(frame.receiver) && is_supported ->
#ifndef MUTANT_RECORD_AFTER_USE
		if
		:: frame.receiver == DISK_NODE && frame.version > recorded -> record_version()
		:: else
		fi;
#endif
#ifndef MUTANT_RECEIVER_KEEPS_VERSION
		active_version[frame.receiver] = maximum(active_version[frame.receiver], frame.version);
#endif
		held[frame.receiver] = maximum(held[frame.receiver], frame.format);
		stored = (frame.receiver == DISK_NODE -> maximum(stored, frame.format) : stored);
		format_known = frame.format <= max_version[frame.receiver];
		migration_complete = recorded == OLD || is_migration_pending || is_migrated;
		assert(format_known);
		assert(migration_complete);
		clear_frame()
	}
	od
}

init {
	byte index;
	atomic {
		for (index : 0 .. NODE_COUNT - 1) { start_node(index, OLD); run run_node(index) }
		for (index : 0 .. FRAME_COUNT - 1) { run run_frame(index) }
	}
}
