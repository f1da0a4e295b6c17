#pragma once

#include <array>
#include <functional>
#include <list>
#include <optional>
#include <string>

#include "host/system/guarded_socket.h"
#include "host/system/poller.h"
#include "host/system/worker.h"

namespace hitless::host {

// The connections to one listening socket, each for one request and its reply.
//
// One thread does all the reading and writing, and never waits for a caller. The few that answer see only whole
// requests. So a caller that is idle or slow occupies nothing but a place, and gives that up when another needs it.
class Callers {
 public:
  // These are called on its own threads. `source` is the caller's address, or empty on a Unix socket.
  using Admit = std::function<bool(int connection)>;
  using Respond = std::function<std::string(const std::string& request, const std::string& source)>;

  Callers(FileDescriptor listener, Admit admit, Respond respond);

 private:
  enum class Stage { kReading, kWaiting, kBeingAnswered, kWriting, kDone };
  struct Caller {
    GuardedSocket socket;
    std::string source;
    Instant due;
    Stage stage = Stage::kReading;
    std::string text;  // the request, and then what is left of the reply; the answerer's while it is being answered
  };
  static constexpr size_t kAnswerers = 3;

  Instant Step(Instant now);
  void Listen(Instant rests_until);  // kNever for no rest
  void Accept(Instant now);
  bool MakeRoom();
  void Read(Caller& caller, Instant now);
  void BeginReply(Caller& caller, Instant now);
  void Write(Caller& caller);
  void Assign();
  std::list<Caller>::iterator HangUp(std::list<Caller>::iterator caller);
  void Heed(const Caller& caller, uint32_t events) const;

  const FileDescriptor listener_;
  const FileDescriptor ready_;  // an epoll set of the listener, and the callers that are being read or written
  const Admit admit_;
  const Respond respond_;
  Instant listens_again_at_ = kLongAgo;
  std::list<Caller> callers_;  // oldest first
  std::array<Caller*, kAnswerers> assigned_{};
  std::array<std::atomic<bool>, kAnswerers> answered_{};
  FileDescriptor bell_;  // an answer is ready
  std::array<std::optional<Worker<Caller*>>, kAnswerers> answerers_;
  std::optional<Poller> poller_;
};

}  // namespace hitless::host
