// Package rollback decides whether the backend disks that a node has read are the current ones (R32). It performs no I/O.
//
// A rolled-back backend is consistent in itself, so only other nodes can expose it. Package witness collects their Evidence,
// and CheckHistory returns the Verdict. spec/rollback.pml models that decision. There are two kinds of evidence:
//
//   - A position names a map. Running metadata servers have one in memory, and storage disks record one about every 10 s.
//     The backend must have a proposal of at least that version. Only a starting metadata server compares versions.
//     No node uses a map that contradicts that of a running metadata server.
//   - An observation names two boots of a replica set, and their commit counts at a quorum. Running metadata servers
//     have them in memory, and the witnesses on disk. Each boot that the node uses must have them in its lineage.
//
// Any one node that answers can refuse the backend. Evidence that no node contradicts confirms it only with one of these:
//
//   - A quorum of the witnesses: half of them, since a commit awaits most, and so many that the silent ones are no quorum of the FallbackList.
//     All but those of one host also suffice, as P5 requires.
//   - A running metadata server that has used the same boots, and so has verified them. A running replica loses no write.
//   - A quorum of the witnesses that remain after a waiver. Each boot under check must carry that waiver.
//
// Evidence of another creation is disregarded, and so is that of a history which the map is known to contradict: one wrong storage disk
// must not stop the cluster, and the controller refuses it. Such disks stop a start only while they are most of those that answer.
package rollback
