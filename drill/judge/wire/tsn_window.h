#pragma once

#include <functional>

#include "judge/capture/sighting.h"
#include "judge/evidence/time.h"

namespace hitless::judge {

// What each recent TSN of one direction of an association carried, and which of them have been acknowledged.
class TsnWindow {
 public:
  enum class Transmission { kFirst, kRepeat, kDifferent };
  // Called once for each message, when the last of its fragments is acknowledged.
  using OnMessage = std::function<void(uint32_t association, uint32_t id)>;

  TsnWindow() = default;
  explicit TsnWindow(uint32_t initial_tsn) : first_tsn_(initial_tsn) {}

  Transmission OnData(const Sighting& chunk);
  void OnAcknowledgement(const Sighting::Acknowledgement& acknowledgement, const OnMessage& on_message);

  // Forgets TSNs that were cumulatively acknowledged more than `memory` ago.
  void Forget(Time now, Duration memory);

 private:
  struct Slot {
    uint32_t digest;
    uint32_t association;
    uint32_t id;
    uint8_t flags;
    bool sent;
    bool acknowledged;
  };

  int64_t IndexOf(uint32_t tsn) const { return static_cast<int32_t>(tsn - first_tsn_); }
  void Acknowledge(int64_t first, int64_t last, const OnMessage& on_message);
  const Slot* StartOfAcknowledgedMessage(size_t index) const;

  uint32_t first_tsn_ = 0;
  std::vector<Slot> slots_;
  int64_t cumulative_ = 0;  // The number of slots that are cumulatively acknowledged.
  int64_t old_ = 0;         // The number that already were at `marked_`.
  Time marked_;
};

}  // namespace hitless::judge
