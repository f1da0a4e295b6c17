#pragma once

#include <deque>
#include <map>
#include <set>

#include "recorder.h"
#include "stack.h"

namespace hitless::peer {

class Association;

// What all associations share.
struct Surroundings {
  const Options& options;
  const Clock& clock;
  Recorder& recorder;
  Stack& stack;
  std::map<Handle, Association*> by_handle{};
  std::set<std::pair<Time, Association*>> alarms{};
  std::vector<uint8_t> payload{};
  Time next_dial_slot{};
  uint64_t queued = 0;
};

// One line of the table of associations, through all the lifetimes that it has in the stack.
class Association {
 public:
  struct Line {
    uint32_t index;
    uint16_t local_port;
    std::vector<Address> remote;
    bool dials;
  };

  Association(Surroundings& surroundings, Line line, SocketNumber socket)
      : shared_(surroundings), line_(std::move(line)), socket_(socket) {}

  void Open();
  void Close();
  void Abort();
  void Offer(const Entry& message, std::span<const uint8_t> echo = {});

  void Adopt(Handle handle);
  void OnEvent(const Event& event);
  void OnPiece(const Piece& piece);
  void OnAlarm();

  bool up() const { return state_ == State::kUp; }
  SocketNumber socket() const { return socket_; }
  Handle handle() const { return handle_; }

 private:
  enum class State {
    kDown,
    kWaitingToDial,
    kDialing,
    kUp,
    kDraining,  // To be closed once the queue is empty.
    kEnding,
  };
  struct Waiting {
    Entry message;
    std::vector<uint8_t> echo;
  };

  void PlanDial(Time pause);
  void Dial();
  void OnDown(bool failed);
  bool TrySend(const Entry& message, std::span<const uint8_t> echo);
  void SendWaiting();
  void RetryLater();
  void DropWaiting();
  void Receive(const Piece& piece, std::span<const uint8_t> payload);
  void ReportCutShort();
  void SetAlarm(Time time);
  void Note(Kind kind, Entry entry = {});

  Surroundings& shared_;
  const Line line_;
  const SocketNumber socket_;
  State state_ = State::kDown;
  bool wanted_ = false;
  size_t next_remote_ = 0;
  Handle handle_, previous_handle_;
  Time alarm_{}, blocked_since_{};
  uint64_t last_sent_id_ = 0;
  std::deque<Waiting> waiting_;
  std::optional<Entry> cut_short_;
  std::map<std::pair<uint16_t, bool>, std::vector<uint8_t>> partial_;  // By stream and ordering.
};

}  // namespace hitless::peer
