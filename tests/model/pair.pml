/* Who may speak for a lineage of associations: the protocol of src/pair, without its clocks.

   Any step may be taken whenever its guard holds, so every timeout may fire wrongly, and a pause, a cut or a lost
   message is a step that is not taken. No lease is modelled, because safety must not rest on one.

   The property: whoever takes over, reveals a fact, or calls a spool exact, holds every fact that has
   been revealed in that lineage. Two primaries that both spoke would break it, and so would a lost message.

   With one-way loss there is a second property, in loss.pml.

   Each WITHOUT_ macro removes the rule that it names, which the C++ asserts under the same name.
   check.sh shows that the property then fails. */

#define NOBODY 0
#ifndef DECLINES
#define DECLINES 0
#endif

#include "loss.pml"
#include "arbiter.pml"

#define JOINING 0
#define FOLLOWER 1
#define PRIMARY 2

typedef Node {
  unsigned role : 2;
  unsigned incarnation : 4;
  unsigned seen : 4;     /* the latest revision that it trusts */
  unsigned foreign : 4;  /* a later one, in a store that it does not trust; or zero */
  unsigned lineage : 4;  /* of the state in its memory */
  unsigned epoch : 4;
  unsigned gated_on : 4; /* the mate's incarnation that output waits for, or NOBODY */
  unsigned failsafe_on : 4; /* the revision on which it will never promote */
  unsigned declines : 4; /* likewise, of one that may yet admit it */
  unsigned invited : 4;  /* the incarnation that an unsettled swap of its own would admit there */
  bit unsettled;         /* a swap of its own may yet land... */
  bit admitting;         /* ...and one such names the mate */
  bit renewing;          /* ...or only says again what the record says */
  bit witnessed;         /* the arbiter has answered it since the loss began */
  bit writing_wal;
  bit whole;             /* ghost: its memory has every fact revealed in its lineage */
}

typedef Disk {
  unsigned wal : 4;
  unsigned lineage : 4;
  bit whole; /* ghost */
}

Node node[2];
Disk disk[2];
/* A heartbeat may arrive at any later time, even after its sender has died. */
byte failsafe_sent[2];
byte declined[2];
byte decliner[2];
byte reset_sent[2]; /* the revision that the sender still held when it found another store */
byte reset_sender[2];
/* So may a death notice. It names its sender, and the standby that its output waited for. */
byte notice_from[2];
byte notice_names[2];
byte crashes;

#define self node[me]
#define mate node[1 - me]
#define known history[self.seen]
#ifdef WITHOUT_PromiseOutlastsAKnock
#define edition self.seen
#else
#define edition (self.seen - known.knocked) /* failsafe mode outlasts a knock */
#endif
#define expected (self.foreign -> self.foreign : self.seen)
#define NamesMePrimary (Exists(known) && known.primary == me && known.primary_incarnation == self.incarnation)
#define NamesMeStandby (known.primary != me && known.standby_incarnation == self.incarnation)

#include "roles.pml"
#include "swaps.pml"

/* Output needs an acknowledgement from the mate that it is gated on, and a follower acknowledges only its own epoch. */
#ifdef WITHOUT_FollowerAcknowledgesOnlyItsEpoch
#define MateAcknowledges (mate.incarnation == self.gated_on)
#else
#define MateAcknowledges (mate.incarnation == self.gated_on && mate.role == FOLLOWER && mate.epoch == self.epoch)
#endif
#define MayReveal (self.role == PRIMARY && (self.gated_on == NOBODY || (MateAcknowledges && loss == NO_LOSS)))

/* The mate has caught up, and from now on output waits for it. */
#define MayLevel (loss == NO_LOSS && self.role == PRIMARY && self.gated_on == NOBODY && mate.role != PRIMARY && \
                  history[mate.seen].epoch == self.epoch)
inline Level() {
  self.gated_on = mate.incarnation;
  mate.role = FOLLOWER;
  mate.lineage = self.lineage;
  mate.epoch = self.epoch;
  mate.whole = self.whole
}

/* Failsafe mode also covers the edition that a renewal under way would make. The gateway never replaces one standby by
   another in a single swap, so it need not compare their names. */
#define Follows(promised) (promised + 1 == edition && history[promised].standby_incarnation == known.standby_incarnation)
#define Covers(promised) (promised != 0 && (promised == edition || (RENEWALS && Follows(promised))))
#ifdef DEFECT_ANY_INCARNATION_DECLINES
#define HasDeclined(who, revision) (DECLINES && declined[1 - me] == revision)
#else
#define HasDeclined(who, revision) (DECLINES && declined[1 - me] == revision && decliner[1 - me] == who)
#endif
#define AdmissionIsCovered (self.invited == NOBODY || HasDeclined(self.invited, self.seen + 1))
#define MayDecline (DECLINES && self.role != PRIMARY && Exists(known) && known.standby_incarnation == NOBODY)
#define MateInFailsafe (Covers(failsafe_sent[1 - me]) || HasDeclined(known.standby_incarnation, edition))
#define RenewalIsCovered (!self.renewing || failsafe_sent[1 - me] == edition)
#if defined(WITHOUT_OutputWaitsForTheNamedStandby)
#define MateCannotPromote true
#elif defined(WITHOUT_OutputWaitsWhileAnAdmissionMayLand)
#define MateCannotPromote (known.standby_incarnation == NOBODY || MateInFailsafe)
#else
#define MateCannotPromote (!self.admitting && AdmissionIsCovered && RenewalIsCovered && \
                           (known.standby_incarnation == NOBODY || MateInFailsafe))
