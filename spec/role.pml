/*
 * R30 and R40: no write of a job takes effect after the acknowledgement of a change that withdraws its role, and none is refused without one.
 *
 * An operator deletes, creates, narrows and widens a role. A gateway and an owner each follow the maps with any delay. The gateway
 * issues credentials, and later authorizes a write with them. Each map has one role, whose nonce is 0 while it is absent.
 */
#define MAX_VERSION 5

byte nonce[MAX_VERSION + 1], revoked_at[MAX_VERSION + 1];
bit trusts_job[MAX_VERSION + 1];
byte latest = 1, acknowledged = 1, gateway_version = 1, owner_version = 1;

#define permits(version) (nonce[version] == session_nonce && trusts_job[version])
#ifdef MUTANT_ROLE_BY_NAME
#define accepts(version) (nonce[version] != 0 && trusts_job[version])
#else
#define accepts(version) permits(version)
#endif
#ifdef MUTANT_NO_REVOCATION_ON_UPDATE
#define is_revocation (nonce[latest] == 0)
#else
#define is_revocation (nonce[latest - 1] != 0)
#endif

proctype operator() {
	do
	:: atomic {
		latest < MAX_VERSION -> latest++;
		if
		:: nonce[latest - 1] == 0 -> nonce[latest] = latest; trusts_job[latest] = 1
		:: nonce[latest - 1] != 0 -> nonce[latest] = 0
		:: nonce[latest - 1] != 0 -> nonce[latest] = nonce[latest - 1]; if :: trusts_job[latest] = 0 :: trusts_job[latest] = 1 fi
		fi;
		revoked_at[latest] = (is_revocation -> latest : revoked_at[latest - 1])
	}
#ifdef MUTANT_NO_WAIT_FOR_OWNERS
		acknowledged = latest
#else
		atomic { owner_version == latest -> acknowledged = latest }
#endif
	:: break
	od
}

proctype followers() {
	do
	:: atomic { gateway_version < latest -> gateway_version++ }
	:: atomic { owner_version < latest -> owner_version++ }
	od
}

proctype job() {
	byte session_nonce, authorized_at, version;
	bit was_permitted;
	atomic { nonce[gateway_version] != 0 && trusts_job[gateway_version] -> session_nonce = nonce[gateway_version] }
	atomic { accepts(gateway_version) -> authorized_at = gateway_version }
	atomic { /* The owner decides. */
		if
		:: authorized_at < revoked_at[owner_version] && !accepts(owner_version) -> assert(!permits(owner_version))
		:: else ->
			for (version : acknowledged .. latest) {
				was_permitted = was_permitted || permits(version)
			}
			assert(was_permitted)
		fi
	}
}

init {
	atomic { nonce[1] = 1; trusts_job[1] = 1; run operator(); run followers(); run job() }
}
