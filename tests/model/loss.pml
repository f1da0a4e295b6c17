/* One-way loss: one node of a protected pair goes on running, but receives nothing, or nothing that it sends arrives.

   The property: the record goes on naming the other node. Otherwise the healthy node steps down for one that cannot
   serve. */

#define NO_LOSS 0
#define DEAF 1
#define MUTE 2

byte loss;
bit victim;

#define IsDeaf(side) (loss == DEAF && victim == side)
#define IsMute(side) (loss == MUTE && victim == side)

#define IsProtected (self.seen == latest && mate.seen == latest && known.standby_incarnation != NOBODY && \
                     self.role != JOINING && mate.role != JOINING && self.failsafe_on == 0 && mate.failsafe_on == 0)
#define MayFailHalfway (LOSSES && loss == NO_LOSS && IsProtected)

/* The silence begins here, and what the arbiter has answered before counts for nothing. */
inline FailHalfway(how) {
  loss = how;
  victim = me
}

#define MayHearArbiter (loss != NO_LOSS && victim != me && !self.witnessed)
#ifdef WITHOUT_ArbiterIsHeardBeforeActing
#define MayActAgainstMate true
#else
#define MayActAgainstMate (loss == NO_LOSS || self.witnessed)
#endif

inline CheckHealthyNodeIsNamed() {
  assert(loss == NO_LOSS || history[latest].primary != victim || history[latest].standby_incarnation != NOBODY)
}
