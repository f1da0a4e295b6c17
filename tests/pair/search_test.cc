// Machines that hear no heartbeats find each other by broadcast.
#include "pair_fixture.h"

namespace hitless::pair {
namespace {

class OneSegment : public Pair {
 protected:
  // As Run, but broadcasts pass, and heartbeats need both sides' addresses.
  void Pass(Duration duration) {
    for (const Instant end = world_.now + duration; world_.now < end;) {
      a_->heard = b_->heard = carries_heartbeats_ && HasAddresses(*a_) && HasAddresses(*b_);
      if (third_) Turn(*third_, nowhere_);
      Run(1ms);
      for (Machine* const from : {a_.get(), b_.get(), third_.get()}) {
        if (from) CarryBroadcasts(*from);
      }
      both_spoke_ |= Serves(a_) && Serves(b_);
      third_had_addresses_ |= third_ && HasAddresses(*third_);
    }
  }
  void CarryBroadcasts(Machine& from) {
    while (const std::optional<Bytes> message = from.membership.PollBroadcast()) {
      if (&from == a_.get()) recording_.push_back(*message);
      for (Machine* const to : {a_.get(), b_.get(), third_.get()}) {
        if (!to || !to->running || !carries_broadcasts_) continue;
        const bool keys_differ = third_has_other_key_ && (to == third_.get()) != (&from == third_.get());
        keys_differ ? to->membership.OnOtherKey(*message) : to->membership.OnBroadcast(*message);
      }
    }
  }
  bool HasAddresses(const Machine& machine) const {
    return !machine.config.has_spares() || machine.membership.tenure() > world_.now;
  }
  bool Serves(const std::unique_ptr<Machine>& machine) const {
    return RoleOf(machine) == Role::kPrimary && machine->membership.fence() > world_.now;
  }
  void CutOffLonePrimaryAndRestartItsMate() {
    b_->running = false;
    Pass(1s);
    a_->reaches_arbiter = carries_heartbeats_ = false;
    b_ = std::make_unique<Machine>(world_, Side::kB);
  }

  const Record before_ = *world_.store.record;
  std::unique_ptr<Machine> third_;
  Machine nowhere_{world_, Side::kB};
  std::vector<Bytes> recording_;  // of A
  bool carries_heartbeats_ = true;
  bool carries_broadcasts_ = true;
  bool third_has_other_key_ = false;
  bool both_spoke_ = false;
  bool third_had_addresses_ = false;
};

TEST_F(OneSegment, CutOffPrimaryStopsBeforeItsMateBeginsALineage) {
  CutOffLonePrimaryAndRestartItsMate();
  Pass(17s);
  EXPECT_TRUE(Serves(b_));
  EXPECT_FALSE(both_spoke_);
  EXPECT_TRUE(a_->membership.has_remains());
}

TEST_F(OneSegment, CutOffPrimaryStopsWhenOnlyThePeersNetworkHeals) {
  CutOffLonePrimaryAndRestartItsMate();
  carries_broadcasts_ = false;
  Pass(20s);
  carries_broadcasts_ = true;
  Pass(2 * Search::kBetweenQueries);
  EXPECT_FALSE(Serves(a_));
  EXPECT_TRUE(Serves(b_));
}

TEST_F(OneSegment, CutOffPrimaryGoesOnBesideAMateThatCannotEndItsLineage) {
  CutOffLonePrimaryAndRestartItsMate();
  b_->reaches_arbiter = false;
  Pass(30s);
  EXPECT_TRUE(Serves(a_));
}

TEST_F(OneSegment, NobodyBeginsAClusterBesideALivingPrimaryButARecordingHoldsNobodyBack) {
  CutOffLonePrimaryAndRestartItsMate();
  world_.store = {.arbiter = 2};
  Pass(20s);
  EXPECT_FALSE(both_spoke_);
  a_->running = false;
  for (int round = 0; round < 10; ++round) {
    for (const Bytes& message : recording_) b_->membership.OnBroadcast(message);
    Pass(Search::kBetweenQueries);
  }
  EXPECT_TRUE(Serves(b_));
}

// The machine "spare" has replaced A's own, and is the primary of a protected pair.
class ReplacedMachine : public OneSegment {
 protected:
  ReplacedMachine() {
    world_.store = {.arbiter = 1};
    a_ = Start(Side::kA, "spare");
    b_ = Start(Side::kB, "");
    Pass(1s);
    formed_ = *world_.store.record;
    EXPECT_TRUE(formed_.standby);
  }
  std::unique_ptr<Machine> Start(Side side, const MachineName& name) {
    auto machine = std::make_unique<Machine>(world_, side);
    machine->config.machine = name;
    machine->config.vacant_after = 5s;
    return machine;
  }
  void NameOwnMachineInOtherStore() {
    world_.other_store.revision = 1;
    Record& former = world_.other_store.record.emplace(formed_);
    former.arbiter = world_.other_store.arbiter;
    former.holders = {};
  }
  void ExpectUndisturbed() {
    ASSERT_TRUE(world_.store.record);
    EXPECT_EQ(world_.store.record->primary, formed_.primary);
    EXPECT_EQ(world_.store.record->standby, formed_.standby);
    EXPECT_FALSE(third_had_addresses_);
  }

