#pragma once

#include <map>

#include "association.h"

namespace hitless::peer {

// The stack, its sockets and the table of associations. It brings each action and each event to its association.
class Endpoint final : public Stack::Listener {
 public:
  Endpoint(const Options& options, const Clock& clock, Recorder& recorder, std::mutex& turn);

  // Carries out a send, an open, a close, an abort, or a change of reading.
  void Apply(const Entry& action);
  void SetBound(const std::string& host, bool bound);
  void AskPrimary(const std::string& host);

  void RingAlarms(Time now);
  Time next_alarm() const { return shared_.alarms.empty() ? Time::max() : shared_.alarms.begin()->first; }

  Stack& stack() { return *stack_; }
  size_t size() const { return associations_.size(); }
  size_t CountUp() const;
  uint64_t queued() const { return shared_.queued; }

 private:
  void OnPiece(const Piece& piece) override;
  void OnEvent(const Event& event) override;
  void OnTurnEnded() override { shared_.recorder.FlushIfDue(shared_.clock.Now()); }

  void OpenSocket(uint16_t port, const std::vector<Association::Line>& lines);
  void Apply(const Entry& action, Association& association);
  Association* Recognize(const Event& event) const;

  const std::unique_ptr<Stack> stack_;
  Surroundings shared_;
  std::vector<uint16_t> ports_;  // By socket.
  std::map<uint32_t, Association> associations_;
  std::map<std::pair<SocketNumber, Address>, Association*> listening_for_;
};

}  // namespace hitless::peer
