#include <map>

#include "site.h"

namespace hitless::mailbox::testing {
namespace {

using client::Event;
using client::Status;

class PerAssociation : public Site {
 protected:
  static std::vector<Event> Take(Application& application) {
    std::vector<Event> events;
    application.core.Receive(events, SIZE_MAX);
    return events;
  }
  static Status Commit(Application& application, const Event& event, std::optional<ByteView> checkpoint = {}) {
    const client::Progress progress{event.association(), event.sequence, checkpoint};
    return application.core.CommitProgress({&progress, 1}, {}, std::nullopt).status;
  }
  Application& Succeed(Application& predecessor, client::Options options = {.per_association = true}) {
    Kill(predecessor);
    Application& successor = Start(std::move(options));
    Run(300ms);
    return successor;
  }
};

TEST_F(PerAssociation, SuccessorGetsJustWhatWasNotConsumedAndEachCheckpoint) {
  Application& first = StartOwner({.per_association = true});
  const AssociationId slow = a().replica->Open(), quick = a().replica->Open();
  for (const char* text : {"1", "2"}) {
    a().replica->Arrive(slow, std::string("slow ") + text);
    a().replica->Arrive(quick, std::string("quick ") + text);
  }
  Run();
  const std::vector<Event> events = Take(first);
  EXPECT_EQ(Commit(first, events.at(5), AsBytes("done")), Status::kOk);
  EXPECT_EQ(Commit(first, events.at(2), AsBytes("halfway")), Status::kOk);
  Run();
  TakeOver();
  b().replica->Arrive(quick, "quick 3");
  Run(300ms);

  Application& second = Succeed(first);
  std::vector<Event> resumed;
  second.core.Receive(resumed, 1);
  const std::vector<client::Up>& inherited = resumed.at(0).As<client::Resumed>()->associations;
  EXPECT_EQ(Text(inherited.at(0).checkpoint), "halfway");
  EXPECT_EQ(Text(inherited.at(1).checkpoint), "done");
  EXPECT_THAT(second.Receive(), ElementsAre("slow 2 (seen?)", "quick 3 (seen?)"));
}

TEST_F(PerAssociation, OneThatIsNeverConsumedHoldsUpNoOtherAndKeepsItsWindowShut) {
  Application& application = StartOwner({.per_association = true});
  const AssociationId stalled = a().replica->Open(), other = a().replica->Open();
  const AssociationId between = a().replica->Open();  // Otherwise they would be a burst, and be overtaken.
  for (size_t i = 0; i < frame::kMaxUncommitted + 1000; ++i) {
    a().replica->Arrive(stalled, "x");
    if (i % 200 == 0) a().replica->Arrive(between, "x");
  }
  a().replica->Arrive(other, "through");
  Event last;
  for (int round = 0; round < 10 && (last.As<client::Up>() || last.association() != other.value); ++round) {
    Run();
    if (std::vector<Event> events = Take(application); !events.empty()) last = events.back();
  }
  ASSERT_TRUE(last.As<client::Message>() && last.association() == other.value);
  Commit(application, last);
  Run();
  const sctp::TcbTable& table = a().replica->associations.table();
  EXPECT_EQ(table.Find(stalled)->unread.bytes, (frame::kMaxUncommitted + 1000) * sctp::Charge(1));
  EXPECT_EQ(table.Find(other)->unread.bytes, 0u);
  EXPECT_EQ(application.Commit({}, ""), Status::kInvalid);  // It would consume too much at once.
}

TEST_F(PerAssociation, OrdinarySuccessorConsumesWhatWasAsideAndTheCheckpointGoesWithTheDown) {
  Application& first = StartOwner({.per_association = true});
  const AssociationId left = a().replica->Open(), taken = a().replica->Open();
  a().replica->Arrive(left, "left");
  a().End(left);
  a().replica->Arrive(taken, "taken");
  Run();
  const std::vector<Event> events = Take(first);
  Commit(first, events.at(0), AsBytes("state"));
  Commit(first, events.at(4));
  Run();
  const Mailbox& mailbox = *a().replica->mailboxes.Find("app");
  EXPECT_EQ(mailbox.checkpoints().size(), 1u);

  Application& second = Succeed(first, {});
  second.Receive(1);
  EXPECT_THAT(second.Receive(), ElementsAre("left (seen?)", "down 1 (seen?)"));
  second.Receive();
  Run();
  EXPECT_EQ(a().replica->associations.inbound_bytes(), 0u);
  EXPECT_TRUE(mailbox.checkpoints().empty());
}

// Each association's checkpoint is the number of its messages that have been consumed, so it must always name the next.
TEST_F(PerAssociation, EveryMessageIsConsumedOnceThroughCrashesAndATakeover) {
  SeededRandom random(1);
  Application* application = &StartOwner({.per_association = true, .receive_buffer = 4096});
  std::map<uint64_t, int> arrived, received;
  std::map<uint64_t, std::deque<Event>> unconsumed;
  for (int i = 0; i < 5; ++i) arrived[a().replica->Open().value] = 0;
  Gateway* primary = &a();
  for (int step = 0; step < 3000; ++step) {
    auto& [id, count] = *std::next(arrived.begin(), static_cast<int>(random.Next() % arrived.size()));
    if (step < 2500) primary->replica->Arrive({id}, std::to_string(++count));
    Run(1ms);
    if (step == 1200) TakeOver();
    if (step == 1200) primary = &b();
    if (step < 2500 && random.Next() % 200 == 0)
      application = &Succeed(*application, {.per_association = true, .receive_buffer = 4096});
    for (Event& event : Take(*application)) {
      if (const auto* resumed = event.As<client::Resumed>()) {
        unconsumed.clear();
        received.clear();
        for (const client::Up& up : resumed->associations)
          received[up.association] = std::stoi("0" + Text(up.checkpoint));
      } else if (const auto* message = event.As<client::Message>()) {
        ASSERT_EQ(Text(message->payload), std::to_string(++received[message->association])) << "step " << step;
        unconsumed[message->association].push_back(std::move(event));
      }
    }
    std::deque<Event>& queue = unconsumed[id];
    if (queue.empty() || (step < 2500 && random.Next() % (id % 5 * 10 + 1) != 0)) continue;
    const size_t last = step < 2500 ? random.Next() % queue.size() : queue.size() - 1;
    ASSERT_EQ(Commit(*application, queue[last], queue[last].As<client::Message>()->payload), Status::kOk);
    queue.erase(queue.begin(), queue.begin() + static_cast<ptrdiff_t>(last) + 1);
  }
  Run();
  EXPECT_EQ(received, arrived);
  EXPECT_EQ(primary->replica->associations.inbound_bytes(), 0u);
}

}  // namespace
}  // namespace hitless::mailbox::testing
