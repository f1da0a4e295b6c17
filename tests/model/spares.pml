/* Who holds a side: the rules of src/pair/{holders,vacancy,spare} and Membership's displacement, without clocks.

   pair.pml has two machines that never change. This model has the pair's own two and SPARES more, any of which may
   come to hold either side. It keeps of pair.pml only what a change of hands could break: gating, admission, takeover
   and a cold start. A second pair is only an offer that a spare may win.

   As there, any step may be taken whenever its guard holds, so a side may be offered while its holder is well.

   The properties:
     - whoever reveals a fact holds every fact that has been revealed in that lineage;
     - the record names, as primary and standby, only the machines that hold those sides;
     - a side changes hands only by the swap of its primary, or on a record in which that primary has offered it;
     - no machine wins two sides.

   Each WITHOUT_ macro removes the rule that it names, which the C++ asserts under the same name.
   check.sh shows that a property then fails. */

#define MACHINES (2 + SPARES)
#define NOBODY 7

#define IDLE 0
#define JOINING 1
#define FOLLOWER 2
#define PRIMARY 3

typedef Record {
  unsigned epoch : 4;   /* named by the revision that began it */
  unsigned lineage : 4;
  bit side;             /* the primary's */
  unsigned primary : 3; /* these are machines, each with an incarnation */
  unsigned primary_incarnation : 3;
  unsigned standby : 3;
  unsigned standby_incarnation : 3;
  unsigned holder0 : 3;
  unsigned holder1 : 3;
  bit vacant;
}

typedef Machine {
  unsigned role : 2;
  bit side;
  unsigned incarnation : 3;
  unsigned seen : 4;     /* the latest revision that it knows */
  unsigned epoch : 4;    /* of the state in its memory */
  unsigned lineage : 4;
  unsigned gated_on : 3; /* the machine that output waits for, or NOBODY */
  unsigned gated_incarnation : 3;
  bit admitting;         /* a swap of its own that names the mate may yet land */
  bit claiming;          /* so may a claim, of this pair... */
  bit claiming_other;    /* ...or of the other */
  bit whole;             /* ghost */
  bit given_side;        /* ghost: by the operator */
}

Record history[REVISIONS + 1];
byte latest;
Machine machine[MACHINES];
byte other_pairs_holder = NOBODY;
Record draft, blank;
byte draft_expects, drafter;

#define self machine[me]
#define known history[self.seen]
#define current history[latest]
#define Holder(record, which) ((which) -> record.holder1 : record.holder0)
#define Holds(record, who) (record.holder0 == who || record.holder1 == who)
#define MaySwap (self.seen < REVISIONS)
#define NamesMeStandby (known.standby == me && known.standby_incarnation == self.incarnation)

inline Copy(to, from) {
  to.epoch = from.epoch; to.lineage = from.lineage; to.side = from.side;
  to.primary = from.primary; to.primary_incarnation = from.primary_incarnation;
  to.standby = from.standby; to.standby_incarnation = from.standby_incarnation;
  to.holder0 = from.holder0; to.holder1 = from.holder1; to.vacant = from.vacant
}

inline SetHolder(which, who) {
  if
  :: which -> draft.holder1 = who
  :: else -> draft.holder0 = who
  fi
}

inline Land() {
  assert(draft.primary == Holder(draft, draft.side));
  assert(draft.standby == NOBODY || draft.standby == Holder(draft, 1 - draft.side));
  assert((draft.holder0 == current.holder0 && draft.holder1 == current.holder1) || current.vacant ||
         drafter == current.primary);
  assert(draft.holder0 != draft.holder1);
  assert(!Holds(draft, other_pairs_holder) || machine[other_pairs_holder].given_side);
  latest++;
  Copy(current, draft)
}

/* A swap is lost, or lands at once. Its sender learns which only from a later revision. */
#define Swap(guard, action) \
  atomic { \
    d_step { MaySwap && guard -> Copy(draft, known); draft_expects = self.seen; drafter = me; action() }; \
    if \
    :: d_step { draft_expects == latest -> Land() } \
    :: true \
    fi; \
    d_step { Copy(draft, blank); draft_expects = 0; drafter = 0 } \
  }

/* The primary's swaps. */

#define IsPrimary (self.role == PRIMARY)
#ifdef WITHOUT_OnlyTheHolderIsAdmitted
#define MayAdmit (IsPrimary && self.gated_on != NOBODY && known.standby == NOBODY)
#else
#define MayAdmit (IsPrimary && known.standby == NOBODY && self.gated_on == Holder(known, 1 - self.side))
#endif
inline Admit() {
  draft.standby = self.gated_on;
  draft.standby_incarnation = self.gated_incarnation;
#ifndef WITHOUT_AdmissionWithdrawsTheOffer
  draft.vacant = false;
#endif
  self.admitting = true
}

/* It drops the standby, if there is one, in the same swap. */
#define MayOffer (IsPrimary && !known.vacant)
inline Offer() {
#ifndef WITHOUT_StandbysSideIsNotOffered
  draft.standby = NOBODY;
  draft.standby_incarnation = 0;
#endif
  draft.vacant = true
}

/* Machine N was set up with side N. The operator's command has seen it idle, but it may claim elsewhere meanwhile. The
   side that it is given is then soon vacant again. */
#define MayHandBack (IsPrimary && !Holds(known, 1 - self.side))
inline HandBack() {
  draft.standby = NOBODY;
  draft.standby_incarnation = 0;
  draft.vacant = false;
  SetHolder(1 - self.side, 1 - self.side);
  machine[1 - self.side].given_side = true
}

/* The other side's swaps. */

