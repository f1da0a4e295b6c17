/* Who owns a mailbox, when any bid may arrive late and any answer may be lost.

   Each bid has a connection of its own, which the instance gives up when it bids again. The gateway knows an owner only
   by its name. It may take any owner for gone. A worker's seat is held in the same way.

   The property: an instance that resumes its ownership has had it all along. Otherwise its requests would be numbered
   among another's, and be taken for repeats.

   And an instance that has no rival is never deposed.

   With DEFECT_BIDS_SHARE_A_NAME, an instance changes its name only when it hears that it is deposed.
   With DEFECT_EARLIER_TRY_WINS, the gateway cannot tell which names are of one instance. */

#define BIDS REVISIONS /* the first bound of check.sh */

typedef Bid {
  byte name;
  bit under_way;
  byte won; /* ghost: the tenure that its answer is about, or zero */
}

typedef Instance {
  Bid bid[BIDS];
  byte bids;
  byte name;
  byte tenure; /* ghost: that it believes to be its own, or zero */
}

Instance instance[2];
byte owner;  /* a name */
byte tenure; /* ghost: counts the changes of owner */

#define self instance[me]
#define FreshName (1 + me * BIDS + self.bids)

inline MakeBid() {
#ifdef DEFECT_BIDS_SHARE_A_NAME
  self.name = (self.name == 0 -> FreshName : self.name);
#else
  self.name = FreshName;
#endif
  self.bid[self.bids].name = self.name;
  self.bid[self.bids].under_way = true;
  self.bids++
}

#ifdef DEFECT_EARLIER_TRY_WINS
#define IsEarlierTry(name) false
#else
#define IsEarlierTry(name) (name < owner && owner <= (me + 1) * BIDS)
#endif

inline Admit(arrived) {
  arrived.under_way = false;
  if
  :: IsEarlierTry(arrived.name) -> skip
  :: else -> tenure = tenure + (owner != arrived.name); owner = arrived.name; arrived.won = tenure
  fi
}

inline HearDeposed() {
  assert(instance[1 - me].bids > 0);
  self.tenure = 0;
  self.name = 0
}

#define Arrives(index) :: d_step { index < self.bids && self.bid[index].under_way -> Admit(self.bid[index]) }

active [2] proctype Library() {
  bit me = _pid;
end:
  do
  :: d_step { self.tenure == 0 && self.bids < BIDS -> MakeBid() }
  Arrives(0)
  Arrives(1)
  Arrives(2)
  Arrives(3)
  :: d_step { self.name && !self.tenure && self.bid[self.bids - 1].won -> self.tenure = self.bid[self.bids - 1].won }
  :: d_step { self.tenure && owner == self.name -> assert(self.tenure == tenure) } /* It resumes. */
  :: d_step { self.tenure && owner != self.name -> HearDeposed() }
  od
}
