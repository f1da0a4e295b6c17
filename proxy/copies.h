#pragma once

#include "proxy/readers.h"

namespace hitless::proxy {

// Has the pair keep a copy of each message to a backend that will get no receipt (see RetainedReads).
//
// A backend's SCTP acknowledges a message before its program has read it. So when a backend dies, the copies that went
// to it are all that shows what it may not have had. The copies of all legs are one ring, which a takeover continues.
// Readers says which of them outlast it.
//
// While the pair's room is full, which raises an alarm, each backend has a share beyond it. The peers of one that has
// spent its share wait.
class Copies {
 public:
  // It is part of the application's checkpoint.
  struct Position {
    uint32_t run = 0;
    Second second = 0;
    uint64_t reads = 0;

    static void Fields(auto& self, auto&& visit) { visit(self.run, self.second, self.reads); }
  };

  static constexpr size_t kShareBeyondRoom = 64 * kMiB;

  Copies(client::Core& core, Random& random, const FormatLevel& format, Clock& clock, Readers& readers,
         Position position);

  bool HasRoomFor(const std::string& backend) const;
  void Add(const mailbox::RetainedMessage& message, const Readers::Reader& reader, int64_t time);
  // It must come before the commit that consumes those messages. Returns whether the position has changed.
  bool Save(bool is_new_second, int64_t time);
  Position position() const { return {run_, clock_.second(), reads_}; }
  void SetPairFull(bool is_full);

 private:
  struct Request {
    uint64_t number = 0;
    size_t bytes = 0;
  };
  struct Share {
    size_t spent = 0;
    std::map<Second, size_t> in_ring;
  };

  void Ask(const mailbox::AsideChange& request);
  void Send(int64_t time, mailbox::Retention change);
  void EndRun(int64_t time);
  void PollRoom();
  void ReturnShares(Second released_before);

  client::Core& core_;
  Random& random_;
  const FormatLevel& format_;
  Clock& clock_;
  Readers& readers_;
  uint32_t run_;
  uint64_t reads_;
  Second last_copied_in_;
  Bytes block_;
  mailbox::BlockNotes notes_;
  std::deque<Request> unanswered_;
  size_t unanswered_bytes_ = 0;
  bool has_spoken_ = false;
  bool is_pair_full_ = false;
  std::map<std::string, Share> shares_;  // by backend, while the pair is full
};

}  // namespace hitless::proxy
