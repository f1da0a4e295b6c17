// A send comes back once, and not at all if it is known to be on its way.
#include "relays.h"

namespace hitless::mailbox::testing {
namespace {

using client::Status;
using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::Not;

// The gateway accepts a send. Its instance loses the connection before it hears of that, and is then deposed.
class UnheardAcceptance : public Site, public ::testing::WithParamInterface<bool> {};

TEST_P(UnheardAcceptance, IsToldWithTheDeposition) {
  const client::Options options{.worker = GetParam()};
  const AssociationId id = a().replica->Open();
  Application& first = StartOwner(options);
  first.Drain();
  const client::Ticket accepted = first.core.Send({id.value, AsBytes("accepted")}).ticket;
  Run(1ms);
  const client::Ticket dropped = first.core.Send({id.value, AsBytes("dropped")}).ticket;
  first.silent = true;
  first.Disconnect(now, machines);
  first.core.OnClosed(now, 0);
  Application& second = Start(options);
  Run(500ms);
  second.Drain();
  ASSERT_EQ(second.Send(id, "successor's"), Status::kOk);
  Run();
  first.silent = false;
  Run(100ms);
  const Lines events = first.Drain();
  EXPECT_THAT(events, Contains("unknown dropped"));
  EXPECT_THAT(events, Not(Contains(HasSubstr("accepted"))));
  EXPECT_EQ(first.core.Acceptance(accepted), Status::kOk);
  EXPECT_EQ(first.core.Acceptance(dropped), Status::kNotOwner);
  EXPECT_THAT(a().replica->Confirm(id), ElementsAre("accepted", "successor's"));
}

INSTANTIATE_TEST_SUITE_P(OwnerAndWorker, UnheardAcceptance, ::testing::Bool());

class WorkersNotices : public Relays {
 protected:
  // What the workers get of that send until they have read the spool, live or not.
  size_t CountNoticesOf(const std::string& text) {
    size_t notices = 0;
    bool has_ended = false;
    for (int turn = 0; turn < 300; ++turn, Run()) {
      for (Application& worker : applications) {
        std::vector<client::Event> events = worker.silent ? std::vector<client::Event>() : worker.Take(1);
        has_ended = worker.core.ReadSpool(events, SIZE_MAX) == Status::kEndOfSpool || has_ended;
        notices += std::ranges::count_if(events, [&](const client::Event& event) {
          return event.As<client::SendFailed>() && Text(event.As<client::SendFailed>()->message.payload) == text;
        });
      }
    }
    EXPECT_TRUE(has_ended);
    return notices;
  }
  void LoseTheLineage() {
    b().Spool(now, kFirst, {1}, a().replica->log, /*exact=*/true);
    ColdStart();
  }
};

TEST_F(WorkersNotices, SpoolLeavesOutWhatLivingWorkersGetBackAtTheLoss) {
  for (Keeper* const worker : {&first, &second}) {
    for (const AssociationId id : {firsts, seconds}) ASSERT_EQ(worker->Relay(id, "unconfirmed"), Status::kOk);
  }
  Settle();
  LoseTheLineage();
  EXPECT_EQ(CountNoticesOf("unconfirmed"), 4);
}

TEST_F(WorkersNotices, SpoolHasWhatADeadWorkerHadNotReceived) {
  ASSERT_EQ(second.Relay(seconds, "unconfirmed"), Status::kOk);
  Settle();
  LoseTheLineage();
  Run(100ms);
  ASSERT_THAT(second.application->Receive(1), ElementsAre("lost"));
  Run(100ms);
  Kill(*second.application);
  EXPECT_EQ(CountNoticesOf("unconfirmed"), 1);
}

TEST_F(WorkersNotices, RelayedSendThatHasFailedAtItsSenderDoesNotComeBackAgainAtTheLoss) {
  ASSERT_EQ(first.Relay(seconds, "relayed"), Status::kOk);
  Settle();
  Kill(*std::exchange(second.application, nullptr));
  Settle();
  a().End(seconds);
  Run();
  ASSERT_THAT(first.Receive(), Contains(HasSubstr("relayed")));
  ColdStart();
  Run(100ms);
  const Lines events = first.application->Drain();
  EXPECT_THAT(events, Contains("lost"));
  EXPECT_THAT(events, Not(Contains(HasSubstr("relayed"))));
}

}  // namespace
}  // namespace hitless::mailbox::testing
