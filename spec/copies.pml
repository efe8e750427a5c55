/*
 * Adding and removing a replica of a volume: R18, R33 and R39 of docs/protocols/data.md.
 * The implementation is internal/cluster/clustermap/copies.go.
 *
 * There is one bucket, one volume and one record. Servers 0 and 1 are listed at first, and a set
 * of servers is a bit mask. The maps of the gateway and of the owner lag the published one, and a
 * confirmation may be used at any later time. The planner's view of the replicas may be wrong in any way,
 * so it removes any replica. One disk may lose the record.
 */

#ifndef MAX_VERSION
#define MAX_VERSION 7
#endif

#define has_server(set, server) (((set) >> (server)) & 1)
#define count_servers(set) (has_server(set, 0) + has_server(set, 1) + has_server(set, 2))
#define may_publish (version < MAX_VERSION)

/* The published map. */
byte version = 1, volume_changed_at = 1, bucket_changed_at, listed = 3;
bool bucket_has_three, class_has_three, demoting, sealed;
/* The owner's map, and its row of the volume. */
byte owner_version;
bool owner_bucket_has_three, owner_accepts_three, has_pointer;
/* The owner's map when it last found no pointer of a bucket with three copies, or 0. */
byte confirmed_version;
/* The pointer was acknowledged, or reported as converted, with three copies, and the bucket has had three since. */
bool is_promised;

/* The servers that have the record, that refuse appends, and that the gateway has sent it to. */
byte holders, refusing, append_targets;
bool is_stored, has_lost_disk;
/* volume_changed_at at the start of the copy to server 2, or 0. */
byte copy_changed_at;

inline change_volume() {
	version++;
	volume_changed_at = version
}

/* A copy seals a replica that has kept its disk, and takes what that has. */
inline copy_from(server) {
	d_step {
		sealed && !has_server(listed, 2) && (has_server(holders, server) || !has_lost_disk) ->
#ifndef MUTANT_COPY_WITHOUT_SEAL
		refusing = refusing | 1 << server;
#endif
		holders = holders | has_server(holders, server) << 2;
		copy_changed_at = volume_changed_at
	}
}

inline remove_replica(server) {
	d_step { may_publish && !class_has_three && count_servers(listed) == 3 -> listed = listed & ~(1 << server); change_volume() }
}

inline append_record(server) {
	d_step { !has_server(refusing | append_targets, server) -> append_targets = append_targets | 1 << server; holders = holders | 1 << server }
}

inline lose_disk(server) {
	d_step { is_stored && !has_lost_disk && has_server(listed, server) -> has_lost_disk = true; holders = holders & ~(1 << server) }
}

/* A server that the changed volume does not list hands over, and deletes its replica. */
inline delete_replica(server) {
	d_step {
		!has_server(listed, server) && has_server(holders, server) && (server < 2 || copy_changed_at != volume_changed_at) ->
		holders = (holders | listed) & ~(1 << server)
	}
}

active proctype run_controller() {
	bool keeps_three_copies = true;
	do
	:: d_step { may_publish -> version++; bucket_changed_at = version; bucket_has_three = !bucket_has_three; is_promised = false }
	:: d_step { may_publish && !sealed -> sealed = true; change_volume() }
	:: d_step { may_publish && sealed && (!class_has_three || demoting) -> class_has_three = true; demoting = false; change_volume() }
	:: d_step { may_publish && sealed && class_has_three && !demoting -> demoting = true; change_volume() }
	:: d_step {
		may_publish && demoting && confirmed_version > 0 &&
#ifndef MUTANT_CONFIRMATION_BEFORE_DEMOTION
		confirmed_version >= volume_changed_at &&
#endif
#ifndef MUTANT_CONFIRMATION_BEFORE_SETTING
		confirmed_version >= bucket_changed_at &&
#endif
		true -> class_has_three = false; demoting = false; change_volume();
		keeps_three_copies = !is_promised;
		assert(keeps_three_copies)
	}
	:: copy_from(0)
	:: copy_from(1)
	:: d_step {
		may_publish && class_has_three && copy_changed_at > 0 && !has_server(listed, 2) &&
#ifndef MUTANT_ADD_A_STALE_COPY
		copy_changed_at == volume_changed_at &&
#endif
		true -> listed = listed | 4; change_volume()
	}
	:: remove_replica(0)
	:: remove_replica(1)
	:: remove_replica(2)
	od
}

active proctype run_owner() {
	bool class_suffices = true;
	do
	:: d_step { owner_version = version; owner_bucket_has_three = bucket_has_three; owner_accepts_three = class_has_three && !demoting }
	:: d_step {
#ifndef MUTANT_OWNER_ACCEPTS_ANY_VOLUME
		(owner_accepts_three || !owner_bucket_has_three) &&
#endif
		is_stored && !has_pointer -> has_pointer = true;
		is_promised = owner_bucket_has_three && owner_version >= bucket_changed_at;
		class_suffices = !is_promised || class_has_three;
		assert(class_suffices)
	}
	/* The count of the bytes that await their conversion. */
	:: d_step { has_pointer && owner_bucket_has_three && owner_version >= bucket_changed_at && class_has_three -> is_promised = true }
	:: d_step { !(has_pointer && owner_bucket_has_three) -> confirmed_version = owner_version }
	od
}

active proctype run_storage() {
	bool has_all_copies = true;
	do
	:: append_record(0)
	:: append_record(1)
	:: d_step { append_targets == 3 -> is_stored = true }
	:: lose_disk(0)
	:: lose_disk(1)
	:: lose_disk(2)
	:: delete_replica(0)
	:: delete_replica(1)
	:: delete_replica(2)
	/* Only the lost disk may lack the record. */
	:: d_step {
		has_all_copies = !is_stored || (has_lost_disk -> count_servers(holders) >= count_servers(listed) - 1 : (holders & listed) == listed);
		assert(has_all_copies)
	}
	od
}
