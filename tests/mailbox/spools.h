#pragma once

#include "lineages.h"

namespace hitless::mailbox::testing {

using client::Status;
using ::testing::Contains;
using ::testing::SizeIs;

// Leaves a spool of one stripe as version 2.0.0 wrote it: without parity, and so with nothing after its last frame.
inline Bytes& DropParity(Bytes& file) {
  constexpr size_t kMarkerSize = 8;
  size_t end = 0;
  while (end < file.size() && std::equal(file.begin(), file.begin() + kMarkerSize, &file[end])) {
    uint32_t size = 0;
    Decoder{ByteView(file).subspan(end + kMarkerSize)}(size);
    end += 2 * kMarkerSize + size;
  }
  file.resize(end);
  return file;
}

inline size_t SizeOfFrames(Bytes file) { return DropParity(file).size(); }

// Flips a bit of that text beyond repair, wherever the folder has it.
inline void FlipBitOf(sim::SpoolFolder& folder, std::string_view text) {
  for (auto& [name, file] : folder.files) {
    const auto found = std::search(file.begin(), file.end(), text.begin(), text.end());
    if (found == file.end()) continue;
    *found ^= 1;
    DropParity(file);
  }
}

// As a machine has it that has heard of no release.
inline sim::SpoolFolder WithoutCursors(sim::SpoolFolder folder) {
  std::erase_if(folder.files, [](const auto& file) { return file.first.ends_with(".cursor"); });
  return folder;
}

// `a` serves the lineage that ends, and `b` the next.
class Spools : public Lineages {
 protected:
  // Two commits, and the time that the shelves may take to hear of them.
  static constexpr Duration kForRelease = 120ms;
  static constexpr Lineage kThird{.cluster_id = 1, .first_epoch = {9}};

  explicit Spools(bool auto_commit = false) {
    Begin({.auto_commit = auto_commit});
    Run(frame::kRoleInterval);  // The first commit is freed.
  }

  // They reach the gateway, and not the library.
  Bytes Strand(const Lines& texts) {
    for (const std::string& text : texts) a().replica->Arrive(id, text);
    return a().replica->log;
  }
  void Lose() {
    ColdStart();
    Run();
    while (!application->Receive().empty()) continue;
  }
  void BeginThird() {
    const sim::SpoolFolder folder = b().folder;
    Reboot(1);
    b().folder = folder;
    b().former = kSecond;
    b().Serve(now, kThird, kThird.first_epoch);
  }
  void ComeBack(const Bytes& log, bool exact) {
    Reboot(0);
    a().Spool(now, kFirst, {1}, log, exact);
    Run(600ms);
  }
  // Nothing is sealed before `spool` has handed every copy in.
  void Together(const std::function<void()>& spool) {
    b().more_to_come = true;
    Run(frame::kRoleInterval);
    spool();
    b().more_to_come = false;
    Run(600ms);
  }
  void RestartWith(const sim::SpoolFolder& folder) {
    Reboot(0);
    a().folder = folder;
    Run(600ms);
  }
  // `a` stays away, so `b` has the only copy.
  void SpoolOnPrimary(const Bytes& log, bool exact) {
    b().Spool(now, kFirst, {1}, log, exact);
    Run(600ms);
  }
  void RestartPrimaryWith(sim::SpoolFolder folder) {
    const Bytes log(b().replicated().begin(), b().replicated().end());
    Reboot(1);
    b().folder = std::move(folder);
    b().former = kFirst;
    b().Serve(now, kSecond, epoch = epoch.next(), log);
    Run(600ms);
  }
  // `b` falls silent, and `a` goes on from what it had replicated.
  void TakeBack() {
    machines[1].silent = true;
    a().former = kFirst;
    a().Serve(now, kSecond, epoch = epoch.next(), b().replicated());
    Run(600ms);
  }
  void Succeed() {
    Kill(*application);
    application = &StartOwner({.auto_commit = false});
    Run(600ms);
  }

  // Until the status is another than kOk, which is then in `status`.
  Lines Read(size_t limit = SIZE_MAX) {
    std::vector<client::Event> events;
    for (int waits = 0; waits < 1000 && events.size() < limit; Run(1ms)) {
      status = application->core.ReadSpool(events, limit - events.size());
      if (status != Status::kOk && status != Status::kTimedOut) break;
      ++waits;
    }
    Lines lines;
    for (client::Event& event : events) {
      event.maybe_seen = false;
      lines.push_back(Line(event));
      if (const auto* message = event.As<client::Message>()) names.push_back(message->name);
    }
    return lines;
  }
  void Release() {
    ASSERT_EQ(application->core.ReleaseSpool(), Status::kOk);
    Run(kForRelease);
    EXPECT_EQ(application->core.SpoolRelease(), Status::kOk);
  }

  Epoch epoch = kSecond.first_epoch;
  Status status = Status::kOk;
  std::vector<client::MessageName> names;
};

}  // namespace hitless::mailbox::testing
