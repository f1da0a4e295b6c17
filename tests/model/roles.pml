/* What a node does on learning of a revision. */

/* Every copy of the lineage that did not get the new fact is now stale. */
inline Reveal() {
  assert(self.whole);
  mate.whole = mate.whole && (mate.lineage != self.lineage || self.gated_on == mate.incarnation);
  disk[me].whole = disk[me].whole && (disk[me].lineage != self.lineage || self.journaling);
  disk[1 - me].whole = disk[1 - me].whole && disk[1 - me].lineage != self.lineage
}

inline Rejoin() {
  self.role = JOINING;
#ifndef DEFECT_KEEP_INCARNATION
  self.incarnation++;
#endif
  self.lineage = 0;
  self.epoch = 0;
  self.gated_on = NOBODY;
  self.promised = 0;
  self.unsettled = false;
  self.admitting = false;
  self.journaling = false;
  self.whole = false
}

inline Restart() {
  Rejoin();
  self.seen = 0;
  self.foreign = 0
}

inline Promote() {
  if
  :: known.lineage == known.epoch -> /* afresh */
     self.journaling = false;
     self.whole = true
  :: known.lineage != known.epoch && self.role == JOINING -> /* resumed */
     self.journaling = true;
     self.whole = disk[me].whole
  :: else
  fi;
  self.role = PRIMARY;
  self.lineage = known.lineage;
  self.epoch = known.epoch;
  self.gated_on = known.standby_incarnation
}

/* The mate has started afresh. Only the last primary of the old lineage has the last word on it. Anyone else, and any
   journal, may still hand over what it has, but flagged as possibly seen and incomplete, which claims nothing. */
#ifdef DEFECT_ANYONE_HAS_LAST_WORD
#define HasLastWord (self.role == PRIMARY && known.lineage != self.lineage)
#else
#define HasLastWord (self.role == PRIMARY && known.replaced_epoch == self.epoch)
#endif

inline Retire() {
  if
  :: HasLastWord -> assert(self.whole)
  :: else
  fi;
  if
  :: self.role != JOINING -> Rejoin()
  :: else
  fi
}

inline Trust(revision) {
  self.seen = revision;
  self.foreign = 0;
  self.unsettled = false;
  self.admitting = false;
  if
  :: known.epoch == self.epoch -> skip
  :: known.epoch != self.epoch && NamesMePrimary -> Promote()
  :: known.epoch != self.epoch && NamesMeStandby -> /* a switchover */
     self.role = FOLLOWER;
     self.epoch = known.epoch;
     self.gated_on = NOBODY;
     self.journaling = false
  :: else -> Retire()
  fi
}

inline Stray(revision) {
#ifdef DEFECT_FORGET_SWAPS_ON_STRAYING
  self.unsettled = false;
  self.admitting = false;
#endif
  self.foreign = revision;
  stray_sent[me] = self.seen;
  stray_sender[me] = self.incarnation
}

inline Learn(revision) {
  if
#ifdef DEFECT_TRUST_RESTORED_RECORD
  :: history[revision].foreign && (self.role != JOINING || !Exists(history[revision])) -> Stray(revision)
#else
  :: history[revision].foreign -> Stray(revision)
#endif
  :: else -> Trust(revision)
  fi
}
