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
  self.floor = (self.floor -> self.floor : expected);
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

/* The mate has started afresh. Only the last primary of the old lineage has the last word on it. Anyone else may
   still hand over what it has, but flagged as possibly seen and incomplete, which claims nothing. */
#ifdef DEFECT_ANYONE_HAS_LAST_WORD
#define MemoryHasLastWord (self.role == PRIMARY && known.lineage != self.lineage)
#else
#define MemoryHasLastWord (self.role == PRIMARY && known.replaced_epoch == self.epoch)
#endif
#define DiskHasLastWord (self.role == JOINING && disk[me].journal != 0 && known.replaced_journal == disk[me].journal)

inline Retire() {
  if
  :: MemoryHasLastWord -> assert(self.whole)
  :: DiskHasLastWord -> assert(disk[me].whole)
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

inline Learn(revision) {
  self.floor = 0;
  if
#ifdef DEFECT_TRUST_RESTORED_RECORD
  :: history[revision].foreign && (self.role != JOINING || !Exists(history[revision])) -> self.foreign = revision
#else
  :: history[revision].foreign -> self.foreign = revision
#endif
  :: else -> Trust(revision)
  fi
}
