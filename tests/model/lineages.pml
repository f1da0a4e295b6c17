/* A primary that sleeps or is cut off, while the arbiter goes back in time: void records.

   The operator may copy the store, and put that copy back or empty it.
   Time appears only as an order: a primary's confirmation lapses before its mate may give it up.

   The properties:
   - No machine gives up its copy for a primary that is behind it.
   - No lineage is ended against a confirmed primary that has the latest state, and no void record deposes that one.

   The arguments of check.sh bound the epochs, the crashes and what the operator does. */

#define JOINING 0
#define STANDBY 1
#define PRIMARY 2
#define VOID 2 /* in place of a primary */
#define EMPTY 3

typedef Record {
  byte lineage;
  byte epoch;
  byte primary;
  bit has_standby;
}

Record store;
Record backup;
byte role[2];
byte lineage[2] = 1; /* of each machine's furthest copy */
byte epoch[2] = 1;
bit lapsed[2];
byte last_epoch = 1; /* stands for the rules of lineage_names.h */
byte crashes;
byte resets;

#define Mate(m) (1 - m)
#define IsBeyond(m, l, e) (lineage[m] > l || (lineage[m] == l && epoch[m] > e))
#define IsBehind(m) IsBeyond(Mate(m), lineage[m], epoch[m])
#define IsNamed(m) (role[m] == PRIMARY && store.primary == m && store.epoch == epoch[m])
#define IsSound(m) (role[m] == PRIMARY && !lapsed[m] && epoch[m] == last_epoch)
#define IsOutdated(m) (store.primary == VOID -> epoch[m] > store.epoch \
                                              : store.primary != EMPTY && IsBeyond(m, store.lineage, store.epoch))

inline Copy(to, from) {
  to.lineage = from.lineage;
  to.epoch = from.epoch;
  to.primary = from.primary;
  to.has_standby = from.has_standby
}

inline Write(m) {
  store.lineage = lineage[m];
  store.epoch = epoch[m];
  store.primary = m;
  store.has_standby = false
}

inline Lead(m) {
  last_epoch++;
  epoch[m] = last_epoch;
  role[m] = PRIMARY;
  lapsed[m] = false
}

inline ColdStart(m) {
  assert(!IsSound(Mate(m)));
  Lead(m);
  lineage[m] = epoch[m];
  Write(m)
}

inline Follow(m) {
  assert(!IsBehind(Mate(m)));
  role[m] = STANDBY;
  lineage[m] = lineage[Mate(m)];
  epoch[m] = epoch[Mate(m)];
  lapsed[Mate(m)] = false;
  store.has_standby = true
}

#ifdef DEFECT_OUTDATED_RECORD_IS_ENDED
#define Void(m) ColdStart(m)
#else
#define Void(m) store.primary = VOID; store.has_standby = false; store.epoch = epoch[m]
#endif
#ifdef DEFECT_OUTDATED_RECORD_IS_FOLLOWED
#define MayFollow(m) IsNamed(Mate(m))
#else
#define MayFollow(m) (IsNamed(Mate(m)) && !IsOutdated(m))
#endif
#ifdef DEFECT_VOID_RECORD_DEPOSES_ANY_PRIMARY
#define VoidDeposes(m) true
#else
#define VoidDeposes(m) (store.epoch > epoch[m])
#endif

#define IsSilent(m) (role[m] == JOINING || (role[m] == PRIMARY && lapsed[m]))
#define HasForgotten(m) (store.primary == EMPTY || store.epoch < epoch[m] || (store.primary == VOID && !VoidDeposes(m)))

#define Steps(m) \
  :: d_step { crashes < CRASHES && role[m] != JOINING -> crashes++; role[m] = JOINING } \
  :: d_step { role[m] == PRIMARY -> lapsed[m] = true } \
  :: d_step { IsNamed(m) -> lapsed[m] = false } \
  :: d_step { IsNamed(m) -> store.has_standby = false } \
  :: d_step { role[m] == PRIMARY && HasForgotten(m) && role[Mate(m)] != PRIMARY -> Write(m) } \
  :: d_step { role[m] == PRIMARY && store.primary == Mate(m) && store.epoch > epoch[m] -> role[m] = JOINING } \
  :: d_step { role[m] == PRIMARY && store.primary == VOID && VoidDeposes(m) -> assert(!IsSound(m)); role[m] = JOINING } \
  :: d_step { role[m] == STANDBY && !store.has_standby -> role[m] = JOINING } \
  :: d_step { role[m] == STANDBY && store.has_standby && store.epoch == epoch[m] && last_epoch < REVISIONS -> \
              Lead(m); Write(m) } \
  :: d_step { role[m] == JOINING && IsOutdated(m) -> Void(m) } \
  :: d_step { role[m] == JOINING && MayFollow(m) -> Follow(m) } \
  :: d_step { role[m] == JOINING && !IsOutdated(m) && IsSilent(Mate(m)) && last_epoch < REVISIONS -> ColdStart(m) }

/* Any step may be taken whenever its guard holds. */
init {
  d_step {
    role[0] = PRIMARY;
    Write(0);
    Follow(1);
    Copy(backup, store)
  }
end:
  do
  :: d_step { Copy(backup, store) }
  :: d_step { resets < RESETS -> resets++; Copy(store, backup) }
  :: d_step { resets < RESETS -> resets++; store.primary = EMPTY; store.epoch = 0; store.has_standby = false }
  Steps(0)
  Steps(1)
  od
}