#endif
#define MayGoAlone (self.role == PRIMARY && self.gated_on != NOBODY && MateCannotPromote)

/* Only the standby's own word counts: a later incarnation does not know whether an earlier one took over. */
#if defined(WITHOUT_NoPromiseWhileASwapMayLand)
#define MayEnterFailsafe NamesMeStandby
#elif defined(WITHOUT_OnlyTheNamedStandbyPromises)
#define MayEnterFailsafe (self.role != PRIMARY && Exists(known) && !self.unsettled)
#else
#define MayEnterFailsafe (NamesMeStandby && !self.unsettled)
#endif

/* A primary that dies while its output waits for the standby has revealed nothing that this lacks. Failsafe mode binds
   the standby only towards that process, so it ends. */
#ifdef DEFECT_NOTICE_IS_NEVER_RENEWED
#define waited_for known.standby_incarnation
#else
#define waited_for (known.standby_incarnation == self.gated_on -> self.gated_on : NOBODY)
#endif
inline SendDeathNotice() {
  if
  :: NOTICES && self.role == PRIMARY -> notice_from[me] = self.incarnation; notice_names[me] = waited_for
  :: else
  fi
}
#define PrimaryHasDied (notice_from[1 - me] == known.primary_incarnation)
#define MayLeaveFailsafe (self.failsafe_on && NamesMeStandby && PrimaryHasDied && \
                          notice_names[1 - me] == self.incarnation)

/* A WAL that is still filling can never be resumed from, so here it counts as none. */
#define MayStartWal (self.role == PRIMARY && disk[me].wal != known.wal)
inline StartWal() {
  self.writing_wal = true;
  disk[me].wal = known.wal;
  disk[me].lineage = self.lineage;
  disk[me].whole = self.whole
}

#ifdef WITHOUT_NamedWalIsWritten
#define MayStopWal self.writing_wal
#else
#define MayStopWal (self.writing_wal && disk[me].wal != known.wal)
#endif

#define MayLearn(revision) (!IsDeaf(me) && revision > expected && revision <= latest)
#define MayLearnFromMate (self.foreign && mate.seen > self.seen)

proctype Machine(bit me) {
end:
  do
  :: d_step { MayReveal -> Reveal() }
  :: d_step { MayLevel -> Level() }
  :: d_step { MayGoAlone -> self.gated_on = NOBODY }
  :: d_step { MayEnterFailsafe -> self.failsafe_on = edition; failsafe_sent[me] = edition }
  :: d_step { MayDecline -> self.declines = self.seen + 1; declined[me] = self.declines; decliner[me] = self.incarnation }
  :: d_step { MayLeaveFailsafe -> self.failsafe_on = 0 }
  :: d_step { MayStartWal -> StartWal() }
  :: d_step { MayStopWal -> self.writing_wal = false }
  :: d_step { MaySpoolWal -> SpoolWal() }

  :: Swap(MayAdmit, Admit)
  :: Swap(MayRenew, Renew)
  :: Swap(MayDrop, Drop)
  :: Swap(MaySwitchOver, SwitchOver)
  :: Swap(MayTakeOver, TakeOver)
  :: Swap(MayRelieve, Relieve)
  :: d_step { MayKnock -> Knock() }
  :: Swap(MayResume, Resume)
  :: Swap(MayColdStart, ColdStart)

  :: d_step { MayLearn(latest) -> Learn(latest) }
  :: d_step { MayLearn(latest - 1) -> Learn(latest - 1) }
  :: d_step { MayLearn(latest - 2) -> Learn(latest - 2) }
  :: d_step { MayLearn(latest - 3) -> Learn(latest - 3) }
  :: d_step { MayLearnFromMate -> Learn(mate.seen) }
  :: d_step { MayFailHalfway -> FailHalfway(DEAF) }
  :: d_step { MayFailHalfway -> FailHalfway(MUTE) }
  :: d_step { MayHearArbiter -> self.witnessed = true }
  :: d_step { crashes < CRASHES -> crashes++; SendDeathNotice(); Restart() }
  od
}

init {
  atomic {
    node[0].incarnation = 1;
    node[1].incarnation = 1;
    run Operator();
    run Machine(0);
    run Machine(1)
  }
}