  Record formed_;
};

TEST_F(ReplacedMachine, TakesNoAddressesWhileTheArbiterIsReset) {
  third_ = Start(Side::kA, "");
  a_->reaches_arbiter = b_->reaches_arbiter = third_->reaches_arbiter = false;
  Pass(20s);
  world_.store = {.arbiter = 2};
  third_->reaches_arbiter = true;
  Pass(1s);
  a_->reaches_arbiter = b_->reaches_arbiter = true;
  Pass(5s);
  ExpectUndisturbed();
  EXPECT_TRUE(third_->membership.may_leave());
}

TEST_F(ReplacedMachine, ThatAsksAFormerArbiterBeginsNothing) {
  third_ = Start(Side::kA, "");
  third_->asks_other_store = true;
  Pass(40s);
  ExpectUndisturbed();
  EXPECT_FALSE(world_.other_store.record);
}

TEST_F(ReplacedMachine, ThatAFormerRecordStillNamesTakesNoAddresses) {
  NameOwnMachineInOtherStore();
  third_ = Start(Side::kA, "");
  third_->asks_other_store = true;
  Pass(40s);
  ExpectUndisturbed();
}

TEST_F(ReplacedMachine, ThatHasBegunALineageUnheardLeavesOnePrimary) {
  NameOwnMachineInOtherStore();
  third_ = Start(Side::kA, "");
  third_->asks_other_store = true;
  carries_broadcasts_ = false;
  Pass(20s);
  ASSERT_TRUE(Serves(third_) && Serves(a_));
  carries_broadcasts_ = true;
  Pass(1s);
  EXPECT_TRUE(Serves(third_));
  EXPECT_FALSE(Serves(a_) || Serves(b_));
}

TEST_F(ReplacedMachine, ThatHasAFormerKeyAndNoRecordWaits) {
  third_ = Start(Side::kA, "");
  third_->asks_other_store = third_has_other_key_ = true;
  Pass(20s);
  ExpectUndisturbed();
  EXPECT_FALSE(world_.other_store.record);
}

TEST_F(ReplacedMachine, ThatHasAFormerKeyAndAFormerRecordWaits) {
  NameOwnMachineInOtherStore();
  third_ = Start(Side::kA, "");
  third_->asks_other_store = third_has_other_key_ = true;
  Pass(20s);
  EXPECT_FALSE(Serves(third_));
  ExpectUndisturbed();
}

TEST_F(ReplacedMachine, ThatHasAFormerKeyAndWaitsPreventsNoColdStart) {
  third_ = Start(Side::kA, "");
  third_->asks_other_store = third_has_other_key_ = true;
  a_->running = false;
  b_ = Start(Side::kB, "");
  Pass(20s);
  EXPECT_TRUE(Serves(b_));
}

TEST_F(ReplacedMachine, ThatIsHeardInThePrimarysPlaceIsNotTakenForItsNextProcess) {
  carries_broadcasts_ = false;
  world_.store = {.arbiter = 2};
  std::unique_ptr<Machine> primary = std::exchange(a_, Start(Side::kA, ""));
  Pass(2s);
  a_ = std::move(primary);
  Pass(3s);
  ExpectUndisturbed();
}

TEST_F(ReplacedMachine, LeavesAPairThatGetsItsAddressesBackWithoutTheArbiter) {
  a_->reaches_arbiter = b_->reaches_arbiter = b_->running = false;
  Pass(8s);
  ASSERT_FALSE(HasAddresses(*a_) || HasAddresses(*b_));
  b_->running = true;
  Pass(500ms);
  EXPECT_TRUE(HasAddresses(*a_) && HasAddresses(*b_));
  EXPECT_TRUE(Serves(a_));
}

TEST_F(ReplacedMachine, LeavesAPrimaryThatOffersNoSideForWhichItHasJustVouched) {
  a_->reaches_arbiter = b_->reaches_arbiter = carries_heartbeats_ = false;
  Pass(10s);
  ASSERT_TRUE(HasAddresses(*b_));
  a_->reaches_arbiter = true;
  for (const Instant end = world_.now + 10s; world_.now < end && !world_.store.record->holders.vacant;) Pass(1ms);
  EXPECT_TRUE(world_.store.record->holders.vacant);
  EXPECT_FALSE(HasAddresses(*b_));
}

}  // namespace
}  // namespace hitless::pair
