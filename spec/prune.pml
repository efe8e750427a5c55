/*
 * R49: no restore point lacks a file, although two coordinators run rounds and prune at once.
 *
 * A round reads the map, writes a file under its version, and keeps any of its base's files. A bit set names files, and bit n is
 * that of round n. Two rounds that read one version share a bit, which only makes a deletion hit more. Either coordinator may pause at any step.
 */
#define MAX_VERSION 4
#ifndef CLONE
#ifndef COORDINATOR_COUNT
#define COORDINATOR_COUNT 2
#endif

byte version = 1, head_round, head_files, stored_files;
/* point_files[n] is 0 unless round n is listed as a restore point. */
byte point_files[MAX_VERSION + 1];
byte published_round;
/* R60: pinned_round is 0 without a pin. read_files is what the restore needs once it has found its point. */
byte pinned_round, read_files;

#define is_whole(files) (((files) & ~stored_files) == 0)
#define points_are_whole (is_whole(point_files[1]) && is_whole(point_files[2]) && is_whole(point_files[3]) && is_whole(point_files[4]))

#ifdef MUTANT_COMMIT_ON_ANY_BASE
#define follows_head (round > head_round)
#else
#define follows_head (base_round == head_round)
#endif
#ifdef MUTANT_PRUNE_EVERY_ROUND
#define earlier_files 255
#else
#define earlier_files ((1 << oldest) - 1)
#endif

/* A point that is stored again after its pruning is expired, and the next pruning removes it. So only the first publication counts. */
inline publish_point(published, files) {
	d_step {
		if
		:: published > published_round -> point_files[published] = files; published_round = published; assert(points_are_whole)
		:: else
		fi
	}
}

active [COORDINATOR_COUNT] proctype run_rounds() {
	byte round, base_round, files;
	do
	:: d_step { version <= MAX_VERSION -> round = version; base_round = head_round; files = head_files };
		publish_point(base_round, files);
		d_step { stored_files = stored_files | (1 << round) };
		if
		:: files = files | (1 << round)
		:: files = 1 << round
		fi;
#ifdef MUTANT_PUBLISH_BEFORE_COMMIT
		publish_point(round, files);
#endif
		if
		:: d_step { follows_head -> head_round = round; head_files = files; version++ }; publish_point(round, files)
		:: d_step { version <= MAX_VERSION -> version++ }
		fi;
		d_step { round = 0; base_round = 0; files = 0 }
	od
}

active [2] proctype prune() {
	byte oldest, needed, expired;
	select(oldest : 1 .. MAX_VERSION);
	d_step { point_files[oldest] != 0 && (pinned_round == 0 || pinned_round >= oldest) -> needed = point_files[oldest] };
#ifndef MUTANT_FILES_BEFORE_POINTS
	d_step { for (expired : 1 .. oldest - 1) { point_files[expired] = 0 }; expired = 0 };
#endif
#ifndef MUTANT_PINS_LISTED_FIRST
	pinned_round == 0 || pinned_round >= oldest;
#endif
	d_step { stored_files = stored_files & ~(earlier_files & ~needed); assert(points_are_whole && is_whole(read_files)) }
}

#ifdef RESTORE
active proctype restore() {
#ifdef MUTANT_CHECK_BEFORE_PIN
	read_files = point_files[1];
	pinned_round = 1
#else
	pinned_round = 1;
	read_files = point_files[1]
#endif
}
#endif
#else
/*
 * R63: a cluster and its clone have a map each, and share the restore point of round 1. Only one of them ever continues it.
 *
 * Here bit 0 is the file of round 1, and each writer has its own bit for each later round. A point has the index of its own file's bit.
 */
#define POINT_COUNT 7
#define get_index(writer, round) (round == 1 -> 0 : 3 * writer + round - 1)
#define get_round(point_index) (point_index == 0 -> 1 : (point_index - 1) % 3 + 2)
#define is_whole(point_index) ((point_files[point_index] & ~stored_files) == 0)
#define points_are_whole (is_whole(0) && is_whole(1) && is_whole(2) && is_whole(3) && is_whole(4) && is_whole(5) && is_whole(6))

byte stored_files = 1, point_files[POINT_COUNT] = { 1, 0, 0, 0, 0, 0, 0 };
/* claims[n] has a bit for each writer that has claimed the successor of round n. last_round[writer] is in that writer's map. */
byte claims[MAX_VERSION + 1], last_round[2] = 1;
hidden byte point_index;

inline check_points() {
	d_step {
		point_index = 0;
		for (point_index : 0 .. POINT_COUNT - 1) { has_conflict = has_conflict || point_files[point_index] != 0 && get_round(point_index) > last_round[_pid] };
		point_index = 0
	}
}

active [2] proctype run_writer() {
	byte round = 1, files = 1;
	bool has_conflict;
	do
	:: round < MAX_VERSION -> round++
	:: round > last_round[_pid] ->
		d_step { stored_files = stored_files | (1 << get_index(_pid, round)) };
		if
		:: files = files | (1 << get_index(_pid, round))
		:: files = 1 << get_index(_pid, round)
		fi;
#ifdef MUTANT_CHECK_BEFORE_CLAIM
		has_conflict = (claims[last_round[_pid]] & ~(1 << _pid)) != 0;
		claims[last_round[_pid]] = claims[last_round[_pid]] | (1 << _pid);
#else
		claims[last_round[_pid]] = claims[last_round[_pid]] | (1 << _pid);
		has_conflict = (claims[last_round[_pid]] & ~(1 << _pid)) != 0;
#endif
#ifndef MUTANT_TRUST_PRUNED_CLAIMS
		if
		:: point_files[get_index(_pid, last_round[_pid])] == 0 -> check_points()
		:: else
		fi;
#endif
		!has_conflict;
		d_step { point_files[get_index(_pid, round)] = files; assert(points_are_whole) };
		last_round[_pid] = round
	od
}

/* Neither pruning knows of the conflict, so only the single chain protects the files. */
active [2] proctype prune_chain() {
	byte oldest, needed;
	select(oldest : 0 .. 6);
	d_step { point_files[oldest] != 0 && get_round(oldest) <= last_round[_pid - 2] -> needed = point_files[oldest]; oldest = get_round(oldest) };
	d_step { for (point_index : 0 .. POINT_COUNT - 1) { point_files[point_index] = (get_round(point_index) < oldest -> 0 : point_files[point_index]) }; point_index = 0 };
	d_step {
		point_index = 0;
		for (point_index : 0 .. POINT_COUNT - 1) { stored_files = stored_files & ~((get_round(point_index) < oldest -> 1 << point_index : 0) & ~needed) };
		for (point_index : 1 .. oldest - 1) { claims[point_index] = 0 };
		assert(points_are_whole)
	}
}
#endif
