/* When a copy may free what an application has committed.

   copies.pml has no commits, and here there is nothing else: one mailbox, whose messages every copy has at first, and
   whose commits consume one each. A copy is how many commits it has applied, and how many messages it has freed. The
   primary's two followers may each be behind, and either may become its successor.

   The property: whichever follower the lineage goes on from, each message that it owes is still in both other copies.

   Each DEFECT_ macro removes one rule. check.sh shows that the property then fails. */

#define COMMITS REVISIONS /* the first bound of check.sh */

typedef Copy { byte applied; byte freed }

Copy primary;
Copy standby;
Copy wal;
byte snapshot_after; /* commits: the WAL's latest segment lacks their messages */
byte replicated;     /* commits that the primary knows both followers to have */
byte replicated_before[COMMITS]; /* what each commit's fact says of that */

#define Min(a, b) (a < b -> a : b)
#define Max(a, b) (a > b -> a : b)

inline Apply(copy) {
#ifdef DEFECT_FREE_AT_ONCE
  copy.freed = copy.applied + 1;
#else
  copy.freed = Max(copy.freed, replicated_before[copy.applied]);
#endif
  copy.applied++
}

#ifdef DEFECT_STANDBY_ALONE_REPLICATES
#define Acknowledged standby.applied
#else
#define Acknowledged Min(standby.applied, wal.applied)
#endif

#ifdef DEFECT_COMPACT_AT_ONCE
#define MayRemoveSegments true
#else
#define MayRemoveSegments (replicated >= snapshot_after)
#endif

#define IsOwedAndFreed(successor) (Max(primary.freed, Max(standby.freed, wal.freed)) > successor.applied)

active proctype Pair() {
end:
  do
  :: d_step { primary.applied < COMMITS -> replicated_before[primary.applied] = replicated; Apply(primary) }
  :: d_step { standby.applied < primary.applied -> Apply(standby) }
  :: d_step { wal.applied < primary.applied -> Apply(wal) }
  :: d_step { replicated < Acknowledged -> replicated++ }
  :: d_step { snapshot_after < wal.applied -> snapshot_after = wal.applied }
  :: d_step { wal.freed < snapshot_after && MayRemoveSegments -> wal.freed = snapshot_after }
  :: IsOwedAndFreed(standby) || IsOwedAndFreed(wal) -> assert(false)
  od
}