inline BeginEpoch() {
  draft.epoch = self.seen + 1;
  draft.side = self.side;
  draft.primary = me;
  draft.primary_incarnation = self.incarnation;
  draft.standby = NOBODY;
  draft.standby_incarnation = 0;
  draft.vacant = false
}

#define MayTakeOver (self.role == FOLLOWER && NamesMeStandby)
#define MayColdStart (self.role == JOINING)
inline ColdStart() {
  BeginEpoch();
  draft.lineage = draft.epoch
}

/* A spare's swaps. Its claim on the other pair is won or lost unseen, like any swap. */

#ifdef WITHOUT_SpareClaimsOneSideAtATime
#define IsFree (self.role == IDLE)
#else
#define IsFree (self.role == IDLE && !self.claiming_other)
#endif
#ifdef WITHOUT_SpareClaimsOnlyWhatIsOffered
#define MayClaim (IsFree && known.standby == NOBODY)
#else
#define MayClaim (IsFree && known.vacant)
#endif
inline Claim() {
  SetHolder(1 - known.side, me);
  draft.vacant = false;
  self.claiming = true
}

#define MayClaimOther (IsFree && !self.claiming && other_pairs_holder == NOBODY)
inline WinOther() {
  assert(!Holds(current, me) || self.given_side);
  self.claiming_other = true;
  other_pairs_holder = me
}
#define MayLearnOfOther (self.claiming_other && other_pairs_holder != me)

/* What a machine does on learning of a revision. */

inline Forget() {
  self.incarnation++;
  self.epoch = 0;
  self.lineage = 0;
  self.gated_on = NOBODY;
  self.gated_incarnation = 0;
  self.whole = false
}

inline Learn(revision) {
  self.seen = revision;
  self.admitting = false;
  self.claiming = false;
  if
  :: self.role == IDLE ->
     if
     :: Holds(known, me) -> self.role = JOINING; self.side = (known.holder1 == me)
     :: else
     fi
#ifndef WITHOUT_DisplacedNodeLeavesItsRole
  :: self.role != IDLE && Holder(known, self.side) != me -> Forget(); self.role = IDLE; self.side = 0
#endif
  :: else ->
     if
     :: known.epoch == self.epoch -> skip
     :: known.epoch != self.epoch && known.primary == me && known.primary_incarnation == self.incarnation ->
        self.whole = self.whole || known.lineage == known.epoch;
        self.role = PRIMARY;
        self.epoch = known.epoch;
        self.lineage = known.lineage
     :: else ->
        if
        :: self.role != JOINING -> Forget(); self.role = JOINING
        :: else
        fi
     fi
  fi
}

/* The data path. */

#define mate machine[self.gated_on]
#define MayReveal (IsPrimary && (self.gated_on == NOBODY || \
                   (mate.role == FOLLOWER && mate.incarnation == self.gated_incarnation && mate.epoch == self.epoch)))
inline Reveal() {
  assert(self.whole);
  for (other : 0 .. MACHINES - 1) {
    machine[other].whole = machine[other].whole &&
                           (other == me || other == self.gated_on || machine[other].lineage != self.lineage)
  }
  other = 0
}

/* Whoever believes that it holds the other side may be fed: its addresses may still answer. */
#define MayLevel(who) (IsPrimary && self.gated_on == NOBODY && who < MACHINES && who != me && \
                       (machine[who].role == JOINING || machine[who].role == FOLLOWER) && \
                       machine[who].side != self.side && history[machine[who].seen].epoch == self.epoch)
inline Level(who) {
  self.gated_on = who;
  self.gated_incarnation = mate.incarnation;
  mate.role = FOLLOWER;
  mate.epoch = self.epoch;
  mate.lineage = self.lineage;
  mate.whole = self.whole
}

#define MayGoAlone (IsPrimary && self.gated_on != NOBODY && !self.admitting && known.standby == NOBODY)
#define MayLearn(revision) (revision > self.seen && revision <= latest)

proctype Run(byte me) {
  byte other;
end:
  do
  :: d_step { MayReveal -> Reveal() }
  :: d_step { MayLevel(0) -> Level(0) }
  :: d_step { MayLevel(1) -> Level(1) }
  :: d_step { MayLevel(2) -> Level(2) }
  :: d_step { MayLevel(MACHINES - 1) -> Level(MACHINES - 1) }
  :: d_step { MayGoAlone -> self.gated_on = NOBODY; self.gated_incarnation = 0 }

  :: Swap(MayAdmit, Admit)
  :: Swap(MayOffer, Offer)
  :: Swap(MayHandBack, HandBack)
  :: Swap(MayTakeOver, BeginEpoch)
  :: Swap(MayColdStart, ColdStart)
  :: Swap(MayClaim, Claim)

  :: d_step { MayClaimOther -> self.claiming_other = true }
  :: d_step { MayClaimOther -> WinOther() }
  :: d_step { MayLearnOfOther -> self.claiming_other = false }

  :: d_step { MayLearn(latest) -> Learn(latest) }
  :: d_step { MayLearn(latest - 1) -> Learn(latest - 1) }
  :: d_step { MayLearn(latest - 2) -> Learn(latest - 2) }
  od
}

/* Machine 0 begins as a lone primary, and machine 1 is joining it. */
init {
  byte each;
  atomic {
    history[0].standby = NOBODY;
    history[0].holder1 = 1;
    for (each : 0 .. MACHINES - 1) { machine[each].gated_on = NOBODY }
    machine[0].role = PRIMARY;
    machine[0].whole = true;
    machine[1].role = JOINING;
    machine[1].side = 1;
    for (each : 0 .. MACHINES - 1) { run Run(each) }
  }
}
