// Random histories of what a lineage has left in a library and in an older copy. Twins are paused, hang, are killed,
// read and release, while later lineages end and machines are given up.
//
// Each message and each send's notice must be kept exactly once, and nobody may be given one that is kept already.
#include <fmt/core.h>

#include "spools.h"

namespace hitless::mailbox::testing {
namespace {

class LastCopiesHistory : public Spools, public ::testing::WithParamInterface<uint64_t> {
 protected:
  struct Instance {
    Application* application = nullptr;
    Lines in_hand;  // read from a spool, and not yet released
    bool is_releasing = false;
    bool has_kept_events = false;  // Only its own library knows of those.
  };
  struct Copy {
    Lineage lineage;
    Bytes log;
  };

  size_t Below(size_t limit) { return random.Next() % limit; }
  void Note(const std::string& step) { history += fmt::format("{} ms: {}\n", now.time_since_epoch() / 1ms, step); }
  size_t NumberOf(const Instance& instance) const { return &instance - instances.data(); }

  void Arrive() {
    all.push_back(fmt::format("message {}", all.size()));
    a().replica->Arrive(id, all.back());
  }
  void AddTraffic() {
    for (size_t count = Below(4); count > 0; --count) {
      if (Below(3) > 0) {
        Arrive();
      } else {
        all.push_back(fmt::format("send {}", all.size()));
        ASSERT_EQ(application->Send(id, all.back()), Status::kOk);
      }
      Run();
    }
  }
  // The copy that is left may hold messages that it had not offered, and may lack the later ones.
  void EndTheFirstLineage() {
    application->Drain();
    AddTraffic();
    for (size_t count = Below(3); count > 0; --count) Arrive();
    unspooled = {{kFirst, a().replica->log}};
    Run();
    AddTraffic();
    if (Below(3) == 0) a().End(id);
    Run();
    if (Below(4) == 0) unspooled = {{kFirst, a().replica->log}};
    if (Below(2) == 0) roll = Roll({{.lineage = kFirst, .reached = {{1}, 20}, .last = {{Side::kA}}}});
    application->silent = Below(4) > 0;
    instances = {{application}, {&Start({.auto_commit = false})}, {&Start({.auto_commit = false})}};
    ColdStart();
    SetUpPrimary();
  }
  void SetUpPrimary() {
    b().roll = roll;
    b().more_to_come = !unspooled.empty();
    b().spooled_index = 10;
  }
  void RestartPrimary(bool ends_lineage) {
    Note(ends_lineage ? "the lineage ends" : "the primary restarts");
    Bytes log = b().replica->log;
    const sim::SpoolFolder folder = b().folder;
    Reboot(1);
    b().folder = folder;
    epoch = epoch.next();
    if (ends_lineage) {
      unspooled.push_back({living, std::exchange(log, {})});
      former = std::exchange(living, {.cluster_id = 1, .first_epoch = epoch});
    }
    b().former = former;
    b().Serve(now, living, epoch, log);
    SetUpPrimary();
  }
  void HandIn() {
    Note("the copies are handed in");
    for (const Copy& copy : std::exchange(unspooled, {})) b().Spool(now, copy.lineage, {1}, copy.log, /*exact=*/false);
    b().more_to_come = false;
    if (roll) b().GiveUp({Side::kA});
  }

  Lines Given(const Instance& instance, const std::vector<client::Event>& events) {
    Lines texts;
    for (const client::Event& event : events) {
      Note(fmt::format("{} gets {}", NumberOf(instance), Line(event)));
      const auto* const failed = event.As<client::SendFailed>();
      const client::Message* const message = failed != nullptr ? &failed->message : event.As<client::Message>();
      if (message == nullptr) continue;
      texts.push_back(Text(message->payload));
      EXPECT_THAT(kept, ::testing::Not(Contains(texts.back()))) << "it comes again";
    }
    return texts;
  }
  // An application does nothing else while it waits for a release.
  bool IsAtWork(Instance& instance) {
    if (instance.application->silent) return false;
    const Status outcome = instance.application->core.SpoolRelease();
    if (!instance.is_releasing || outcome == Status::kTimedOut) return !instance.is_releasing;
    Note(fmt::format("the release of {} {}", NumberOf(instance), outcome == Status::kOk ? "holds" : "fails"));
    if (outcome == Status::kOk) std::ranges::copy(instance.in_hand, std::back_inserter(kept));
    instance.in_hand.clear();
    instance.is_releasing = false;
    return true;
  }
  void Receive(Instance& instance, size_t limit) {
    if (!IsAtWork(instance) || !instance.in_hand.empty()) return;
    const Lines texts = Given(instance, instance.application->Take(limit));
    if (texts.empty()) return;
    instance.application->Commit({}, "");
    std::ranges::copy(texts, std::back_inserter(kept));
    instance.has_kept_events = true;
  }
  void ReadSome(Instance& instance, size_t limit) {
    if (!IsAtWork(instance)) return;
    std::vector<client::Event> events;
    const Status outcome = instance.application->core.ReadSpool(events, limit);
    std::ranges::copy(Given(instance, events), std::back_inserter(instance.in_hand));
    if (outcome == Status::kEndOfSpool || outcome == Status::kSpoolDamaged) return BeginRelease(instance);
    if (outcome != Status::kOk && outcome != Status::kTimedOut) instance.in_hand.clear();
  }
  void BeginRelease(Instance& instance) {
    if (!IsAtWork(instance)) return;
    instance.is_releasing = instance.application->core.ReleaseSpool() == Status::kOk;
    if (instance.is_releasing) Note(fmt::format("{} releases", NumberOf(instance)));
    if (!instance.is_releasing) instance.in_hand.clear();
  }
  void Work(Instance& instance, size_t turns, size_t limit) {
    for (; turns > 0; --turns) {
      Receive(instance, limit);
      ReadSome(instance, limit);
      if (!instance.in_hand.empty() && Below(2) == 0) BeginRelease(instance);
      Run(20ms);
    }
  }
  // What a silent instance has in hand, or alone knows to be kept, can come again: see docs/concepts/failures.md.
  bool MayFallSilent(Instance& instance) {
    return IsAtWork(instance) && instance.in_hand.empty() && !instance.has_kept_events;
  }
  void Wake(Instance& instance) {
    if (!std::exchange(instance.application->silent, false)) return;
    Note(fmt::format("{} wakes", NumberOf(instance)));
    instance.application->core.WatchSilence(now);
  }

  void Step() {
    Instance& instance = instances[Below(instances.size())];
    const size_t draw = Below(100);
    if (draw < 40) {
      Work(instance, 1 + Below(12), 1 + Below(3));
    } else if (draw < 48) {
      Receive(instance, SIZE_MAX);
    } else if (draw < 58 && MayFallSilent(instance)) {
      Note(fmt::format("{} is paused", NumberOf(instance)));
      instance.application->silent = true;
    } else if (draw >= 58 && draw < 70) {
      Wake(instance);
    } else if (draw >= 70 && draw < 82) {
      HandIn();
    } else if (draw >= 82 && draw < 90) {
      RestartPrimary(/*ends_lineage=*/draw < 87);
    } else if (draw >= 90 && draw < 93 && NumberOf(instance) > 0 && MayFallSilent(instance)) {
      Note(fmt::format("{} is replaced", NumberOf(instance)));
      Kill(*instance.application);
      instance = {&Start({.auto_commit = false})};
    } else if (draw == 93 && std::ranges::all_of(instances, [](const Instance& one) { return one.in_hand.empty(); })) {
      Note("all hang");
      Run(11s);
    }
    Run(std::array<Duration, 5>{1ms, 3ms, 30ms, 200ms, 700ms}[Below(5)]);
  }

  SeededRandom random{GetParam()};
  std::vector<Instance> instances;
  std::vector<Copy> unspooled;
  std::optional<Roll> roll;
  Lineage former = kFirst;
  Lineage living = kSecond;
  Lines all{"accepted"};
  Lines kept;
  std::string history;
};

TEST_P(LastCopiesHistory, EachIsKeptExactlyOnce) {
  EndTheFirstLineage();
  for (size_t steps = 10 + Below(40); steps > 0 && !HasFailure(); --steps) Step();
  for (Instance& instance : instances) Wake(instance);
  for (int round = 0; round < 60 && !HasFailure(); ++round) {
    if (round % 20 == 0) HandIn();
    for (Instance& instance : instances) Work(instance, 1, SIZE_MAX);
  }
  EXPECT_THAT(kept, ::testing::UnorderedElementsAreArray(all));
  if (HasFailure()) ADD_FAILURE() << history;
}

INSTANTIATE_TEST_SUITE_P(OnceFailed, LastCopiesHistory, ::testing::Values(1700, 7020, 9399, 11560));
INSTANTIATE_TEST_SUITE_P(Seeds, LastCopiesHistory, ::testing::Range<uint64_t>(0, 300));

}  // namespace
}  // namespace hitless::mailbox::testing
